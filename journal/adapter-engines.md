# Adapters inside the engines

## Problem

A base model's workers must serve many LoRA adapters at once, and each output must come from exactly the pair of versions that it names.
The earlier adapter mode served one adapter as the only model, passed its directory to the server, and could not be audited.
All figures are measured on the CPU builds of vLLM 0.32 and SGLang 1.0.2, with a Llama model of two layers.

## What the servers do with a PEFT directory

Read in their sources:

| Input | vLLM | SGLang |
|---|---|---|
| `use_rslora`, `rank_pattern`, `alpha_pattern` | Applies them | Ignores them |
| A factor that is too small | Pads it with zeros | The load succeeds, and the scheduler ends at the first request |
| `up_proj` without `gate_proj`, or `v_proj` without `q_proj` | Applies it | Drops it, or with `--lora-strict-loading` ends at the first request |
| `target_modules` as a regular expression | Accepts it | Refuses it |
| Files that are removed after the load | Reads them again once the adapter has left its own cache, and ends | Likewise with `--max-host-loras` |

| Option | Result |
|---|---|
| Pass the directory, and refuse what a server mishandles | The earlier design. It refuses ordinary adapters on SGLang, and the host's cache may remove files that vLLM still reads |
| Load from tensors | vLLM has no such route |
| **Rewrite each adapter in one plain form, in a directory that the engine owns** | Chosen. 31 ms (26-31) for 20 MiB and 215 ms (199-226) for 256 MiB, checks included |

The copy has one rank, one scale and complete fused layers, so both servers take the path that they test most. Adapter mode now uses the same code.
The sizes for the check come from the ranks' record of their load, because in reload mode the base's files may be gone.

## Faults that only a running server showed

The measure is the mean absolute difference from the merged model's logprobs. A correct output has 0.002-0.010, and the bare base in place of an adapter 0.21-0.92.

| Fault | Evidence | Change |
|---|---|---|
| vLLM's CPU kernels take the index -1, "no adapter", for the last slot | The bare base's generated tokens differed by 0.093 and 0.145 beside adapters | The plugin zeroes those rows: 0.003 |
| vLLM indexes a prompt's rows of logits by request | With `--enable-lora`, `prompt_logprobs` in a batch of two ended the server | The plugin bypasses the LoRA layer of `lm_head`, whose factors are refused |
| vLLM reads no reply after a rank's error | With two ranks, an adapter of too high a rank made the next, valid adapter fail | Only the last rank raises |
| The patcher took the slots for adapters as late copies of weights | Each reload after an adapter's use was refused, on both servers | Their names are exempt. They hold no value of the base |

The first plan for `lm_head` hooked both of vLLM's model runners, to keep such factors for generation. The worker's existing check turned out to refuse them already, so one replaced method suffices.

Not solved, and only on the CPU: SGLang's LoRA layers for experts need Triton. If the rank count does not divide the number of key-value heads, SGLang pads the heads but not the factors, and ends.

## transformers

| Option | Result |
|---|---|
| Depend on PEFT | It replaces the network's modules, which the patcher and the template for the next version address by name. It only warns about missing tensors |
| Merge into a copy | A copy of the base for each adapter, and other rounding than the learner's |
| **Forward hooks that exist for one step** | Chosen. The logits equal PEFT's bit for bit on Llama, Gemma 3 and GPT-2, and the audit's float32 scorer uses the same hooks |

DoRA and `modules_to_save` are refused on every engine. Neither server applies them, and one parser for all engines means that the audit and the engines cannot disagree.

## The bound

A cache that evicts only idle adapters starves a new one while the loaded ones stay busy. Here the new adapter takes the least recently used entry at once, which then gets no further
request, and waits only for that entry's present ones. A later request for the evicted adapter loads it again under a new name. A failure is not cached, since most are found while parsing.

## The audit

A record's `base_weight_*` fields are compared, but the base comes from the adapter's log entry. Otherwise an output computed on the wrong base, and honestly labeled, would pass.
Records are grouped by base version, so a base is read once however many adapters use it.

100 stand-in records took 1.4-1.7 s of CPU time with one adapter, and 8.0-8.8 s with 100, because each model started its own process to clean up its scratch directory.
With one such process for all adapters they take 2.8-3.7 s (six runs each, from the origins and from a bucket, on a loaded machine).

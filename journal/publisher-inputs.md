# What a publish takes from its inputs

Release 0.1 published every file of a directory and every tensor under its given name. Scripts that used it as a trainer
would found `.env` on the hosts, tensors that loaders skip, and a watcher that rolled the fleet back.

## Files: select those of a model

| Option | Result |
|---|---|
| Omit known secrets by name | The first design, chosen because a version may be any set of files. A trainer's `config.yaml` with a key, its logs and its evaluation answers reached every host. So did second copies of the weights, in three common layouts, which no engine then loaded |
| Omit by file mode | Temporary files and a strict umask give ordinary files mode 0600 |
| Select `*.json` and `*.txt` | Trainers write `run_config.json`, and Ray Tune a `params.json` with the trial's settings |
| **Select the exact names that loaders read** | Chosen. `include` adds others, a warning names the rest, and a directory whose weights may be among the omitted entries is refused |

`include` adds to the selection. In `huggingface_hub` it replaces it, but then `include="prompt.txt"` would drop the weights. The
list of secrets remains as a limit on wildcards. Links must still be followed, since a Hugging Face snapshot consists of links
into `.cache`; only the target's own name, and a few directories such as `.ssh`, count.

Left: a secret inside a model's own file, such as `config.json`, is published.

## A cast unties the output head

`tensor.bfloat16()` on each entry of a `state_dict` copies a tied head. Storing it once would need a comparison in each of the three
layout paths. It is stored twice instead, which costs one embedding per version, and one comparison on the finished source refuses a
head that differs: transformers would use that head, and vLLM the embedding.

## Checkpoint names: trace transformers once

| Option | Why not |
|---|---|
| Only relax the schema check | SGLang still skips fused names |
| A table of architectures | The first plan. transformers 5.27 has conversions for 70 causal language models, and a name alone does not decide: gpt-oss checkpoints are fused |
| Call `revert_weight_conversion` on the real tensors | It copies the gate and up projections, on the learner's device, and needs the whole `state_dict`, which an iterator or a rank lacks |
| **Trace it on the meta device, with `contiguous` disabled** | Chosen. Each output is then a view with a shape, strides and an offset, which applies to one tensor, or one rank's rows, at a time |

Of those 70 architectures, 59 traced with their default configuration, 6 concatenate or pad tensors and keep their names,
and 5 have a default configuration that does not build. Tiny models of 60 architectures were compared with
`save_pretrained`: 55 had equal tensors, and 4 were among those 6. The last, Nemotron-H, showed that `from_dict` does not
decode the infinities in a `config.json`; the configuration is now read from a file.

Time of `create_snapshot` on tiny tensors, measured on a shared 32-vCPU machine: medians of 7 in each of three alternating runs.

| Input | Before, ms | After, ms | First call after, ms |
|---|---|---|---|
| 50,000 tensors, no configuration | 131, 147, 109 | 117, 140, 119 | Unchanged |
| Llama, 48 layers | 1.8, 1.4, 1.8 | 5.0, 8.0, 5.1 | 153 to 272 |
| Qwen3-MoE, 48 layers of 128 experts | 2.5, 1.0, 1.0 | 174, 215, 185 | 1,080 to 1,539 |

The last row describes 18,867 tensors instead of 531. Such a model has about 60 GB, whose copy takes seconds.

Names are converted only if the version has a configuration file. Without one, `module.` may be a real name.

## A version without the configuration: refuse

Inheriting the previous version's files would make `publish(state_dict)` work, but the digest would then depend on the log's
history, and a changed architecture would get a stale configuration.

## Ties in an iterator

A buffer that is refilled with equal values through `.data` or in inference mode has the same storage, write count and bytes
as a tied tensor. Never tying would store the output head twice, and make it a schema change after a saved directory. So an
iterator ties only names of embeddings and output heads. Selecting the stored name afterward exposed a trap: `Draft` skipped
every tensor of an unchanged layout, including one that had arrived under its alias and was still in the spool.

## Aliases in other writers' headers

`__metadata__` does not mark aliases, and stored versions have no marker to add. A header that `encode_header` reproduces
byte for byte keeps all of its aliases. In any other, the key must look like a parameter name.

## The watcher

The marker's time orders checkpoints and survives a rename, but `cp -r` gives a copy a new one. Hashing each checkpoint
would add a pass over the weights before every publish. Samples alone would drop a checkpoint of a mostly frozen model. So
1 MiB of samples selects candidates, which are compared in full while they exist. The samples' hash and the marker's time
are in the request ID, so the log restores the state and the watcher needs no file of its own.

Wrong guess: capping the last marker's time at the present, so that a marker from the future blocks nothing, let skipped
checkpoints with such markers through later. Skipped checkpoints are now remembered.

Left: the copy of a checkpoint that was never published is not recognized once its original is deleted.

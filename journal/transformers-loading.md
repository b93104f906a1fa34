# Loading exactly the published tensors with transformers

## Problem

`from_pretrained(directory)` served the base model for a version with LoRA tensors. It also skips files that the index does not name, applies an adapter only if peft is
installed, rounds tensors to one dtype, lets one of two names for a parameter win, stacks experts whatever their numbers, and hides the missing keys that a class lists.

## Options

| Option | Result |
|---|---|
| Trust the loading report | Catches only plain extra and missing names |
| Load by name ourselves | Reimplements every renaming and fusion of the library |
| **Pass all mapped tensors as `state_dict`, then compare** | Chosen |

A parameter that is the published memory needs no read. The others go back through `revert_weight_conversion`, which needs transformers 5, and are compared byte by byte.
If the main dtype rounds a tensor, the load is repeated in float32. Tensors that a class declares ignorable stay ignored, since distilgpt2 and every checkpoint with
multi-token prediction layers have some.

Measured on SmolLM2-135M-Instruct on a shared 32-vCPU machine with 2 threads, three loads: 0.17-0.39 s for the load and comparison, and 0.33-0.42 s with the two test tokens. Those make a
version with NaN weights or an unsupported architecture fail its load, instead of failing every request.

## Check across architectures

With transformers 5.27.1, I generated a tiny model for each of the 204 causal model types, stored it with `save_pretrained`, as a `state_dict` and in bf16, and compared
the float32 logprobs of two interleaved requests with passes that use no cache.

| Types | Result |
|---|---|
| 156 | Load in all three forms, and agree within 0.01 |
| 43 | No usable tiny configuration. Of these, gemma3, gemma4, qwen3_5 and qwen3_5_moe load with a hand-written one |
| 5 | Saving or the two test tokens fail, at least in three cases because of the tiny configuration |

Wrong guess: that choosing the right cache argument was enough. Bamba restarts at position 0 in each pass unless it gets `position_ids`, and was off by 1.0. Rotary
models now get them; RoBERTa's learned positions have an offset, so the others do not. Dory differed by up to 0.06 at other depths, and its own `generate` by 0.02.

## Text

The decoder of a byte-fallback tokenizer replaces a whole run of byte tokens if one byte is invalid, and a window of five context tokens began inside a character. The context now holds only
tokens that are whole text, and a run is held until it ends. Stop strings are matched against the held text too, since Llama 2's newline is a byte token.

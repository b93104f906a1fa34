# Casting while publishing

## Problem

A learner with float32 master weights changes nearly every value in each step, so its updates are dense. The same weights as
bfloat16, which is what the engines run, barely change: on a GRPO run, 538 MB a step against 0.4 MB. A caller who casts first
needs another copy of the model, and loses the ties between tensors.

## Options

| Option | Verdict |
|---|---|
| Cast each tensor with torch, in a generator | Not built. It sends a mapping through the spool, needs a copy of the largest tensor, and makes the command import torch |
| A segment that casts the requested range with torch | Not built. Each encoder thread would start its own OpenMP threads, and files would need a second implementation |
| A segment that casts the requested range with numpy | Chosen. Every input already consists of segments, so mappings, generators, files and ranks share it |

Measured with 1 GiB of float32 in 32 tensors, sparse updates through `publish_async`, on 4 cores of a machine with a load average
of 74 to 90 and at most 0.2% steal time. The runs alternated, and each time is one of a run's last four publishes:

| | Runs | Growth of the peak resident set | Learner blocked |
|---|---|---|---|
| `dtype="bfloat16"`, with numpy alone | 3 | 719 to 720 MiB | 0.42 to 0.56 s |
| The same, with a compiled kernel | 3 | 716 to 732 MiB | 0.18 to 0.32 s |
| The caller casts with torch | 5 | 1,224 to 1,319 MiB | 0.12 to 0.41 s; median 0.15 s |

numpy makes seven passes over each block, and the kernel one. The cast saves the copy, but still blocks the learner longer than
torch's does. A tensor on an accelerator crosses the bus at its original width.

## What "equal to torch" means

- torch rounds float64 through float32, which differs from rounding once. The test has values just beside each tie.
- A NaN stays a NaN, but its payload bits are not compared with torch's. The kernel and numpy write the same ones.

## Details that would have given wrong results

- Servers take their compute type from `config.json`, so its `dtype` follows the cast, as with `save_pretrained`.
- `keep_dtype` for one name of a tied pair would store two different tensors, of which loaders read either. It is refused.

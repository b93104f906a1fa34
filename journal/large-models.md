# Large models

Figures are measured on a 32-vCPU virtual machine that other jobs were using, so each comparison is
between runs that alternated or were at most a few minutes apart. The method and the present figures
are in [docs/large-models.md](../docs/large-models.md).

## Problem

A host must verify 5 GB/s dense and rebuild 15 GB/s sparse on 8 cores, in under 256 MiB. Threads had
stopped at 2.3 to 3.2 GB/s, because each chunk releases the GIL dozens of times
([delta-codec.md](delta-codec.md)). The 256 MiB case on one or two cores could not get slower.

## Changes

| Change | Measured on | Before | After |
|---|---|---|---|
| `numpy.add.at` instead of take, add and put | CPU ms per 256 MiB, one core, busy memory bus | 164 | 141 |
| Copy, patch and hash one 256 KiB block at a time | The same | 141 | 100 |
| Both | The same, best of seven in a quieter run | 81 | 70 |
| Both, with 512 KiB blocks | CPU and wall ms per 256 MiB, two cores | 107, 67 | 90, 54 |
| Rebuilding in processes instead of eight threads with 2 MiB blocks | GB/s, 4 GiB sparse, 8 cores | 1.8 | 10.2 |
| Hashing raw chunks in processes | GB/s, 4 GiB dense, 8 cores | 2.5 | 4.5 |
| Higher glibc trim and mmap thresholds in the processes | CPU ms and page faults per 256 MiB | 137, 6,381 | 112, 2 |
| Forking the processes after their imports | MiB for eight, before any work | 130 (8 x 16.2) | 23 |
| Mapping large payloads, and receiving four at a time | Node's peak MiB, compressed 16 MiB chunks | 550 | 227 |
| Three at a time | The same | 227 | 197 |

**Blocks.** Copying, patching and hashing a 4 MiB chunk made three passes that each missed the 1 MiB L2
cache. Of the remaining 70 ms, 37 are BLAKE3 on cached bytes and 8 are entropy decoding. Each block
releases the GIL, so in threads the block grows with the core count.

**Processes.** The publisher's encoder processes became `format/codec_pool.py`, which both ends use. A
decoder writes to a slot, so one that times out is killed, and its exit awaited, before a thread takes
the chunk. Closing a file unmaps it in every process first, or a deleted slot would keep its memory.

**Batches.** Planes are decoded 262,144 values at a time, so decoding a 16 MiB chunk allocates under
10 MiB. This preceded the 550 MiB measurement and was not measured by itself.

**Descriptors.** Two snapshots of 1 TiB of tensors are 514 files with two descriptors each, which
exceeded the usual limit of 1,024. The publisher now raises the limit.

## Tried and dropped

| Option | Result |
|---|---|
| 4 MiB hash leaves for large versions | Dense in threads: 4.4 GB/s, the same as processes. It changes the digest and rules out 256 KiB blocks |
| Mapping each chunk per request, with no state in the process | 72 ms of CPU per 256 MiB, as much as the work. Each process therefore keeps its mappings and gets the same chunks every time |
| Two processes per core | Sparse: 8.4 against 10.2 GB/s, and 85 against 54 MiB. Dense, in an earlier run: 5.2 against 4.5, within the noise |
| Pinning each process to a core | 6.3 against 7.8 GB/s on a busy machine |
| Holding the GIL while copying a block | No gain on one core; 135 against 101 ms on two |
| Normal priority for the receiving threads | No gain: 2.5 GB/s dense |

One decoder thread on two cores takes 71 ms of CPU and of wall time, against 90 and 54 for two. It may
suit a host whose transfers are paced by CPU time; that was not measured on a fleet.

## What remains

The sparse rate misses its target with 5.5 of 8 cores busy on an idle machine. The likely causes, not
confirmed: a process idles between its reply and its next request, and chunks are assigned statically,
so the slowest core sets the time. Two processes per core and pinning were compared only under load.

Dense chunks of 8 MiB instead of 4 gave 8.5 against 4.7 GB/s. The publisher chooses them from 128 GiB.
A lower threshold would help smaller models on fast links, but each relay hop would take twice as long.

The schedule's bit masks make its total cost quadratic, which passes the linear term near 1 TiB.
Planning over a window of a few thousand chunks would remove most of it.

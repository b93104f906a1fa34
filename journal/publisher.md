# The publisher

Figures are measured on a 32-vCPU AMD EPYC virtual machine that other jobs kept at a load average of 30 to 100, with three
origins on the same machine and a 256 MiB model. Alternatives were timed alternately in one run unless noted. Absolute
times are pessimistic.

## Problem

Activation time starts at the call, so copying, hashing, encoding and uploading must overlap. The learner must be free
after about one memcpy. Nothing that the caller does, and no failed publish, may produce wrong bytes or a wrong base.

## Decisions that give safety

- **Everything is computed from a private snapshot.** Hashing the caller's memory would save a copy, but a tensor that
  changes would then no longer match its digest, and the next delta needs a copy anyway. Files are read with `preadv`,
  because a mapping of a truncated file raises SIGBUS.
- **A snapshot becomes the base only when a log entry with its digest is in hand**, and is used only while that entry is
  the head. After an unknown outcome the next update is dense if the entry won, and sparse against the old base if it lost.
  A retry that finds its entry hashes the weights, refuses other content, and adopts them as the base.
- **The epoch is taken after validation and the schema check**, so a misconfigured learner cannot fence a working one.
- **The layout is canonical** (widest dtype first, then by name) and known before any weight is read. The first chunk of a
  sparse update left 9 to 19 ms after the call; reading the head and planning took 3 to 4 ms of that. A publisher's first
  version waits 120 to 190 ms for its memory to be reserved.

## Encoder processes

Threads stop scaling at four ([delta-codec.md](delta-codec.md)). Worse, they share the GIL with the learner: after every
call a thread waits 5 ms for a learner that is running Python code. Milliseconds, 1% changed:

| Case | Threads | Processes |
|---|---|---|
| Until every chunk is encoded, idle learner, all cores | 247 to 292 | 73 to 145 |
| The same on 2 cores | 180 to 289 | 166 to 228 |
| Until the commit, idle learner, all cores | 293 to 328 | 225 to 290 |
| Until the commit, learner in a Python loop, all cores | 3,285 and 3,468 | 378 and 403 |
| The same on 2 cores | 2,761 and 3,679 | 620 and 727 |

With an idle learner the commit gains little, because the origins' decoding is then the slowest stage. The busy learner
decided it. The processes map the snapshot read-only and hold no state, so one that dies or hangs costs only time.

They do not help dense updates, whose cost is in the sending threads. Shortening the switch interval during a publish does.
Seconds to the commit of a dense 128 MiB update, three runs:

| Idle learner | Busy, 5 ms | Busy, 1 ms | Busy, 0.2 ms (chosen) |
|---|---|---|---|
| 0.62 to 0.87 | 2.21 to 2.52 | 1.10 to 1.26 | 0.88 to 1.08 |

Moving the whole upload into another process would avoid changing a global setting. I did not build it.

## When to compress

Hashing outruns any link, so if chunks were offered as they were hashed, all would be raw before the link's rate was known.
The pipeline instead keeps a short backlog, sends raw whenever the link would idle, and compresses only when a 0.1 s window
shows less than 300 MB/s. That threshold is an estimate, a few times below one core's decoding rate; it was not tuned. The
backlog is counted in bytes sent, which cannot stall whichever way the origins ask for chunks.

My first version compressed on four threads, after the hashing pass, and was no faster than raw. On 256 KiB chunks one
thread compresses the model in 0.36 s and four take 0.57 s. With one thread, at 1 Gbit/s with four agents:

| | Copies uploaded | Seconds to the commit |
|---|---|---|
| Raw | 1.00 | 2.22 to 2.37 |
| Compressed, one thread (chosen) | 0.70 to 0.79 | 1.92 to 2.46 |
| Compressed, two threads | 0.69 to 0.85 | 1.78 to 2.41, once 4.18 |

The bound for 0.70 copies is 1.5 s. The publisher had added its last chunk after 1.3 to 1.6 s, and the origins took the rest.
On this busy machine compression saves 30% of the bytes and little time.

## Many tensors

With 50,000 tensors, describing the input took 0.9 s of CPU for numpy and 2.1 s for torch, over half of it in the garbage
collector. Per-tensor objects are now structs that the collector does not track, the header is cached between versions, and
torch storage is read by address: 0.25 s and about 0.6 s. I measured these changes only together. The target of two memcpys
holds while tensors average more than roughly 100 KiB.

`Tensor.numpy()` is avoided for another reason too: it makes the storage non-resizable, and FSDP resizes it.

## Iterators

The header precedes the tensors and depends on all of them, so a generator cannot be written to its final file in one pass.
Closing a shard every few buffers would do that, but the digest would then depend on the container and the order. The
tensors go to a spool file, and the snapshot is a file whose pages are unmapped after use. That costs 4 memcpys of blocking
instead of 1, and peak memory grows by 37 MiB for 512 MiB. It first grew by 142 MiB, with four threads and with the planner's
samples left mapped.

## Several ranks

A row shard is a contiguous range of its tensor, but not aligned to chunks, and a chunk's digest needs all its bytes in one
place. So each tensor goes to one owner, and each rank writes whole files. The origins needed no change: they pull each
chunk from whichever publisher offers it. A single publisher is a group of one and runs the same code.

`benchmarks/distributed_publish.py`, 4 ranks, 1% changed, median (maximum) of 5, one method after the other:

| `full_tensor()` on every rank, then rank 0 publishes | `DistributedPublisher` |
|---|---|
| 1.79 (1.84) s | 0.41 (0.73) s |

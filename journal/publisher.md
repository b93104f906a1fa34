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
torch storage is read by address: 0.25 s and about 0.6 s. I measured these changes only together. That is still the cost
of a first version.

`Tensor.numpy()` is avoided for another reason too: it makes the storage non-resizable, and FSDP resizes it.

### Reusing the layout

Floors for 50,000 tensors of 5 KiB, in milliseconds, on an idle machine and one thread. One memcpy of the 256 MiB takes 16,
because glibc uses non-temporal stores for a copy that large; in 4 MiB blocks it takes 30, or 17 to 25 on several threads.

| Step | Time |
|---|---|
| Reading one attribute of every tensor, with `map` | 1 to 5; a torch `shape` 9 |
| The attributes that an exact comparison needs | numpy 9 (4 attributes), torch about 35 (10) |
| Copy by `numpy.concatenate`, array assignment, memoryview slices or `pwritev` | 36 to 46 |
| Copy by `process_vm_writev` to the own process; by `ctypes.memmove` | 48 to 51; 54 to 59 |
| Copy by `torch._foreach_copy_`; by `torch.cat` | 62 to 72; 78 to 91 |

So the floor on one thread is 3 memcpys for numpy and 4.5 for torch, and the copy alone misses the target. Only
`process_vm_writev` could run on several threads without the GIL. It would save about 20 ms of 105 for torch (extrapolated),
nothing for numpy, whose addresses are slow to obtain, and container sandboxes may forbid it. I did not build it.

The publisher now keeps the previous layout and compares it with each version, one attribute at a time over batches of 512
tensors. It trusts nothing about a tensor object: `state_dict()` creates new ones, and `t_()` or `set_()` change one in place.
Only tensors that share an address are examined for ties. Blocked milliseconds under load, old and new alternately:

| Input | Before | After |
|---|---|---|
| 16 MiB, 300 numpy arrays | 9.1, 9.4, 8.5 | 5.7, 6.7, 6.4 |
| 16 MiB, 300 torch tensors | 10.8, 10.8, 13.1 | 8.5, 8.7, 9.3 |
| 256 MiB, 300 torch tensors | 31, 27, 37 | 33, 26, 41 |
| 256 MiB, 50,000 numpy arrays | 602, 602, 486 | 93, 120, 115 |
| 256 MiB, 50,000 torch tensors | 1,127, 1,145, 1,101 | 223, 230, 239 |

A whole `publish` of the last row fell from 1.62-1.73 s to 0.59-0.70 s. The parts of the change:

- **The comparison** takes 18 to 22 ms (numpy) and 63 to 71 ms (torch) for 50,000 tensors on the idle machine, twice its floor.
- **Small tensors are copied with the GIL held.** My first version released it every 256 KiB, and 5,000 tensors took 78 ms on
  one thread and 192 ms on eight. Holding it, they took 64 and 57 ms. These are single runs under load.
- **Joining 256 KiB of tensors and then copying** took 42 to 50 ms for 5,000 tensors on the idle machine, against the 30 ms of
  plain blocks. So only numpy arrays under 16 KiB are joined. Under load, 5,000 tensors went from 1.3 memcpys to 1.1 (numpy) and
  stayed within the noise (torch); I did not repeat that on the idle machine.
- **A model under 32 MiB is copied on the calling thread.** On the idle machine, 16 MiB took 2.6 to 3.5 ms on one thread and
  2.8 to 3.8 ms on five. Of the 8.5 ms for torch under load, 2.0 are the comparison, 4.8 the copy, and 1.6 the rest, which
  includes starting the upload's thread.

## Iterators

The header precedes the tensors and depends on all of them, so a generator cannot be written to its final file in one pass.
Closing a shard every few buffers would do that, but the digest would then depend on the container and the order. The
tensors go to a spool file, and the snapshot is a file whose pages are unmapped after use. That costs 4 memcpys of blocking
instead of 1, and peak memory grows by 37 MiB for 512 MiB. It first grew by 142 MiB, with four threads and with the planner's
samples left mapped.

From the second version on, each tensor that keeps its name, dtype and shape is written with one `pwrite` from its own memory to
its previous offset, in the files that become the snapshot. If the layout turns out to differ, those files serve as the spool.
For 300 tensors, blocking fell from 176, 141 and 188 ms to 98, 85 and 88 ms under load. On the idle machine the snapshot
takes 39 to 41 ms, or 2.4 memcpys; `pwrite` runs on one thread, because the next tensor may reuse the buffer. An iterator's
tensors are still described one by one: 50,000 take 1.0 s there.

## The timeline of a sparse update

Under load, one thread spent 73 ms on the copy, 86 ms on hashing and 225 ms on the delta. Nothing that I tried around those
steps moved the commit, so the pipeline is unchanged. Milliseconds after the call of `publish_async`, on an idle machine, three runs:

| Variant | Cores | Blocked | First chunk sent | Committed |
|---|---|---|---|---|
| Copy, then upload (chosen) | 8 | 25, 28, 23 | 33, 38, 36 | 270, 309, 279 |
| Encode during the copy | 8 | 82, 75, 89 | 26, 25, 23 | 285, 305, 285 |
| The same, copying on four threads | 8 | 129, 162, 124 | 23, 23, 25 | 287, 303, 253 |
| Copy, then upload | 2 | 30, 33, 30 | 36, 41, 36 | 293, 328, 286 |
| Encode during the copy | 2 | 48, 57, 54 | 17, 24, 19 | 294, 324, 297 |
| *A later measurement:* copy, then upload | 8 | 30, 25, 24 | 39, 36, 35 | 310, 279, 269 |
| Read the head and announce during the copy | 8 | 35, 34, 32 | 41, 41, 37 | 289, 312, 292 |
| Copy, then upload | 2 | 36, 32, 30 | 43, 43, 38 | 336, 365, 275 |
| Read the head and announce during the copy | 2 | 38, 26, 27 | 44, 33, 31 | 356, 310, 279 |

Both overlaps block the learner for longer and need locks between the copy and the upload, so I removed them. The origins shared
this machine's memory bandwidth and there were no agents; with distant origins, the early announcement would save round trips.

The last chunk leaves 0.1 s or more before the commit. Each origin rebuilds on two threads, and under load it spent 0.22 to 0.29 s of
CPU on a version; 0.43 s on its second delta, which faults in new memory. That stage, not the learner, bounds the commit.

Other trials:

| Trial | Result |
|---|---|
| Hashing each 256 KiB right after copying it | 113 against 160 ms of CPU. Only `publish` could use it, so the hash joined the delta's pass instead |
| Huge pages for the snapshot and the base | No change in copy, hash or delta |
| One thread per encoder process, with its own chunks | Last chunk 7 to 22 ms sooner on 8 cores, no change on 2; the same commit |
| Two threads per encoder process | No change on 4 and 8 cores; within the noise on 2 |
| Threads instead of processes, 2 cores, idle learner | The same commit |

Not built: a base for a new publisher. It would have to download the head, which costs as many bytes as it saves.

## Several ranks

A row shard is a contiguous range of its tensor, but not aligned to chunks, and a chunk's digest needs all its bytes in one
place. So each tensor goes to one owner, and each rank writes whole files. The origins needed no change: they pull each
chunk from whichever publisher offers it. A single publisher is a group of one and runs the same code.

`benchmarks/distributed_publish.py`, 4 ranks, 1% changed, median (maximum) of 5, one method after the other:

| `full_tensor()` on every rank, then rank 0 publishes | `DistributedPublisher` |
|---|---|
| 1.79 (1.84) s | 0.41 (0.73) s |

# The publisher

[Kernels](sparse-path.md) have since replaced the encoder processes and the second copy of `publish_async`.

Figures are measured on a 32-vCPU AMD EPYC virtual machine that other jobs kept at a load average of 25 to 110, with three
origins on the same machine, their archives on tmpfs, and no hosts. Alternatives were timed alternately unless noted. Wall
times are pessimistic; CPU times include the encoder processes. "Old" is release 0.1.0.

## Problem

Activation time starts at the call, so copying, hashing, encoding and uploading must overlap. Nothing that the caller does,
and no failed publish, may produce wrong bytes or a wrong base. The origins no longer decode an upload, so a wrong delta
would be committed. The old publisher also held two copies, changed the switch interval, trimmed the learner's heap, took a
CPU-bound upload for a slow link, and uploaded everything after a restart.

## Decisions that give safety

- **Each byte of the caller is read once, into private memory.** Digests, deltas and uploads come from there. Files are read
  with `preadv`, because a mapping of a truncated file raises SIGBUS.
- **Every payload is decoded before it is sent**, compressed ones too. For a delta, the base must match the previous table's
  XXH3 and the result the content's. Otherwise the chunk is sent raw.
- **The base is never trusted**, so it needs no states. A failed publish, a dead encoder process or a flipped bit fails a
  checksum and costs bytes. It is used only while its digest is the head's.
- **The epoch is taken after validation and the schema check**, so a misconfigured learner cannot fence a working one.
- **The layout is canonical** (widest dtype first, then by name) and known before any weight is read.

## One copy

`publish` copies a window (4 to 16 MiB) into an encoder's staging buffer. The encoder compares it with the retained copy, and
the proof applies the delta to that copy in place. A snapshot of `publish_async` is a second copy anyway; its proof writes
to the staging buffer and leaves the base intact.

After a failed `publish`, the copy holds a version that was not committed. Downloading the head again would make each retry
cost a whole model. Instead the next publish subtracts the deltas that are still in memory: a delta applied to zeros is its
differences. Raw chunks and literal patches cannot be reverted, and are sent raw once more.

Reading the learner's memory from the encoders with `process_vm_readv` would save part of the staging copy, which is a seventh of the
CPU time. It needs permission to trace the parent, and does nothing for files or accelerators. I did not build it.

## Threads, processes and huge pages

The roofline for 1% changed, in CPU ms per 256 MiB on the loaded machine: copy 45, BLAKE3 85, two XXH3 passes
25, finding and coding the changes 120, and the proof 45 to 55. That is 320, or 2.6 CPU seconds for 2 GiB, which is 0.08 s on 32
free vCPUs (extrapolated). The product uses 2.7 to 2.9. Planning, the origins' seal and the commit add 20 to 45 ms.

`publish` of 1 GiB, two alternating runs of four versions each, at a load average of 52 to 67:

| Changed | Encoder | Wall ms | CPU ms |
|---|---|---|---|
| 1% | 32 processes (chosen) | 195 to 320 | 1,440 to 1,860 |
| 1% | 4 threads | 559 to 1,092 | 1,520 to 1,940 |
| 1% | Old: 8 processes, no proof, origins rebuild | 301 to 1,411 | 1,100 to 1,470 |
| 5% | 32 processes | 257 to 407 | 2,090 to 2,460 |
| 5% | Old | 590 to 825 | 2,590 to 3,120 |
| 20% | 32 processes | 448 to 517 | 4,210 to 4,830 |
| 20% | Old | 1,196 to 3,838 | 3,810 to 8,110 |

At 256 MiB and 1%, in single runs at a load average of 63 to 72: 133 to 158 ms for 64 tensors, 116 to 143 with mixed dtypes, 89 to 131
with 90% frozen, and 193 to 257 for 32,768 tensors. At a load average of 24 it was 75 to 147. A frozen chunk is still hashed.

The old processes kept their mappings, so each chunk preferred one process, and a new file had to be faulted in again.
The new ones map a window for each job. `MADV_COLLAPSE` makes that affordable: it
gives a memfd huge pages although the system's setting for shared memory is `never`. CPU ms per 256 MiB:

| Pages | Allocate and write | Map, touch and unmap |
|---|---|---|
| 4 KiB | 380 | 53 |
| 2 MiB | 40 to 60 | 2 |

With small pages for the copy, as before Linux 6.1, the 1% case took 1,760 to 1,950 ms of CPU. On this virtual machine huge pages sometimes cost
another 400 to 1,000 ms, probably for memory that the hypervisor has reclaimed. So the copy is allocated on eight threads, and each process
allocates its buffer when it starts. A change of shape at 256 MiB now takes 316 ms, the next publish 163 and the one after 136.

Sparse chunks of 8 MiB instead of 16 at 2 GiB made no difference that the noise let me see.

## Beside a learner that runs Python

After each system call a thread waits 5 ms for the GIL. A window costs the learner one send and one receive, and a chunk
one `sendmsg` from memory; `sendfile` needs four calls. Seconds for 256 MiB with `publish_async`, at a load average of 47 to 113:

| | Sparse | Dense |
|---|---|---|
| Old, with a switch interval of 0.2 ms | 0.12 to 0.82, once 1.9 | 0.57 to 0.59 in one run; 1.8 to 3.7 in two in which it compressed |
| 512 dense chunks | 0.28 to 0.37 | 1.47 to 1.57 |
| 256 dense chunks (chosen) | 0.24 to 0.42 | 0.81 to 1.1, up to 2.0 |
| Also up to 2 MiB of chunks per `sendmsg` | 0.21 to 0.35 | 0.55 to 1.28 |

Batching was within the noise, so I dropped it. Normal priority for the sending threads gained nothing. Only an upload from
another process would remove the floor of about 0.8 s, which is below the transfer time of a larger model or a slower link.

## One flow control

An encoder starts a window when the backlog is below a limit, which grows with the bytes sent from 2 MiB to a sixteenth of the
model. So few chunks are encoded before the link's speed is known. I got two things wrong:

- **The backlog first counted every unsent chunk.** Those of a paused origin filled it before the other origins found them late:
  1.7 to 2.1 s on loopback and 2.4 to 2.5 s at 1 Gbit/s. Counting only the chunks above the highest one sent gives 0.53 and 1.55 to 1.6 s.
- **An origin reported errors only in reply to FinishUpload**, which now needs the origins' progress. A full disk hung the publish
  until its timeout, which the fault tests found. The publisher now asks every 0.5 s.

## When to compress

Throughput cannot tell a slow link from a slow receiver, but `TCP_INFO` can. The threshold of 300 MB/s is an estimate, a few times below
one core's decoding rate. Copies uploaded of dense bf16, where 0.67 is full compression; "starved" has the learner and the origins on one busy core:

| Rule | 1 Gbit/s | Loopback or 10 Gbit/s | Starved |
|---|---|---|---|
| Bytes over the time with unacknowledged bytes and an open window | 0.69 | 1.0 in 26 versions; 0.69 twice at a load average of 96 | 0.69 to 0.99 |
| Twice that threshold, unless 10% of the bytes came in fast 2 MiB bursts | 0.69 to 0.94 | Not run | 0.68 to 0.76 |
| The first rule, and three samples in a row without a fast `delivery_rate` | 0.69 to 0.70 | 1.0 | 0.84 to 1.0 |
| The same samples as a score that outlasts the upload (chosen) | 0.68 to 0.70; first upload 0.70 to 0.71 | 1.0 | 0.97 to 1.0 |

A starved receiver delays its acknowledgements, which looks like a queue. Timing bursts myself failed, probably because acknowledgements
bunch. Unsent bytes with an open window did not separate the cases either.
At 1 Gbit/s the commit comes after 1.52 to 1.6 s, against a bound of 1.45 s for 0.675 copies. A chunk is compressed only while
others are waiting, so that a slow encoder does not idle the link.

## A restarted learner

I had dismissed this, because the download costs as many bytes as it saves. But it saves them for every host. A new publisher reads 16
samples of 4 KiB of the head, for each of which an origin rebuilds one chunk, and downloads only if they are sparse. Each rank
downloads its own files. For 256 MiB on loopback the publish takes 0.8 to 1.3 s, with the start of the processes, and uploads 0.6% of the model.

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
tensors go to a spool file, and the snapshot is a file whose pages are unmapped after use. With the old pipeline, that cost 4 memcpys of blocking
instead of 1, and peak memory grew by 37 MiB for 512 MiB. It first grew by 142 MiB, with four threads and with the planner's
samples left mapped.

From the second version on, each tensor that keeps its name, dtype and shape is written with one `pwrite` from its own memory to
its previous offset, in the files that become the snapshot. If the layout turns out to differ, those files serve as the spool.
For 300 tensors, blocking fell from 176, 141 and 188 ms to 98, 85 and 88 ms under load. On the idle machine the snapshot
takes 39 to 41 ms, or 2.4 memcpys; `pwrite` runs on one thread, because the next tensor may reuse the buffer. An iterator's
tensors are still described one by one: 50,000 take 1.0 s there.

## Overlapping the snapshot

Measured with the old pipeline on an idle machine: encoding during the copy of `publish_async` blocked the learner for 75 to 89 ms instead of
23 to 28 and did not move the commit. Reading the head during the copy did not move it either. Both need locks between the copy and
the upload, so I removed them.

## Several ranks

A row shard is a contiguous range of its tensor, but not aligned to chunks, and a chunk's digest needs all its bytes in one
place. So each tensor goes to one owner, and each rank writes whole files. The origins needed no change: they pull each
chunk from whichever publisher offers it. A single publisher is a group of one and runs the same code.

`benchmarks/distributed_publish.py`, 4 ranks, 1% changed, median (maximum) of 5, one method after the other:

| `full_tensor()` on every rank, then rank 0 publishes | `DistributedPublisher` |
|---|---|
| 1.79 (1.84) s | 0.41 (0.73) s |

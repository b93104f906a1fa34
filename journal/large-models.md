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

## The bound on a rebuild

CPU ms per 256 MiB with 1% changed, on one core, medians of 15 alternating runs on a busy machine:

| Work | ms |
|---|---|
| Copy and hash by leaf: the bound. BLAKE3 on cached bytes takes 39 to 46 of it | 81 |
| Slicing through numpy, and the Merkle parents | +7 |
| `numpy.add.at` | +7 |
| Decoding the changes, of which zstd takes 5.6 | +10 |
| The decoded arrays' cache misses, by subtraction | +4 |

The rebuild is at 74% of its bound, and no single part of the rest is large. With eight processes the
copy alone slows from about 30 to between 58 and 75 ms, so the machine's memory is the limit that varies.

| Option | Result |
|---|---|
| No copy: applying two deltas to the slot that holds the version before the base | 200 against 173 ms. The hash then waits for memory, and each further slot adds a delta |
| Copying through a cached buffer | 96 against 88 ms for copy and hash |
| Interleaving the copy and the hash every 32 or 16 KiB | 120 and 130 against 117 ms, eight processes |
| Copying with a numpy ufunc instead of `memcpy` | 137 against 117 ms |
| Indexed `+=`, or take and put, instead of `numpy.add.at` | 96 and 99 against 94 ms |
| Huge pages for shared memory, through `MADV_COLLAPSE` | Rebuild: 142 against 144 ms. Mapping 256 MiB falls from 45 to 0.4 ms, but allocating it took 35 ms once and 930 ms once, against about 200 |

## Decoder threads

The block had grown with the core count, although a 256 MiB version has two threads on any host. Median CPU
and wall ms per 256 MiB, nine alternating runs on four cores:

| Threads | 256 KiB blocks | 512 KiB | 1 MiB | Voluntary context switches, 512 KiB |
|---|---|---|---|---|
| 1 | 121, 118 | 118, 115 | 131, 127 | 106 |
| 2 | 143, 86 | **136, 79** | 162, 93 | 644 |
| 4 | 317, 196 | 215, 116 | 248, 115 | 3,345 |

Blocks are now at most 512 KiB; on two threads, in another run, 2 MiB cost 192 and 138 ms against 177 and
120. A version below 1 GiB now has at most two threads.

## Keeping the processes busy

A trace showed a process running for 9 ms of each 13.5 ms call. For the rest, its reply and its next request
waited for a thread to be scheduled and to get the GIL. Each process now has two sockets, so that a
request is already queued. Sparse, 4 GiB, 8 cores of an idle machine, medians of two alternating runs:
**6.3 and 6.6 GB/s with one socket, 10.1 and 9.1 with two.** Dense did not change: 4.2 against 4.3.

| Then tried, one run each | Sparse, GB/s | Dense, GB/s |
|---|---|---|
| No further change | 10.1 | 4.3 |
| Receiving threads at normal priority | 9.8 | 3.8 |
| A minimum window of 8, not 2 | 9.4 | 4.1 |
| Twelve source processes, not four | 9.9 | 4.3 |
| Hashing in the receiving threads | | 3.0 |

With that, 16 GiB took 12.2 GB/s with 7.2 busy cores, while eight independent processes reached 12.6. The
earlier 11.7 and 19 GB/s came from different runs, so the gap between them was partly the machine's.

## Processes on origins

The commit of a sparse 256 MiB version came 170 to 200 ms after the publisher's last chunk, because each origin
had two decoder threads. With processes from 128 MiB, in three alternating runs of `publish_timeline.py`, the
commit took **221, 240 and 216 ms instead of 377, 351 and 342.** An origin pays about 45 MiB. Agents keep their
threads below 1 GiB, where the memory would be paid on every host.

## The sweep to 16 GiB

Seven copies fit in 125 GiB, so none had to be removed. The first run was far from linear: 108 s for the first
version against 9.4 s at 4 GiB. Writing all of the virtual machine's memory once beforehand reduced it to 35 s.
A second run failed, correctly, because three raw versions exceeded the default archive limit; the benchmark
now sets one.

At 8 and 16 GiB, sparse activation followed the commit by 0.3 to 2.0 s. In the first 16 GiB run, before the
present pacer, it was 0.03 to 0.7 s. At 2 GiB on 12 cores, neither version had a gap. The cause was not found.

## Dense chunk size

A raw chunk costs its receiving thread 10.5 context switches and 13 ms, of which it runs for 2.4. This kernel
packs briefly running threads onto few cores, so they waited 2 ms per chunk while half the cores idled.
Fewer chunks are the remedy that needs no new receiving path, and their price is a longer relay hop:

| Chunks | Measured GB/s, 4 GiB, busy machine | Simulated time over the link bound, 48 hosts at 10 Gbit/s: 4 GiB | 8 GiB |
|---|---|---|---|
| 4 MiB | 3.8 | 1.14 | 1.11 |
| 8 MiB | 5.5 | 1.18 | 1.13 |
| 16 MiB | 7.8 | 1.31 | 1.17 |

At 1 Gbit/s the ratios are within 0.05 of these. Chunks are now 8 MiB from 4 GiB and 16 MiB from 16 GiB,
where they had been 4 MiB up to 128 GiB. Receiving inside the processes would save a pass over memory,
but a stalled source would block a process, and TLS state cannot be passed. It was not built.

## The schedule

Each plan combined masks as long as the version for all 12 sources. The masks are now kept in segments of
2,048 chunks, and each source lists the segments in which it may offer a needed chunk. CPU µs per
chunk for the schedule and the relay, medians of three alternating runs:

| Chunks | Before | After |
|---|---|---|
| 65,536, every source offering everything | 156 | 72 |
| 512, the same; 61 runs | 50 | 54 |
| 512, the schedule alone, replaying the events of 24 simulated hosts; best of 11 | 20.3 | 19.3 |

On 450,000 random events with up to 512 chunks, both
schedules made identical decisions. Planning over one sliding window was rejected: a source may offer chunks
only outside it.

## What remains

Messages and `Supply` still use masks as long as the version, which adds up to 33 µs per chunk at the size limit.
Chunks are assigned to processes statically, so the slowest core sets the time. Stealing a 16 MiB chunk
would cost about 6 ms of page table entries, against 9 ms of work, unless the slots had huge pages.

## An agent's peak of 246 MiB

A slow dense 8 GiB update took the agent to 246 MiB, where we expected 154. Our guess was that payloads
accumulated behind a stalled event loop, so we held each payload's permit until the loop had handled it.
The peak stayed at 246. Printing the caches' sizes at 4 GiB showed the cause: a few dense chunks are
encoded as deltas, and 39 MiB of them stayed in the delta cache. The longer permit took compressed 16 MiB
chunks from 185-193 to 173 MiB, but from 1.5 to 1.4 GB/s, and was not kept.

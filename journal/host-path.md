# A host's share of an update: one pass, and no copy

Figures are measured on a 32-vCPU Intel Xeon (Emerald Rapids) virtual machine, and "cpu" is CPU seconds per GB. The **loaded** machine had a load
average of 25 to 90 and up to 27% steal time, so only its CPU times count. Variants alternated call by call there. "Before" is `4932f74`.

## Problem

A host copied and patched a chunk in one pass, and computed its BLAKE3 in a second. It received a raw chunk into a buffer, hashed it on the
stream's thread, and copied it. The targets were 0.45 cpu for a sparse update, and 10 GB/s into eight cores for a dense one.

## Limits

| | Xeon, 1 core | 8 cores | Zen 5, 1 core | 8 cores |
|---|---|---|---|---|
| Read, GB/s | 11.6 | 51 | 31 | 102 |
| Copy | 5.4 | 29 | 16 | 44 |
| BLAKE3 | 2.8-4.3 | 26 | 6.2 | 44 |
| Loopback TCP, on one and on four connections | 3.9 | 13.8 | 5.1 | 14.4 |

A BLAKE3 block of 16 lanes is 850 instructions on two ports, and the library reaches 0.21 cpu on cached bytes. A sparse update also needs 0.03 for
zstd and 0.03 for XXH3. So its limit is 0.27 cpu if the copy hides behind the hash. A dense one needs 0.25 for the socket's copy and 0.23 for the hash.

## Sparse

1% changed, chunks of 16 MiB, one core of the loaded machine:

| Change | cpu before | After |
|---|---|---|
| BLAKE3 in the pass that copies and patches | 0.52 | 0.39 |
| Prefetches spread over BLAKE3's rounds: hashing alone; with the copy | 0.25; 0.31 | 0.23; 0.28 |
| The kernels instead of numpy, for versions from 128 MiB instead of 384 | 0.58 | 0.35 |
| A chain of four deltas in one pass of the kernel, instead of with numpy | 1.29 | 0.51 |
| Without kernels, hashing each leaf while it is cached, instead of three passes | 0.91 | 0.73 |

**LLVM had moved all 32 prefetches of a block to its end,** where they exceed the fill buffers and stall. [An earlier attempt](sparse-path.md#not-adopted)
to spread them probably gained nothing for that reason. A store of one state word and an empty assembly statement now keep each in place.
A plain store did not, and tying the word to a vector register gains no more and compiles only for x86. Prefetching into L1, and byte shuffles for
two of the rotations, were within the noise.

With 0.05%, 1%, 5% and 20% changed, a chunk now costs 0.31, 0.35, 0.51 and 1.0 cpu; zstd is 0.01, 0.03, 0.11 and 0.34 of that.

The kernels cost 95 MiB, of which 70 were LLVM's pages. Those are now unmapped after the compilation, and 17 MiB stay. Compiling after a new host's first
download, which its hold on the GIL delays, was tried and reverted: it took a second from inference, without pacing.

The undo log starts after the activation. It costs 0.0015 cpu for cached deltas, 0.006 for a dense update, which it gives up on, and 1.3 for deltas that have left the payload cache.

Dropping XXH3 on hosts would save 0.03 cpu. It stays, because a host's confirmation can replace the learner's second hash.

## Dense: reading into the slot

[An earlier prototype](dense-path.md#receiving-into-the-slot) was dropped, because unverified bytes reach the slot, and a stalled stream holds its chunk.

| Option | Result |
|---|---|
| A duplicate closes the stalled stream's socket | Rejected: duplicates are routine on slow links, and each would cost a new link |
| A later stream takes the reservation over | Rejected: a slow duplicate would discard a nearly complete chunk |
| Reads never block, and only a verified payload revokes | Chosen |

The stream waits in `poll` without the reservation's lock, and takes the lock for one non-blocking read. A duplicate gets its own buffer. Once that is verified,
it revokes the reservation, which waits for at most one read or hash, and the late stream discards the rest. A withdrawal likewise waits for no peer. A failed stream
releases nothing: the chunk's next payload just takes the slower path. A sink that patches its base in place, as `audit` does, grants no reservation.

A host that is alone has only three streams, one for each origin. So an idle thread of the rebuild pool hashes the chunk, if there is one; a chunk that
waited in a queue would seem late. A read of 1 MiB evicts the interpreter from the L2 cache, and Python then took 20% of the agent's time.
So an unpaced read takes all bytes that have arrived. With parts of 4 MiB instead of 1, a reader needed 0.58 cpu instead of 0.65.

## Dense: origins

On tmpfs, one `fallocate` of 256 MiB ran under the pack's lock, and every stream waited. Each writer thread now allocates huge pages for its own payload first.
Four threads that write 1 GiB to tmpfs reach 1.8 GB/s with small pages, 3.2 with existing pages, and 4 to 6 through a mapping of huge pages. The mapping was not built:
a durable origin has a disk, where `O_DIRECT` costs 0.05 cpu. The heap's thresholds now exceed the largest chunk, whose buffer was mapped and faulted in anew each time.

## TLS

Python's `ssl` returns one record of 16 KiB per call, and hands the GIL over each time. This kernel has no kernel TLS. GB/s of one process that only reads, in three runs on the loaded machine:

| Streams | 1 | 3 | 8 |
|---|---|---|---|
| `ssl` (`benchmarks/tls_limit.py`) | 0.65-0.95 | 1.2-1.4 | 0.51-0.58 |
| Non-blocking reads, one thread at a time | | 0.95-1.0 | 0.72-0.83 |
| Two at a time | | 1.3-1.5 | 1.0-1.2 |
| **Three at a time** | | 1.5-1.7 | 1.2 |
| Four at a time | | 1.5-1.6 | 0.82-1.1 |
| AES-256-GCM in messages of 1 MiB (`experiments/bulk_encryption`) | 1.9-2.1 | 4.0-4.9 | 4.4-4.5 |

The last row was also built into the product, with keys derived from the bulk ticket's secret. A host then received 1 GiB in 0.46 s instead of 1.07, with half the CPU time, and the learner
needed no proxy processes. It was rejected: an operator who requires TLS must get TLS, not a record layer of our own.

## Results

One run each, `median (range)`. The hosts of the first three rows were stopped until the commit.

| Case | Machine | Before | Now | Target |
|---|---|---|---|---|
| Sparse 4.3 GB into eight cores | Xeon, load 4-15 | 0.43 s (0.38-0.43); 0.71 cpu | 0.36 s (0.32-0.38); 0.54 cpu | 0.30 s; 0.45 cpu |
| Sparse 8.7 GB | Quiet AMD EPYC, AVX2 | | 0.70 s (0.68-0.81); 0.51 cpu | 0.6 s |
| Dense 1 GiB from three origins | Xeon, load 37-50 | 0.34 s (0.30-0.46) | 0.18 s (0.17-0.21) | 0.11 s |
| Dense 1 GiB, 8 hosts at 10 Gbit/s | Quiet AMD EPYC | 4.46 s (4.27-4.53) | 1.61 s (1.39-1.65) | Gloo: 1.10 s |
| Sparse 256 MiB, 32 hosts at 1 Gbit/s | Quiet AMD EPYC | | 0.41 s (0.40-0.46) | 0.4 s |
| A new host's versions 1, 2 and 3, of 4.3 GB | Xeon, load 4-15 | 5.4, 0.40, 0.65 s | 3.1, 0.33, 0.28 s | |

**All targets are missed.** On eight threads a sparse chunk costs more than the 0.35 cpu of one, probably because vCPUs share cores. Three streams bound the
dense rate, at a loopback limit of 3.9 GB/s each. With 8 hosts, each finishes within 0.05 s of the commit, so the upload is what remains. We guessed that the
virtual machine's unused pages slow the origins' tmpfs, but touching 96 GiB beforehand left 1.49-1.65 s.

## `fetch`, `audit` and archive URLs

| Change | Result |
|---|---|
| Starting the writeback of `fetch`'s files during the download | Not kept. 2 GiB took 3.6-3.9 s instead of 4.0-5.1 with twice the system time, probably because pages in progress faulted again. For the finished part alone it took 3.7-4.1 s against 3.8-4.1 (loaded) |
| Reading six deltas of a chunk's chain at a time from an object storage | 256 MiB through 20 deltas: 3.1-4.1 s instead of 4.9-5.2, with a simulated latency of 30 ms and 90 MB/s per request. No change without latency (loaded) |
| `audit` uses the kernels from its second version on | Not measured by itself |

A rebuild along a chain of packs still applies each delta with numpy, which is its largest cost.

# The sparse path at a real host's size

Figures are measured, with 1% of bf16 weights changed, on two 32-vCPU AMD EPYC virtual machines. The **quiet** one ran nothing
else, and had no AVX-512 when I checked. The **loaded** one has AVX-512, and other jobs kept it at a load average of 25 to 140.
"Before" is the design with encoder processes ([publisher.md](publisher.md)).

## Problem

For 8.7 GB on eight cores, `publish_async` copied for 0.3 s and compared for 1.4 s, and the host's rebuild trailed by 1 s. The
learner held two copies. The target was a token after 1.2 s, with one copy and the learner blocked for under 1 s.

## Limits

CPU ms per GB on one core of the loaded machine:

| BLAKE3, cached | XXH3, cached | Reading memory | Copying |
|---|---|---|---|
| 137 | 11 | 39 | 65 |

The learner must read two buffers, and compute one BLAKE3 and three XXH3: 250 ms per GB, or 0.27 s for 8.7 GB on eight cores.
A host must copy and compute one XXH3: 76 ms per GB. On the quiet machine, 8 threads read 49 GB/s and 32 read 85.

## Threads or processes, numpy or kernels

`experiments/codec_processes/compare.py` on eight cores of the quiet machine: GB/s, and CPU ms per GB. One run, medians of three rounds.

| Code | Workers | Encode and prove | Rebuild and verify |
|---|---|---|---|
| numpy | Threads | 3.0 (1,623) | 9.7 (453) |
| numpy | Processes | 5.2 (1,538) | 21.4 (363) |
| Kernels | Processes | 8.2 (964) | 19.8 (325) |
| **Kernels** | **Threads** | 8.2 (818) | 15.4 (341) |

With one zstd call per chunk, threads reach 9 and 23 GB/s, and so beat processes in both columns. They also read the learner's
tensors without a staging copy, and need no supervision. On a saturated machine processes were up to twice as fast, probably because a
thread that is descheduled with the GIL stops all the others.

**llvmlite instead of numba.** The BLAKE3 library takes one call per 256 KiB leaf: 33,000 releases of the GIL for 8.7 GB. So the
hashes had to move into the kernel, with explicit vectors, which numba offers only through llvmlite's builder. numba would have added
scalar loops, a limit on numpy's version, and a cache of pickles that a read-only install cannot write. It took 113 MiB and 0.4 s for a
one-line function. All the kernels take 95 MiB and 0.8 s, so they need no cache. The price is a builder of 170 lines and our own
BLAKE3 and XXH3, which each process compares with the libraries before it uses them.

## Each change by itself

| Change | Effect | Machine |
|---|---|---|
| Comparing in place, without the copy | One copy less, and the upload starts 0.3 s sooner. The learner is blocked 3 to 5 times longer | |
| Kernels on threads | Encoding 3.0 to 8.2 GB/s; rebuilding 9.7 to 15.4 | Quiet |
| One BLAKE3 call per chunk, with prefetching | 189 to 149 ms per GB. For cached bytes the library is faster, 143 against 165 | Loaded |
| Prefetching the next step while hashing | Scan 341 to 299 ms per GB | Loaded |
| Proving in the pass that compares | 10.6 to 9.5 ms per 16 MiB | Loaded |
| Reading every line before patching in place | 124 to 62 ms per GB | Loaded |
| One zstd call per chunk and direction, instead of four | Encoding 8 to 9 GB/s on 8 threads, 11 to 15 on 16, 7 to 13 on 32; rebuilding 19 to 23 on 8 | Quiet |
| At most 16 encoder threads | 13 to 15 GB/s on 32 cores | Quiet |
| Sampling each window of a dense update, and then only copying it | Blocked for 0.18 to 0.05 s at 256 MiB; a plain copy took 0.03 | Loaded |

The proof applies each step's changes from the byte planes and checks the result's XXH3. The payload must then decompress to those
planes. A fingerprint of the changes as applied detects damage in between. The [proof after the commit](base-proof.md) has the same
steps as before, and takes about 400 ms per GB with the kernels.

zstandard's batch calls are missing where it links the system's libzstd, as on conda-forge. My first version failed there.

## Not adopted

| Option | Result |
|---|---|
| Patching a free slot that holds an older version | One delta in place costs 62 ms per GB against 90 with the copy, because verification reads every byte anyway. An older slot needs two or more deltas |
| Non-temporal stores into the slot | 23 to 24 GB/s on 8 threads. The checksum would cover a buffer instead of the slot |
| Pinning each thread to a core | Quiet: no gain in encoding on 8 cores, 13 to 17 GB/s on 32, and up to 50% in rebuilding. Loaded: 12 down to 7 GB/s |
| Other orders of BLAKE3's instructions; spreading the prefetches; byte shuffles for rotations | Within the noise |

## Results

Seconds, `median (range)` of one run each:

| Case | | Blocked | Token |
|---|---|---|---|
| 8.7 GB, separate eight-core machines | Before | 0.3-0.4 | 2.6-3.0 |
| | Now, but one origin and four zstd calls | 1.30 (0.90-1.33) | 1.36 (1.22-1.39) |
| 8.7 GB, quiet; the learner and three origins share 8 cores | Second pass for the proof, four zstd calls | 1.72 (1.62-1.92) | 1.75 (1.65-1.96) |
| | Now | 1.54 (1.51-1.61) | 1.58 (1.53-1.80) |
| 2 GiB, quiet, 32 cores | Before | 0.10 | 0.52 (0.48-0.68) |
| | Second pass, four zstd calls, 32 threads | 0.36 | 0.54 (0.49-0.87) |
| 256 MiB, likewise | Before | 0.02 | 0.16 (0.14-0.18) |
| | Second pass, four zstd calls, 32 threads | 0.08 | 0.17 (0.16-0.19) |

**Both time targets are missed.** The host now finishes with the commit, and the learner's CPU time is nearly all that remains. With AVX2
alone, BLAKE3 is 70% of the scan: 350 of 500 ms per GB. On eight cores of the quiet machine the scan by itself takes 0.8 s for 8.7 GB, and
the whole encoder 1.0 s. I did not separate the other 0.5 s into the upload, the origins on the same cores, and the host's memory traffic.

16 GiB with three origins has not run: `bench` exited at its start, probably because it requires 80 GiB of free disk. At 15 GB/s the
encoder alone would take 1.15 s (extrapolated), so 1.2 s is out of reach too. On 32 cores the scan alone runs at 33 GB/s, so the
GIL is still the limit there.

### Sixteen ranks

At 140 GB, the kernels on threads were at first worse than the processes: 5 s against 4.6, with the learner blocked for up to 4 s
against 1.0. A rank needed 6.5 CPU seconds, but left half of its eight cores idle, and the slowest ranks had 10% steal time. Each
wait for the GIL wakes a vCPU, and about 45 threads for the hosts and the storage competed for it.

So a window now has up to eight chunks, which share one call for each step, and an upload to storage starts after the comparison.
Voluntary context switches per GiB in the encoder alone fell from 239 to 45 on 8 threads, and from 429 to 110 on 16; for a whole
publish to origins, from about 840 to 280 (loaded). The
tables above precede this change, which affects models from 1.5 GiB on.

### Other updates

512 MiB on the loaded machine, in three alternating runs of three updates. Seconds to a token, as the median (range) of the runs' medians:

| Update | Before | Now | Blocked, before and now |
|---|---|---|---|
| 5% | 0.46 (0.30-0.81) | 0.28 (0.18-0.39) | 0.04; 0.18 |
| 20% | 0.92 (0.80-1.30) | 0.42 (0.31-0.53) | 0.04; 0.21 |
| Mixed precision | 0.78 (0.41-1.01) | 0.59 (0.52-0.63) | 0.04; 0.13 |
| Mixture of experts | 0.47 (0.47-0.48) | 0.23 (0.17-0.28) | 0.19; 0.19 |

Mixed precision is now the worst, and its gain is within the noise: its fp32 tensors change densely, and the origins store them raw.

## Costs

- An iterator below 1 GiB gets no kernels and two or three threads, to bound the learner's memory. `publish` of 256 MiB went from 0.18 to 0.37 s (loaded).
- Compression now allocates in the learner's heap, which kept 170 MiB more after four compressed uploads of 256 MiB.
- Beside a learner that runs Python, 256 MiB commit in 0.11-0.19 s instead of 0.25-0.29 if sparse, and in 1.1-2.2 s instead of 1.0-1.2 if dense (loaded).
- The worst second of throughput was 99% in the 8.7 GB run, whose host was not saturated.

`tensor_layout.py` and `reused_layout.py` stay. They save five sixths and a half of the blocked time in their cases ([publisher.md](publisher.md)).

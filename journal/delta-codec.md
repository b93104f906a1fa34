# The delta codec

Unless marked otherwise, figures are measured on a 32-vCPU AMD EPYC virtual machine that other jobs kept at a load
average of 20 to 100. Sizes are exact. Repeated timings differ by up to 2x, so only comparisons within one run are used.

## Problem

An RL step changes 0.2 to 3% of bf16 weights, scattered, so no page or chunk repeats. The update has to shrink by two
orders of magnitude, losslessly, with numpy and zstandard alone. Every host decodes it and then hashes the result, so
decoding should cost less than hashing.

The project's earlier codec survey had found that index gaps plus differences, in byte planes with Huffman coding, were
the best compromise: XOR with zstd was 1.7 to 2x larger, and contexts from the base's exponent were 15% smaller but 4x
slower to apply. I started from that and did not repeat it.

## Format

- **16-bit words for every dtype.** The codec needs no tensor table, and a chunk may hold several dtypes. An fp32 value
  is two words, and a word is two fp8 values. Sparse fp32 or fp8 changes pay a little for that; I did not measure how much.
- **A bias of 128 instead of zigzag.** Huffman coding ignores the order of symbols, so all that matters is a zero high
  byte. It saves several array passes in each direction.
- **A delta is a list of patches** (sparse, dense or literal), each with its own byte range. Concatenated deltas are
  therefore a delta, which is how a laggard gets a chain, and they apply in place.
- **Decoding is bounded by the chunk.** A frame's declared size is checked before it is decompressed.

| Learning rate | Changed, step 2 / 12 | Delta, step 12 | Delta over order-0 entropy, range over steps 2 to 12 |
|---|---|---|---|
| 1e-6 | 0.45 / 0.21% | 0.171% | 1.08 to 1.11 |
| 3e-6 | 1.16 / 0.55% | 0.413% | 1.09 to 1.12 |
| 1e-5 | 3.13 / 1.46% | 0.925% | 1.06 to 1.08 |

That is SmolLM2-135M-Instruct, one seed, from `benchmarks/real_deltas.py`. The target was 1.2. The run preceded the byte
range in the patch header, which adds 8 bytes per 4 MiB.

## What was tried

**Finding the changes.** For a 4 MiB chunk, comparing and `nonzero` took two thirds of the encoder's time. CPU
microseconds, one thread:

| Changed | One mask over words | 64-bit groups, then words (chosen) | Three levels | `packbits`, then bits | Rows of 16 words |
|---|---|---|---|---|---|
| 0.2% | 702 | 459 | 437 | 616 | 447 |
| 1% | 1143 | 911 | 612 | 801 | 955 |
| 3% | 2051 | 1073 | 1139 | 1185 | 2039 |
| 10% | 3675 | 2153 | 2645 | 2457 | 2954 |
| 20% | 2201 | 3408 | 4383 | 3725 | 4016 |

Three levels win only near 1% and need seven more calls, which threads pay for (below).

**Literal patches.** With one choice per chunk, replacing a 2.0 MB tensor uploaded 4.2 MB, and adding 1.5 MB uploaded
4.3 MB. The sample now also classifies 30 blocks of the chunk, and both cost under 1.2x their size.

**Choosing an encoding.** The first version compressed 4,096-value samples of each candidate: about 40 calls that release
the GIL per 256 KiB chunk. The present one counts distinct bytes among 240 values and releases nothing. It gave the same
sizes on bf16 (67.0%), fp16 (84.3%), fp32 (83.5%), fp8 (81.9%), a small fp32 step (41.9%, a dense delta) and random bytes.

**Fewer calls in the decoder** (16-bit gaps, joined planes, `numpy.add.at`) did not help: 4.0 against 4.0 GB/s on four
threads, and 5.9 against 8.9 on eight with large chunks. It was dropped.

## Blocks in the encoder

The encoder read a chunk from memory twice, to compare it and to hash it, and gathered the changed words after they
had left the L2 cache. The encoder processes now compare, gather and hash one 256 KiB leaf at a time. Threads keep whole
chunks, because a leaf releases the GIL seven times. Median CPU ms to encode and hash 256 MiB, of seven alternating runs
on one core; every variant produces the same bytes:

| Changed | Whole chunks | By leaf (chosen) | By leaf, with three levels |
|---|---|---|---|
| 0.2% | 144 | 122 | 129 |
| 1% | 222 | 172 | 160 |
| 3% | 327 | 230 | 253 |

At 1%, in another run, comparing by leaf without the hash gained 21 ms (166 to 145), and the hash of cached leaves 22
more. The bound under that load was about 120 ms: 67 to read both buffers, and the rest to hash. `nonzero` takes 35, as it
mispredicts a branch for each result, and the planes 21. Blocks of 128 and 512 KiB were no faster. Gathering rows of 16
words, subtracting before comparing, and padding the mask so that `nonzero` takes its branchless path each gained about 15
ms at 1%, lost 5 at 0.2%, and were within the noise at 3%.

## Many changes, and numba

CPU ms per 256 MiB to find the changes, by leaf; medians of five alternating runs at a load average of 62:

| Changed | Groups of four words | One mask | Groups of eight, padded for a branchless `nonzero` | Rows of eight differences | numba |
|---|---|---|---|---|---|
| 0.2% | 70 | 88 | 95 | 82 | 66 |
| 1% | 84 | 110 | 91 | 91 | 46 |
| 5% | 168 | 239 | 181 | 179 | 82 |
| 20% | 421 | 285 | 332 | 321 | 164 |

The encoder uses groups up to 10% and one mask above. numba would save 12% of the publisher's CPU time at 1% and at 20%, and 16% at 5%. It costs
1.3 s at each start without its cache, and a dependency that restricts the learner's numpy, so I left it out.

"Sparse" is now at most a third of the sampled words, for a chunk and for a version. With a quarter, sampling error sent one
chunk in 512 raw at 20% changed.

## The limit is the GIL, not the memory

I expected threads to scale, because numpy, zstandard and blake3 all release the GIL. Total GB/s from
a benchmark of the first release, with 1% changed:

| Stage | 2 cores, 256 MiB | 2 cores, 4 GiB | 8 cores, 256 MiB | 8 cores, 4 GiB |
|---|---|---|---|---|
| Copy | 20.1 | 19.4 | 28.2 | 28.2 |
| Copy and hash: the roofline for both ends | 6.5 | 5.3 | 4.9 | 4.8 |
| Encode | 4.6 | 4.3 | 2.6 | 6.5 |
| Copy, hash and encode | 2.7 | 2.2 | 1.6 | 2.7 |
| Decode, with the copy of the base | 9.0 | 5.9 | 4.7 | 10.4 |
| Decode and hash | 4.6 | 3.6 | 2.3 | 3.2 |

Chunks are 4 MiB at 256 MiB and 16 MiB at 4 GiB. On two cores a host reaches 70% of the roofline. Eight threads are
slower than two, also under real-time scheduling. The rates fit a ceiling of about 35,000 contended releases of the GIL a
second per process. A 4 MiB chunk needs 16 for its hash, about 30 to encode and about 15 to decode.

Hence `run_in_parallel` uses four threads for hashing and coding and eight only for copying, sparse chunks grow to 16 MiB
for large models, and the publisher encodes in processes ([publisher.md](publisher.md)).

Measured and not adopted:

| Change | Gain |
|---|---|
| 1 MiB hash leaves instead of 256 KiB | Copy and hash on 8 threads: 6.9 to 17.8 GB/s |
| 4 MiB leaves with 16 MiB chunks | Decode and hash on 8 threads: 4.9 to 8.9 GB/s |
| At most three threads in decode and hash | With 8 receiving threads: 121 to 79 ms per 256 MiB; none with 3 or fewer |

A leaf bounds the smallest chunk, so larger leaves would have to depend on the version's size, which changes the digest's
definition.

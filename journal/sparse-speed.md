# Fewer instructions for a sparse update

```sh
taskset -c 0-16 python benchmarks/sparse_update.py --model-mib 8300 --host-cores 0-7 --version-count 3
```

Figures are measured on 32-vCPU virtual machines, with 1% of bf16 weights changed. "Old" is `af33b121`. The **Zen 3** has AVX2 only and ran nothing else, but its host has other tenants.
The **Zen 5** has AVX-512, and other jobs kept it at a load average of 15 to 80; I had nine of its vCPUs. "ms/GB" is CPU time.

## Problem and limit

The learner's CPU time bounds the commit: [it compares, encodes, and computes BLAKE3 twice](update-profile.md). I expected BLAKE3 to wait for memory or for its own results. It does neither.
On the Zen 5 it takes 147 ms/GB from memory and 151 from the cache. Vector instructions have a latency of two cycles there, but a vCPU mostly gets 2.7 of the core's four a cycle, so it probably
shares the core. **So the time is the number of instructions.** With eight threads, in ms/GB:

| Learner | Zen 3 | Zen 5 |
|---|---|---|
| Read the tensors and the base | 2 x 107 | 2 x 57 |
| BLAKE3, twice | 2 x 341 | 2 x 160 |
| zstd, both ways, on one thread | 50 | 50 |
| Sum | 946 | 484 |
| **Limit for 8.7 GB on eight cores** | **1.03 s** | **0.53 s** |

The three origins share those cores in the benchmark, and add 100-110 ms/GB.

## Results

8.7 GB on the Zen 3, alternating, while the agent's threads still had `SCHED_BATCH`. Each cell is the median (range) of one run's three updates, in seconds. The first update is included.

| Code | Blocked | Commit | Token | Learner's CPU |
|---|---|---|---|---|
| Old | 0.73 (0.71-1.31) | 2.61 (2.42-3.02) | 3.08 (2.84-4.71) | 13.9 |
| New | 0.50 (0.46-0.54) | 1.80 (1.75-1.81) | 2.31 (2.23-3.49) | 11.7 |
| Old | 0.52 (0.42-1.03) | 2.00 (1.86-2.56) | 2.61 (2.38-3.26) | 13.4 |
| New | 0.44 (0.42-0.49) | 1.67 (1.61-1.83) | 2.14 (1.78-2.45) | 10.7 |
| Old | 0.51 (0.47-0.89) | 1.96 (1.93-2.32) | 2.51 (2.36-3.87) | 13.4 |
| New | 0.50 (0.41-0.56) | 1.80 (1.70-1.95) | 1.99 (1.94-2.16) | 11.5 |

The new code includes that day's changes to the pacer and to the dense copy. A run with the agent at normal priority exceeded my time limit of 150 s and gave no result.
With all changes, on a quiet machine of that type, three alternating runs gave medians of 1.63, 1.72 and 1.72 s (updates: 1.60-1.93; blocked: 0.47-0.49), against 2.94, 2.37 and 2.35 s.
An earlier pair, with only the first changes, was worse: a token after 3.45 s against 2.99, while the machine's BLAKE3 rate fell from 26 to 15 GB/s.

Other updates on the Zen 3, with the agent at normal priority in the new code. Each cell has two runs' medians, as seconds blocked and to a token.
**The second pair was disturbed:** its vCPUs waited 45 s (old) and 97 s (new) for the physical ones, against under 1 s in the first.

| Update | Old | New |
|---|---|---|
| 256 MiB | 0.04, 0.16; 0.04, 0.15 | 0.03, 0.14; 0.04, 0.19 |
| 1 GiB | 0.08, 0.40; 0.08, 0.39 | 0.06, 0.30; 0.12, 0.50 |
| 1 GiB, 5% changed | 0.22, 0.57; 0.21, 0.47 | 0.21, 0.41; 0.35, 0.75 |
| 1 GiB, 20% changed | 0.49, 0.69; 0.56, 0.83 | 0.40, 0.63; 0.68, 0.99 |
| 1 GiB, `moe` | 0.12, 0.43; 0.15, 0.43 | 0.11, 0.37; 0.17, 0.56 |
| 1 GiB, `publish` | 0.30, 0.32; 0.55, 0.55 | 0.24, 0.25; no result |

On eight cores of the Zen 5 without a host, alternating. Seconds to the commit, as each run's median:

| Update | Old | New |
|---|---|---|
| 4 GiB | 0.58 | 0.52 |
| 1 GiB | 0.20, 0.18, 0.19 | 0.19, 0.22, 0.18 |
| 1 GiB, 5% changed | 0.27, 0.32, 0.34 | 0.23, 0.27, 0.30 |
| 1 GiB, 20% changed | 0.52, 0.51, 0.51 | 0.40, 0.40, 0.41 |
| 1 GiB, `publish` | 0.18, 0.18 | 0.16, 0.18 |

With a host and four cores a side, 4 GiB gave a token after 1.28, 17.3 and 7.2 s (old), and 1.02 and 1.54 s (new). The load makes that comparison useless.

## Each change by itself

The kernels alternated call by call in one process, on eight threads. Old and new, in ms/GB:

| Step | Change | Zen 3 | Zen 5 | Zen 5, 5% changed |
|---|---|---|---|---|
| BLAKE3 | With AVX2, LLVM had moved byte rotations to both operands of a XOR, and transposed across lanes: 1,615 instructions a block, now 1,339. A register, not a store, keeps each prefetch in place: with AVX-512, 1,070 and now 1,012 | 407; 341 | 165; 160 | |
| First hash | That, and the XXH3 of the comparison is kept instead of computed again | 488; 377 | 208; 182 | |
| Comparison | Vectors split the changes into planes; `vpcompressb` lists them; all three loops share the prefetches | 308; 294 | 162; 144 | 229; 173 |
| Comparison and hash, for `publish` | All of those | 642; 571 | 288; 257 | 371; 271 |
| Proof | Vectors decode the changes | 28; 16 | 26; 12 | 119; 52 |
| Host | BLAKE3 alone | 522; 468 | 222; 208 | 277; 261 |
| Merkle root, with the GIL; one thread | One call instead of 63 of the library | | 3.0; 0.3 | |

- The root and a faster way to take a buffer's address (0.5 µs instead of 2.7) had been a fifth of the samples that held the GIL. All changes took those from about 80 to 55 ms/GB.
- **A raw chunk is now summed in the pass that hashes it.** The first sparse update of 4.3 GB blocked for 0.12 s instead of 0.27 on the Zen 5, against 0.10 for a later one. The row's XXH3 still comes from the library,
  the origins confirm its BLAKE3, and a wrong sum only makes the next chunk raw. It costs a dense update 22 ms/GB (36 with AVX2), which `publish_async` spends after the learner has resumed.
  A first publish that ends before the kernels are compiled still leaves the sums to the next one, as at 1 GiB.

## The second hash stays

| Fault | What catches it |
|---|---|
| A core miscomputes BLAKE3 once, or a digest changes in memory | Only a second computation. The pass runs later, and usually on another core |
| The kernel's XXH3 is wrong | The library's, in that pass |
| The kernel's BLAKE3 or Merkle root is always wrong | Not that pass, which runs the same code. Each process compares both with the library when it loads them |
| The copy changes between the comparison and the first hash | The linear checksum of that hash's own read |

A check that is cheaper than the hash would have to predict the carries of its additions, which costs as many vector instructions. Hashing again while the bytes are cached saves nothing, as above,
would use the same core, and would delay the host's last chunk; now the pass overlaps the host's work. So its 341 or 160 ms/GB stay on the learner's cores, and delay the commit.

## What failed

| Attempt | Result |
|---|---|
| Two interleaved BLAKE3 states, to hide the Zen 5's latency | The fastest of 1,500 samples went from 140 to 105 ms/GB, and the median from 161 to 156. It may pay on a core that has one thread |
| The message words as memory operands | 965 instructions instead of 1,012, and the same time |
| LLVM's loop vectorizer | It turned the proof's loads into gathers: 147 ms/GB at 5% instead of 52. It is off |
| 11 or 12 encoder threads on eight cores; a backlog of 64 MiB from the start; the publisher's streams at normal priority | No gain |
| A GIL switch interval of 0.3 ms | The commit of 4.3 GB took 0.78 s instead of 0.60 |
| Windows of 256 MiB | 0.52 s against 0.60 and 0.57 against 0.58 on the Zen 5, but 0.99 against 0.92 on the Zen 3, without a host. Not kept: hosts get the chunks later |
| Other zstd strategies and table sizes | None was faster |

## What stands in the way

The peers ran twice on the Zen 3, each time on another instance than the runs above. A prototype of the sparse path, with kernels and bare sockets, computes BLAKE3 only once on the learner and generates no token.

| Target, against our 2.14 s | Peer | Result |
|---|---|---|
| Within twice the prototype with our order of steps and our host's check | 1.47 and 1.52 s | Met: 1.4-1.5 times |
| The same, if it hashes while blocked | 1.15 and 1.36 s | Met: 1.6-1.9 times |
| Its best case, which commits before any BLAKE3 of the content, and whose host only patches | 0.62 and 0.79 s | Missed: 2.7-3.5 times |
| Twice the speed of ModelExpress's codec | 2.47 and 3.17 s; 2.03 s on an earlier day | Missed: 0.95-1.5 times. Half of 2.47 s is only 0.2 s above the limit, without the origins |

1. BLAKE3, twice: 70% of the limit on the Zen 3.
2. Idle cores. On the loaded Zen 5, the comparison kept 70% of eight cores busy, encoding 72% with the origins, and the second hash 93%. On the Zen 3 all three had 88% before these changes.
   A window still releases the GIL eight times; four of those hash its payloads, for which no kernel exists.
3. The library's XXH3 reads the copy once more: 47 ms/GB on the Zen 5. A kernel could do it in 11, but would no longer be independent.
4. zstd finds short matches in the differences, and its Python binding cannot turn that off while keeping Huffman coding. That plane takes 37 ms/GB, and 120 at 5%. The gaps' plane, without matches, takes 18 and 67.
5. A host whose slots all have requests starts only at the commit. That probably explains the slowest update of several runs.

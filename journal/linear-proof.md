# The linear proof

Figures are measured on a 32-vCPU Intel Xeon (Emerald Rapids, 2.1 GHz) virtual machine, with 1% of bf16 weights changed unless stated.
It had a load average of 25 to 45 from other jobs. "cpu" is CPU-seconds per GB.

## Problem

[Proving each delta before the commit](bugs/undecodable-delta-acknowledged.md) rebuilt the version a second time: subtract the delta, check the base, apply it
with numpy, hash the result. That was two thirds of the learner's CPU time, and the learner is the critical path. `publish_async` also sent nothing
until its comparison had ended.

## Limits

On the nearly idle machine, in GB/s:

| | Copy | Read | XXH3, cached | BLAKE3 | New 2 MiB pages |
|---|---|---|---|---|---|
| 1 core | 6.6 | 13.9 | 28 | 3.4 | 8.6 |
| 16 cores | 47 | 116 | | 48 | 49 |

That is half of a Zen 5's speed per core. One BLAKE3 of 8.7 GB takes 0.33 s on eight cores, and reading the tensors and the base at least 0.16 s.

## The checksum

`format/linear_checksum.py` has the definition. It is a keyed sum of 32-bit words, so AVX2 needs only `vpmuludq`; and it is linear in each byte, so a GPU
can compute it as an integer matrix product, at any alignment. The proof is

    checksum(previous version) + checksum(decoded payload) == checksum(caller's bytes)

[base-proof.md](base-proof.md) had three objections to it. None holds:

| Objection | Answer |
|---|---|
| Differences modulo 2^16 hide pairs of flipped high bits | The sum uses exact differences. The payload stays modulo 2^16, and the scan keeps one borrow per change. The borrows need no trust: if any integers that are congruent to the payload's differences add up, the payload is right |
| It needs a column in the chunk table | Only the publisher checks it, so it keeps the sums in memory. For a base chunk without one, it checks the row's BLAKE3 and sums the bytes |
| It cannot follow a literal patch | Those, and a file's last chunk, are still applied and checked with XXH3. numpy needs 0.55 cpu for the sum, so it does the same without the kernels |

One lane misses a fault with a probability of about 2^-32 in the worst case, two flipped top bits. I proved no bound for the product of keys; the tests check that
no two such flips cancel in 256 KiB. The keys are public, so it resists no forgery.

Steps on eight cores of the loaded machine, in cpu:

| Step | AVX-512 | AVX2 | 5% changed | 20% |
|---|---|---|---|---|
| Compare, patch the base, sum, XXH3 | 0.33 | 0.35 | 0.52 | 1.15 |
| The same with BLAKE3 | 0.49 | 0.74 | 0.71 | 1.36 |
| BLAKE3, sum and XXH3 as a pass of their own | 0.32 | 0.63 | | |
| Compress | 0.06 | 0.06 | 0.29 | 1.06 |
| Decompress; sum the changes | 0.02; 0.03 | 0.03; 0.03 | 0.12; 0.19 | 0.45; 0.66 |

## A wrong digest

The sum says nothing about the BLAKE3 in a row, and a version with a wrong one can never be read. I built both checks.

| Option | Result |
|---|---|
| **A second hash** of every chunk that is not raw | The default. It runs after the last chunk is sent, beside the origins' fsync and the hosts' rebuild |
| A host's confirmation, racing the second hash | Faster, but a model-run review forged it with the fleet token, which then hid an injected fault. A proof of knowledge would not help: a host can compute the content and still lie. It is the option `trust_hosts` |
| Withholding the digest until a host reports its own | Hosts need it to verify each chunk, and a flipped bit can be guessed. Not built |
| The second hash in the pass that compares | It would save the XXH3's and the memory's share, under 0.1 cpu, but block the learner 0.25 cpu longer, and no longer overlap the hosts. Not built |

Chunks have been sent by then, so a wrong row aborts the upload, and the version goes again, raw. The same path now handles a row that changed after its proof.

My first version hashed raw chunks in the kernel too, to get their sums for free. The review found that nothing confirmed their XXH3, and that the raw upload
repeated a kernel's persistent fault until the timeout. Raw rows come from the libraries again, so the first sparse update after a dense one reads its base once more, or twice if the chunk size changes.

## Blocking or latency

`publish_async` can compute BLAKE3 in the pass that compares, or afterward. `publish` always does the former. Either way the upload starts during the comparison.
These are for 8.7 GB on an AMD EPYC virtual machine without AVX-512 that ran nothing else, with eight cores a side. Each figure is one run's median of four updates.

| Design | Blocked, s | Token, s | Learner cpu |
|---|---|---|---|
| 4932f74 (a third run gave no result) | 0.84; 0.94 | 3.22; 3.30 | |
| Hashing while blocked | 1.55; 1.80; 1.55 | 2.40; 2.59; 2.29 | 1.41; 1.47; 1.27 |
| The same, with `trust_hosts` | 1.45 | 2.24 | 1.33 |
| **Hashing afterward** | 0.63 | 2.46 | 1.39 |

From the Xeon's kernel times I had made the first the default: 0.49 against 0.65 cpu. Here BLAKE3 is so slow that hiding the memory behind it gains nothing, and the
learner was blocked longer than before, so I reverted that. `pipeline.HASHES_WHILE_BLOCKED` keeps the other side. `trust_hosts` gained little, probably because the host
finishes only shortly before the second hash does.

**The targets are missed:** a token after 0.75 s (1.0 s with AVX2), 0.25 s blocked, and 0.55 cpu. With AVX2, two BLAKE3 passes alone take 1.0 cpu, or 1.1 s on eight cores.
With AVX-512 the Xeon's steps add up to 1.1 cpu, or 0.75 with one hash (extrapolated); I have no end-to-end run of that size with AVX-512. The learner's 12 CPU-seconds explain 1.5 s
of the 2.4. I did not separate the rest into the origins on the same cores and waits for the GIL; on the loaded Xeon each of a window's six kernel and library calls waited 3 to 8 ms.

For 1 GiB on 16 shared cores, `publish` gave a token after 0.47, 0.59 and 0.75 s, and 4932f74 after 0.80, 0.61 and 0.60 s. The commits came after 0.30, 0.36 and 0.49 s, against 0.63,
0.52 and 0.46. ModelExpress's codec alone took 0.33 s, so twice its speed is out of reach. The second hash competes with the host for those cores.

On the Xeon, with eight cores a side and a load average of 5 to 10, 4.3 GB alternated with 4932f74 three times. Each figure is the median of four updates:

| Code | Blocked, s | Commit, s | Token, s | Learner cpu |
|---|---|---|---|---|
| 4932f74 | 0.49; 0.53; 0.38 | 1.43; 1.77; 1.13 | 1.56; 1.78; 1.17 | |
| Now | 0.53; 0.35; 0.35 | 1.52; 1.05; 1.02 | 1.76; 1.24; 1.15 | 1.8; 1.3; 1.4 |

That is no clear gain. The learner reads its base three times, and the token now follows the commit by 0.13-0.24 s instead of 0.01-0.13. Neither has been profiled on a quiet machine.

## What failed

| Attempt | Result |
|---|---|
| Leaving the base untouched in the comparison, and applying the decoded payload while hashing | 0.27 + 0.38 cpu against 0.49, and a faulty payload would destroy the only copy |
| Multiplying by the block's key once per block instead of once per change | 0.66 to 0.57 cpu at 20%, nothing at 1%. Dropped |
| Not copying long lists of changes out of the scan's buffer | Within the noise. Kept, because it bounds the memory of unsent changes |

Tensors of 24 to 256 KiB were copied with the GIL held before the comparison. Reading them in place took `publish` of 1 GiB in 12,500 tensors from 0.89 to 0.37 s
(loaded, one run each). Below that size a view costs as much as the copy, about 3 µs.

## One pipeline

`Pipeline` replaces the comparison, the upload pipeline, the encoder pool and the separate proof; `WindowEncoder` has the steps compare, encode and prove, and takes
a device's changes in place of the first. Windows shrink toward both ends of the model, so that hosts start early and the threads finish together.

**The aim of a quarter fewer lines in `publisher/` and `tensors/` is missed.** They have about 9,750 lines instead of 8,400; over 800 are new files for quantization and devices.
The files from planning to the commit went from 1,889 to about 1,950: the merge saved what the second hash, the raw retry and the device's changes added. A third of the total checks
and converts inputs, as documented. Making `publish` a
`publish_async` that waits would remove the pipeline's second mode, about 40 lines, but a first or restarted publish would then copy before it sends, and hold two copies.

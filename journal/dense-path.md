# Dense updates at the disk's rate

**Problem.** An origin stored 0.2 to 0.9 GB/s on a disk that takes 1.4 to 2.2. It spent the time allocating the page cache, inside one write at a time.

Every figure is from `benchmarks/dense_path.py` on a shared 32-core virtual machine, at a load average of 35 to 125 and under 1% steal time.
Variants alternated for three runs. Ranges cover the updates after the first version; CPU times and bytes are more reliable than wall times.

## One origin and one host: 1 GiB on loopback

Writing 1 GiB with fsync took 2.5-4.2 CPU seconds through the page cache, at 0.24-0.37 GB/s. With `O_DIRECT` it took 0.1, at 1.3-1.5 GB/s on
one thread and 1.4-2.2 on three to eight. So the limit is 0.5 to 0.8 s.

| Variant | Commit: median (range), seconds | Origin's CPU seconds | Kept |
|---|---|---|---|
| Page cache | 3.56 (2.60-4.16) | 2.6-3.9 | For sparse packs, and below 512 MiB |
| `O_DIRECT`, four writes at a time | 0.85 (0.69-1.16) | 0.9-1.1 | Yes |
| That, with the compiled hash kernel in the origin | 0.92 (0.59-1.21) | 0.9-1.2 | No: with it, the origin grew by 214 MiB instead of 42 |
| That, with `sendfile` in the publisher instead | 0.82 (0.58-1.34) | 0.9-1.2 | No |

The disk is now the bottleneck, so neither of the last two can show a gain here, and more connections per origin were not built.

The costs: an origin holds up to a sixteenth of the version, at most 64 MiB, to relay it. A receiver that is further behind is served from the disk.
A fixed 192 MiB was tried first, and is too much for a version of 512 MiB. A maximum of 256 MiB came on top of the receive budget: with 48 ranks and a slow disk,
an origin peaked at 307 MiB, against 163 through the page cache.

## Eight hosts: 512 MiB at 10 Gbit/s

The three origins share one disk, which needs 0.7 to 1.2 s. The links need 0.43 s. These are versions 3 and 4, whose slots are allocated.

| Variant | Activation: median (range), seconds | CPU seconds, median: origin; agent |
|---|---|---|
| The previous release | 3.80 (2.04-7.48) | 2.61; 0.85 |
| `O_DIRECT` | 1.68 (1.55-2.81) | 1.02; 0.87 |
| Also CUBIC before the handshake | 1.48 (1.39-2.05) | 0.83; 0.70 |

CUBIC now applies to the accepting end of control connections too, which share the listener. With 16 hosts, 256 MiB and 1 Gbit/s, the
links bound both releases: 2.49 (2.42-2.60) s against 2.60 (2.44-3.17) before, and 2.15 s for one copy.

## Receiving into the slot

[Adopted later](host-path.md#dense-reading-into-the-slot). A first prototype saved 11% of an agent's CPU time and no wall time, and needs revocable reservations, because unverified bytes reach the slot.

The prototype had once failed `test_staged_version_that_never_commits_is_never_served`. That test failed 1 of 32 runs with it, and 1 of 33 without, in the
same way: the learner that should pause had committed. It sent SIGSTOP to its process from a thread other than the main one. In a small program such a thread
ran its next statement in 157 of 200 trials, and in none with `raise_signal`, which the test now uses.

## An empty host

From the agent's start to activation, 1 GiB took 2.0 and 2.5 s, against 4.5 and 4.8 s in the previous release. Into an allocated slot, the download takes 0.6 s.

A joining host becomes the root of some stripes, and read those from the archive although its neighbors had them. With a version of one chunk, six such hosts read:

| A new host | Copies read from the storage, all processes on one core |
|---|---|
| Takes its stripes from the origins | 4 or more in 2 of 3 runs |
| Waits for the links that are still opening | 4 or more in 1 of 6 |
| Also waits 0.5 s for its relays' offers | 0 to 4, in 8 runs |
| Waits 1 s for them, and 2 s before the origins replace a relay | 0 or 1, in 10 runs |

A fleet in which no host has the committed version therefore starts 1 s later.

## Duplicates in deep trees

`benchmarks/rank_seeding.py` with 4 ranks, 12 replicas of 2 hosts, 384 MiB, 200 Mbit/s and MinIO; one run each. The first version is raw, so hosts
should send 11 copies and ranks 2. The next two are partly compressed.

| Variant, cumulative | Activation, seconds | Copies sent by hosts | By ranks, first version |
|---|---|---|---|
| Before | 17.8, 9.3, 10.3 | 13.3, 10.8, 12.3 | 3.40 |
| A parent may lag by three chunks per stripe, because one hop takes 0.33 s | 16.7, 9.1, 10.2 | 13.2, 10.1, 10.6 | 3.65 |
| Chunks wait for links that are still opening | 12.4, 9.5, 10.2 | 13.9, 10.4, 10.6 | 2.06 |
| CUBIC before the handshake | 12.8, 8.6, 8.4 | 13.7, 9.1, 9.0 | 2.08 |

The third row also includes unrelated changes. The first version's excess of a quarter remains. In the second row, a quarter of the chunks that
moved arrived twice.

# The figures of release 0.2.0

Is the release faster than `4932f74`, `baseline-v1` (`0257048`) and the peers, on small and large inputs? Sparse updates of 256 MiB and more take a third less time than on `4932f74`.
**A compressible dense update to 32 hosts takes 11% more, and a dense `publish_async` blocks longer.** No peer is beaten twofold, except by sparse updates against peers without deltas.

## Method

Every figure is measured. Two quiet 32-core AMD EPYC virtual machines without AVX-512 ran the cases: one ran 8.7 GB at `68b6f7e2`, and the other the rest at `6fef9488`.
The commits between those two change first downloads, refused links and `explain`. Each version had its own virtual environment, and ran its own `bench`.
Each of three rounds ran every case on `4932f74`, the release, `baseline-v1` and the peers, in that order. No run failed, and every output passed the audit.

Each `weightcast bench` had `--max-tokens 100 --baseline-seconds 2`. The peers' scripts are in `benchmarks/`, and `compare.py` had `--peers-only --repeat-count 1`.

| Case | Options of `bench` | Peers |
|---|---|---|
| 16 MiB | `--model-mib 16 --link-mbit 1000 --update dense --update sparse --version-count 3 --publish-interval-seconds 1` | `compare.py --model-mib 16 --host-count 8`, with the next row's methods |
| 256 MiB | `--agent-count 32 --link-mbit 1000 --update incompressible --update dense --update sparse --version-count 3` | `compare.py --version-count 2 --method libtorrent:peer_count=1,seed_peer_count=1 --method gloo-chain --method gloo-chain:bucket_kib=256` |
| 1 GiB dense, with `TMPDIR=/dev/shm` | `--model-mib 1024 --link-mbit 10000 --update dense --version-count 3` | `compare.py --model-mib 1024 --host-count 8 --link-mbit 10000 --method gloo-chain` |
| 1 GiB sparse, on cores 0-15 | `--model-mib 1024 --agent-count 1 --update sparse --version-count 4 --blocking-publish` | `peer_codec.py --model-mib 1024 --version-count 4` |
| 8.7 GB, on cores 0-16 | `--model-mib 8300 --agent-count 1 --host-cores 0-7 --update sparse --version-count 3` | `peer_codec.py --model-mib 8300 --version-count 2` |

## Against earlier versions

A cell has the median seconds of each run, and then the **median** and the range of all updates. Links have 1 Gbit/s unless stated.

| Case | This release | `4932f74` | `baseline-v1` | Over `4932f74` |
|---|---|---|---|---|
| 16 MiB dense, 8 hosts | 0.184, 0.179, 0.175; **0.180** (0.173-0.197) | 0.214, 0.177, 0.173; **0.178** (0.166-0.226) | 0.208, 0.203, 0.197; **0.205** (0.196-0.215) | 1.01 |
| 16 MiB sparse, 8 hosts | 0.087, 0.087, 0.076; **0.087** (0.070-0.093) | 0.081, 0.073, 0.076; **0.077** (0.071-0.090) | 0.198, 0.207, 0.211; **0.205** (0.195-0.212) | 1.13 |
| 256 MiB incompressible, 32 hosts | 2.55, 2.53, 2.52; **2.53** (2.51-2.58) | 2.61, 2.57, 2.52; **2.58** (2.52-2.65) | 2.65, 2.55, 2.61; **2.61** (2.54-2.67) | 0.98 |
| 256 MiB dense, 32 hosts | 2.18, 2.12, 2.21; **2.18** (2.05-2.26) | 2.04, 1.91, 1.97; **1.97** (1.88-2.89) | 2.59, 2.56, 2.65; **2.61** (2.55-2.70) | 1.11 |
| 256 MiB sparse, 32 hosts | 0.41, 0.41, 0.43; **0.41** (0.39-0.48) | 0.62, 0.57, 0.59; **0.59** (0.55-0.66) | 2.63, 2.63, 2.61; **2.63** (2.60-2.70) | 0.69 |
| 1 GiB dense, 8 hosts at 10 Gbit/s | 1.79, 1.67, 1.73; **1.77** (1.59-1.79) | 2.00, 1.73, 1.66; **1.74** (1.65-4.59) | 3.58, 2.27, 2.27; **2.28** (2.16-4.92) | 1.02 |
| The same: learner blocked | 0.16, 0.17, 0.16; **0.16** (0.14-0.19) | 0.10, 0.09, 0.09; **0.09** (0.08-0.11) | 0.06, 0.05, 0.05; **0.06** (0.05-0.06) | 1.78 |
| 1 GiB sparse, one host | 0.339, 0.320, 0.323; **0.333** (0.300-0.349) | 0.536, 0.511, 0.499; **0.520** (0.448-0.560) | 1.57, 4.65, 4.66; **3.16** (1.42-6.64) | 0.64 |
| 8.7 GB sparse, one host | 3.08, 2.55, 2.21; **2.55** (1.95-3.10) | 3.90, 3.77, 3.66; **3.76** (3.50-4.79) | Not run | 0.68 |
| The same: commit | 2.87, 2.16, 1.83; **2.16** (1.74-3.09) | 3.66, 3.25, 3.31; **3.44** (2.95-4.65) | Not run | 0.63 |
| The same: learner blocked | 0.61, 0.54, 0.52; **0.54** (0.40-0.89) | 0.95, 0.99, 0.94; **0.95** (0.85-1.13) | Not run | 0.57 |

At 8.7 GB, other tenants took CPU time in the release's first run and in the first two of `4932f74`. The third pair was undisturbed. One memcpy took 0.45-0.53 s in the release's runs and 0.63-0.79 s in the others, for an unknown reason, so the gain may be overstated.
`baseline-v1` has no deltas, and was not run at that size. At 16 MiB, the sparse updates' ranges overlap, and the medians differ by 10 ms.

| Worst second of each run, 32 hosts | This release | `4932f74` | `baseline-v1` |
|---|---|---|---|
| Incompressible | 97.8, 98.3, 97.7% | 98.4, 97.2, 98.4% | 95.5, 96.9, 95.9% |
| Dense | 92.0, 90.2, **84.9%** | **82.2**, 95.0, 96.2% | 95.6, 96.8, 96.3% |
| Sparse | 96.7, 96.8, 96.9% | 95.0, 95.1, 94.8% | 96.0, 95.5, 95.6% |

## Against the peers

| Case | Peer | Seconds |
|---|---|---|
| 16 MiB, 8 hosts | libtorrent as a chain | 0.291, 0.344, 0.313; **0.311** (0.241-0.352) |
| 16 MiB, 8 hosts | Gloo chain | 0.141, 0.142, 0.141; **0.142** (0.139-0.149) |
| 256 MiB, 32 hosts | libtorrent as a chain | 4.56, 4.10, 4.61; **4.51** (3.82-4.67) |
| 256 MiB, 32 hosts | Gloo chain | 2.24, 2.25, 2.24; **2.24** (2.24-2.26) |
| 1 GiB, 8 hosts at 10 Gbit/s | Gloo chain | 2.09, 2.01, 1.97; **2.01** (1.89-2.29) |
| 1 GiB sparse | ModelExpress's codec | 0.340, 0.325, 0.326; **0.327** (0.294-0.345) |
| 8.7 GB sparse | ModelExpress's codec | 2.03; **2.03** (1.98-2.07) |

- Gloo's buckets of 256 KiB were no faster than the default, and ModelExpress's codec on equal pieces was slower: 0.36 s and 2.74 s. Only the chains were run, because earlier tuning found them fastest.
- **Gloo at 10 Gbit/s took 1.10 s in [an earlier run](performance-before-0.2.md#update-time),** where weightcast took 1.61 s. We did not find why it is slower here, and claim no gain on it.
- ModelExpress's codec has all 16 cores for each side in turn. At 8.7 GB, weightcast's learner and host have eight each.

## The dense regression

**Part of its cause is [fixed](#one-thread-for-a-small-dense-version).** One more pair of runs, at `68b6f7e2` and with dense updates only, repeated it and divided the time. These are medians of three updates:

| Seconds | Commit | First worker | Median worker | Last worker | Bytes sent | Worst second |
|---|---|---|---|---|---|---|
| `4932f74` | 1.72 | 1.79 | 1.84 | 1.93 | 67.7% | 96.1% |
| This release | 1.82 | 2.00 | 2.05 | 2.10 | 68.2% | 93.1% |

- The bytes are the same, and incompressible updates are no slower. So the time is lost only where payloads are compressed.
- Half of it is before the commit. The rest is between the commit and the first worker, and not in a few slow hosts.
- With four hosts on eight Xeon cores, `update_cost.py --agent-count 4 --link-mbit 1000 --update dense --version-count 4` shows no difference in time: 1.92, 1.73 and 1.81 s, against 1.69, 2.37 and 1.81 s in alternating runs.
  An agent took 0.81, 1.01 and 0.86 CPU-seconds, against 0.79, 0.48 and 0.88.
- At that cost, 32 agents use about half of the machine. Our guess is that they wait for the shared cores, which would also explain the lower worst second. It was not profiled.
- Our first guess, that only the release's hosts hash rebuilt chunks, is wrong: `4932f74` also checks their digests.
- `get_decoder_count` gave a version of 128 to 384 MiB several threads, where `4932f74` gave it one. That is meant for the sparse kernels, but compressed chunks decode in numpy, and share the GIL.
  A first comparison with one thread gave no result: other tenants took 17-39% of that machine, no run finished within 50 s, and the updates took 3.4-5.4 s.

The longer blocked time of a dense `publish_async`, 0.07 s per GiB, was not profiled either.

### One thread for a small dense version

A dense version of up to 384 MiB has one decoding thread again. Three alternating runs of three dense updates, with the options of the 256 MiB case:

| | Median seconds | Worst second |
|---|---|---|
| Several threads | 2.60, 2.30, 2.25 | 81.3, 82.3, 77.0% |
| **One thread** | 2.16, 2.21, 2.09 | 89.2, 88.1, 93.4% |

Other tenants disturbed the first run. `4932f74` did not run on this machine, so some of its lead in time may remain. The tables above are from before this change.

## Throughput beside draining and pausing

`update_policies.py --link-mbit 1000 --seed N --policy POLICY` at `6fef9488`, with seeds 0 to 2, on eight reserved cores of a busy Xeon virtual machine. The manual plots seed 2.

| Policy | Mean | Worst second |
|---|---|---|
| weightcast | 99.8, 99.9, 99.6% | 98.5, 97.6, 97.1% |
| Drain, then swap | 64.3, 66.1, 67.8% | 17.7, 23.0, 14.2% |
| Pause the fleet | 89.6, 89.4, 90.0% | 0% |

## Not repeated

Saturated hosts, engines that hold one version, TLS, real engines, 140 GB and 10,000 hosts keep their [earlier figures](performance-before-0.2.md), which the manual marks as such.

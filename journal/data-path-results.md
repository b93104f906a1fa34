# Results of the new data path

## The targets of 0.2

**No target is met in full.** Figures are measured, most in one run, on quiet AMD EPYC virtual machines with AVX2 unless they name the Xeon, which has AVX-512 and other jobs.
Those with * are from before the last change, which affects only `publish_async` of few changes. [The release's alternating runs](release-0.2-figures.md) supersede the update times and the peers' times below; at 1 GiB they are level with ModelExpress's codec.

| Target | Final | Measured cause | Attempts |
|---|---|---|---|
| 8.7 GB, 1% changed, to a token: 1.0 s with AVX2; 0.75 s and 1.4 memcpys with AVX-512 | 2.50 s (2.25-2.80), or 4-5 memcpys. That size never ran with AVX-512 | [The limit is 1.3 s](update-profile.md#the-limit), because the learner computes BLAKE3 twice. The host ends 0.5 s after the commit, asleep for as long as it runs | [A linear proof](linear-proof.md): 3.2 to 2.5 s. [`trust_hosts`](linear-proof.md#blocking-or-latency): 0.2 s less, but forgeable. [Batches on the host](update-profile.md#attempts): no gain. No `SCHED_BATCH`: 2.07 s, but not shown to keep P7 |
| The learner is blocked for 0.25 s | 0.50 s (0.40-0.55) | Reading the tensors and the base takes 0.32 s at the memory's rate. The comparison keeps 80% of the cores busy | [Hashing afterward](linear-proof.md#blocking-or-latency): 1.55 to 0.63 s. [No sender meanwhile](update-profile.md#attempts): 0.50 s |
| The learner uses 0.55 CPU-seconds per GB | 1.49, with the profile's calls; 1.1 on the Xeon | [Comparing 0.37, encoding 0.10, the two hashes 0.46 and 0.49](update-profile.md#the-phases) | [The linear proof](linear-proof.md#the-checksum) in place of a second rebuild. [Hashing while comparing](linear-proof.md#blocking-or-latency): 0.16 less on the Xeon, and no gain with AVX2 |
| The host uses 0.45 CPU-seconds per GB | 0.51*; 0.42-0.47 on the Xeon, with 2.2 GB | BLAKE3 alone takes 0.3-0.55 with AVX2 | [One pass; spread prefetches](host-path.md#sparse): 0.52 to 0.35 on one core of the Xeon. [Prepared slots](pacing.md#sparse-updates-on-saturated-hosts): 11% less, for 45% more in all |
| Twice the speed of ModelExpress's codec at 1 GiB; four times at 8 GiB | 0.59 s* against 0.33 s, or 0.56x. 8 GiB was not compared | Twice would be 0.17 s. [On eight cores](#smaller-updates), learner and host need 1.6 CPU-seconds, two thirds of them in three passes with BLAKE3. The codec has no network, disk or commit | [Kernels on threads](sparse-path.md#each-change-by-itself): encoding 3.0 to 8.2 GB/s. [The linear proof](linear-proof.md#blocking-or-latency): the commit from 0.52 to 0.36 s, and the token unchanged |
| Sparse 256 MiB, 32 hosts: 0.4 s | 0.41 s* (0.40-0.46) | [With eight hosts](#smaller-updates), CPU time: the hosts wait for the cores that they share with the learner's second hash. 32 were not profiled | [16 chunks instead of 64](data-path.md#streaming-in-place-of-pulling). [Kernels from 128 MiB; one pass](host-path.md#sparse): 0.66-0.74 to 0.41 s, with other changes |
| Dense 1 GiB, 8 hosts at 10 Gbit/s: faster than Gloo | 1.61 s* against 1.10 s | The upload to the origins: every host finishes within 0.05 s of the commit. [Origins spend 2.6-4.4 CPU-seconds](#smaller-updates) on tmpfs, where [four threads write 1.8-3.2 GB/s](host-path.md#dense-origins) | [Allocating outside the pack's lock; reading into the slot](host-path.md#dense-reading-into-the-slot): 4.46 to 1.61 s. [`O_DIRECT`; `sendfile`](dense-path.md). [Touching the memory first](host-path.md#results): no gain |
| Dense into one host: 10 GB/s | 6 GB/s* on the Xeon | A lone host has three streams, and loopback moves at most 3.9 GB/s on each. A GB costs 0.68 CPU-seconds | [Reading into the slot; hashing on an idle thread; longer reads](host-path.md#dense-reading-into-the-slot): 3.2 to 6 GB/s |
| With TLS: 5 GB/s, or the library's bound | A host received 1.0 GB/s* on the Xeon. The bound is 1.2-1.7 | `ssl` returns 16 KiB per call, and hands the GIL over each time | [Three readers at a time](host-path.md#tls): 0.55 to 1.2 GB/s on eight streams. AES-GCM in messages of 1 MiB: 2.3 GB/s, but it is not TLS |
| Saturated hosts, sparse: 4 s, and none of 60 below 85% | 7.9 s*; 1 of 24 mixed updates was below | [3% of a core gives 0.09 CPU-seconds in 4 s](pacing.md#sparse-updates-on-saturated-hosts), and an update needs 0.16 | A share of 4.5%: 3.8 s, but 5 of 60 below 85%. Prepared slots: 11% less CPU time. The kernels: 40% less |
| A CUDA learner, 15 GB: blocked for 50 ms | Never run on a GPU | [30 ms is derived](device-learner.md#design) from the memory traffic | |

### Smaller updates

One run each on eight cores of the Xeon, which all processes shared.

| Command in `benchmarks/` | Result |
|---|---|
| `update_profile.py --model-mib 1024` | Blocked 0.06 s, commit 0.31 s, token 0.43 s (0.31-0.50). CPU-seconds: compare 0.31, encode 0.15, hash 0.31, hash again 0.35, host 0.44 |
| `update_profile.py --model-mib 256 --agent-count 8 --link-mbit 1000` | The last chunk is encoded after 0.13 s; commit 0.25 s, token 0.32 s (0.28-0.34). The hosts run for 0.92 s in all, and wait 1.45 s for a core |
| `TMPDIR=/dev/shm update_cost.py --agent-count 2 --link-mbit 10000 --model-mib 1024 --update dense` | Commit 3.2 s (2.5-3.2), and the hosts within 0.01 s. CPU-seconds: an origin 3.9 (2.6-4.4), an agent 1.0, the minimal relay 1.06. On one shared disk instead: 2.9 s (2.5-3.0), and an origin 1.5 |

## The first comparison

The rest of this page is from the data path's first version.
`benchmarks/targets.py --run-count 1` on a 32-core AMD EPYC virtual machine that ran nothing else, with
default settings. Old is `bffed30`, run by the new scripts with aliases for the moved modules. No run was
dropped or repeated. "Wait" is the seconds for which the virtual CPUs waited for the physical ones.

### Against its targets
Medians of the runs below. An old figure in brackets is the issue's or the manual's, not measured again.

| Measure | Old | New | Target | Result |
|---|---|---|---|---|
| Agent CPU, dense, over the relay | 3.19x | 1.71x | 1.5x | Missed |
| Agent CPU, sparse, over one memcpy | 20.3x | 8.8x | 4x | Missed |
| Saturated hosts: worst and median share | 88.1%, 93.1% | 82.3%, 89.3% | 85%, 92% | Missed: 1 of 18 is below 85% |
| Saturated hosts: dense | 22.5 s | 9.0 s, at most 12.0 | 8 s | Missed |
| Sparse 2 GiB, over one memcpy | 7.1x | 3.2x | 1.25x | Missed |
| Sparse 1 GiB, against ModelExpress | [0.6x] | 1.33x | 2x | Missed |
| 32 namespaces: sparse | 0.61 s | 0.54 s | 0.25 s | Missed |
| 32 namespaces: dense | 2.55 s | 2.66 s | 1.75 s | Missed |
| 32 namespaces: incompressible | 2.54 s | 2.68 s | 2.35 s | Missed |
| 10 Gbit/s, against the Gloo chain | [0.45x] | 0.44x | 1x | Missed |
| 64 machines, against libtorrent | [1.0x] | 1.22x | 1.5x | Missed |
| An origin's memory | [3 copies] | 45 MiB, or 0.04 copies of 1 GiB; one run on a shared machine | 0.25 copies | Met at that size |
| Delay by a dead host, from [leases.md](leases.md) | 48-51 s | 0-0.53 s | 2 s | Met |

The issue's 10x and 3.0x for the old sparse figures and its 69% were not reproduced by these cases.
Compare old and new within this page only.

## `saturated`
Two updates of each kind per run: the range of their times, then each one's worst 1 s in percent. The
first six runs alternated. The next three ran on another machine after pacing was changed to leave a
fifth of a host idle, and after agents began to allocate three slots at their start. The last three
ran on a third machine, with a share of 5% in place of 7%. No other case was repeated with 5%.

| Commit | Wait | Dense | Incompressible | Sparse | Without updates |
|---|---|---|---|---|---|
| `bffed30` | 4.5 | 22.49-23.18 s; 90.7, 90.0 | 17.84-18.97 s; 99.8, 96.4 | 2.96-3.36 s; 103.3, 99.1 | 97.4 |
| `4cb19a3` | 3.6 | 7.44-9.91 s; 80.1, 81.7 | 6.70-7.28 s; 86.7, 81.7 | 1.76-2.20 s; 88.7, 87.7 | 96.9 |
| `bffed30` | 1.0 | 22.18-22.72 s; 89.9, 88.1 | 18.43-20.68 s; 92.8, 93.9 | 2.86-3.20 s; 92.8, 93.3 | 96.7 |
| `4cb19a3` | 2.2 | 9.93-10.12 s; 84.7, 93.2 | 6.71-6.91 s; 91.2, 88.8 | 1.62-1.76 s; 100.8, 99.2 | 98.2 |
| `bffed30` | 0.8 | 22.18-22.84 s; 88.1, 92.8 | 17.03-20.35 s; 91.9, 94.3 | 2.80-2.85 s; 99.5, 94.6 | 99.0 |
| `4cb19a3` | 0.1 | 5.41-5.46 s; 85.7, 85.4 | 5.78-6.00 s; 82.9, 84.3 | 1.18-1.19 s; 91.9, 92.6 | 98.8 |
| `9569965` | 0.7 | 7.06-7.10 s; 82.3, 85.1 | 6.27-7.25 s; 85.1, 82.4 | 1.66-1.95 s; 93.4, 93.8 | 97.3 |
| `9569965` | 0.2 | 5.45-6.40 s; 83.6, 86.2 | 4.97-5.31 s; 84.1, 86.7 | 1.17-1.68 s; 94.6, 94.3 | 97.1 |
| `9569965` | 1.1 | 5.09-5.30 s; 81.7, 87.0 | 5.08-5.90 s; 82.5, 83.8 | 1.19-1.75 s; 88.8, 89.2 | 98.5 |
| `4220af0` | 0.4 | 10.91-11.98 s; 90.5, 82.3 | 8.95-8.99 s; 89.7, 93.0 | 2.29-2.58 s; 99.4, 98.7 | 99.3 |
| `4220af0` | 0.1 | 8.28-8.68 s; 87.8, 90.1 | 8.16-8.95 s; 88.8, 90.6 | 2.20-2.95 s; 96.3, 95.5 | 98.4 |
| `4220af0` | 0.7 | 8.95-9.03 s; 88.8, 85.2 | 9.24-9.39 s; 86.6, 88.4 | 2.20-2.50 s; 88.5, 88.4 | 98.0 |

Of 18 updates, 0 were below 85% on `bffed30`, 6 on `4cb19a3`, 7 on `9569965` and 1 on `4220af0`. On the first two
commits the baseline overlapped the paced allocation of a spare slot, which can inflate their shares.
That effect was not quantified.

## `agent-cpu`, `sparse-latency` and `namespaces`
Alternating runs with two updates of each kind, in seconds. They were not repeated on `9569965`.

| Commit | Wait | Dense CPU; relay | Sparse CPU; memcpy | Sparse 2 GiB; memcpy |
|---|---|---|---|---|
| `bffed30` | 13 | 1.240 (1.239-1.241); 0.391: 3.17x | 0.322 (0.318-0.325); 0.016: 20.6x | 2.031 (0.706-3.357); 0.130: 15.58x |
| `4cb19a3` | 4 | 0.801 (0.771-0.831); 0.442: 1.81x | 0.197 (0.193-0.201); 0.021: 9.6x | 0.587 (0.567-0.608); 0.143: 4.10x |
| `bffed30` | 19 | 1.194 (1.184-1.205); 0.345: 3.46x | 0.320 (0.319-0.321); 0.016: 20.3x | 0.742 (0.680-0.805); 0.116: 6.41x |
| `4cb19a3` | 343 | 0.797 (0.740-0.853); 0.576: 1.38x | 0.170 (0.160-0.181); 0.026: 6.6x | 0.761 (0.728-0.793); 0.241: 3.15x |
| `bffed30` | 441 | 1.785 (1.784-1.787); 0.559: 3.19x | 0.356 (0.342-0.370); 0.028: 12.8x | 1.437 (1.158-1.717); 0.204: 7.06x |
| `4cb19a3` | 200 | 0.948 (0.790-1.106); 0.556: 1.71x | 0.216 (0.216-0.217); 0.025: 8.8x | 0.683 (0.668-0.697); 0.213: 3.20x |

| Commit | Wait | Namespaces: sparse | Dense | Incompressible |
|---|---|---|---|---|
| `bffed30` | 13 | 0.596 (0.532-0.661) | 2.550 (2.446-2.653) | 2.537 (2.531-2.543) |
| `4cb19a3` | 4 | 0.453 (0.427-0.479) | 2.125 (1.976-2.274) | 2.533 (2.487-2.578) |
| `bffed30` | 19 | 0.607 (0.539-0.675) | 2.471 (2.319-2.623) | 2.508 (2.495-2.521) |
| `4cb19a3` | 343 | 0.620 (0.575-0.665) | 3.135 (3.044-3.225) | 3.130 (3.044-3.215) |
| `bffed30` | 441 | 0.882 (0.722-1.042) | 3.973 (3.876-4.071) | 3.286 (3.199-3.373) |
| `4cb19a3` | 200 | 0.539 (0.528-0.549) | 2.662 (2.580-2.745) | 2.681 (2.650-2.713) |

Other tenants disturbed two new runs and one old run. That raises the new times, but it also slows the
relay and the memcpy, which lowers the ratios. The undisturbed new run misses every target too.

## Single runs on `9569965`
Three updates each, with a wait of 1.2 s in total. The old commit was not run.

| Case | weightcast | Peers |
|---|---|---|
| `peer-codec` | 0.250 s (0.245-0.283) | `modelexpress` 0.333 (0.323-0.359); `modelexpress-bound` 0.339 (0.328-0.347) |
| `fast-links` | 4.601 s (4.313-4.745) | `gloo-chain` 2.036 (1.966-2.140); with `bucket_kib=4096` 1.194 (1.166-1.212), or 0.26x |

`origin-memory` was terminated after 109 s without a result, when the time for measurements ended. The
cases with 5% and 20% changed and with the `mixed` and `moe` layouts did not start.

## 64 machines
One run on each of two clusters; [the earlier performance page](performance-before-0.2.md#64-machines) has the command.

| Commit | Dense | Sparse | libtorrent | Ratio |
|---|---|---|---|---|
| `1b61ae3` | 2.69 s | 0.355 s | 3.73 s | 1.39x |
| `4cb19a3` | 2.77 s (2.62-2.80), worst 1 s 93.2-96.0% | 0.317 s (0.31-0.45) | 3.38 s (3.29-3.65) | 1.22x |

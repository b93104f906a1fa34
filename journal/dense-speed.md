# Two dense regressions against `4932f74`

[The release's figures](release-0.2-figures.md#the-dense-regression) had a dense `publish_async` that blocked for 0.16 s per GiB instead of 0.09, and a dense update to 32 hosts that took 2.18 s instead of 1.97.
**The first is removed. The second is smaller, but its target of 1.9 s is missed, and the final code has no run with 32 hosts.**

Every figure is measured. "Quiet" is a 32-core AMD EPYC virtual machine without AVX-512. "Shared" is six cores of a busy Zen 5 virtual machine.
"Before" is `af33b121`. "Now" on the shared machine also has that day's changes to the pacer, the schedule and the sparse kernels.

## The blocked time

`benchmarks/dense_snapshot.py`, in seconds. The limit is one memcpy on all cores. The rows with three runs alternated, and have `--origin-count 1`.

| Case | Machine | Limit | `4932f74` | Before | Now |
|---|---|---|---|---|---|
| 1 GiB, later publishes | Quiet, one run | 0.030 | 0.087, 0.088 | 0.146, 0.156 | **0.058, 0.054** |
| Dense after sparse | The same | | 0.069 | 0.080 | 0.073 |
| The first publish | The same | | 0.54 | 0.49 | 0.54 |
| 1 GiB, later publishes | Shared, three runs | 0.022-0.034 | 0.086, 0.078; 0.111, 0.105; 0.069, 0.085 | 0.083-0.120, in another run | **0.047, 0.043; 0.037, 0.038; 0.047, 0.055** |
| Dense after sparse | The same | | 0.104, 0.059, 0.057 | 0.050 | 0.038, 0.040, 0.042 |
| The first publish | The same | | 1.33, 0.95, 0.76 | 0.73 | **2.53, 1.03, 1.24** |
| 1 GiB, cast from float32 | The same | | 0.63, 0.62; 0.84, 0.66; 0.60, 0.56 | 1.32-1.34 | **0.20, 0.17; 0.26, 0.24; 0.25, 0.20** |
| Its first publish | The same | | 2.00, 2.19, 2.16 | 2.16 | 1.62, 1.51, 1.67 |
| 2 GiB, later publishes | Shared, one run | 0.03-0.06 | 0.111, 0.088, 0.089 | 0.156, 0.140, 0.213 | 0.090, 0.107, 0.131 |

8 GiB was not measured. The first publish is slower than on `4932f74` in all three pairs on the shared machine. Allocating 1 GiB takes 0.6 s there, and our guess for the rest is the kernels' compilation, which holds the GIL meanwhile.

**The threads waited for the GIL, not for the memory.** Their copies of 1 GiB took 0.35 s of wall time and 0.11 s of CPU time. Each window of 4 MiB ran 0.14 ms of Python, and released the GIL for each tensor. A cast released it three times per 256 KiB.

| Change, alone, on the shared machine | Blocked |
|---|---|
| None | 0.08-0.13 |
| No upload during the copy; not kept | 0.07-0.08, and the upload starts that much later |
| No sample of the base; not kept | 0.10-0.13 |
| **One kernel call samples and copies 16 MiB** | 0.04-0.05 |
| **That, and one call casts a whole range and finds overflows** | With a cast, 0.13-0.20 instead of 1.3 |

A sample was four equal bytes, which nearly every chunk with 70% of its words changed has. Each such chunk had its base hashed while the learner waited. A sample is now 26 equal words of 32.

The costs: a cast stages 16 MiB per thread instead of one chunk, and is repeated for a range in which a sample is unchanged. In a dense upload, an unchanged file below 1/128 of a chunk has no sample, and is sent again.

## 256 MiB to 32 hosts at 1 Gbit/s

The limit is 1.45 s for the 180 MB of payloads. Two levels of eight children add 16 chunk times and the origins three, or 0.11 s together.
`weightcast bench --agent-count 32 --link-mbit 1000 --update dense --max-tokens 100`, one run each on two quiet machines, with a record of each chunk's arrival. "Wait" is the seconds for which the virtual CPUs waited for physical ones.

| Machine | Code | Wait | Slowest worker | An agent's CPU-seconds |
|---|---|---|---|---|
| 1 | `4932f74` | 24 | 2.32, 2.45, 2.37, 2.13 | 1.03-1.13 |
| 1 | Before | At most 22 | 2.24, 2.27, 2.19, 2.17 | 1.09-1.10 |
| 1 | **The kernels** | 63 | 2.04, 2.00, 1.95, 2.13 | 1.01-1.08 |
| 1 | Those, without pacing | 21 | 2.10, 2.05, 2.05, 2.17 | 1.03-1.09 |
| 1 | Those, decoding on the stream's thread | 1 | 1.93, 1.90, 1.95, 1.93 | 0.98-0.99 |
| 2 | That, with ordered windows and the first 8 MiB compressed | 2 | 2.06, 1.94, 1.90, 2.04, 2.00 | 1.00-1.05 |
| 2 | The same, decoding on the pool | 1,228 | 6.9-11.0 | 1.6-2.1 |

Other tenants disturbed most runs, `4932f74` more than in its earlier 1.97 s. So these show no gain below about 0.1 s. The quiet machine was not free for three alternating runs of the final code.

Where the time goes, in the three later updates of the fifth row:

| Seconds from the call | First chunk | 10% of the chunks | 50% | 90% | All | The last one has all |
|---|---|---|---|---|---|---|
| The median origin | 0.06-0.07 | 0.22-0.23 | 0.83-0.85 | 1.43-1.49 | 1.59-1.63 | 1.59-1.64 |
| The median host | 0.13-0.16 | 0.34-0.37 | 1.02-1.05 | 1.65-1.69 | 1.83-1.89 | 1.89-1.94 |

- The commit, duplicates (none) and pacing (none) are not on the critical path. The token follows the last download by 0.01 s.
- **A chunk's way from the first origin to the last host takes 0.12 s at the start, as computed, and 0.3-0.5 s in the middle.** Every relay uploads exactly as much as it receives, so it cannot make up for a delay.
- The delays probably come from the shared cores: the 32 agents use 18 of them. With the streams at normal priority, the way takes 0.28-0.34 s, and the workers lose up to half of their throughput. The machine was not profiled.
- Three hosts on the shared machine take 1.55-1.57 s. An agent's 0.69 CPU-seconds there are 0.21 for decoding, 0.09 and 0.07 for hashing the content and the payload, 0.07 for reading, 0.06 for sending, 0.05 for the event loop, and 0.15 for other steps per chunk.

### The final code

`3e538482` alternated three times with `af33b121` on 32 cores, with the manual's first command. Each figure is a run's median of three updates. "Wait" is the seconds for which the virtual CPUs waited for the physical ones.

| Code | Wait | Dense | Its worst second | Random bits | Sparse | Blocked, dense |
|---|---|---|---|---|---|---|
| Old | 179 | 2.67 | 67% | 3.17 | 0.48 | 0.114 |
| New | 98 | 2.41 | 80% | 2.57 | 0.48 | 0.044 |
| Old | 45 | 2.39 | 85% | 2.55 | 0.50 | 0.101 |
| New | 81 | 2.22 | 83% | 2.49 | 0.47 | 0.038 |
| Old | 72 | 2.52 | 83% | 2.59 | 0.52 | 0.119 |
| New | 4 | 1.90 | 91% | 2.49 | 0.40 | 0.036 |

Only the last run was undisturbed. It reaches 1.9 s, but one run does not show that the target is met.

### Each change

The scaled fleet has 20 hosts at 250 Mbit/s, 128 MiB in chunks of 1 MiB, and no pacing. Its limit is 2.9 s, and 0.42 s for the trees.

| Change | Measurement | Before | After |
|---|---|---|---|
| A kernel joins the planes; planes of up to 2 MiB decompress whole | Decoding 1 MiB, cached | 0.68 ms | 0.50 ms; 0.55 with the kernel alone |
| **Windows start in order** | The scaled fleet's last origin; its slowest worker | 3.16-3.24; 3.73, 3.82, 3.91 s | 3.11-3.12; 3.76, 3.64 s |
| A known slow link gets its first 24 MiB compressed, chunk by chunk | Copies uploaded, three hosts | 0.677-0.682 | 0.672; with 8 MiB, 0.672-0.677 |
| All | The scaled fleet, three alternating runs | 3.80, 3.91; 3.84, 3.82; 3.81, 3.79 s | 3.68, 3.56; 3.65, 3.66; 3.70, 3.56 s |

An encoder took its window and then waited for the backlog, where others overtook it by up to a second. A window of four chunks feeds only half of the stripes, so those got bursts while the others idled.
We first blamed unfairness among the learner's three TCP streams, but sending one chunk at a time left the disorder unchanged.

| Not kept | Result with 32 hosts, one run each |
|---|---|
| Decoding on the stream's thread | The rows above cannot separate it from the noise. With three hosts it saved no CPU time |
| Chunks of 512 KiB | 1.99-2.15 s; 88-321 duplicates, and 17% more CPU time |
| Equal send buffers of 256 KiB | 1.96-2.18 s |
| Origins serve the roots before each other | 1.95-2.18 s, and a later commit |
| A relay sends to three children at a time, the lowest chunk first | 2.17-2.32 s |
| Streams at normal priority | 1.84-2.00 s, with a worst second of 45-70% |

Not tried: a host relays only one stripe in eight, and could skip the hash of the other payloads, whose content it verifies anyway. Trees with fewer children would fill sooner.

**A learner whose link is faster than the hosts' may send raw chunks.** In `update_cost.py` it has no cap, and fills three origins' links at about the threshold of 300 MB/s. Dense updates there take 1.6-2.3 s, before and now.

## TLS

With TCP_NODELAY, each record of 16 KiB was its own packet. A payload is now written under TCP_CORK. All rows are on loopback on the shared machine, with only this change.

| Measurement | Without | With |
|---|---|---|
| One stream of 512 MiB with both ends on one core, MTU 60,000: packets | 36,000 | 12,400 |
| Its sender's CPU-seconds, four runs | 0.55-0.57 | 0.43-0.44 |
| `update_cost.py --agent-count 4 --host-core-count 4 --tls --update incompressible`: an agent's CPU-seconds | 0.636, 0.663, 0.665 | 0.616, 0.587, 0.614 |
| Its last host, seconds | 1.53, 1.48, 1.48 | 1.45, 1.37, 1.44 |

With each end on its own core and an MTU of 9,000, it gained nothing. Neither did reading through a `MemoryBIO`, or calling the C object without its Python wrapper. A tunnel pays per packet, and was not measured.

## Other updates

Two alternating runs on the shared machine. The old hosts' times include pacing, so only the commits compare these changes.

| Case | Commit before | Now | Slowest worker now |
|---|---|---|---|
| 256 MiB incompressible, three hosts at 1 Gbit/s | 2.25-2.31 s | 2.24-2.29 s | 2.28-2.31 s |
| 256 MiB sparse | 0.11-0.18 s | 0.11-0.15 s | 0.14-0.17 s |
| 512 MiB dense, two hosts at 10 Gbit/s | 1.63, 0.99, 1.86; 1.56, 1.57, 1.68 s | 1.76, 1.73, 1.69; 1.58, 1.71, 1.56 s | 1.56-1.76 s |

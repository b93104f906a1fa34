# Where a sparse update's time goes

```sh
taskset -c 0-16 python benchmarks/update_profile.py --model-mib 8300 --host-cores 0-7 --version-count 3
```

The job is 8.7 GB of bf16 with 1% changed, from `publish_async` to a token. One host has eight cores, and the learner and three origins share eight more. Figures are measured on 32-vCPU AMD EPYC
virtual machines with AVX2 only, which ran nothing else. Each is the median of a run's three updates. The unit of work is a window or a chunk, not a machine; [three-regions.md](three-regions.md) has a fleet.

`weightcast bench` keeps one core for its control. **So the earlier figures, with `taskset -c 0-15`, gave the learner seven cores, not eight.**

## The limit

Eight threads read 51-67 GB/s and hash 14-27 GB/s with BLAKE3, by the run. The kernel and the library are equally fast. With 55 and 20 GB/s:

| Work | Count | Seconds |
|---|---|---|
| Learner: read the tensors and the base | 17.4 GB / 55 | 0.32 |
| Learner: BLAKE3, [twice](linear-proof.md#a-wrong-digest) | 17.4 GB / 20 | 0.87 |
| Learner: compress and prove | 0.9 CPU-seconds / 8 | 0.11 |
| Host: copy and hash in one pass, meanwhile | 8.7 GB / 20 | (0.44) |
| **Limit of this design** | | **1.30** |

The target of 1.0 s is below that. With one hash the limit would be 0.87 s. **The update takes 2.5 s, or 1.9 times the limit.**

## The phases

Times are seconds from the call. The last three columns add up all threads' seconds inside the step: on a core, waiting for a core, and asleep. No step but the commit does I/O, so a thread sleeps for the GIL.
"Busy" is the share of the side's eight cores that the steps used. The profile's own calls are included.

| Before | First | 50% | 90% | Last | Busy | Running | Runnable | Asleep |
|---|---|---|---|---|---|---|---|---|
| Compare, while the learner is blocked | 0.01 | 0.36 | 0.59 | 0.62 | 57% | 2.85 | 0.45 | 1.46 |
| Encode and prove | 0.04 | 1.05 | 1.44 | 1.47 | | 0.99 | 0.26 | 1.07 |
| Hash, and send | 0.05 | 1.08 | 1.45 | 1.48 | Under 73%, with encoding | 4.06 | 0.37 | 0.25 |
| Hash again | 1.48 | 1.81 | 2.07 | 2.14 | 83% | 4.37 | 0.13 | 0.10 |
| Commit | 2.14 | | | 2.15 | | | | 0.01 |
| Host: rebuild | 0.14 | 1.67 | 2.43 | 2.60 | 24% | 4.81 | 0.54 | 3.96 |
| Token | | | | 2.61 | | | | |

| After: the comparison has every core | First | 50% | 90% | Last | Busy | Running | Runnable | Asleep |
|---|---|---|---|---|---|---|---|---|
| Compare | 0.00 | 0.26 | 0.48 | 0.50 | 80% | 3.21 | 0.21 | 0.40 |
| Encode and prove | 0.50 | 0.93 | 1.34 | 1.37 | | 0.88 | 0.17 | 0.86 |
| Hash, and send | 0.50 | 0.96 | 1.34 | 1.38 | 69%, with encoding | 3.99 | 0.31 | 0.20 |
| Hash again | 1.38 | 1.69 | 1.92 | 1.97 | 90% | 4.26 | 0.06 | 0.07 |
| Commit | 1.97 | | | 1.98 | | | | 0.01 |
| Host: rebuild | 0.57 | 1.51 | 2.32 | 2.49 | 31% | 4.77 | 0.63 | 4.30 |
| Token | | | | 2.50 | | | | |

- **The learner computes.** Two thirds of its 12.3 CPU-seconds are the two passes with BLAKE3. Sending and the origins' fsync hide behind the second, and the commit takes 0.01 s.
- **The host waits, and is last.** It ends 0.5 s after the commit with two thirds of its cores idle. Its threads sleep as long as they run, and on average only five of eight have a chunk.
- No phase has a long tail: the last tenth takes about a tenth of its time. Page faults are no cause: at most 45,000 in a phase.
- A publisher's first sparse update is 0.1-0.4 s slower, because it sums its base. A later one can start late on the host, by up to 1.3 s at a publish interval of 1.5 s,
  probably while requests still pin every slot. The profile does not show that wait.

## Attempts

Each row is one run, and all ran on one machine in this order, so differences below 0.2 s mean little. The first run also touched the machine's memory first.

| 8.7 GB | Blocked | Commit | Token | Token, each update |
|---|---|---|---|---|
| A and B | 0.63 | 2.34 | 2.81 | 2.87, 2.66, 2.81 |
| Neither | 0.63 | 2.15 | 2.61 | 2.94, 2.58, 2.61 |
| A, B and C | 0.47 | 1.76 | 2.30 | 1.77, 2.30, 3.49 |
| B | 0.65 | 2.18 | 2.71 | 2.70, 2.30, 2.99 |
| A, B and D | 0.52 | 1.88 | 2.07 | 2.06, 2.07, 3.53 |
| **A** | 0.50 | 1.98 | 2.50 | 2.25, 2.50, 2.80 |

| | Change | Result |
|---|---|---|
| A | No thread sends during a comparison of few changes, unless a core is spare | **Kept.** That one sender made the streams and the origins compete for the cores and the GIL. On six cores of a Xeon, 2.2 GB blocked for 0.17 and 0.15 s, against 0.25 and 0.20 in alternating runs. The token gains nothing measurable |
| B | The host applies a backlog of deltas four at a time, in one call of zstd and one of the kernel | No gain, and 70 lines. A backlog formed only 7 to 31 times in 521 chunks, because the receiving threads wait too. For a Xeon host that was stopped until the commit, 2.2 GB took 0.18-0.20 s against 0.17-0.19 |
| C | The streams of the publisher and the origins run without `SCHED_BATCH` | The token still follows the commit by 0.5 s |
| D | No thread has `SCHED_BATCH`, the agent's included | The token follows the commit by 0.2 s. Not kept: that policy keeps the agent from preempting inference, and P7 was not measured without it |

On another such machine, with 4.4 GB and five updates a run, the median token followed the median commit by:

| As is | A GIL switch interval of 0.3 ms | No niceness | No pacer | Seven rebuild threads | No niceness and no `SCHED_BATCH` |
|---|---|---|---|---|---|
| 0.49 s | 0.47 s | 0.56 s | 0.39 s | 1.12 s, with late starts | 0.16 s |

In those six runs the host's threads slept 6.3 to 7.1 times as long as they waited for a core. So probably one thread that was woken for the GIL waits behind a kernel call of 10 ms, and the others wait for it.
A Xeon virtual machine with Linux 7.3 instead of 6.18 did not show that: 0.28 s asleep in 3.0 s.

## What stands in the way

1. The second hash: 0.6 s and 0.5 CPU-seconds per GB. It is the only check of a digest that trusts no host. Hashing once while blocked, and `trust_hosts`, [were measured](linear-proof.md#blocking-or-latency).
2. The host's scheduling policy: about 0.3 s. It has since been [removed beside light inference](pacing-signal.md#the-threads-priority).
3. The learner's GIL: a window releases it eight times to encode and hash, which leaves a third of the cores idle for 0.9 s.

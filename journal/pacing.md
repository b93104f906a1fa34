# Pacing

## Problem

A transfer competes with inference for a host's cores, and P7 permits a loss of 15% in any second.
The agent's own CPU time omits the kernel's network work, so it is a poor measure of that loss.

## Design

The agent reads how long the workers' busy threads wait for a core (`/proc/PID/task/TID/schedstat`)
every 25 ms, subtracts their usual wait, and weights the rest: 0.75 for a worker that mostly sleeps,
2 for one that never does. That loss drains a token bucket, which refills at 0.1 s per second and
holds 0.03 s. The balance, over the recent cost of a chunk, limits the chunks that are requested or
in a decoder. An empty bucket pauses the download and the origins' pushes. A transfer that delays no
worker is not limited, and a host may always catch up within 22 s of the oldest commit that it lacks.

## The first design, which missed P7

It limited requests only, at a rate of 0.08 and a weight of 1. All figures are measured with 8
one-core hosts at 1 Gbit/s, 256 MiB and saturating inference; a row is one run of two updates.

| Variant | Incompressible: worst 1 s | Activation | Sparse: worst 1 s, activation |
|---|---|---|---|
| No pacing | 46.5% | 2.5, 2.6 s | 68.1%, 0.6 s |
| The first design | 78.1% | 12.5, 8.7 s | 87.7%, 3.4-3.9 s |
| Rate 0.06, burst 0.02 s, prefaulting at 4% of a core | 83.9% | 22.1, 18.6 s | 87.3%, 5.1-5.6 s |
| Slow start, waits weighted 1.5 | 76.9% | 25.1, 15.4 s | 87.3%, 9-11 s |
| Slow start, waits weighted 1.25 | 84.3% | 15.1, 12.4 s | |

Tuning could not work, because most of the loss bypassed the limit. We only saw that after printing
every sample beside the bytes received and sent, and reading the workers' CPU clocks from outside,
which a noisy machine disturbs less than their step rate.

| Cause | Evidence | Fix |
|---|---|---|
| The usual wait was measured while the agent still relayed the previous version | One update was not paced at all: 57% | Only seconds in which the agent is idle count; the median of five |
| Pushes ignored the limit | A host with no balance received 170 chunks in 1.3 s | `PausePushes`, and at most 6 pushes in flight per origin and host |
| All deltas were requested before the first sample, and decoded at once | Workers ran 43-65% of three successive 0.1 s | Decoding is limited too, from a small start |
| A new slot's `fallocate` takes 0.175 CPU seconds | Workers ran 56-69% for 1.5 s when a version needed the third slot | One allocator thread at a low priority |
| Ticks, samples and offers went on at full rate | 2.4 CPU seconds for a 22 s transfer, against 1.2 for a short one | Pauses: 10 ticks and 5 offers a second, and chunks in bursts |

## Options tried afterwards

On an idle machine, so these are step rates. Each row includes the fixes above.

| Variant | Incompressible: worst 1 s | Activation | Sparse: worst 1 s |
|---|---|---|---|
| A sliding window of 0.5 s instead of a bucket, share 0.09 | 79, 87% | 19, 22 s | 91, 93% |
| The same, share 0.07 | 85, 88% | 11, 13 s | 91, 93% |
| The same, share 0.09 and 1 MiB chunks | 80, 83% | 7, 8 s | 87, 88% |
| A bucket with random pause lengths, weight 1.5 | 81, 84% | 11, 12 s | 90, 91% |
| With the agent's event loop under `SCHED_BATCH` | 85, 86% | 10, 12 s | 90, 91% |
| Weight 1.7, two runs | 82-87% | 11-13 s | 86-92% |
| Weight 2, two runs | 84-89% | 12-16 s | 87-94% |
| **Weight 2, starting with a pause and a two-chunk probe** | See [performance](../docs/performance.md) | | |

- **The window was a wrong guess.** It permits larger bursts at the same bound, but all hosts burst
  together, and it forgets an overdraft. A bucket repays it.
- **Withholding acknowledgements** to slow the pushes made origins take hosts for stalled: 68 of 512
  chunks, and 128 of 256, arrived twice. An explicit pause has no duplicates.
- **A busy worker loses about 1.8 times its wait** in a dense transfer, and 1.1 times in a sparse one.
  Interrupts count as its run time. One weight serves both, so sparse updates are slower than they need be.
- **The margin is small, and the machine's own noise is as large.** On a machine with busy neighbors,
  where throughput without publishes was 25% lower and had worst seconds of 90-98%, six incompressible updates had worst
  seconds of 78-91%, and all reached the 22 s limit.
- Each download once had its own 22 s, so a host that was two versions behind could take 44 s. The fault
  harness recorded 31 s on an overloaded machine; whether pacing caused that was not established.
- An origin's pacer is never sampled, and its allowance ran out after 524,288 chunks. A review found it.

## Workers that sleep

Without pacing, 20 ms steps on two-core machines lost 15-24% in the worst second. We had assumed that
a mostly sleeping worker loses nothing. Its run-queue wait was 12-30% during a transfer, and steal time
as much again. Measured on 24 such hosts, incompressible, three to five updates each. Rows between rules
share one set of machines, and the sets differ by more than most variants do.

| Variant | Slowest worker | Worst 1 s |
|---|---|---|
| No pacing, 2 MiB chunks | 2.2-3.9 s | 81-86% |
| Sliding window, share 0.09 | 3.1-3.3 s | 90-92% |
| Sliding window, share 0.12 | 2.8-3.1 s | 87-88% |
| --- | | |
| Bucket, weight 0.6, each host by itself | 3.9-4.6 s | 84-85% |
| --- | | |
| The first design | 2.9-3.2 s | 85% |
| Weight 0.75; the loss shrinks with the share of complete peers | 2.9-3.3 s | 87-88% |
| The same with `SCHED_BATCH` and 1 MiB chunks | 2.5-3.2 s | 88-89% |
| --- | | |
| **Chosen:** the same with 512 KiB chunks | 3.2-3.8 s | 90-94% |
| The refill grows instead, so debt clears sooner; two runs | 2.6-5.2 s | 86-92% |

An incompressible transfer costs such a worker about 0.25 s in all when it is not paced. A worst
second of 95% would therefore need about 5 s, and twice libtorrent's speed would break P7. We keep P7.
Saturated hosts do not use their peers' budget, because those peers may be idle.

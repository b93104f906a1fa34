# Pacing

## Problem

A transfer competes with inference for a host's cores, and P7 permits a loss of 15% in any second.
The agent's own CPU time omits the kernel's network work, so it is a poor measure of that loss.

## Design

The agent reads how long the workers' busy threads wait for a core (`/proc/PID/task/TID/schedstat`)
every 25 ms, subtracts their usual wait, and weights the rest: 0.75 for a worker that mostly sleeps, and
1.5 (sparse) to 2.6 (incompressible) for one that never does. That loss drains a token bucket, which refills at 0.1 s per second and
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
| Weight 2, three more runs | 84-88% | 12-24 s | 91-95% |
| Starting with a pause and a two-chunk probe, alternately with that | 83-92% | 12-18 s | 88-96% |
| **Weight 2.6 when every byte arrives, 1.5 when almost none does** | 84-93% | 17-22 s | 86-95% |

- **The window was a wrong guess.** It permits larger bursts at the same bound, but all hosts burst
  together, and it forgets an overdraft. A bucket repays it.
- **Withholding acknowledgements** to slow the pushes made origins take hosts for stalled: 68 of 512
  chunks, and 128 of 256, arrived twice. An explicit pause has no duplicates.
- **A busy worker loses about 1.8 times its wait** in a dense transfer, and 1.1 times in a sparse one.
  Interrupts count as its run time. The weight therefore follows the payload bytes per content byte,
  which took sparse activation from 3.8-4.5 s to 2.8-3.4 s.
- **The margin is small, and the machine's own noise is as large.** On a machine with busy neighbors,
  where throughput without publishes was 25% lower and had worst seconds of 90-98%, six incompressible updates had worst
  seconds of 78-91%, and all reached the 22 s limit.
- Each download once had its own 22 s, so a host that was two versions behind could take 44 s. The fault
  harness recorded 31 s on an overloaded machine; whether pacing caused that was not established.
- An origin's pacer is never sampled, and its allowance ran out after 524,288 chunks. A review found it.

## What is left of the misses

The step rate mixes the transfer's cost with the machine's speed, so we sampled the workers' CPU clocks
beside it. In three dense bf16 updates the workers ran 87-94% of every half second, against 97.5% before,
while their step rate moved between 79% and 107%. In the promise checker's workload they ran 89-95% against
98%, and the token rate was 82-112% even in seconds without a transfer. Dense bf16 downloads already run
until the 22 s deadline, so only a cheaper transfer can add margin.

| Idea | Result |
|---|---|
| 1 MiB chunks for compressible updates | Less CPU time (1.5 s against 1.5-2.0), and 2.19 s against 2.32 s on 32 namespaces. But the bursts are larger: the workers' worst second of CPU time was 86% against 87-91%. Not kept, because P7 comes first |
| A hot spot in the agent | None. Interpreter 42%, kernel 44% (half of it wake-ups), BLAKE3 6%. A quarter of the chunks saves 31% of the CPU time, half the rings 3%, and offers every 0.1 s 11% |
| Duplicates | Half of the paced downloads receive 6-10% of their chunks twice, about half a point. Not fixed |
| The first update of a run | Both of the checker's misses on an idle machine, 81% and 83%. Its end coincides with the allocation of the third slot, which is our guess at the cause. Not tested |
| The workers' page faults on a new version | About 4,000 in the 2 s after activation, on all hosts together, outside the pacer. The token rate fell in some of those seconds and not in others. Not fixed |

The window of 6 pushes per host had a cost that we missed at first: with one host and one origin, a sparse
4 GiB took 0.9-1.5 s (median 1.35), against 0.9-1.05 s with a window of 48. Our first guess, `SCHED_BATCH`,
made almost no difference (1.1-1.4 s without it). Small deltas wait for the pacer before they are decoded,
so the limit now applies only to large payloads.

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

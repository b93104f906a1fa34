# Pacing

## Problem

A transfer competes with inference for a host's cores, and P7 permits a loss of 15% in any second.
The agent's own CPU time omits the kernel's network work, so it is a poor measure of that loss.

## Design

The agent reads how long the workers' busy threads wait for a core (`/proc/PID/task/TID/schedstat`)
every 25 ms, and subtracts their usual wait. That loss drains a token bucket, which refills at 0.08 s
per second and holds 0.04 s. The balance, over the recent cost of a chunk, limits the outstanding
requests. A transfer that delays no worker is not limited, and any download may finish in 22 s.

## Options tried

Measured with 8 one-core hosts at 1 Gbit/s, 256 MiB and saturating inference. Each row is one run of
two updates per kind, on an idle 32-core virtual machine.

| Variant | Update | Worst 1 s | Activation | Sparse: worst 1 s, activation |
|---|---|---|---|---|
| No pacing | Incompressible | 46.5% | 2.5, 2.6 s | 68.1%, 0.6 s |
| **The design above** | Incompressible | 78.1% | 12.5, 8.7 s | 87.7%, 3.4-3.9 s |
| Rate 0.06, burst 0.02 s, debt 0.2 s, prefaulting at 4% of a core | Incompressible | 83.9% | 22.1, 18.6 s | 87.3%, 5.1-5.6 s |
| Slow start, waits weighted 1.5 | Incompressible | 76.9% | 25.1, 15.4 s | 87.3%, 9-11 s |
| Slow start, waits weighted 1.25 | Incompressible | 84.3% | 15.1, 12.4 s | |
| The same | Dense, compressed | 77.1% | 23.7, 19.0 s | |

The slow-start variant assumed a high cost per byte until samples showed otherwise, paced the
`fallocate` of a spare slot, and moved the deadline to 25 s. Its weight applied only to workers that
never sleep.

## Findings

- The worst second is almost always the first. With the design above, the workers lost 30% in the
  first half second while the pacer measured 20%, and then 11-14% while it measured 6-10%.
- Slow start did not remove that peak. The likely causes, none of them isolated: origins push to
  seed hosts without a request, and all 8 hosts are seed hosts here; interrupts count as the worker's
  run time; the learner and the origins use the same memory bus.
- A lower rate raises the total cost, by about 2.5% of a core for each added second, because
  sampling, ticks and offers continue. A rate lower by a third tripled the sparse time.
- Throughput between updates drifted by up to 10% within a run, which exceeds the differences
  between the paced variants.

## Choice

The design above stays, and misses 85%. No variant reached it, and each delayed activation. The next
experiments are to limit pushes by the seed host's balance, and to repeat this on separate machines.

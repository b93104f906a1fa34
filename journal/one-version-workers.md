# Workers that hold one version

## Problem

A 140 GB model fits its accelerators once. With a random stagger, the last worker to reload had nowhere to hand its
requests, so one publish ended every session. Static reload groups fixed that only if the operator predicted the
trajectories' lengths, and their workers stayed behind whether or not anything needed them.

The target, on 64 workers with a load of 2% of the publish interval and trajectories across 8 versions: no abort, a mean
of 95%, a worst second of 85%, and every worker that keeps nothing on the new version within a third of the interval.

## The cost is the prefill, not the pause

The first guess was that the reloads cost the throughput, and that the fewest keepers are best. Both were wrong. A reloading
worker's requests run on elsewhere, in batches that have room. But each hand-off is a prefill, and a prefill stops every
request on the keeper. The loss is the tokens moved times the keeper's load, so packing keepers multiplies it.

All figures charge a prefill that way: 0.2% of a step per token, to the whole engine. Charging only the moved request
would have hidden the effect. "Simulated" is `experiments/keeper_policies/simulate.py`, which runs the real planner.

| Step | Mean | Worst second | Keepers, mean | |
|---|---|---|---|---|
| First version: 64 requests per keeper, surplus keepers reload like any worker | 96.8% | 77.3% | 23 | Measured, 4 versions |
| The same | 96.5% | 76.2% | 27 | Simulated |
| Only lowering the limit to 40, twice the mean | 96.8% | 77.9% | 31 | Simulated |
| Only releasing keepers slowly: hand-offs over 4 loads, at a quarter of the rate | 96.8% | 76.7% | 27 | Simulated |
| Both | 97.1% | 85.5% | 32 | Simulated |
| And permits spread over 24 s instead of 19 s: chosen | 97.3% | 88.1% | 34 | Simulated |

Neither change helps alone, because there were two equally deep dips: the end of a rollout, when the keepers are full, and
the release of an old keeper, whose requests are the longest. Slowing the permits as the keepers fill gained 1 to 2 points, and
was dropped.

| One change from the chosen design, simulated | Mean | Worst second | Keepers, mean |
|---|---|---|---|
| 64 requests per keeper | 96.9% | 77.7% | 29 |
| 128 | 95.8% | 48.4% | 21 |
| One keeper per version | 73.6% | 4.2% | 7.6 |
| Release a surplus keeper at 1.5 times the mean load | 96.2% | 86.1% | 28 |
| Release it at any load | 96.0% | 78.2% | 28 |
| Release at the rate of a rollout | 97.2% | 84.4% | 34 |
| A rollout of 13 s | 97.1% | 78.9% | 33 |

Half of the workers are keepers because about half of the requests in flight are on old versions. They are as busy as the others,
and new requests get the new version all the same.

## Wrong turns

- **A full fleet collapsed.** With capacities of 24 and 20 for 20 requests a worker, the simulated mean was 51% and 42%. The
  release rate followed the number of workers on the head, which then never grew. Releasing at the maximum rate when those
  workers are full gave worst seconds of 72-77%. A floor of 2.5% of the fleet per reload gives 98% and 86% at a capacity of 24.
- **Keepers that refuse at once** would be idle under short requests, while the waiting workers carry the load. A keeper therefore
  takes new requests until the other workers have left its version.
- **A short hand-off window everywhere** aborts a single worker's short requests, which have nowhere to go. The permit now says
  whether a keeper exists.
- **A second keeper for a full one** was released as surplus and loaded again, nine times in 20 s of a unit test. It now stays
  while the others are full.
- **A former keeper served nothing** when the head could not be loaded, as a fault campaign found: its own version had left
  the host. The plan now names the newest version that any engine has loaded, and a keeper's host leases that one for it.
- **Counting sessions as load** would let abandoned sessions idle half of the fleet. Only requests count, and a version with
  only idle sessions gets one worker that no request needs.
- **Counting every request as demand** let steady direct traffic hold a keeper on its version indefinitely (77 s in a fault test).
  The checker counted the same requests as pins. Workers now report the new direct requests that they admitted after learning of
  a newer version, and neither the planner nor the worker's own timeout counts them. Refusing them instead would leave a keeper's
  direct clients without service for as long as any session lasts. A gateway's requests still count, because P8 requires them to finish.

## Safety without the planner

An assignment only says when to do what the worker could do anyway, and names the version to which it applies, so a stale one
does nothing. Admission still goes through the lease. Each worker has its own deadline, counted from the commit notice. It reports
how many reloads fit before it, and the planner orders the queue by that and adds permits if it must, with no shared clock.

A keeper's lease ends one version earlier than P5 requires. Otherwise every publish would wait for a keeper's lease, and for all of it
if that host had died.

## The pin and the engine's copy

Releasing the pin after the load was rejected: the host could then no longer revoke a version whose files it finds corrupt, or that
a restored log has lost. The pin stays until the host wants the slot, and then remains valid without it. A new agent checks only
its slots against the log, so it ends every such pin. That costs a reload after an agent's restart.

At 140 GB, a download from the archive can outlast a request's resume timeout. The third slot is unused on these hosts,
so one of them keeps each kept version's files, and its worker is the first choice as a replacement.

## Runs on a shared machine

The first two full runs shared 32 cores with other work. They gave means of 97.6% and 100.2%, and worst seconds of 91.2% and 80.0%; in the
second, the load average reached 200 and had lowered the baseline. The figures in [the earlier performance page](performance-before-0.2.md#engines-that-hold-one-version) are three later runs with new seeds, each
alone on a machine.

## Limits, simulated

| Load | Mean | Worst second |
|---|---|---|
| No spare capacity at all | 89.7% | 76.9% |
| 64 requests a worker, so each prefill stops three times as many | 92.0% | 64.0% |
| 4 requests a worker | 98.9% | 84.2% |
| 16 workers | 97.8% | 66.9% |
| 256 workers | 97.1% | 90.2% |

Moving the key-value cache with a request would remove the prefill, and with it most of these limits.
A planning round during a rollout took 32 ms of CPU time for 2,000 workers and 180 ms for 10,000 (measured).

## Measured with reload permits

The manual had these figures until [the allocator](allocator.md) replaced the permits.

`update_policies.py --in-place`, which `version_allocation.py` has replaced, ran 64 stand-in workers with 20 requests each, and published 12 versions 90 s apart.
A load takes 1.8 s. Request lengths are log-normal, with a median of 30 s and a maximum of 630 s. Each token of a prompt or a hand-off stops its
whole engine for 0.2% of a step, as at 20,000 prefill tokens a second and 25 ms a step. A step takes the same time at any batch size.

| Policy | Mean | Worst second | Aborts |
|---|---|---|---|
| weightcast, three runs; the worst is plotted | 97.3-97.6% | 87.7, 90.2 and 90.7% | 0 |
| Pause the fleet, which mixes versions | 97.6% | 0% | 0 |
| Drain each worker, until its host needs the slot | 43.0% | 14.8% | 385 |

![Throughput under each policy, and the number of keepers](in-place-policies.png)

Every worker that kept no old version served the new one within 24.6 s. On average 33 to 34 workers were [keepers](../docs/retention.md#engines-that-hold-one-version),
and at most 44. Outputs spanned up to 9 versions, and all 68,992 passed the audit. Each run had an eight-core AMD EPYC virtual machine
to itself. Steal time was 0.5%, 0.8% and 6.4% in the three runs, in the table's order, and 2.4% and 0.5% for the other policies.
[The journal](#limits-simulated) lists loads that miss 85% in simulation.

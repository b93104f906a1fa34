# One allocator

## Problem

Three nested planners (1,532 lines with their helpers) decided which hosts and workers keep which versions. Two decisions made them large and wrong:

- **Reload permits were spaced by load time, but the cost of an update is the prefill of its hand-offs.** With 0.1 s loads the worst second was 35-58% (measured in the design review).
- **An old version was a scarce copy.** Its last holder needed an acknowledgement protocol, and a version without a slot aborted its requests.

Once each host can rebuild recent versions, a wrong plan costs a second. So the plan can be a priority order, computed again in each round.

## Design

| File | Job |
|---|---|
| `fleet/demand.py` | One type for every need: a `VersionKey`, a priority, and filters (engine, unreachable workers). New requests are a demand for the head |
| `fleet/holders.py` | One type for a one-version worker and for a host's slots |
| `fleet/claims.py` | Matches demands to holders, with turns |
| `fleet/pacing.py` | When the unclaimed versions move |
| `fleet/allocator.py` | Reports in, plans out |

Substitutes, engine groups and evaluations were separate passes. Each is now a filter or a rank of a demand. The gateway no longer infers a reload's progress: the allocator says whether a holder is coming.

## Results

Simulated with `experiments/keeper_policies`: 8 publishes, three seeds that were not used for tuning, each worker capped at 1.3 times the mean load. "Permits" is a condensed copy of the old policy.

| Scenario | Permits: mean, worst second | Allocator | Hand-offs per request |
|---|---|---|---|
| 64 workers, 0.1 s loads | 96%, 30-34% | 98%, 94% | 0.45 to 0.29 |
| 1.8 s | 97%, 83-86% | 98%, 93-94% | 0.37 to 0.29 |
| 10 s | 76%, 48% | 97%, 88-92% | 0.12 to 0.29 |
| Mixed load times | 97%, 68-73% | 98%, 93-94% | 0.34 to 0.29 |
| 16 workers | 96%, 51-65% | 95%, 74-78% | 0.34 to 0.26 |
| 64 requests each | 91%, 63-64% | 93%, 84-86% | 0.39 to 0.27 |
| No cap | 97%, 77-80% | 97%, 86-88% | 0.43 to 0.35 |

One change came after that table: an old one-version worker gets new requests only while the head's workers are at their limit, because in a lightly loaded fleet they prolonged its version for 25 s. With it and 4 publishes, the
worst second is 94-95% at 1.8 s, 91-92% at 10 s, 81-90% on 16 workers (11 of 12 seeds above 85%), 85% with 64 requests each, and 85-86% without a cap.

The review's prototype had no cap and no deadline for each worker, so its figures are not comparable.

## Measured on real processes

### First runs: the benchmark measured itself

`benchmarks/version_allocation.py` ran on `4932f74` and on `c3d4c3f` alternately, three times each, on 32 otherwise idle cores.

| Scenario | Target | Old: worst second | New | Old: mean | New | Hand-offs, old to new |
|---|---|---|---|---|---|---|
| `load-0.1` | 90% | 75, 74, 75% | 76, 91, 89% | 96% | 96-97% | 3,100 to 2,000 |
| `load-1.8` | 90% | 87, 79, 77% | 78, 88, 88% | 97% | 96-97% | 2,400 to 2,000 |
| `load-10` | 90% | 34, 28, 36% | 79, 86, 73% | 62-63% | 97% | 520 to 2,160 |
| `workers-16` | 85% | 60, 68, 72% | 86, 82, 88% | 97% | 97-98% | 690 to 500 |
| `span-2-hosts` | No abort | 613-700 aborts | None | 89-96% | 32-40% | 580 to 1,350 |

On two hosts, taking turns trades aborts for most of the throughput, and only 2 trajectories of 40 versions finished in three runs of 360 s, against 13 before.

Each 64-worker scenario had 93-94% at the first publish and its minimum at the fourth. We guessed that old versions use up the slack under the cap. **That was wrong for 64 workers.** A trace of the fleet's status had
no refusal in any dip of `load-1.8`, but the trace itself had gaps, which grew from 0.8 to 6.5 s. The driver keeps every output for the audit, and each full garbage collection visited them all. Meanwhile it replaced no finished request: 22 a second, of 1,280.
In that run the four publishes had 94, 92, 87 and 86%, and outside the gaps 96, 95, 95 and 94%.

`requests-64` had no valid result, because a worker needs 15 s to prefill its first requests, which was the whole warm-up. It now gets 48 s and four gateway processes.

### Second runs

The driver's collector is off, and a control has no publishes. `4932f74` and `25c6c9b` ran alternately, three times each, with the same script and seeds. The old code had two publishes and the new code four, which favors the old.

| Scenario | Target | Old: worst second | New, publishes 1-3 | New, publish 4 |
|---|---|---|---|---|
| `control` | | 88, 99, 99% | 99% | 99% |
| `load-0.1` | 90% | 82, 78, 75% | 95, 95, 94% | 94, 94, 95% |
| `load-1.8` | 90% | 79, 82, 79% | 94, 94, 94% | 94, 93, 95% |
| `load-10` | 90% | 62, 69, 70% at the first | 93, 93, 94% | 65, 73, 70% |
| `workers-16` | 85% | 63, 66, 66% | 87, 88, 86% | 89, 85, 88% |
| `requests-64` | 85% | 43, 52, 54% at the first | 86, 87, 86% | 53, 71, 62% |

The two scenarios that collapse in their last interval are the two that end last, while the others' audits run. In two earlier runs, such a dip was within the last 2 s, when another cluster's audit began. The scenarios now wait for each other before they audit.

One later run of those two (seed 21, 14 cores of a Xeon at a load average of 10-37, without a control) gave 98, 99, 97 and 89% for `load-10`, and 90, 87, 83 and 80% for
`requests-64`. So the audits explain most of the collapse, but not all. The driver paused for up to 0.7 and 2.4 s in that run, and the rest has not been separated from those pauses.

Two more scenarios ran once each, at a load average of 35-80, without an abort. `host-killed` loses its busiest 4 of 64 workers: 71% in that second, and a longest stall of 4 s. `mixed` has load times of 0.1-10 s, dense updates and sessions:
70-82% and 13 s. Its baseline has no idle sessions yet, so its mean of 89% and its worst seconds are too low by about a tenth (computed).

### Sixteen workers with seven old versions

This miss is real: 72% in one run of 8 publishes, and 72-75% simulated. The cap leaves 96 of 416 request slots free. In one simulated update, the five oldest versions had 23 requests on five workers, which strands 107. Each other old version
strands half a worker, and a moving worker all of its 26. So 10-23% of the clients are refused in the worst second, while prefills cost under 10%.

`experiments/keeper_policies/packing_policy.py` has three attempts. Simulated, four seeds:

| Change, by itself | Worst second | Longest wait of a request |
|---|---|---|
| None | 72-75% | 4 s |
| While the head's workers are full, surplus workers start at once and hand off in 5.5 s | 75-79% | 3 s |
| While they are full, a version gives up a worker when 8 of its requests would have to wait | 74-82% | 41 s |
| Versions with at most 9 requests take turns, two on a worker | 77-80% | 52 s |
| All three | 82-85% | 58 s |

None is in production. Three more mechanisms still miss 85%, and they stall the longest trajectories, which a learner waits for and `max_pin_seconds` ends. A cap of 1.6 times the mean gives 84-87% without that cost.

### Late workers

At a deadline, 5-11 of 64 workers lack the head beyond what the old requests need. A keeper becomes surplus about every 2 s, and its move takes a wait, 9 s of hand-offs and a load. Each meets its own deadline. Simulated, with 0.1 s loads:

| Attempt | Most late workers | Worst second | With 64 requests each |
|---|---|---|---|
| Hand-offs over 9 s | 12-13 | 94% | 84% |
| Over 3 s, and a horizon of 4 s | 4 | 87% | 63-66% |
| Over 3 to 24 s, in proportion to the worker's tokens (with 10 s loads; 12 and 88-92% before) | 13 | 89% | 79-83% |

So lateness is the price of the worst second. With 64 requests each, hand-offs over 13 s gave 84-86%, and those over 9 to 24 s by tokens 82-85%, against 84-86%: prefills take 7% on average there, and one move adds 2-10%.

## What each change gained

Simulated worst second, 5 publishes, two to four tuning seeds. Each row adds to the one above, unless it says "rejected". Differences of one or two points are within the seeds' spread.

| Change | 64 workers, 1.8 s | 16 workers | 64 requests each |
|---|---|---|---|
| Token pacing to the publish's deadline, hand-offs over 4.5 s | 88-90 | 80-84 | 71-76 |
| Hand-offs over 9 s (with a floor on the remaining time) | 93 | 87-88 | 77-82 |
| Hand-offs to the keeper with the most tokens. They fall from 0.37 to 0.27 per request | | | 85-86 |
| A deadline for each move, and the head's first worker paced too | 94 (0.1 s) | 88-89 | 82-86 |
| Packing old versions 10% more tightly toward the cutoff (8 publishes) | | | 84-85, from 83 |
| Rejected: a limit that follows the head workers' load, as in the prototype | | | 79-81. It releases workers in bursts |
| Rejected: filling old workers to their capacity from the start | | | 80-82 |
| Rejected: a limit of 1.1 times the mean | | | 76-79. The head lacks workers |
| Rejected: overcommitting old workers by 10-25% (8 publishes) | | 71-79, with waits of 9-21 s | 79-85 |
| Rejected: preferring the head three times instead of 1.25 | no change | no change | no change |

Wrong guesses:

- I expected the rate "surplus tokens / time to the deadline" to be even. Requests keep ending, so new surplus arrives until the deadline, and the rate spiked just before it. Each move now has its own deadline, from the moment that it became surplus.
- I expected the least loaded keeper to be the right target of a hand-off. It is the one that moves next, so the longest requests moved several times.
- I tuned on 5 publishes. With 8, seven old versions are alive, each on at least one whole worker. On 16 capped workers that uses all the slack, and new requests wait for the head. With a cap of 1.6 the worst second is 84-87%.
  It is a [known issue](#sixteen-workers-with-seven-old-versions).

## Turns

Measured once each with `benchmarks/version_allocation.py`, on a busy machine. No request aborted.

| Rule | `span-2-hosts`: mean throughput, longest stall | `span-2-engines` |
|---|---|---|
| At least 5 s, after a wait of 2 s | 31%, 65-77 s | 21%, 141 s |
| At least 1 s; ends with its requests; busy versions stay longer; gateways wake their requests at once; the download's slot is used too | 35%, 29 s | 25%, 120 s |

The mean is a limit of capacity. A version needs a holder for as long as its longest request, and that workload keeps about 15 versions alive on four slots. The old code reached 97% by aborting 680 requests.
A turn's length is measured, from the assignment until its requests' token count grows. A fixed prefill rate would end a slow engine's turn before its first token.

## Demand that outlived its requests

A gateway's request for a version stayed on the origins for 2 s, and the allocator remembered reported requests for 1 s. Both exist because reports miss short requests and those in a hand-off. But both could also take a holder:
a version whose only request had ended took the next turn, evicted the version in use, and was read from the archive.

The two uses are now separate. A demand is listed until a holder is ready for it, or while a report has its requests. After that it is only remembered: it keeps its holder and takes none. A request that still waits lists it again within 1 s.
A withdrawal by the gateway was rejected, because it needs an identity for each gateway process and still needs the expiry.

## Lines

The target was 2,000 lines for planning, retention, the worker's state machine and the store. They had 3,660 before the work below, and it is **missed**.

The first attempt removed what was there twice. The allocator's 75 s timer for failed engines duplicated the gateway's resume timeout. A worker cannot replace both by classifying the failure, since it cannot know whether a killed server returns.
So a load on an engine that has failed is no progress, and the one timeout ends the wait. That saved a constant and no lines. `update_policies.py --in-place` went too (110 lines, outside the count).

The second attempt disabled each mechanism that looked optional, one at a time, and ran the allocator's, worker's and slot cache's tests and the simulation's schedules. Line counts are estimates.

| Mechanism | Lines | Without it |
|---|---|---|
| Standby copies | 45 | After a dense update, a lost keeper's version comes from the archive |
| A download's wait for a load | 45 | A publish evicts the version that is being loaded for waiting requests |
| The wait of a gateway's training request | 25 | An evaluation or a direct request aborts a direct training request |
| Protection of replays | 30 | A publish interrupts the prefill of resumed requests |
| Counting interrupted fills | 30 | With two slots, a version that can never load is not reported, so its requests hang |
| A former keeper's fallback | 25 | None of those tests failed, so one was added. The worker needs it to serve while the head fails to load |
| Draining when no other worker can take over | 10 | A single worker interrupts requests that would have finished |
| Tighter packing toward the cutoff | 15 | 83% instead of 84% with 64 requests each (simulated) |

All but the last implement a documented behavior, and together they are 225 of the 1,660 lines that would have to go. The target needs a smaller product: only engines that hold one version, and no direct requests on old versions.

## Cost of a round

Measured on a busy machine, for 10,000 hosts with two workers each and 4,000 to 7,500 holders waiting to move: 190-460 ms a round, and 50-70 µs a heartbeat. The review measured 390-1,020 ms for the old planners with one-version
engines, and 81 ms with the others. The goal of tens of milliseconds is missed. A round makes about ten passes over the holders, and none dominates: skipping settled holders, bytes as sort keys and `__slots__` together gained less than the
machine's noise. Reaching it needs incremental rounds, or cells of 2,000 workers.

## Dropped

- **Acknowledgements and second copies.**

## Dropped, then restored

- **Standby copies.** The undo log ends at a dense update, so a lost keeper's version came from the archive beside a spare slot. One host that still has the files now keeps them, only if no host can rebuild the version.
- **The progress of reloads.** Without it, a stalled reload held its requests until `max_pin_seconds` and gave no cause. The agent now judges its own fill and reports one flag, so the gateway still infers nothing.

## Causes of the misses

The benchmark now samples the fleet twice a second. A request is running, refused, or waiting in the driver or a gateway. What the running ones lose is prefill, or a lack of CPU time.
The model splits its loss exactly. Its attempts were tuned on seeds 1-4, and a gain was checked on seeds 11-18.

### The fourth publish

**In the model the fourth publish is like the others, and all loss is prefill:** no request is refused or waits. With 10 s loads the worst second is 91-92%, at the first publish, and the fourth has 92-94%. With 64 requests each, it is 84-86% in 12 seeds,
and falls on every publish. Five or six workers then hand off at once, and each stops keepers that have 77-84 requests. The mean of 92-93% is the bound for perfectly even hand-offs, which the deadline does not permit.

**On real processes, the machine causes dips of the same size.** We had no idle machine. Where the baseline was disturbed, a share is of the computed steady rate.

| Run | Worst second of the fourth publish | Control, without publishes | In that second |
|---|---|---|---|
| `load-10`, seeds 21-23, on a 32-core EPYC whose host was contended. Other runs' audits overlapped its end | 89, 92, 91%; 92-93% at the third | 89%; 99% in the third interval | Not kept |
| `load-10`, `requests-64` and the control together on 8 cores of a Xeon | 75% and 81% | 83% | `load-10`: 17% of the requests waited in the driver or the gateway, as did 15% in the control. `requests-64`: 0.3% did. None was refused |
| `requests-64` alone, seed 22: on shared cores at a load average of 200, and on 8 of its own for the last 35 s | 73%, then 84% | None | The driver paused for up to 2.5 s, then 0.8 s. None was refused |
| The same on 8 idle cores throughout, but only the first publish | 90% | None | Every request was running, and the driver paused for 0.02 s |

One process also could not read the 41,000 events a second of `requests-64` on a busy machine: it paused for seconds, and such runs ended in timeouts. That scenario now streams one request in 16.
No fourth publish of it has run on idle cores.

| Attempt for 64 requests each, simulated | Worst second, seeds 1-4 | Seeds 11-18 |
|---|---|---|
| None | 85-86% | 84-86% |
| A move starts only while the running ones hand off under 1.2 times the recent rate of tokens | 86-87% | 83-87%: no gain |
| Hand off to the least loaded of the three keepers with the most tokens | 85-87% | |
| At most 8% of the workers move | 84-86% | |
| A horizon of 0.8; hand-offs over half of the window | 85-86%; 85-86% | |
| Packing starts 10% or 15% looser at a publish; or stays 5% tighter | 84-85%, 80-84%; 82-83% | |

### Sixteen workers

**Old versions strand request slots, and prefill matters little.** In the model's worst second, 15-23% of the clients are refused and prefills take 4-10%. With free prefills it is still 73-78%.
At the model's request counts, perfect packing with instant, free moves would bound it at 79-89% (12 seeds, median 86%). A moving worker strands another 8%. So 85% needs old requests to wait.

Three real runs of eight publishes had 74-79% at the seventh and 63-72% at the eighth, with 14-30% of the requests not running and a driver that paused for at most 0.15 s. Only those two publishes had cores of their own.
The earlier ones were slow, which leaves more old requests.

A fourth attempt releases a worker early, while the head's are full: 15% of the previous version's requests are expected to end during the hand-offs, and surplus workers start at once. On seeds 11-18 it raises 72-76% to 76-86%, and one seed of eight reaches 85%.
The longest wait of a request grows from 4 to 12 s. With requests of 250-350 s and a cap of 1.1 it gains nothing (79-85% to 80-88%), because they do not end as expected. It stays in `packing_policy.py`, as `EARLY_RELEASE_SHARE`:
it is a guess about request lengths, it costs stalls, and it still misses. In that last case a request waits for up to 220 s under either policy, because the head must have a worker.

### Known issues

Of the 14, one remains, now that the transformers engine [fuses experts without a pause](engine-patcher.md#transformers). Three are new.

| Issue | Cause | Attempts |
|---|---|---|
| Sixteen workers | Above | Four |
| A restarted host serves nothing while the head fails | It cannot tell its directory from an old copy, so P3 has no witness | [Four options](restarts.md#the-workers-version), and binding the file to its inode. Each breaks P3, stops admission on a full disk, or leaves this case |
| A single worker gives no turn while publishes outpace its loads | A turn begins only after the worker has served the head, for P4 | Without that rule its test passes, and two others fail, one of them on the deadline |
| A keeper loses its fallback when its agent restarts | It names the fallback only after its own failure, and a lease never falls | Naming it always passes its test. That changes which version a lease covers, and has had no fault campaign, so it is not in this release |

## Final figures

| Target | Final figure | Cause of a miss | Attempts |
|---|---|---|---|
| Worst second of 90%, loads of 0.1 and 1.8 s | Met: 94% and 93-94%, measured | | |
| The same with 10 s | 93-94% in three publishes and 89-92% in the fourth, measured; 91-92% simulated | The control had 89% in the same interval | Scenarios wait before their audits; a control and samples of the fleet |
| 85% with 64 requests each | 86-90% in the first three publishes. **The fourth is not shown to meet it: 73-81%** on busy cores, where a control had 83%; 84-86% simulated | Lack of CPU time in the measurement. In the model, prefill takes 14-16% of that second, and 7% on average | [Eight here](#the-fourth-publish), and [earlier ones](#what-each-change-gained) |
| 85% on 16 workers | Met in four publishes: 85-87%. **Missed in eight: 63-72%**, measured; 72-77% simulated | Whole workers for small versions: the bound is 79-89% before any move | [Three](#sixteen-workers-with-seven-old-versions), and [a fourth](#sixteen-workers) |
| Seven versions back in 1.5 s | Met: [1.26 s](version-store.md#on-idle-cores) | | |
| 2.2 copies in memory | Met: [2.09](version-store.md#memory) | | |
| No abort across 40 versions | Met on 2 hosts, at 32-40% of the throughput. Met on 64 hosts in one run on overloaded cores: 47 such trajectories, and 36,006 audited outputs | | |
| Under 2,000 lines | **Missed: about 4,000.** The allocator and placement have 1,180, the worker 1,260, and the store with its cache 1,580 | Each mechanism that we disabled implements a documented behavior, and all of them are 225 lines | [Two](#lines) |
| At most 2 known issues | **Missed: 4** | [Above](#known-issues) | One fixed; the others are listed there |

# The worker's state machine

## Problem

Three parties decided when an engine changed its version: the planner's permits, the worker's own deadline and rotation, and the agent's eviction. The worker's
share was implicit. `executor.py` had 615 lines whose methods both read and changed a dozen attributes, and the method that reported state also released the engine's files. A schedule object
started and ended a wait as a side effect of being asked whether a reload was due. Fourteen recorded bugs were in this logic and twelve more in permits and deadlines (model-labelled), and each needed a host, an event loop and real time to reproduce.

## Design

| File | Job |
|---|---|
| `worker/engine_state.py` | The immutable input (`EngineState`, one `OpenVersion` with a `VersionPhase` for each model) and the actions |
| `worker/reconciler.py` | `reconcile(state, target, record, now)`, without I/O, clock or randomness |
| `worker/version_set.py` | Observes the models and the agent, and runs the actions |
| `worker/executor.py` | Admission, capacity, stalls, drains and the report |

The function is level-triggered: it compares what is open with what should be, so a lost or repeated notice changes nothing. Deadlines are not stored. Each call derives them from four observed times: when a
publish became known, when the host could load it, when the load ended, and when a kept version last had a request. Admission does not depend on any action, so a defect here can cost P4, but not P3 or P5.

A worker serves one model, so its versions stay integers; `VersionKey` is for code that sees several.

## Decisions

None of these was compared by measurement, unless a figure is given.

| Question | Choice | Rejected, and why |
|---|---|---|
| How does a worker know that it only waits for its turn? | `surplus_versions` in its target. It then moves by itself only at 90-100% of its window | A target for the old head. It cannot be told from a dead allocator, and the worker's early start would override the pacing. Listing the version as kept: `wait_for_fleet` skips keepers, and they prepare no patch |
| Drain time without a plan | Start early enough for the whole drain time: at 10-16 s with 2 s loads, instead of 15-26 s | Reserving it whenever a request cannot move. One short direct request would then start a waiting worker's reload from 15 s on |
| Drain time against the deadline | The deadline shortens it only while it can still be met | Always draining in full loses P4 |
| When does an unused target expire? | One deadline after its last request, less the load. It is then ignored for one more deadline, or until it changes | `max_pin_seconds`, as before: a stale plan would break P4. Ignoring it until it changes: a session's next turn would wait forever if the allocator had no reason to change it |
| Refusing new requests 30 s after a publish | At the first deadline that a load could meet, and only once the host has the version | Exactly at 30 s. With loads longer than the deadline and frequent publishes, every version would be refused when it has loaded. With a slow transfer, the whole fleet would refuse while none could serve the head |
| A version outside the target, with several loaded | Its requests move once for each head, and it goes on taking pinned ones | Refusing them: the only holder would abort a request on a stale plan. Moving them repeatedly: a request that returns would prefill forever |
| Estimate of the load time | The low median of the last three. The first counts for at most a third of the deadline | The last load, which one pause inflates. The minimum, which one patch deflates before a dense update |
| A hung first load | Abandoned for a newer version after 150 s, then after three times the last attempt | 30 s, as for later loads: a real first load of 300 s would waste 390 s (computed). Loading the newer one beside it: with three slots, the host evicts the older load before it ends |

After a first load that a pause stretched to 12 s, an idle worker with 1 s loads served the next four versions in 1.1, 1.0, 1.0 and 1.1 s (measured once, on real processes). One of them took 13.6 s before.
That gain belongs to the allocator, which moves an idle worker at once, as well as to the estimate.

## Staging before the hand-off

A worker that waited for its turn staged the next version meanwhile. One whose permit came at once, as a single worker's does, stopped admitting first, so it was out of service for the staging too.
Now `prepare_version` returns a future, and a worker with requests serves until that is done. The bound is the time at which it would leave without a permit, so the drain time and the load still fit in P4.
A further publish ends the wait, because each one restarts the staging. The worker polls every 20 ms: a rank that waits inside a query runs no step.

Measured, in alternating runs; each figure is one run's median. The SGLang rows are the load's duration in `benchmarks/server_pause.py` on the CPU, at a load average of 4 to 90 on 32 cores.

| Case | Out of service, before | After | Publish to loaded, before | After |
|---|---|---|---|---|
| Mock server that stages for 2 s, 3 clients: the longest gap between responses | 2.11, 2.16, 2.14 s | 0.16, 0.15, 0.15 s | 2.17-2.18 s | 2.20-2.21 s |
| SGLang, 135M, 2 direct clients, publishes without an interval | 552, 507, 502 ms | 518, 468, 493 ms | 2.2-2.4 s | 2.1-2.2 s |
| The same, 3 s after each load; the last run timed out | 442, 472, 504 ms | 538, 507 ms | 2.1-2.2 s | 2.0 s |
| Rejected, an idle worker waits too: SGLang, 135M | 754, 651 ms | 583, 635 ms | 774, 656 ms | 780, 818 ms |
| The same, 1B | 1,622 ms | 1,780 ms | 1,624 ms | 2,197 ms |

I expected a gain on the real server, and measured none. On a CPU the three logprob probes take 0.35-0.43 s of a 0.5 s load, and their variation hides the staging. With clients, the old and the new code both
began the load about 1.6 s after the publish, as a keeper, so the old one probably had time to stage too. I guessed that the last version's turn caused that delay, but an interval did not remove it; the cause is unknown. The wait also puts the load's checks after the staging instead of beside it, which delays the first token. So an idle worker does not wait.

With a preparation that never ends, real workers served the version after 22-26 s (measured on the mock server, four runs). The load estimate no longer includes the staging, so a worker that could not prepare has only the 2 s margin for it.

## What went wrong

- I expected the rewrite to be shorter. It is not: an explicit input and explicit actions cost more than the rotation's deletion saved, and the rules for failed loads, direct requests and replays all had to stay.
- Deriving the window from the time at which the version was superseded made every worker leave at once for the version after an unloadable one. The window now starts at the publish.
- The first schedule with a long direct request failed in the allocator: the host that activated a version 1 ms earlier lost its old one.

## Not done

- A host that restarts under an unloadable head still serves nothing. [Its files cannot prove P3](bugs/restarted-host-has-no-fallback.md).
- A single worker whose load is longer than the publish interval never has the head, so the allocator gives handed-off requests no turn until publishing slows. The released version aborted them at once.
- The transformers engine still pauses during a load, because `from_pretrained` changes torch's default dtype for every thread.

## Checks

`tests/worker/test_reconciler.py` gives states and expects actions, in under a second. The simulation must catch three injected defects of the state machine: a worker that moves only on a target, a target that never
expires, and a keeper that admits new requests indefinitely.

# Retiring old versions

## Problem

With 3 slots a host keeps one old version, and the longest trajectories span eight. No reclamation
scheme gives bounded memory, prompt activation and no aborts on one machine.

## What was read

The project's research notes on epoch-based and interval-based reclamation, and their simulation of
five policies at 2,000 workers; not the papers that they cite. Three results were taken over: count
pins per version instead of keeping a watermark, move the request instead of keeping the version
everywhere, and spread hand-offs over time. The simulation found fixed per-host schedules about as
good as a coordinator at 2,000 workers, but they need 17 or more hosts and a known publish interval.
Here a fleet can be 2 hosts and the interval 1 s or 90 s, so they were not built.

## Options, measured

`experiments/retention_policies/compare.py` runs each policy on real processes with the same seeded
arrivals: 16 hosts, 3 slots, 16 versions 2 s apart, about 7,500 trajectories a run. The policies
alternated, three runs each, on a shared 32-vCPU machine at load average 50 to 100. Every output was
recomputed and none was wrong; no host was seen with more than 3 versions.

| Policy | Aborted | Long ones completed | Steps discarded | Hand-offs per trajectory | Imbalance, median | Imbalance, worst |
|---|---|---|---|---|---|---|
| Planned | 0, 0, 0 | 100% each | 0 | 0.151, 0.144, 0.141 | 1.14, 1.14, 1.12 | 1.52, 1.36, 1.27 |
| Abort the oldest | 330, 236, 229 | 7%, 18%, 15% | 18%, 13%, 14% | 0.054, 0.053, 0.055 | 1.17, 1.16, 1.16 | 2.38, 2.44, 2.32 |
| Hand off the least pinned, no planner | 421, 317, 408 | 20%, 33%, 21% | 16%, 13%, 17% | 0.070, 0.070, 0.069 | 1.15, 1.31, 1.17 | 2.53, 2.23, 2.13 |

Under "abort the oldest" the gateway still tries other holders, which gives its hand-offs. The local
policy aborted nothing in the simulation of 2,000 workers, where some host keeps each version by
chance. At 16 hosts it aborts more than evicting the oldest. The planner pays two to three times the
hand-offs, which are nearly free for the stand-in engine and a prefill each for a real one.

These runs precede failures 3 to 7 below. Three later runs of the planned policy also aborted nothing
and are in `docs/retention.md`, with smaller fleets. At 4 hosts, planning completed 67-79% of
long trajectories and discarded 5.5-8.4% of steps over three runs; evicting the oldest completed 2% and discarded 20%.

## Choice

The planner, with three decisions that were reasoned and tested but not measured apart:

- **Plan one activation ahead.** The current version competes for a retention slot before it is old,
  so a host starts its hand-offs at activation without a round trip.
- **Evict early only what can move.** A version without an acknowledged retainer stays until a
  committed version needs its slot, since its requests may finish first. This can cost that version's
  staging, never an abort.
- **No election.** Every origin gets every heartbeat, and hosts echo their plan in it, so any origin
  can continue. Two origins that plan at once each change only their own followers.

## What failed

1. **A reload that never started.** On 4 hosts a test hung: a host was told to reload a version while
   its slot held pins that had no retainer. The planner now withdraws such a reload.
2. **Sessions in memory only.** Copying from peers covered one origin's restart but not a restart of
   all, which expired acknowledged sessions. They are now fsynced with group commit. One client
   process completed 1,600 cycles of create, read and delete a second, at 10 ms per create with 64 in
   flight (measured; the client's core was the limit).
3. **A reload herd.** "Retained but not resident" first meant "reload". At 10,000 hosts, 663 evicted a
   version while the plan that retained it was in transit, and then reloaded it. With reloads named
   explicitly in the plan, none did.
4. **Refusing on old reports.** "No host can hold it" was answered from pins up to a heartbeat old, and
   aborted requests just after a slot had become free. A publish burst then showed the
   same with demand from gateways, which outlived their aborted requests and held every slot. A
   refusal now waits until both kinds of demand have had time to expire.
5. **A restarted agent never served again** if it had three versions and the head had moved on: with
   no current version, nothing counted as old. The fault campaign found it.
6. **Leaked sessions took slots from running requests.** An origin copied sessions only when it
   reconnected, so it could miss a deletion for good, and a refused create stayed open. Origins now
   follow each other's change logs, a refused create is deleted, and requests outrank idle sessions.
7. **The first form of that rule was too strong.** On one host it would have evicted and reloaded an
   idle session's version at every publish, while the previous version merely drained. It now applies
   only to a version that no host holds.

## Not done

A reload reads from the origins, not from peers. A host that is waiting for a request sent straight to
its worker cannot start a reload until that request ends or the next version needs the slot.

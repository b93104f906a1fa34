# An archive's owner is a claim

**Problem.** A cluster and a copy of its data directories share a `cluster_id`, and the origins told them apart by their address lists
and by whether heartbeats changed. Leases passed from one cluster to the next as summaries in those heartbeats, which needed a second
mechanism for paused origins. A model-run review attributed 23 bug files to these two, and five known issues remained: two copies at the same
addresses shared the archive, a fence was lost if the storage had just failed, and `revoke` succeeded while a superseded cluster still served the version.

## Ownership

| Option | Result |
|---|---|
| Identity by address, as before | The review's abstract model finds two writers after 385 states |
| A claim that lists process incarnations | Safe in that model's 1,874,098 states. Chosen |
| A lease on the storage, without which origins grant none | It would stop a superseded cluster, and also the whole fleet in every outage of the storage. Not built |

Every record carries its generation: the claim's number and its writer's incarnation. The number alone is not enough, because a
claim can take the number of one that the storage has lost. A claim is stored with format 1 and the cluster ID `ID.NUMBER`, which an earlier release takes
for another cluster. A paused origin of `4932f74` that resumed after its upgraded copy had started refused the next publish (measured, once).

## What a claim knows of its predecessor

Lease summaries are gone. A claim records one of four states, and each has a proof that needs no clock.

| State | Proof |
|---|---|
| Continued | A majority of the members hold the previous generation, in memory or in the lease table of a clean stop. The others cannot grant a lease |
| Stopped; stopped and idle | Every origin wrote a last heartbeat after its last grant; a majority of them had empty tables |
| Unknown | Anything else |

The first design had one heartbeat object per origin index. A last heartbeat whose write times out can land after the next process's first one, and would
then show a running cluster as stopped. So each process has its own object. A stopped cluster can also resume between the read of its heartbeats and the claim.
So a process changes its heartbeats and then reads the tail, the claim's members read the heartbeats again after the claim, and one of the two sees the other.

One surviving origin is not enough for "continued": a copy whose list shares one address with the original has one too.

**Cost.** A crash of a majority looks like a copy of a cluster that is cut off from the storage. It now takes 7 s longer, and `revoke` of the earlier versions needs
`--previous-cluster-stopped` from then on. A new cluster after a crash waits one lease for its first publish, where up to three used to pass.
A clean stop gains: the next `init` watches no heartbeats, which took 7 s.

## Origins that resume after a takeover

Removing the pause fence was a regression, which a model-run fault test found. Resumed origins granted a full lease before their first read of a
healthy storage, so a worker admitted version 1 after version 8 was published. They also reported their old head.

| Option | Result |
|---|---|
| Detect pauses, as before | It is a heuristic beside the rule, and had caused bugs. Not rebuilt |
| Each grant waits for a read that began after its request | An idle fleet reads the storage continuously, every renewal in an outage waits for a timeout, and a release can overtake a grant. Not built |
| A grant needs a check that began in the last 5 s, and a successor of an unknown predecessor waits 5 s longer | Chosen. Grants stay synchronous. It costs one read per origin and second |

A check that began at time s and found no claim precedes the claim. So every lease on it ends before the claim plus 5 s plus one lease.
A check that fails or takes 2 s counts, or an outage would stop the fleet. One that spans a pause times out at once, but its age is that of its start, so it permits nothing.
Origins do not tell their hosts to stop. With a readable storage that adds nothing to P5; without one, it would only shorten the stated limit by a lease.

## A full storage

The plan was a ballast that makes space for the claim, and the removal of `removers/`. But a storage can refuse writes whatever the ballast frees, when other programs
take the space or a threshold is exceeded, and a restart with a lower `--archive-limit-bytes` is how an operator recovers. So:

- Claims, epochs, revocations, last heartbeats and removal markers use the ballast.
- A continued generation whose claim does not fit keeps its ID, which needs no write. Its proof above is the same.
- `removers/` stays, for a storage that refuses writes without the ballast.
- After a crash such a storage keeps the origins inactive. The old code started there, and therefore let a copy at the same addresses share the archive. No design has both.

## Epochs and declarations

An epoch is an empty object, written between two reads of the tail, before the vote is sent. Epochs are per cluster, because a superseded cluster's late
write would otherwise fence its successor's learner. An epoch that only a minority granted can now fence at the next start, as the origins' own recovery already allowed.

`revoke` stores no declaration. A stored one would need a rule for a host that turns out to run, and a repeated flag costs little. An address names a host only
if no other known host has it, since a replacement at the same address is alive.

## What the simulation found

| Run (simulated) | Finding |
|---|---|
| `storage_campaign`, 8 of 12 seeds | A rollback's hold reached an origin that had joined no generation, and failed an assertion |
| `storage_claim_omits_owner` | An origin that a late claim omitted gave up before it had asked its peers, and stayed unhealthy |
| `copy_campaign`, 4 of 8 seeds | A rollback on a cluster that its copy had superseded waited for its whole timeout, and blamed missing weights. It now gets `ArchiveTakenOverError` |
| `storage_campaign`, 1 of 19 later seeds | A read on a superseded cluster waited for an entry that could never be archived. It is now refused |

After those fixes, 14 new seeds of each campaign had no violation. The campaign with copies gives each copy other addresses; one schedule uses the same ones.

Eleven injected defects show what each mechanism gives by itself (`tests/simulation/defects.py`). Without the incarnations or the check of later claims, two
generations write. Without the epoch's object, or with its failure ignored, a fenced learner publishes. Without the assumed leases, or with a stop that hides its hosts, a host serves 4 versions behind.
Without the unknown predecessor, a revoked version yields tokens. Without the ballast, the fallback or the rejoin, an origin stays unhealthy.

The change did not shrink the source, against the review's estimate: the records, the ballast and the declarations add more lines than the two fences had.

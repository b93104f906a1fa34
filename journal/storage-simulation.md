# Simulating an archive on storage

## Problem

The code for an archive URL, about 4,100 lines, was outside both the model checker and the
[simulation](simulation.md). Its tests ran MinIO behind a proxy, one hand-written fault at a time, and
its fixes often regressed.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A `file://` archive on the simulation's real files | A write cannot outlive its process, and the library reads on threads of its own |
| An S3 server on the simulated network | The library's sockets are in Rust, where the simulated kernel cannot replace them |
| A fake `Bucket` | It would skip the product's classification of errors, and its handling of a failed conditional write |
| Replace `obstore.store.from_url` | Chosen. Six methods, and `Bucket` runs unmodified |

## The model

A request takes effect at one instant, and nothing cancels it once it is sent. The client retries as the
library does, so a write can take effect twice, or after its caller has timed out or died. Faults apply to
any subset of the machines: refusals, lost replies, dropped packets, latency, delayed and held writes, and a
capacity in bytes. A new cluster takes over at the same addresses, or at others while the old one runs on.

The invariants run at each change of the store. A version counts as published when its record lands, because
the origins of two clusters may choose different entries that are never archived. A record never changes; every
protected or pinned version can be rebuilt; no earlier cluster adds an entry; no entry was proposed after a
higher epoch was confirmed; and what a client was told is in the store at each takeover.

The model is my reading of S3 and the library, and was not compared with either. It has no damaged objects
and no directory archive.

## Results (simulated)

| Run | Result |
|---|---|
| `storage_campaign`, 45 seeds: 978 faults, 48 takeovers, 97 late writes | No violation. 16 CPU-seconds per seed (measured on a busy machine) |
| With rollbacks to the oldest stored version, after the fix below, 30 seeds: 657 faults, 38 takeovers, 118 late writes | No violation |
| The same seed with another `PYTHONHASHSEED`, 8 short campaigns | The same trace |

The first failures were all mine: a publisher must be replaced with its cluster, an old disk of the previous
cluster is refused, and a takeover ends sessions.

**A lost head.** The random campaign did not find it. I found it by asking what each delayed request of the
model could do, and `storage_late_removal` reproduced it. An origin sent the deletion of an old version, timed
out or was killed, and later withdrew its marker. A rollback then committed that version, and the deletion
removed the new head. A marker now stays until the deletions are confirmed, or the pack's index is gone. The cost is
that `rollback` refuses such a version even if the deletion was in fact lost. Finishing the removal instead would be
wrong: a marker that a killed process left may belong to a version that a rollback had already committed.

Two longer sequences of the same kind also lost the head, each with a delayed deletion of the pack and a rollback
to it in between (simulated).

| Schedule | Cause | Change |
|---|---|---|
| `storage_late_marker_deletion` | A late deletion of a marker removed a later marker of the same name | Names have a nonce, which changes before each withdrawal. A nonce per attempt would add a marker at every scan while deletions fail |
| `storage_unmarked_removal` | An origin was killed on a storage that refused the marker, and its next process reported itself idle | That process first writes `rollback-bounds/VERSION`, below which `rollback` refuses |

The next process cannot know which pack was being removed. Two alternatives to the bound were not built. Marking
every old pack would stop their repair, because a marked pack does not count as corrupt. Staying active until an
operator acts would also block rollbacks to all later versions.

**A late write of the `.idle` object**, `storage_late_idle_object`. A storage that refuses every write can record a
decision only as a deletion, here of that object, and a late duplicate of its creation undid it. Duplicates had two
sources: the library's retries, and the next scan's write of the same name. Writing the object only when it was missing
made them rare, and I wrongly concluded that no naming could exclude them.

An origin now sends `removers/TOKEN-NONCE.idle` once, with a new nonce and no retries, and writes `removers/TOKEN-NONCE`
only after the acknowledgment. The second object thus proves, also to a later process, that no write of the first is in
transit. An unmarked removal requires such a pair. A failed attempt can leave an empty `.idle` object, which has no effect.
With either the retries or a constant name restored, the schedule loses the head again (simulated; both are injected defects).

| Alternative, not built | Why not |
|---|---|
| Every origin confirms a rollback to an old version | One stopped origin would block those rollbacks |
| No unmarked removal while a write is unaccounted for | The library hides its retries, and a restart loses the count |
| No unmarked removal at all | A storage that refuses every write would never recover |

That assumed that one acknowledged request takes effect once. A proxy that retries a `PUT` breaks it
(`storage_replayed_idle_object`), and this was the last known loss. After a deletion and a replay, a storage differs from its earlier state in
one respect only: the object's modification time. So the remover's name now contains the time that the storage lists for its `.idle` object, and
no other instance counts. The origin waits one second, the resolution of S3, before the deletion. This makes duplicates harmless whatever their source, so
the client without retries is deleted. An ETag would not do, because S3 derives it from the content; nor would a write with `If-Match`, because a
replay of both writes restores the state. The cost: a copy of a bucket has other times, so its removers look active until an origin or the operator replaces them.

A late write can also bring back the index of a failed upload whose segments are gone. Origins then log a corrupt
pack, and remove it again. No version is affected.

## Work that grew with the history or the backlog

Two outages on real processes had one cause, work without a bound on a shared thread pool.

| Fault | Before (from the bug reports) | Change | After (measured, one run) |
|---|---|---|---|
| A clean restart with 1,200 versions and 50 ms per request | Every index read was queued at once. The first publish took 14-31 s, and heartbeats stopped | A call on many packs has 12 in progress, on half of the pool's 48 threads | 2.7 s |
| An origin paused for 10 s at 10 publishes a second, with 2,700 versions | Each queued upload listed the archive, and the origin never caught up | One check of a chain at a time, and only for the latest upload | Healthy at the first look, 15 s later |

Cancelling the previous upload's check was the alternative. It stops no listing that a thread has begun.

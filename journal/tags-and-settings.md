# Tags and live settings

## The problem

In a trial, the reference version of a run left the archive once it had been idle for 30 s, and nothing could keep it. The default limit holds half an hour
of dense 140 GB versions, so older outputs could not be audited. `max_pin_seconds` was fixed by `init`, so longer trajectories needed a new cluster.
All three need a little mutable state that is durable and linearizable, and that takes no version number.

## Where the state lives

These were compared by reasoning. Only the last was built.

| Option | Why not, or why |
|---|---|
| Entries of the log | Versions count without gaps, and a tag would compete with the learner for the next number |
| A set that only grows, like the revocations | It cannot remove or move a tag |
| One last-writer-wins register per name | Merging is trivial, also with the storage. But each removed name leaves a tombstone, and collecting those safely needs consensus. It cannot refuse a taken name, or bound the count |
| Paxos on one value, where each ballot changes the last one's value | No tombstones, and any condition is atomic. Chosen |

The value, the registry, is a field of the acceptor's record. So it is fsynced, recovered and restored by the code that does that for votes. The price is that each vote
for a publish writes all tags again, which is why there are at most 1,024. Measured with 1,000 tags, a small publish took 32 ms instead of 30, within the noise.

A retried ballot could apply its change twice, around another client's. The value therefore names its last 32 proposers.
A seeded test with lost and delayed messages counts increments to check that.

On storage, the value is one object whose name is its ballot. A superseded cluster can write late, with a higher round than its successor's, and would then replace
confirmed tags at the next start. So a ballot's epoch is the generation's number, and a starting origin takes the stored value as accepted, not as chosen.

## A tag against a removal

A check of the content inside the vote would be atomic on disks, but not on storage, where another origin deletes. A pending tag that is confirmed in a second step
stays forever if its client dies. Rollbacks already have a hold that excludes a removal on both kinds of archive, so `tag` holds, writes, and holds again.
The second hold covers a client that was paused until the first had expired. If it fails, the tag is undone.
At first a move was undone by moving the name back. A test that paused the client twice then lost the earlier version, which no tag had kept meanwhile.
So a move writes a temporary tag, and replaces the name only after the second hold.
Without the holds, the simulation confirms a tag whose deletion is in transit.

Two things went wrong on the way:

- The kept versions first went into the storage's `retention.json` with the evaluations' pins. A restarted origin then kept a released version for 30 s more, and dropped a newer one in its place.
- A kept version makes a permanent gap in a disk archive. By reading: the refill would have asked the peers for each version in the gap after a restart, and again every 10 s. It now asks only for what a peer lists.

## Changing `max_pin_seconds`

A limit that travels with each pin would be exact, but resume tokens, the gateway link and the archive's ages would all need it. Instead a higher limit applies to every pin,
and a lower one waits until the higher one has passed. The origins end that wait with a change of the registry, so no process infers it from its own uptime.

| User of the limit | Risk | Rule |
|---|---|---|
| `revoke` | A host raises its limit, and the origin that granted its lease has missed that | The lease request carries the limit, and the host applies it only after the grant. With the limit from `init`, the simulation finds tokens after a confirmed revocation |
| Hosts that the origins do not know | They may have a limit from before a lowering | The highest limit ever set |
| Workers, histories | An origin that returns from a partition reports an old limit, which would end long requests. So the limit cannot come from the votes | Notices carry the ballot, and a starting agent reads a majority |
| Gateways | The same | They keep the value with the higher change count |
| The archive's ages | An origin that is cut off ages versions under the old limit, and its peers adopt the result | A version ages only once a majority has reported its successors with no newer registry |
| Sessions | A lagging origin would expire one early | Each stores its lifetime |

The first rule for the ages was that they advance only while the log is current. An idle model does not poll its peers, so it would never have yielded its old versions to another model.

One case remains. A request that began before a raise, and runs past its original limit, has only its host's reports to keep its version in the archive if an origin missed the raise.

## Time and space

The figures are in [the earlier runs](guide-runs-before-0.2.md#tags). `untag` and `tags` first took 0.8 s, twice as long as `config set`, because they imported numpy.
`tag` still does, through the code that it shares with `rollback`.

A kept version could be rewritten as a full copy, so that its bases go. That would save little or nothing when 1% of the values change, where 0.31 to 1.14 copies were measured for each,
and about half at 30%. It was not built.

# Why some bugs of the archive and the watcher stay open

Each has an expected failure in `tests/known_issues/`. The arguments come from reading; no fix was built.

## The archive

**One chunk in both a base and a delta.** Let the base be B, and the later deltas d2, d3 and d4, with B and d3 lost. A host's version 4 gives version 3, by
subtracting d4. What remains about version 2 is that it equals B + d2, and version 3 − d3. Every value of it satisfies both for some B and d3, so no repair can
find it. Only more redundancy helps, which is the same choice as for any damage beyond the parity of 0.8%.

## The log

**`revoke` while two hosts each lose a different origin.** Every host has confirmed to some origin, so combining the origins' confirmations looks sufficient. It is not safe with today's tables.
Let only origin B have the revocation, and let a host confirm it there. The host restarts without its admission record, gets a lease from A and C, and is cut off. A and C then learn the revocation
and wait for the host, and B's confirmation would end that wait although the host has forgotten it. A confirmation must therefore name the last lease that it covers, which no table or message does.

**A rollback under fast publishing.** An origin promises ballots only for the version after its head, so a rollback cannot reserve a later number, and the learner needs fewer round trips for each.
Taking an epoch would fence the learner. A fix needs a new state on the origins that defers the learner's next entry, with a timeout for a rollback that dies.

## `publish --watch`

The watcher sees a directory and the log. In each case, two histories that need opposite answers leave the same state.

| Case | The other history | What could decide it |
|---|---|---|
| The copy of a checkpoint that no watcher saw | The trainer saved those bytes now | Only the trainer. A step number in the name fails for `best`, and after a restart from an earlier step |
| A checkpoint with the samples of a skipped and deleted one | It is that one's copy, and would roll the fleet back | A checksum of every skipped checkpoint. The watcher skips because it is behind, or starts beside many, and would read them all in full before it publishes. One that is deleted meanwhile stays unknown. It takes the safe answer, and the next checkpoint is published |
| A rewrite under an old marker, before any read | Another rank finished its shard after the marker | Only the marker's position. Refusing every shard that follows its marker stops trainers that work today, and misses a rewrite within the timestamps' resolution |
| A file with its header and its full size | The weights end in zeros, or the format has no header | A hole is no proof: `fallocate` leaves none on some file systems, and others store zeros as holes. Open descriptors are invisible from another machine |

The last two need a trainer that breaks the rule for markers: write it last, and remove it before a rewrite.

# Proving a delta's base

## Problem

Origins store a delta without applying it. When a test changed a payload and its digest after the
encoder's proof, that version was lost, which was known. But the five correct versions after it were
acknowledged and lost too, unless a host happened to read the faulty one before the next publish. An
invalid compressed payload was never found: a request for the raw chunk returned the same payload.

## Options

| Option | Why not |
|---|---|
| Origins rebuild each version in the background | A race: the next publish can come first |
| Origins refuse a delta until they have rebuilt its base | A guarantee, but each origin reads the whole model per version. At the measured 110 to 150 MB/s per rebuild, 140 GB take many publish intervals (extrapolated). With object storage, origins would carry every byte |
| A second proof in the learner before the upload | It only moves the point after which a fault goes unnoticed, and delays activation |
| Hosts report that they have rebuilt the version | A cluster may have none, and the fleet token is not trusted |
| A linear checksum that an origin updates from the delta alone | It needs a new column, is weak for the high bit of a word, and cannot follow a literal patch |
| **The publisher proves the committed payloads** | Chosen |

The commit fixes each payload's digest, and the archive now stores no other encoded payload. So a proof
about the bytes with that digest stays true whatever happens later. The publisher has overwritten the
previous version, but deltas are differences: it subtracts one, compares the result with the previous
table, and applies it again. That costs no network traffic, divides among the ranks, and runs between
publishes.

What cannot be reverted (a literal patch, a moved tensor) or fails is rebuilt by the archive, which also
marks the pack. If a chunk stays unproved, the next upload has no base.

Evicted sparse deltas are read back from the archive. For a compressed dense upload that would repeat the
whole transfer over a link that is known to be slow, so long payloads are proved when they are evicted,
and the result counts only if the committed row is the one that was proved.

## Cost

For 768 MiB with 1% changed, on 32 cores with a load average of 45 and 0.3% steal time, the proof took 0.16 to
0.20 s (0.37 s the first time). The median of five publishes was 0.10 s after a pause of 1 s, and 0.21 s without one.

## Limits

The faulty version itself stayed unreadable, and the learner's kernels made both proofs. So the proof now runs before the commit:
see [bugs/undecodable-delta-acknowledged.md](bugs/undecodable-delta-acknowledged.md). The archive rebuilds only the uploads of other publishers.
[The linear proof](linear-proof.md) has since replaced the rebuild, and answers the objections to a linear checksum above.

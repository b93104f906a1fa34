# The archive on existing storage

## Problem

Every byte of an update passed through every origin's disk at 0.2 to 0.9 GB/s, so a dense 140 GB
update needed at least 155 s (extrapolated) against a period of 90 s. The archive also ended with the
job that ran the origins. Figures marked as estimates are arithmetic: those options were not built.

## Objects

| Option | Result |
|---|---|
| One multipart pack per rank | A killed rank leaves parts that no listing shows and that are billed until a lifecycle rule removes them. A part that fails for good loses the rank's 8.75 GB |
| One object per chunk | 8,400 requests per version even for a 1% update, whose payloads are about 0.3 MB |
| **Segments of 16 MiB, or 2 MiB if sparse, in one request each** | At most 8,400 requests, and about 1,200 for that update. Each is repeated alone. 16 in flight hold about 256 MiB |

The index is a pack file without payloads, and the catalog is a subclass of the one for disks. Chains,
rebuilding, joined deltas, the pin horizon and the choice of what to drop are therefore the same code.

The library's source settled three points. Its directory backend calls no fsync, so we do. Client options
in a call replace all those of the environment. Its documentation gives `az://account/container`, but
the code takes the host for the container. Trying it showed that a refused listing has no error class of
its own, so the status is read from the message.

## Who checks the bytes

Origins used to verify every payload as it arrived. Reading them back would restore the bottleneck. So each
rank hashes the copy that it hands to the library, and the origins only list the version's chain and compare
sizes with the indexes. The listing of the base overlaps the upload. A missing object thus costs one full copy
and no later version. A byte that changes in the storage is found only by a read: that is weaker than the
disks' scan, and relies on the provider's own checksums.

The first plan asked the origins before each upload whether the base was usable. Their answer after the
upload saves that round trip, and also covers damage found meanwhile. Hosts get deltas either way.

## Full copies

| Option | Result |
|---|---|
| An origin rebuilds the version | Estimate: 140 GB in and out of one link of 250 MB/s, over 9 minutes |
| Every 32nd upload is full | Estimate: that update takes 35 s more |
| 1/32 of the chunks in full with each version | Estimate: 1.1 s on every sparse update, and chains per chunk, unlike those on disks |
| **The ranks write it after the commit** | Estimate: 35 s within a period of 90 s, off the critical path |

A collective call from a background thread could interleave with the next publish. So a full copy is raw,
which makes its index a function of the chunk table, and the last rank to finish sees every segment and
writes it. A faster learner waits for the copy; abandoning it would never shorten the chain.

## Three origins that remove objects

On its own disk, an origin removes an upload that no entry has named for `max_pin_seconds`. On shared storage,
that rule lets one origin that is cut off remove a committed version. Pack names therefore carry the
publisher's epoch and upload index. An upload that sorts before the head's, and is not in the log, can
never commit, whatever the origin has missed. Unfinished uploads must go sooner, or a learner that keeps
crashing fills the storage. For those the origin first creates an empty index, which the writer then cannot.

## Two clusters

A lease object needs clocks, and a paused owner outlives it. An owner object that is checked before each write
leaves a gap in which both clusters acknowledge the same version number. Instead, claims and entries share one
sequence of objects that are written only if absent, and `publish` waits for its record. A removal is decided
first, and carried out only if the next record is still absent, so it cannot concern a later cluster's uploads.
Two SeaweedFS gateways raced for 1,200 such names, and exactly 1,200 writes succeeded.

Heartbeats add no safety. They keep a mistaken `init` from fencing a running job, and cost a requeued one 7 s.

## Reads without credentials

Signed URLs would let late hosts read at the storage's speed, but put the chain logic, the library and a
network path to the storage on every host. Reads through the origins reuse the trees and their limits.
Measured with 64 MiB and the learner gone: 16 hosts that started together read 3.4 copies, not 16. One copy was
the expectation; the roots probably change while the hosts join. With a learner, the origins read 0 bytes in six
updates. The cost is a whole fleet that restarts without its learner: 140 GB through three origins takes minutes.

## Mistakes

- An origin that could not reach the storage refused the chunk, which readers took for a lost version, so
  `audit` would have exited with 3. A refusal now says whether it is transient. An origin that had not yet
  listed the storage gave the same wrong answer.
- A new publisher read the schema through an origin, which rebuilt the first chunk of every file.
- A shared directory followed the umask, unlike the origins' disks.

## Results

The first version, with 8 segments of 32 or 8 MiB in flight. Four ranks, 512 MiB, three alternating runs on one machine with a load average of 55 to 79 on 32 cores
and 0.3% steal time. Seconds.

| | Origins' disks | MinIO |
|---|---|---|
| Dense publish | 4.84, 1.89, 2.08 | 1.39, 1.73, 0.92 |
| Sparse publish | 0.33, 0.15, 0.14 | 0.43, 0.26, 0.31 |

A sparse publish pays 0.1 to 0.2 s for requests in sequence: the last segment, the index, its check, the entry.

On 16 machines, the last chunk preceded the commit by 1.0 to 1.3 s, which one machine had hidden: five exchanges
between the ranks took about 140 ms each. Now the records travel with the table's rows, and rank 0 does the
rest alone; an origin reads the index and the listing at once. With 50 ms added to each request, a sparse
publish of 64 MiB from four ranks went from 0.44, 0.42 and 0.53 s to 0.33, 0.30 and 0.38 s. Smaller segments and
repeating a stalled last request came with that change, and were not measured apart.

Dense uploads on those machines stalled for seconds, which suggested more requests. But SeaweedFS's volume
servers had received between 3.0 and 6.3 GB, and the busiest had no idle CPU. Creating equally many volumes on
each changed a local split from 427, 362 and 115 MB to 338, 283 and 282.

Two random campaigns kept every promise. In a directory, with two ranks and network faults: 84 faults, 234
versions, 27,390 outputs. On MinIO, behind a proxy that throttled, cut or dropped the reply of 683 requests:
60 faults, 164 versions, 9,915 outputs. Both ran at an archive limit of ten copies. The directory campaign,
repeated with another seed after the change above, also kept them: 62 faults, 172 versions, 25,002 outputs.

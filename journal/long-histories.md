# Many hosts, long histories and large versions

All figures are measured with `benchmarks/manifest_log.py`, on one machine and over loopback. "Before" is `9569d0e2`.

## Notices
Each notice had every revocation and the whole head, each host echoed the set, and each origin kept a copy per host.

| Option for confirmations | Verdict |
|---|---|
| A digest of the set | A host that confirmed A and then died would block a repeated `revoke A` as soon as B is revoked. Hosts also merge the sets of several origins, so the digests differ for a while |
| A count | Chosen. An origin lists its revocations in the order in which it learned them, sends each connection the new ones, and stores one integer per host. A host has applied a version if its count exceeds that version's index |

The order is private to one process, so a count is valid only on the connection that got the notices, and recovery does not copy it.
A confirmation no longer creates a host's record. The origin applies the connection's last count at each grant instead, so a waiting
`revoke` repeats the notice only to hosts that have not confirmed.

Pins expose the metadata, so a host needs each entry once. One over 2 KiB is abridged, and the host asks the first origin that notifies it.
The first fallback, a read from a majority after 2 s, would make every origin encode the entry for every host when they are already slow. The host now asks one random origin.

10,000 followers in 8 processes, 6 versions 3 s apart, on 10 reserved cores, one run each:

| | Before | After | After, with 1,000 revocations and 60 kB of metadata | Before, likewise |
|---|---|---|---|---|
| Append to the last notice, medians | 0.20-0.22 s | 0.22-0.23 s | 1.0-1.2 s | 1.9-2.4 s |
| Its maximum | 0.57 s | 0.43 s | 1.2 s | 6.1 s |
| A confirmed revocation | 0.54 s | 0.41 s | 0.59 s | 4.1 s |
| Cores of one origin, on average | 0.37 | 0.33 | 0.39 | 0.87 |
| In its busiest 0.5 s | 0.96 | 0.42 | 0.48 | 1.00 |
| Peak memory | 102 MiB | 100 MiB | 107 MiB | 500 MiB |

On shared cores at a load average of up to 450, the last notice took up to 0.92 s (0.49 s before), and 1.9 s with the large entry (11.0 s before).

The target of 0.5 s is missed with the largest entries: 600 MB must still reach the followers, which share seven cores.
With 2,857 metadata keys instead of one string, the last notice took 18-19 s (32-36 s before), and the origin used 0.10 cores: each follower process
decodes and hashes the entry 1,250 times. A real host does that once. The fan-out blocks the loop for about 0.18 s, which the publisher's commit also waits for.

## Renewals after a commit
A renewal costs an origin 20 us for the request and 12 us for the confirmation round without system calls, and no function has more than 12% of either.
The confirmation round cannot go: a voter can lose its vote and recover before the next one votes. So the burst had to be spread.

| Attempt | Result |
|---|---|
| Renew at a random time within 4 s of each activation | 0.35 cores instead of 0.59, but 1.47 s of CPU per version instead of 0.95, because a message that arrives alone costs more. The first version was not spread, and peaked at 0.84 |
| Leave the first activation to the periodic renewal, spread the second, and renew at once after the third | Chosen: the table above |

A fleet under 250 hosts still renews at once.

## Starts
Recovery already read the host tables only with the last page. But a page had 45 entries, as if each were of the largest size, and cost two rounds and an fsync.
It now has up to 1,024 entries and 2 MiB; 8 MiB exceeded the test of bounded memory. Recovery ends only if every peer's page reaches that peer's head,
which a new scenario and an injected defect check. Larger pages alone saved little on disks, 7.9 s of CPU instead of 9.3:
the refill scanned every version again for each pack that it copied. It now remembers the complete range.

A snapshot is a copy of 1,024 entries, named after the record of the last one. Readers compare that record with the snapshot's last entry, and the hash chain
covers the rest. So snapshots need no ownership or repair, and one that outlasts a restore of the storage is ignored.
Probing record numbers instead of listing was rejected, because a lost record would look like the end of the log.

30,000 versions, 1,000 revocations, 10,000 hosts. 200 versions are uploads, and the others rollbacks. Seconds until `/health` is 200, at a load average of 25-75:

| | Disks, before | After | MinIO, before | After | With 20 ms, before | After |
|---|---|---|---|---|---|---|
| First start, no snapshots | 1.9 | 2.0 | 3.4 | 4.0 | 5.2 | 4.8 |
| Restart one | 1.2-1.4 | 1.1-1.5 | 2.6 | 1.4-1.9 | 6.7 | 2.3-2.9 |
| Replace one | 9.3-11.6 | 3.2-4.5 | 5.1 | 2.5-4.1 | 13.5 | 3.3-5.2 |
| Restart all | 1.5-1.6 | 1.9 | 3.6 | 1.8-2.9 | 7.0 | 3.2-3.9 |
| New cluster | | | 23.5 | 2.6-3.1 | 73.8 | 6.6-7.9 |

A range covers three runs, and a single figure is one. An earlier run with 20 ms at a load average of 72 took 6.2 s to replace an origin, and 10.8 s for a new cluster.
Restarting all origins on disks became 0.4 s slower; that tree also has named models and tags, and the cause was not isolated.

## 16 TiB
| Limit | At 16 TiB |
|---|---|
| Chunks | 1,048,576 of 16 MiB, and one more per file |
| Files | 4,096 shards of 4 GiB, and one more per rank, so the limit is 8,192. Larger shards would change digests |
| Chunk table | 80 MiB, over a frame. It travels in pages of 24 MiB, so up to 4 TiB it is still one message |
| Manifest, masks | They fit a frame. A mask has 129 KiB, and one link's operations on it take 67 us per chunk |
| Partitions | Each partition's digest sliced the whole table: 13.1 s for 256 of them at 4 TiB, now 0.7 s |
| Packs, segments | Offsets have 64 bits, and segment numbers 8 digits. Unchanged |

Two loops shifted a mask once per chunk, which is quadratic; they now convert it once. `docs/large-models.md` has the times, which grow linearly.
Not measured, and by arithmetic the next limits: the 96 cached indexes take 12 GiB, a dense upload has a million segments to list,
and each origin sends the 150 kB manifest to every host.

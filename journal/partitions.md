# Partitions, and seeding by rank

**Problem.** A host had to hold a whole version, and every byte passed through every origin. At 8.7 GB a dense update
took 47 s, so 140 GB fitted neither a host nor a publish period of 90 s.

## How a host verifies one partition

| Option | Cost | Chosen |
|---|---|---|
| Read the whole chunk table from an origin | 700 KB per host and version at 140 GB, and a round trip after the commit | No |
| Read two hashes per file from an origin | 16 KB, and the same round trip. A restarted agent could not verify its slots without storing them | No |
| Two digests per partition in the log entry | 133 bytes per partition and version, in every copy of the log. Hence the limit of 256 | Yes |

The table digest also covers the partition map, so an archive cannot be relabeled. Chunk indexes stay those of the whole
version, and a transfer has a mask of required chunks. A manifest per partition would have needed index translation in
every source. The same mask replaced the special sink with which a rank downloaded only its own files.

## Ranks dial

A listening rank would need a port, an advertised address and a server certificate, and learners are often behind a
firewall. A dialing rank needs only the addresses of the trees' roots, which the origins push. It must use the fleet
token, because agents have no other, so a host trusts a seeder no more than a relay. The trees are unchanged: a root takes
the chunks of its stripes from the rank that owns their file, and from the origins if that rank has no link.

Files are ordered by partition. Encoded in that order, every rank would send to the same few hosts at a time, so a rank
interleaves its partitions. That was decided on paper, not measured.

## What went wrong on slow links

`benchmarks/rank_seeding.py`: 8 ranks, two replicas of 8 hosts, 1 GiB, 80 Mbit/s, and a directory as the archive. One raw
copy takes 13.4 s. Each row adds one change and shows two dense updates, of which the first includes opening the links.
The machine was shared, at a load average of 40 to 90 on 32 cores, so the bytes are more reliable than the times.

| Change | Commit | Activation | Copies sent by the ranks |
|---|---|---|---|
| A seeder follows the origins' rules | 17.5, 13.8 s | 28.2, 22.9 s | 1.59, 1.40 |
| Ranks exchange results all-to-all | 4.9, 3.6 s | 25.3, 20.5 s | 1.49, 1.39 |
| A relay may lag by two chunks per seeder; a source may pause 0.1 s per MiB of its payload | 5.0, 4.3 s | 20.2, 17.4 s | 1.14, 1.10; in a second run 1.23, 1.17 |
| Only the chunks that a relay lacks count as its lag | 4.8, 3.4 s | 20.5, 17.6 s | 1.04, 1.02 |

- **Hosts delayed the commit although nothing waited for them.** Gloo's allgather is a ring. A publish has about a
  hundred hops of it, and each waited in a queue that seeding kept full.
- **A healthy relay looked late.** It receives from all ranks at once, so its chunks complete in bursts, with silence between.
- **Then it looked slow.** TCP divides a full link evenly, so the relay's one connection gets a ninth of it while it
  owes half of the bytes. Taking those from the ranks gains nothing. A relay that has its chunks is now replaced only
  after the host's own stripes are complete, if it then delivers under 70% of the earlier rate.
- A first guess, that a relay's total backlog shows its health, is the third row.

Activation remains 1.3 to 1.5 times the bound here. The cause was not isolated; 16 connections lose many packets in a
queue of 80, and one was silent for over 5 s.

The longer pause within long payloads also helps a host that catches up with 8 MiB chunks on 300 Mbit/s. Of eight such hosts, the
median downloaded 1.47 copies and the worst 1.88; now 1.06 and 1.31. It had to apply to moved chunks too: without that, 1.38 and 1.69.

## With the storage on the same links

8 ranks, two replicas of 4 hosts, 1 GiB, 200 Mbit/s, and MinIO outside the capped links. A rank sends one copy to the storage and one to
the hosts, which takes 10.7 s, as does a host's download. One run; a dense update's fault begins after 4 s.

| Update and fault of one host | Commit | Activation | Copies sent by ranks | By origins |
|---|---|---|---|---|
| Dense | 13.5 s | 14.7 s | 2.04 | 0.0003 |
| Dense; a tenth of the upload rate | 11.3 s | 19.7 s | 2.10 | 0.0005 |
| Dense; paused, and not counted | 11.8 s | 12.7 s | 2.16 | 0.013 |
| Dense; restarted | 12.0 s | 15.5 s | 2.17 | 0.0005 |
| Dense; restarted without data | 11.6 s | 17.5 s | 1.84, partly compressed | 0.048 |
| Sparse | 0.31 s | 0.39 s | 0.012 | 0.0001 |
| Sparse; restarted | 0.28 s | 0.97 s | 0.013 | 0.0002 |

On separate machines, a host that restarted without data in a dense publish first downloaded the head for 16 s, and then
the new version for 9 s. Going straight to the upload would let a slow or failing learner keep the host out of service. So the host
downloads both, and drops the head once the upload has committed and is further along.

## Many ranks, and a slow origin

A tick of the schedule examined every source for every late parent. In a stall, it took 3 ms with 16 seeders, 0.9 s with 256 and 16 s with 1,024.
With the seeders' late chunks as one group it takes 0.5, 7 and 32 ms, and the interval grows with the number of sources. This timed the schedule alone.

Hosts finished with the slowest origin, because its lag was compared with the backlog of all origins, its own included. With 256 MiB, links of
600 Mbit/s and one origin that receives at 150, activation followed the commit by 3.8 and 2.1 s. Compared with the fastest origin, it follows by
1.2, 0.5 and 0.5 s. An origin that *sends* at 100 Mbit/s delayed the commit, from 4 s to 12-15 s: a parent that had a chunk and kept sending was
never replaced by a source of higher rank. Now it is, below half the typical parent's rate. In one run each of `benchmarks/dense_path.py` at a
load average of 200, a first version committed after 16.5 s before and 6.8 s after, against 6.2 s without the fault. The publisher sent 1.45 copies instead of 1.13.

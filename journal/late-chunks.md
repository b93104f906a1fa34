# Late chunks: faulty sources, duplicates and the fallback to the origins

Simulated figures come from `tests/broadcast/test_schedule_fleet.py`: 40 hosts with the production
schedule and topology, 256 chunks, and 1.4 s for an update without faults.

## A source that offers chunks and sends none

A late chunk went to the lowest rank that offered it, and the late parent's own offer counted. A
hung origin thus kept its chunks from the publisher, and a relay whose raw chunks did not rebuild
kept them from the origins. Neither fleet finished within 30 s.

A source now ranks last after 12 silent ticks in which it owed offered chunks, or after 3 damaged
chunks. The two fleets then took about 2.5 s and 4.5 s, and one with a slow origin 2.3 s instead
of 5.0 s.

## Duplicates

The schedule left a late parent two chunks, but the sockets' buffers hold many more. Simulated with
8 chunks in each link's buffers, means of 6 seeds:

| A parent keeps | Uneven links | A fifth of the hosts slow |
|---|---|---|
| Its two lowest chunks | 4.3% duplicates, 2.3 s | 2.8 s |
| Also those that its offer lists as sent, while it is active (chosen) | 2.7%, 2.3 s | 2.8 s |
| Those too while it is silent, until it ranks last | 0.4%, 2.5 s | 4.0 s |

Most remaining duplicates come from links that are silent for `LATE_SECONDS` and then resume. The
last row avoids them, but waits for slow hosts, which costs more than the bytes do.

Measured with `benchmarks/update_cost.py --agent-count 10 --link-mbit 1000 --model-mib 128 --update
incompressible` on a shared 32-core machine at load 23-26, in three alternating runs of 50 downloads:
47, 43 and 59 duplicates (0.35-0.47% of the bytes) with the first row, and 21, 35 and 20 (0.17-0.29%)
with the second. The last host took 1.22-1.25 s with both. One of the 300 downloads was paced.

## Origins behind a slow link

With 8 hosts in a zone, each is a root and has links to the origins. When the zone's link was the
limit, every stream looked silent for `LATE_SECONDS`, so all hosts asked the origins for each other's
chunks, and moved them from one origin to the next. Measured with `weightcast bench --zone-count 2`,
32 MiB, three versions in one run each, at a load average of 25 to 55:

| Copies that cross | 200 Mbit/s | 40 Mbit/s |
|---|---|---|
| An origin replaces any late parent | 1.12-1.79 | 1.79-1.86 |
| Only after 3 times its own wait for a chunk, or a parent that is over 6 chunks behind it (chosen) | 1.04-1.12 | 1.03-1.19 |

With 24 hosts in the zone at 100 Mbit/s it is 1.04-1.11. On a fast link the wait is one or two ticks,
so little changes. With two of 8 relays slow, 64 MiB took 1.25-1.41 s before and 1.22-1.62 s after;
with two failed, 0.77-2.48 s and 0.77-1.31 s (one run each, concurrently). The fastest origin's wait
counts, so that one slow origin delays nothing.

## A hung origin

With one origin of three stopped by SIGSTOP, every dense update of 48 MiB to four hosts took 7-8 s.
The origins had it after 0.5 s. A trace of the subscriptions showed that each host had two thirds
after 1.1-1.3 s, and then took the hung origin's 16 chunks from the others ever more slowly: the last
ones singly, 1.0-2.3 s apart.

A parent may keep `LATE_MULTIPLE` times the share that the typical parent had left a second earlier
(when paced), rounded up. But every tree's root lacked the same origin's chunks, so the typical
parent, a relay, waited for that origin too. Its share fell only as the other roots moved chunks, and
each root waited for the others. The origin never ranked last, because it had offered nothing.

A chunk is now late if another origin offers it and its parent is an origin that offers nothing and
has been silent for the origins' timeout. This was the only attempt.

Measured on 4 Gbit/s links of a shared machine, in three alternating runs of three updates before the
pause and three during it, from the publish call to the last host:

| | No fault | One origin paused |
|---|---|---|
| Before | 0.6-2.3 s | 7.1-8.6 s, median 8.0 s |
| After | 0.6-1.8 s | 0.7-3.4 s, median 2.9 s |

By the constants, what remains is `PACED_LATE_SECONDS` before the first query, and four or five paced
ticks in which the windows double. A download remembers nothing of the previous one, so each pays it.

Simulated with 4 and 40 hosts, the four kinds of update and means of 3 seeds, a hung origin's updates
take 4-41% less time. With no fault, or a slow, mute or dead origin, the times and the origins' copies
are unchanged, as are the four scenarios of `benchmarks/zone_copies.py` with 200 hosts. So an origin
that hangs after its first offer can still delay that one update as before. Measured behind a
200 Mbit/s zone link with 8 hosts, the rule applied to no chunk in 12 updates.

## The fallback to the origins

A host dialed the origins only after 2 s without any byte. With six of a zone's eight roots lost or
lying and two slow, a chunk arrived often enough to prevent that, and the update took 23-38 s. The
host now dials them when some late chunk has had no source for 2 s: 4.1-5.4 s. With eight slow roots
it is 5.4-10.2 s instead of 9.9-15.1 s. Only the later runs modelled the limit on fallback links.

A host's only parent can still delay it by sending useless bytes, which count as activity.

## XXH3 on bytes that a peer has written

A frozen chunk was kept if the slot's bytes had its XXH3. A peer can put bytes with any XXH3 there
first (`tests/support/forgery.py` computes them), so the shortcut was removed.

# Serving from a replica

A 140 GB model does not fit one host three times, so several hosts serve it together. Each has its own agent, and they
activate, evict and fail at different times. A step that reads version 5 on one host and version 6 on another breaks P1.

## Who admits

| Option | Verdict |
|---|---|
| Every host checks its own admission record for each request | Not built. It costs a round trip per request and adds nothing: P3 and P5 concern the version, and one lease bounds that |
| The replica's current version is the lowest of its hosts' | Not built. A restarted leader could go back to a member's older version. With a member that is always one version behind, the others evict each version before it is common |
| **The wait for the other hosts is the leader's slow load** | Chosen. The executor already keeps the previous version in service and under the lease while an engine loads, and admits only versions that were current on its own host |

So `GroupPin` is a subclass of the pin, and the executor changed by about 20 lines. Members run no admission. They
repeat the leader's report to their agents, which then rank evictions as the leader's agent does. Their agents still
hold leases, as any host's does, although the replica's safety rests on the leader's alone.

The link is the gateways' WebSocket, because a worker has one port, and because that link requires the API key as well
as the fleet token: a holder of the fleet token alone must not be able to answer for a partition. Both ends send their
whole state. A member's pins end with its link, so nothing is resent or reconciled. The cost is that a reset
connection makes an engine load again.

A leader cannot know that a member's slot was revoked a moment ago. So a member checks its pin after each read and
before it replies, and `ReplicaPin.check` is a round trip. Without that check, the simulation gets wrong tokens from a
member that was paused while its files changed.

## Hosts skipped different versions

An agent that publishes outpace skips to the head. In a simulated replica of six hosts, the links of the three largest
partitions needed 1.5 to 1.95 publish intervals for a version. Those hosts activated 4, 9 and 13, while the leader waited
for 2, 6 and 10. The replica served none of 24 versions.

A rule without messages, never to skip an even version, fails on paper: a fast host with three slots has evicted that
version when the slow one gets it. Now the leader names a target, the head at the moment when the previous one is complete.
Hosts keep it, and an outpaced host downloads it in preference to anything else. The same schedule then served at least
9 of the 24 versions in each of four seeds. A host that keeps up ignores the target, so that one that returns from a pause
downloads only the head. Switching counts toward the limit of abandoned downloads, so a very slow host still finishes some.

## Steps

Sending 64 KiB windows to the leader would cost 390 MB/s at 6,000 steps a second. A window within one partition is
hashed on its host instead, for about 50 bytes. SHA-256's state cannot be exported from hashlib, so the parts of any
other window travel; with tensors of hundreds of megabytes that is rare. All paced requests step at one tick, which
bounds the messages by hosts × ticks.

The first version completed a tick's steps together. On two replicas of 16 two-core machines, the rate was 3,980 of
4,000 steps a second between dips, but the worst second of an update was 84-95%. A typical dip had the size of one
tick of one replica, which is what a stall of over 50 ms on any one host causes. Steps now complete per partition.
Measured with `benchmarks/replica_serving.py --request-count 100 --pause-seconds 0.08`, alternately, on one busy 32-core
machine; the limit is 2,000:

| Completion | Steps a second | Leader's share of a core |
|---|---|---|
| Per tick | 1,779; 1,770; 1,779 | 13% |
| Per partition | 1,941; 1,936; 1,944 | 15% |

The delay from the last host's activation to the first token had a median of 154-167 ms on that machine at a load
average of 74, with 512 KiB tensors. A poll was suspected, but the simulation showed 5-14 ms and none. At a load average
of about 40, with 8 MiB tensors, the median was 30 ms. On the separate machines, one leader's load of each update took 17-30 ms.

## A lost cancellation

When a second worker with partition 0 took over from a dead leader, members sometimes dialed the old address forever.
`asyncio.gather` drops its caller's cancellation if a child's exception arrives in the same iteration, and here the link's
error and the new address come together. Pausing the members during the change reproduced it at once.
`run_all` now waits with `as_completed`, and 30 changes in a row succeeded.

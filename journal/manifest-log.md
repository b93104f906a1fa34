# The manifest log

## Problem

A published version must never change or disappear, even when an origin returns with an old or empty
disk. A partitioned host must stop admitting before it is four versions behind. `pip install` and one
command must start a cluster. The commit is on the path from `publish` to activation.

## What was read

The project's design notes on etcd, NATS and the Python Raft packages. Their results were not
repeated here: etcd and NATS each lost an acknowledged write after one disk rollback, neither has an
official pip package, and the Python Raft packages do not fsync their votes. The notes derive Paxos
with recovery at every start and a confirmation round, crediting the hazard to Michael et al.,
"Recovering Shared Objects Without Stable Storage". The paper itself was not opened. That protocol
is the starting point; what follows are the departures from it.

## Decisions

**Operations are generators.** The acceptor is an object that maps a request to a reply. Proposing,
reading and recovering are sequences of rounds, which read poorly as event handlers, so they yield
`Round` and `Backoff` values. The asyncio driver, the model checker and the simulator run the same
generators. The cost is that a generator cannot be copied: the checker replays it, and identifies
its state by its stack frames.

**One undecided version per replica.** Prepare and accept carry the chosen parent entry, and a
replica that is further behind catches up first. The state is then a chosen prefix plus one slot.
It also lets every replica reject a repeated `request_id` against the same prefix. A lookup by the
publisher before the append is not enough, because the first attempt can be chosen between the
lookup and the append.

**The epoch is the prepare phase.** Taking an epoch is already a promise for every later version, so
its holder sends the first ballot of each version straight to accept. Measured with
`benchmarks/manifest_log.py`, alternating both paths, three runs of 100 appends each, loopback, load
average 44 to 68 on 32 cores:

| Append to notice at a host | Medians | Worst |
|---|---|---|
| Prepare and accept (two fsyncs) | 8.3, 10.1, 8.3 ms | 29 ms |
| Accept only (one fsync) | 4.7, 5.9, 4.6 ms | 31 ms |

Origins notify hosts before they fsync the chosen mark, since a chosen entry is final. `append`
still waits for that fsync on a majority (2.3 to 2.8 ms more, off the activation path). Otherwise a
cluster that lost power after an acknowledgement would have to decide the version again, behind the
lease wait below, and could answer no read until then.

**An append begins with a read of the epoch.** After an accept is sent, a refusal proves nothing: an
unreachable origin may hold the entry, and a repair may complete it. Inferring failure from a
refusal by every origin was considered and dropped, because it fails whenever one origin is down and
because recovery copies accepted entries. With the read, which costs one round trip and no fsync, an
already fenced publisher gets a certain answer. One that is fenced in mid-append waits for the
decision or reports an unknown outcome.

**Readers do not run Paxos.** The design had readers resolve an undecided version. Agents hold only
the fleet token, and thousands of them would compete with the publisher. A reader instead waits
until a majority has accepted nothing after the highest chosen entry, and the origins resolve an
entry that stays undecided for about 0.2 s.

**Leases are recovered from peers.** The design had every restarted origin accept nothing for one
lease period. With three origins and 60 s leases, a rolling restart would then either stall
publishing or have to pause a minute between origins. Recovery now copies the lease tables of the
active peers. That alone is unsafe, and the checker finds an 11-step trace: origin 0 grants a lease,
restarts and recovers before origin 2 grants it, then accepts version s + 4 together with origin 1.
So leases get the same confirmation round as votes, which doubles lease messages. The wait remains
only when too few peers stayed active. It is modeled as a lease on version 1, so a new cluster and
versions 1 to 4 never wait.

**`init` only stores settings.** Activation always goes through recovery, so no path of `init` can
overwrite a log. The proposed all-peers rule would also have let one surviving origin and two empty
ones resume silently without acknowledged entries. Recovery now refuses when a majority of disks is
visibly empty, and `init --accept-data-loss` is the override. A majority of rolled-back disks cannot
be detected. The settings include the origin count, because a publisher given one address out of
three would otherwise take one vote for a majority.

## Checking it

The first model checker let every round end with any subset of replies and interleaved confirmation
and commit replies. Only 3 of 15 scenarios finished within 25 s. Four changes, measured together
only, brought the slowest to 8 s (`fencing`: 198,706 states to 3,101):

- a round ends as soon as it is complete, as in the driver, or by timeout;
- a confirmation runs at once, since a later one can only fail more often;
- a process ends when it has sent its commit, which can still arrive at any time;
- the prepare phase and the first recovery read became functions of their own, so that their dead
  local variables no longer distinguish states.

The 15 quick scenarios have 965,461 states and the 4 long ones 3,953,353. Neither they nor the
simulation (6,000 runs, 90,832 versions, 84,039 old or empty disks) found a violation in the
production code. The evidence that they could is the 29 injected defects: the checker detects 26,
and the simulation detects the three that need several versions or progress (a repeated
`request_id`, a host that ignores the head at start, and leases renewed after a version is
requested).

Not covered: the model check has three origins and no client retries; neither check models the loss
of archive bytes or the asyncio driver; the second read of recovery has only a scripted test,
because its counterexample needs five origins and several restarts.

## Headroom

Every origin notifies every host, in one loop. Measured once each: 81 ms to the last of 1,000 hosts
and 0.51 s to the last of 10,000, with up to 1,250 followers sharing a process. Letting each origin
begin with a different share of the hosts should divide that by up to the origin count; it was not
tried. [Long runs](soak.md#the-log-in-memory) describes how old entries leave memory.

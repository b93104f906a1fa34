# The control plane at 10,000 hosts

## Problem

The target is 10,000 hosts, 20,000 one-version workers, 128 gateway processes and 400,000 sessions a minute: no lapsed lease, the log's loop under half a
core, the last notice within 0.5 s, and publishing and sessions back within 2 s of the loss of an origin or the planner.

An earlier benchmark had passed at 10,000 hosts, with one follower, no sessions and engines that hold several versions. With all three added, a quarter of the
target was too much. One event loop handled the log, leases, sessions, heartbeats, planning rounds and a separate encoding of the roster for each follower.

| Measured, three runs each | Before: 2,500 hosts, 32 followers, 100,000 sessions a minute | After: the full target |
|---|---|---|
| The log's loop, cores | 1.00 | 0.46-0.47 |
| Sessions completed per minute | 70,000-75,000 | 399,000-401,000 |
| Last notice | 1.2-2.2 s | 0.42-0.60 s |
| `publish` after an origin is killed | 11 s, 24 s, and no result in 30 s | 0.23-0.34 s |
| Sessions refused in that phase | 8,000-34,000 | 0 |

Both ran `benchmarks/control_plane_scale.py` on an otherwise idle 32-vCPU machine, without TLS. In the first, every session went through a real gateway.
`docs/retention.md` has each phase of the second. Sessions have [their own entry](sessions.md), and links on demand are in [the gateway's](gateway.md).

**Missed or not measured**
- The last notice took over 0.5 s in one of three runs, and in two of three while 400 hosts died. With an origin dead or busy with reconnections it takes 1.0-1.3 s.
- The log's loop exceeds half a core while hosts reconnect: 0.49-0.51 after its planner's loss, 0.59-0.62 after its own start, and 0.73-0.77 while all hosts start.
  Sessions are most of the rest. They stayed on that loop, because retention reads their state synchronously.
- In three more runs with phases of 15 s, the slowest session call after a fault took 1.1-2.1 s, and twice over 2 s.
- While all hosts started at once, 1, 137 and 1,813 leases lapsed in three of the nine runs of earlier commits, two of them with the vCPUs waiting for their host for over 100 s in all.
  A host's first leases last 8 s. None lapsed in the last six runs, or in any other phase.
- [Large zones](#large-zones) receive well over 1.1 copies in a simulation.
- Not measured at this size: TLS, added latency, a hung planner, and the workers' throughput during an update.

## Where the planner runs

| Option | Result |
|---|---|
| A thread | Not built. A round of 0.2-0.9 s would hold the GIL that leases need |
| One connection; the origin forwards heartbeats undecoded to a child | Not built. Decoding takes 3-10 us, but a message costs about 100 us in all on this machine, much of it in the kernel. 4,500 a second would have stayed on the log's loop |
| A second port | The interface allows one |
| A child process for every origin | One path, but each small cluster and test would start three more interpreters, and the simulation has no processes |
| **A second connection, whose socket the origin passes on; a child beyond 200 connections** | The origin pays one `accept` and one `sendmsg` per connection. The marker byte precedes TLS, because a TLS session cannot move |

The planner is an ordinary client of its origin, in either process, so both placements run the same code. Its state comes from heartbeats, so the move to
the child is a restart. The threshold differs by 50 connections between origins, so that a growing fleet keeps a settled planner. With both thresholds at 0,
the fault, fleet and model tests found one defect: a planner that did not know its cluster yet kept another cluster's host until that host's next heartbeat.

Retention needs the hosts' pins. The origin adds a new planner's pins to the last one's, and drops none before the new roster is complete.

## The routing table

Every heartbeat used to be a change, because reports have counters. A route now has none. Gateways do need two counts per worker, for requests from other
gateways and for the choice of a keeper, so those travel beside the routes. A gateway process applies a host's counts in 3-6 us, and a route in 28-84 us.

Changes are sealed into one compressed batch every 0.2 s at 10,000 hosts, and a snapshot is cached: 0.28 MB instead of 3.7 MB. At a failover a gateway compares
routes that are mostly equal, and no longer rebuilds its table.

**One follower per gateway machine was not built.** The planner's work per follower is now five replies a second of bytes that exist already. The remaining cost is in each process's
own table, which a relay would not reduce, and a paused main process would freeze its children's routes.

## Steps, at the full size

Three runs each, measured. Each row includes the earlier ones, and changes within a row were not separated.

| Step | Last notice, s | `publish`, s | Oldest view, s | Busiest planner; standby, cores |
|---|---|---|---|---|
| The planner's process, the routing table, and reports outside the garbage collector | 1.4-2.2 | 1.4-2.3 | 6.5-6.7; 14-18 after an origin's loss | 0.7; 0.65. Starved |
| Notices in batches, each origin's share first; failover spread over 3.3 s; the origins at a higher priority than the load | 0.57-0.67 | 0.25-0.37 | 2.8-4.0 | 0.89; 0.71-0.79 |
| Changes only to the selected planner; compressed batches. The host was busy | 0.66-0.94 | 0.31-0.41 | 2.6-3.8 | 0.7-0.9; 0.51-0.59 |
| Reports indexed only for a round; timeouts that grow with the fleet; light gateways | 0.40-0.60 (six runs) | 0.22-0.32 | 0.7-1.9 | 0.76-0.81; 0.32-0.39 |

- **Notices.** Each origin wrote an upload notice and a commit notice to 10,000 sockets without yielding, and the publisher waited behind them. A deferred notice is written before any other
  message on its connection, so it still precedes a grant.
- **The 2 s timeout.** In the middle rows a second planner was nearly as busy as the first, and views aged just beyond the timeout: a long round made hosts change planners. A dead planner closes its sockets, so the longer timeout delays only
  the replacement of a hung one.
- **The benchmark was a bottleneck too.** With every session through 16 real gateway processes, those took 12 cores, the machine had under 3 idle in most phases, and only 170,000-380,000 sessions a minute completed.
  So 120 followers now call the origins directly, and 8 real gateways carry their share.

## Cells

Not built. A round for 20,000 workers still takes 0.2-0.5 s, and up to 0.9 s just after a publish (measured in one process on a busy machine). Its profile is flat: no function has over
a tenth. It now delays only routes and plans, and rounds take at most a third of the planner's time. The measurements that would call for cells are the planner's 0.8 cores, which leave little room beyond 10,000
hosts, and the 3.3 s between two reports of one host, whose cost in throughput was not measured here.

## Large zones

`benchmarks/zone_copies.py` simulates one zone with the real schedule and topology. Its link is the bottleneck, an update has 256 chunks and takes 4.3 s on it, and each hop takes 40 ms, which is
pessimistic. Real zones of 8 and 24 hosts received 1.03-1.19 copies ([late chunks](late-chunks.md)); the simulation gives 1.01-1.16 for 24, and 1.03-1.13 for 100.

| Copies, one seed, simulated | No fault | Two hosts a second replaced | 5% lost, with a root | One root lost |
|---|---|---|---|---|
| 500 hosts | 1.43 | 1.29 | 1.28 | 1.62 |
| 3,000 hosts | 1.61 | 2.48 | 2.49 | 2.29 |
| 500; the eight roots are each other's children | 1.36 | 1.88 | 1.88 | 1.48 |
| 500; no fallback to the origins while a late chunk's parent sends | 1.43 | 1.23 | 1.28 | 1.43 |
| 3,000; both of those | 1.53 | 2.78 | 2.71 | 2.20 |
| 500; the second, and roots wait longer: a lead of 24 chunks instead of 6, and at least 1 s | 1.23 (without the second) | 1.11 | 1.22 | 1.24 |
| 3,000; the same | 1.57 | 2.57 | 1.97 | 1.95 |

The trees themselves admit one copy. The rest has two sources. A root takes other stripes from the origins when its relays lag, and they lag more in a deeper tree: 0.5-0.65 copies at 3,000 hosts. And when trees are rebuilt
in mid-transfer or lose a root, hosts fall back to the origins: 0.6-0.9 copies. The last variant helps with 500 hosts and little with 3,000. It also delays the replacement of a slow or hung relay on every link, and
has not run on real links. None was adopted.

## Earlier findings that still hold

| Symptom at 10,000 hosts | Cause and fix |
|---|---|
| 17,272 connections failed their integrity check during a simultaneous start | The server switched to the session key in a deferred callback. It now switches with the reply |
| 975 handshakes timed out | One `accept` per iteration of a busy loop; now up to 256 |
| After an origin's restart, 1,846 live hosts left the gateway's view | A stall in reconnections looked like a complete roster. A planner compares its roster with its peers' |
| 263 live hosts left the view during a simultaneous start | A host that is missing from a snapshot now gets one silence timeout |

Followers long-poll with a cursor, so a planner keeps no queue for a slow one. Silence is counted in sweeps, so a planner that was paused does not expel the fleet.

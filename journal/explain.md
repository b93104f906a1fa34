# Explaining one update

## Problem
"Why was version 7 slow?" took merging the logs of the learner, the origins, the agents and the workers, across machines whose clocks differ.
The logs had the end of each step, but not what a host had waited for. The answer had to work for 10,000 hosts, and add nothing to the heartbeats.

## Where the records live
| Option | Cost per update | Outcome |
|---|---|---|
| Timings in the heartbeats | Every host sends them to every origin, repeatedly | Excluded by the requirement |
| Each host pushes one report per version | One more message per host, just when the planner moves the engines | Not built. A paused host, the interesting one, sends nothing |
| Each process keeps 256 records, and the command pulls them | No message from any host; one from the learner to each origin, after the commit | Chosen. It needs a path to every agent, and a restart loses the records |

The recorder costs a host 40 µs of CPU time per update, and 0.3 MB for 256 versions (measured: 5,000 updates from eight simulated sources, three runs, 39.3 to 40.2 µs).
A timer wakes four times a second to detect pauses. The chunk path gains one clock read per payload.

`versions` must not dial the fleet. Its activation time therefore comes from the planner, which already sees each host's current version change.
With 10,000 light hosts whose downloads take 0.5 to 1.5 s it reported 1.81 and 2.32 s, and with 1,000 it reported 1.51 s (measured).
Size and delta bytes are optional fields of the log entry. Pack summaries have both too, but they leave with the archive's limit, and a full copy changes the second.

## Attributing the wait
Each second between a host's commit notice and its engines' load goes to one cause, or is divided among the sources in proportion to the chunks that each has yet to send.
Time before the commit is not charged: until then the learner is the critical path, and every host would "wait for the origins".

A host cannot tell a slow link of its own from slow relays. The command can, because it has every host's record: a wait for several sources that had all finished is a wait for the host's own link.

Measured on real processes with the first version of these rules, one run each, on a machine that other work loaded, except for the second row:

| Fault | What it reported |
|---|---|
| One of 6 hosts receives at 100 Mbit/s, the others at 2,000; 64 MiB, dense | That host last, at 5.19 s, 2.18 s of it for its link and 2.20 s for two relays. The next four waited for it or for its child |
| The same with 4 hosts, on idle cores | That host at 5.40 s, 5.02 s of it for its link |
| One of 6 hosts sends at 50 Mbit/s | The four slowest each waited 2.7 to 2.9 s of 3.7 s for that relay |
| An agent is stopped for 5.5 s | "Does not answer", and afterward 5.54 s for its paused agent. Its two children waited 1.8 s for that relay |
| A worker is stopped | Its host is unfinished, waiting for that engine, with the agent's error text |
| One of 3 one-version engines loads in 3 s instead of 0.2 s | That host 3.01 s for its engine. Another was last, with 3.20 s for a load permit |

The first row shows the limit of the rule: the slow host's children finish late, so it then counts them as late relays.
The last row is why the output also sums the waits for each relay and engine: the slowest host is often a victim.

## Clocks
Records use each process's monotonic clock. The reply carries that clock and the wall clock, read together, and the command knows that this happened between its call and the reply.
If the wall clock lies in that interval, it is used, which is exact on synchronized machines. Otherwise the midpoint is. The interval gives the printed bound.
Drift between the update and the query is not corrected. Skewed clocks are tested only with simulated replies.

The first reader started 256 queries at once. Replies then waited behind other hosts' handshakes, which widened the interval.
Starting one query per iteration of the event loop keeps that queue short, and still reaches 256 connections when hosts are far away or silent.

## Scale
Measured with `python -m benchmarks.explain_scale --host-count N [--tls]`: one origin, the light hosts and the command on the same 8 cores, three runs each. Times include 0.4 s for the interpreter's start.

| Hosts | Reader | Seconds | With a tenth of the hosts stopped | Clock bound, all hosts running |
|---|---|---|---|---|
| 1,000 | 256 at once | 0.98 to 1.09 | 5.7 to 6.0 | 0.028 to 0.029 s |
| 1,000 | One per iteration | 0.72 to 0.80 | 5.7 to 6.0 | 0.004 s |
| 1,000, TLS | 256 at once | 3.9 to 5.7 | 6.5 to 10.0 | 0.26 to 0.42 s |
| 1,000, TLS | One per iteration | 4.2 to 4.6 | 7.2 to 9.0 | 0.068 to 0.077 s |
| 10,000 | 256 at once | 5.7 to 6.5 | 24.5 to 26.1 | 0.11 to 0.48 s |
| 10,000 | One per iteration | 6.3 to 9.7 | 26.9 to 28.8 | 0.39 to 0.62 s |

At 10,000 hosts the change gained nothing, and that run was slower. The bound is that of the worst reply, and the hosts there share ten processes; the cause was not isolated.
Two real hosts take 0.40 to 0.53 s. `versions` takes 0.4 to 0.7 s at every size.
With TLS, 10,000 hosts would take about 40 s (extrapolated), hence the default timeout of 120 s. Queries through the relay trees would avoid the handshakes, but would lose the subtree of each dead host.

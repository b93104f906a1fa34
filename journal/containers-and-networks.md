# Containers, ordinary networks and the learner's process

## Problem

Twelve reproductions of deployment reports, in namespaces and version 1 control groups of one loaded machine, all failed.
NAT and the name servers were simulated. Each figure is from one run.

| Condition | Before | After |
|---|---|---|
| Agent limited to 700 MiB, versions of 256 MiB | Killed at every start | Serves with two slots |
| Learner without memory for its copy | Killed | `InsufficientSpaceError` |
| `pids.max` reached at the first version | The agent exits | It serves |
| Five origins, 5 s per lookup | No publish, no agent | A publish in 7 s; an agent serves in 11 s |
| A name with only IPv6; `[::]` behind an IPv4 name | Not served | Served |
| A NAT with a 60 s timeout, a 70 s request | No response | 200 |
| Host names that map to 127.0.1.1 | One rank fails, one hangs | Both publish |
| Twelve agents with wrong addresses | Healthy, with 12 copies from the origins | Reported; still 12 copies |
| SIGPIPE at its default; `close` in a signal handler | Killed; deadlock | Clean exits |
| No writable temporary directory; a long one | The engines fail | They start |
| SIGCHLD ignored | A traceback | Gone with the encoder processes |

## Memory

A tmpfs reports free space that a control group does not allow, and the kernel kills instead of returning ENOSPC. So the
check precedes the allocation, and its error takes the existing path of a full file system.

A check at each 4 MiB step would put several file reads on the download's path. The agent checks once per slot instead, and
counts what every other slot has yet to allocate. On a plain tmpfs a download may take a spare slot's space, because the
spare's allocation then fails harmlessly; under a limit it would be fatal. Ranks share a limit and cannot see each other's
plans, so a learner repeats its check every 64 MiB.

The reserves for buffers are estimates. With three compressed dense and three sparse updates of 256 MiB, agents at 400 and
600 MiB reported the limit, those at 700 and 730 ran with two slots, and those at 960 and 1,000 with three. A learner was
refused at 600, 720 and 740 MiB, and published at 800. None was killed. `MemAvailable` is not used: it omits swap and some
caches, so it would refuse what works.

## Threads

A reserve of idle threads would only move the limit. Each pool starts one thread at once and queues for it, and a stream
that cannot be replaced keeps its thread. Two properties of `ThreadPoolExecutor` mattered. When it cannot start a thread,
`submit` raises but leaves the task queued, so a copy could run after its caller had moved on. And merely suppressing that
error makes Python 3.11 count an idle thread for each such task, after which the pool stops growing.

## Lookups

libuv runs two lookups at a time and cannot cancel one, so the third of five origins timed out, and each retry lengthened
the queue. A cache was rejected: an origin is identified by its name, and a stale address can belong to another origin. Each
name gets a thread, dials share a running lookup, and a bulk socket dials the address of its control connection.

## Advertised addresses

An agent that dials its own address succeeds on 127.0.1.1, and fails behind a NAT that works for everyone else. So children
report the parents that they cannot reach, and an origin reports an address that two connections keep claiming.

## A wrong guess

These changes shifted the simulation's traces, and one recovery seed failed: a host dropped a download 1 s before its end.
The guess was that bytes within an unfinished read did not count as progress. With that changed, the test passed, but only
because the trace had shifted again: on a frozen copy of the failing code it made no difference. The cause was that the updater
remembers 64 entries, and took a download that outlasted 64 publishes for an uncommitted one. With that fixed, the host in the
frozen run serves, but still misses the test's bound: it asks three sources for its only chunk, and they share its slow link.
That remains open.

# Pacing

## Problem

A transfer competes with inference for a host's cores, and P7 permits a loss of 15% in any second.

## Design

One token bucket holds the agent's CPU time. It refills at 7% of the host's cores, or at 80% of the
idle ones if that is more, and holds 10 ms per core. Every thread that moves or rebuilds bytes sleeps
while it is empty. Idle time comes from `/proc/stat` and the cgroup, so no process needs to be known.

## The design of 0.1, which missed P7

It read how long the workers' threads waited for a core, subtracted their usual wait, weighted the rest
by the kind of update, and limited requests, decoding and the origins' pushes separately. Commit
`bffed30` has its measurements. On saturated one-core hosts 7 of 15 updates fell below 85%, and dense
ones took 22 s. What we kept from it:

- **A bucket, not a sliding window.** A window lets all hosts burst together, and forgets an overdraft.
- **Every cost must pass the limit.** A slot's `fallocate` takes 0.175 CPU seconds per 256 MiB, and
  ticks and offers doubled the cost of a long transfer. A paced host therefore ticks 4 times a second.
- **A busy worker loses more than the agent's CPU time shows,** because interrupts count as its own run
  time. Hence 7%, for a promise of 15%.
- **One deadline per host, from the oldest commit that it lacks.** With 22 s per download, a host that
  was two versions behind could take 44 s.

The run-queue signal went, because it saw only known processes and needed a baseline from idle seconds.

## Failures of the present design

Measured on 8 saturated one-core hosts at 1 Gbit/s, with 256 MiB.

| Variant | Result | Change |
|---|---|---|
| Only receivers pause | Worst second 71-78%: a host that had the chunks sent them at full speed | Senders pause too |
| The agent's own CPU time always counted as available | Its rate fed back into its allowance | It counts only in proportion to the idle time |
| The 22 s schedule also ran while a new slot was allocated | One worst second of 57.5%: the host was behind before its first chunk | Allocation gets half of the time |

Pacing cannot make a transfer cheaper. At 7% of one core, a dense update that costs 0.7 CPU seconds
takes 10 s. [data-path.md](data-path.md) has what lowered that cost.

# Pacing

## Problem

A transfer competes with inference for a host's cores, and P7 permits a loss of 15% in any second.

## Design

One token bucket holds the agent's CPU time. It refills at 5% of the host's cores, or at the rate that
leaves a fifth of them idle if that is more, and holds 10 ms per core. Every thread that moves or rebuilds bytes sleeps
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
  time. Hence 5%, for a promise of 15%.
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
| The second and third slots were allocated, paced, after versions 1 and 2 | On fresh memory that outlasted its half; the rest ran unpaced, at 80% | An agent allocates three slots at its start |
| The rate was 80% of idle plus own time | A few idle percent, which waiting inference always leaves, could raise the agent's share to 16% | A fifth of the host must stay idle |
| A share of 7% | 7 of 18 updates below 85%; dense in 5.9 s | 5%: 1 of 18; dense in 9.0 s |

## What is left

P7 is not yet kept in every update ([data-path-results.md](data-path-results.md)). On a noisy machine the workers
ran 92-93% of each second of a dense update, against 97-98% outside one, while their token rate fell to 70-84% in the
worst second. The rest of the loss is not in CPU time: cache and memory contention, sibling hyperthreads and the machine's
noise are the candidates, and we have not separated them. The first second of a transfer is the costliest, at about 10%
for the agent with a share of 7%, because debt beyond half a second is forgiven. A controller on the workers' own step rate
would see all of these, but not on external servers.

Two of our steps were mistakes. We took the idle-time feedback and the slot allocation for the causes of the misses, but with
both changed, 7 of 18 updates failed where 6 had. And after `--only-updates` failed at 56%, we delayed its first update by 8 s and
dropped the start from its baseline. It still failed, at 70-84%. That edit is reverted, because it hid a real cost: the unpaced
allocation halves a saturated host's throughput for about 5 s, and an update in that time misses P7. `weightcast bench` does wait for it.

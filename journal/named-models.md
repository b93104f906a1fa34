# Named models on the origins

## Problem
A run has a policy, a reference, a reward model and up to a hundred adapters. A second publisher fenced the first. A separate cluster for each costs an origin 60 to 68 MB and 0.010 to 0.015 cores while idle,
so 100 of them need more than a core. The targets: an idle model under 1 MiB without measurable CPU time, and 100 models that publish 20 MiB every 30 s under half a core.

## A model is an instance
A connection names its model in the handshake's second message, and every key depends on that name. The origin builds the existing services once for each model, on a router of its own.
Versions stay integers, and the checked log is unchanged. One log for all models was rejected without a measurement: one model's wait for a lease would hold the only open slot.

## Creation with one origin down
A replica may vote only after recovery, which needs an active quorum or every peer. A new model has neither if one origin is down. But an origin that simply starts an empty log may have lost one in which it voted.

| Option (reasoned, not measured) | Verdict |
|---|---|
| Run `init` for each model | It needs every origin |
| A second Paxos log of creations | Correct, but it needs its own `init`, restore and migration, and an upgraded cluster could not tell a missing one from a lost one |
| A set that only grows, in the default model's replica | Chosen. Recovery, the detection of copies and `restore` already cover that state |

A model's settings are a function of the cluster's and of its name, so creation commutes and needs no order. It has two phases: a majority registers the name and confirms its incarnations, and only then may a replica vote.
So if an origin's recovered set lacks a name, no earlier process there has voted in that model, and it may skip recovery. Every other model recovers by the usual rule.

The directory and its settings are written before the name is saved. A saved name without a directory is then a lost disk, and a majority of those stops that model alone.
In the other order, a power loss during creation would have looked the same.

With an archive URL, a claim must list every origin. A model's first claim lists only a majority, and the others inherit it. The first version required two active peers to inherit. In a run with random faults,
one listed origin was killed before the third had inherited, and the model stopped until it returned. A new replica now inherits from one. Named models also repeated the 7 s watch of heartbeats after the default model's.
Without it, an unclean restart of every origin with some dozens of models took 9 to 13 s instead of 16 to 21 s (measured, one seed).

## Idle models
| Option | Verdict |
|---|---|
| Unload an idle model | Loading is a restart, which needs recovery. With one origin down, no unloaded model could return |
| Make each loop event-driven | About twenty loops, each with its own way to miss an event |
| Keep the replica, and suspend its loops | Chosen. `wait_for_poll` replaces each periodic sleep, and work in progress is never interrupted |

Messages between origins resume nothing, or they would keep each other polling. The origins watch each other's catalog on the default model's connections, and a peer's newer head, revocation or tag resumes a model.
Connections close once no client is connected, and pools end their threads after a second. A quiet publisher that stays connected keeps the relay links, so that its next publish waits for no dial.

Measured on a busy machine, for each model on one origin:

| | Memory, KiB | Cores | Threads | Descriptors |
|---|---|---|---|---|
| 100 idle models | 508 | 0.00001 | 0.04 | 2 |
| 1,023 | 468 | 0.00003 | 0.03 | 2 |
| 100, with an archive URL | 543 | 0.00003 | 0.06 | 2 |
| 100, each with a connected publisher | 626 | 0.00004 | 5 | 19 |

## 100 busy models
Measured, in cores of one origin, in the order of the runs. Other jobs kept the load average between 13 and 140, and shared the disk.

| Run | First 30 s, which create the models | Second 30 s | Median publish, s |
|---|---|---|---|
| First version | 0.58 over both | | 0.49 |
| With the first two changes below | 0.46 | 0.43 | 0.12 |
| With all four, four runs | 0.50, 0.59, 0.30, 0.33 | 0.29, 0.28, 0.20, 0.21 | 2.03, 0.27, 0.16, 0.17 |

The steady state meets the target. The creation round missed it once: creating a model costs 50 to 60 ms of CPU time, and a publish of 1 MiB about 47 ms, spread over messages, thread starts and the polls that follow.
The noise exceeds each change's gain, so none has a figure of its own.

- A `Publisher` of a model that did not exist yet dialed six connections every second, and its first publish could wait a second for the next dial. It now dials its upload links after the creation, and backs off to 10 s.
- Every model saved the disk's peak size, which changes with each other model's publish. Only one does now.
- Opening a model synced four directories on the event loop. A thread does that now.
- A cold start of 1,024 models saturated the loop for 41 s, and a publish to the default model took 1.3 to 3.2 s. An origin now opens the next model when the loop is under half busy, or after 0.1 s.
  With 500 models that publish took 0.1 to 0.6 s, and the start 39 s: twice as long for each model. A model that a client asks for opens at once.

The slowest publishes of each run, 3 to 5.5 s, were traced in one: they were the first, while the benchmark's process constructed 100 publishers. That alone takes 3.4 s.

## One limit on a disk
Separate default limits would let 20 models take 20/21 of the disk. The stores share one count instead. A model that needs space first drops the old versions of larger models, then its own.
Only an upload that would otherwise be refused drops those of smaller models, so a policy's reserve for its next version erases no adapter's history. On storage the limit stays per model, because each has its own retention.

# Named models on hosts and gateways

## Problem

Agents, workers and gateways assumed one model, and a version is a bare integer in all of them. Instead of adding a key to each, the single-model parts are instantiated once per model:
`ModelService` on an agent, `Executor` on a worker, and `Dispatcher` on a gateway. Three questions remained: arbitrary names, memory and leases.

Figures are measured on a 32-vCPU Xeon virtual machine that other work kept busy.

## When any name stops meaning `default`

OpenAI clients must send a `model`, and release 0.1 accepts any. After `Publisher(model="reward").publish()` returns, a request for `reward` must not get the default
weights, even from a gateway that is paused or cut off, or from a worker, which has no connection to the origins.

| Option | Why not |
|---|---|
| Trust the gateway's catalog | Wrong answers for as long as it is outdated |
| Read the catalog from a majority for each request with another name | Each such request waits for the origins, and fails during their outage, which hosts otherwise outlast for a lease. Accepting the name then restores the wrong answer |
| Delay the first named publish by a fixed time, and require a catalog that is younger | The same outage, after that time |
| Leases of their own for gateways | A second lease table with its recovery, and a `Client` that has exited would delay the publish |
| The hosts' existing leases | Chosen |

These were compared by reasoning; only the last was built. Log notices carry `has_named_models`, and the agent copies it to the admission record. A notice precedes each grant on its connection, so only
leases from before the registration can lack it. Each origin lists those once, and the first named publish waits until a majority has seen all of them confirmed or expired.
A worker reports the flag with each admission, and a gateway that has substituted `default` then refuses the request. Requests pay nothing. The cost is that a silent host
of `default` delays one publish in the cluster's life, by at most its lease. A version of any named model proves that the wait has ended, so restarts do not repeat it.

The opposite error, a 404 for a model that exists, is prevented by a majority read. Concurrent requests share one, at most every 50 ms.

## Memory

| Option | Consequence |
|---|---|
| Count allocated slots | One model's optional third slot can take another's required second one, whose updates then stop |
| Equal shares | A 1 GB reward model would get as much as a 140 GB policy |
| Reserve each model's peak at its first download | Chosen. An admitted model never waits for another. A frozen model reserves slots that it never needs |

Slots are allocated lazily, so two models could both pass the check against the cgroup's limit and then exceed it together. Each check therefore counts the other models' pending pages.
After a restart, stored models reserve before any download: otherwise a refused model would take the share of one that is still hashing its slots.

## One lease per model, not per host

A lease is a promise of one log's acceptor not to accept a version. One lease for several models would be a record in several replicas, which recover and suspend
independently, so each would still need its own table. It would also couple the models: a host gives its lease up when one model falls behind,
and the duration follows one model's publish rate. Only the messages could be merged.

They are not worth it. In a profile of an idle agent with 30 models, lease renewal had 3 of 460 samples, heartbeats 59, and the slot checks 91; 190 were in the event loop itself.

## What each change gained

| Change | Before | After |
|---|---|---|
| An agent waits for a missing model with one long call to each origin, instead of dialing it and reading its log every second. 30 missing models | Agent 0.24 cores, each origin 0.058, and 40 log lines a second | 0.055, 0.012, and none |
| The models divide the slot checks' CPU share. Idle agent with 100 models | 0.79 and 0.91 cores | 0.38. A changed file is found later: the share is per host, as it is for many files |
| The first origin to answer a new roster follower no longer sleeps 0.1 s before it can be selected. A `Client`'s first request for a model, one run each | 119 ms | 11 ms. With 100 models the slowest first request still takes 120-210 ms |

With 100 models on one worker, throughput halves. The worker then runs 100 executors and link threads, a quarter of a core when idle; the rest was not profiled. Adapters are the design for that many.

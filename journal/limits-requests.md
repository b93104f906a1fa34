# The limits of gateways, clients and sessions

A tester raised each load until something gave way, at `af33b121`. All figures are measured, in one run each unless stated.

**Method.** Each command is `python benchmarks/limits/request_load.py` with the options in the table. It starts three origins, three hosts with the stand-in engine and one gateway process, and publishes every 5 s.
It ran on **three cores**: one for the gateway or `Client`, one for the fleet, and one for the HTTP load or, with `--client`, for the fleet too. The machine had a load average of 20 to 110 on 32 cores, so take the rates as lower bounds.
Every finished output was recomputed from the version that labels it, and compared with its digest and its session's version. **None was wrong.** After every run that left the gateway running, five sequential trajectories succeeded.

## Limits

"Core" is the CPU time of the gateway or `Client`, and then of the HTTP load. With `--client`, it includes the load. `--worker` sets the step time and capacity that a row names; otherwise the capacity was not the limit.

| Dimension | Options | Result | p50, p99 | Core | What gives way |
|---|---|---|---|---|---|
| HTTP rate | `--tls --concurrency 200 --duration-seconds 14` | 2,820/s; 3,180/s in a run of 6 s | 66, 227 ms | 0.97, 0.27 | The gateway's CPU. Its profile is flat: no function of ours has over 5% |
| Below that | `--rate 1200 --duration-seconds 8 --sigma 1` | 1,194/s | 4, 15 ms | 0.46, 0.14 | |
| Beyond it | `--rate 4000 --duration-seconds 6 --sigma 1` | 2,050/s, no error | 2.4, 7.5 s | 0.97, 0.16 | Latency. Nothing is refused |
| `Client` rate | `--client --tls --concurrency 200 --duration-seconds 6` | 4,900/s | 40, 81 ms | 0.96 | Its CPU |
| `Client` burst | `--client --tls --concurrency 110000` | 100,000 finish, 10,000 `overloaded` | 22, 30 s | 0.87 | `max_concurrent_requests`, clearly. The loop is blocked for up to 20 s |
| HTTP burst | `--stream --concurrency 15000 --median-tokens 5`, 1 s steps | All finish | 13.6, 14.2 s | 0.72, 0.25 | The gateway's CPU |
| TLS burst | `--tls --stream --concurrency 6000 --median-tokens 10`, 1 s steps | All finish | 38.6, 38.9 s | 0.78, 0.75 | Handshakes, on both sides. 15,000 fail: see the leads |
| HTTP streams | `--tls --stream --concurrency 15000 --ramp-seconds 70 --median-tokens 100 --fault TERM:gateway0@78`, 2 s steps | 13,840 run, and each gets `gateway_lost`; the rest get `not_ready` | | 0.98, 0.85 | 946 MiB, or about 60 KiB per stream; 26 KiB without TLS |
| `Client` streams | `--client --tls --stream --concurrency 50000 --median-tokens 80 --sigma 0.1`, 1 s steps | 8% finish within 170 s | | 0.96 | Its CPU, which the load's record of all events adds to. **Every link is lost** |
| New sessions | `--turn-count 0 --keep-sessions --concurrency 500 --duration-seconds 20`, an origin killed and restarted | 3,850/s; 77,276 open, no error | 127, 231 ms | 0.89, 0.19 | The gateway's CPU. An origin uses 0.09 |
| Session trajectories | `--client --tls --turn-count 1 --concurrency 500 --duration-seconds 40` | 1,690/s | 291, 397 ms | | |
| Session burst | `--client --tls --turn-count 1 --concurrency 20000` | All finish. **Of 50,000, 43% fail** | 19.7, 21.2 s | 0.98 | The `Client`'s CPU |
| Waiting turns | `--client --tls --turn-count 1 --concurrency 8000 --duration-seconds 30 --prompt-bytes 64000 --median-tokens 40 --host-count 8`, 64 per worker, 50 ms steps | 211/s, against 234/s with 500 callers; new sessions get `overloaded` | 26, 38 s | 0.88 | Waiting turns resend their prompts: 5.2 GB instead of 0.6 GB |
| The same over HTTP | `--turn-count 2 --concurrency 8000 --prompt-bytes 64000 --median-tokens 20 --host-count 8`, 96 per worker, 50 ms steps | 391 turns/s, of a nominal 768 | 36, 40 s | 0.96, 0.10 | The gateway's CPU. Encoding and sending frames lead its profile |
| Groups at the gateway's limit | `--n 64 --concurrency 2500 --duration-seconds 15 --median-tokens 20`, a limit of 2,000, 50 ms steps | 7 groups/s, against 25 with 30 callers; the rest get `overloaded` | 4.7, 6.4 s | 0.94, 0.11 | The gateway's CPU, at about 1,000 refusals/s |

## Faults at the peak

Lengths are lognormal, and prompts have Zipf popularity.

| Load | Faults | Result |
|---|---|---|
| 1,500 streaming sessions with TLS, and 320 idle `Client`s, which start a planner process | SIGKILL of that process and of a host | 6,144 finish and none fails; p50 5.6 s, p99 19 s |
| 3,000 streaming sessions with TLS, and a publish every 2 s | SIGKILL and restart of a host and an origin | None fails. Old versions exceed the slots and take turns: 192 of 5,476 are still running after 100 s |
| 2,500 streaming sessions on six full workers that hold one version | SIGKILL of a host, SIGSTOP of an origin | 10,188 finish; only new sessions get `overloaded`; p50 6.5 s, p99 19 s |
| 15,000 streams, three runs | SIGSTOP of a host | None fails; p99 36-39 s. In the two timed runs, the gateway left the host after 2 s and **17 s** |
| 4,000 streaming sessions on two gateway processes | SIGKILL of the child | 1,500 trajectories lose their connection, 7,336 finish, and none is refused |

## Finds

- [A busy gateway or `Client` loses healthy links, and stays on hung hosts](bugs/busy-loop-stretches-link-timers.md).
- [A burst of sessions fails, and the error blames idle origins](bugs/session-burst-blames-origins.md).
- [Sessions with an alias of the default model time out on a busy event loop](bugs/catalog-lock-times-out-sessions.md).

## Leads

- **A burst of 15,000 TLS connections failed twice**, after 70 s: once 14,812 got `not_ready`, and once 14,999 were closed. In both, the workers had closed their links. A bare handshake cost 3.7 ms of the server's CPU here.
  Nothing bounds concurrent handshakes, and they do not count toward starting more processes. The load generator was as saturated as the gateway, so repeat it from several machines.
- **Waiting turns send about nine times their prompts' bytes.** Loopback hides what that does to a real link.
- **A group is built before the gateway's limit is checked**, and each choice is admitted separately, so partial groups can displace each other. Which of the two costs the throughput was not measured.
- **A `Client`'s profile in a burst** is concentrated on lines that allocate, which suggests the garbage collector. Only a gateway raises its thresholds.
- `deployment.md` budgets 30 KiB per stream, which is half of what TLS needed.
- **Not tested:** more than two gateway processes or 15,000 connections, millions of sessions, many requests in one session, adapters, real engines, and slow links.

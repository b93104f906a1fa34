# Operating a real cluster

Every figure is measured on one 32-vCPU virtual machine with 125 GiB that other jobs shared. Times
are noisy upper bounds; counts of copies, threads and bytes are not.

## What misconfigured clusters showed

Each command was run against a cluster with TLS, with a wrong authority, no TLS, a missing file and
another protocol version, and each server was restarted with such a fault.

| Finding | Change |
|---|---|
| With another protocol version, five of the six client commands redialed until their timeout | The refusal is a `ProtocolVersionError`, which ends a command as a rejected token does |
| A client printed a warning per origin before its error | The error alone, which names each origin's cause |
| A gateway reported a link mismatch as "status 400" | The worker answers with its version |
| A worker exited with a traceback beside an agent of another format | It refuses with the cause, and recovers when the two match |
| An agent's `/health` was 200 although no origin accepted it | It follows the host's admission |
| `status --watch` needed up to 40 lines, so a 24-line terminal lost the worst hosts | The tables shrink to fit |

JSON log fields come from a record's template and arguments. Parsing `key=value` from the formatted
text was rejected, because a peer's error text could then forge fields.

**TLS cost.** 4 hosts on loopback, 256 MiB incompressible, the median of 4 versions, three alternate
runs: activation 1.20, 1.06 and 1.97 s without TLS, and 1.99, 3.06 and 2.95 s with it. TLS gives up
`sendfile`, and reads one 16 KiB record per call. Kernel TLS was not tried.

## Rolling upgrade

`pytest -s tests/operations/test_rolling_upgrade.py` restarts 3 origins (one with an empty disk),
4 hosts and 2 gateways under 12 clients.

| From and to | Outputs verified | Failed requests or publishes | Slowest publish |
|---|---|---|---|
| One commit, three runs | 276, 292, 318 | 0 | 0.28, 0.24, 0.06 s |
| 97815e6 to d15cbe1 | 279 | 0 | 1.03 s |
| 97815e6 to the broadcast of 4210232 | Stalled | | |

The last had changed a message and the chunk header at the same protocol version, so the peers
connected and then dropped each other's frames. `test_wire_format.py` now fails on such a change.

## Zones

```sh
TMPDIR=/dev/shm weightcast bench --agent-count 16 --link-mbit 1000 --zone-count 2 \
    --zone-link-mbit 20 --model-mib 16 --update incompressible \
    --concurrency-per-worker 1 --median-tokens 10 --max-tokens 60
```

The target is at most 1.5 copies across the link. At 200 and 500 Mbit/s, with 16 or 32 hosts,
1.01 to 1.11 crossed, also with a tenth of the relays failing and a tenth slow. Slower links missed
it, and took up to twice as long. The table has the range over versions, cold ones included.

| Variant | 20 Mbit/s, 16 MiB | 50 Mbit/s, 32 MiB |
|---|---|---|
| Before | 1.74-2.56 | 1.36-1.67 |
| Diagnosis: the seeder never declares a stall | 1.72-2.43 | |
| Diagnosis: hosts never pull from an origin | 1.03-1.04 | |
| One probe request, then an idle limit from the origins' own latency | 1.17-1.80 | 1.04-1.07 |
| That limit, and a window that starts at 1 and returns to 1 on each push | 1.14-1.79 | 1.05-1.55 |
| The same without rescue links (a wrong guess) | 1.13-2.83 | 1.03-1.12 |
| **Chosen:** limit and window, and no stall before one latency sample per receiver | 1.09-1.38 | 1.03-1.10 |

A seed host judged idleness by its relays' latency. When a push took over 0.15 s to cross, every seed
host pulled from every origin the chunks that were already in flight, which slowed the pushes
further. The seeder also took its first acknowledgement, which had met an empty queue, as the normal
latency, and pushed the other chunks again. With failed and slow relays on a 1 Gbit/s zone link,
activation was 0.61-0.82 s before and 0.52-0.87 s after. The final code, at 500 Mbit/s and 64 MiB,
sends 1.01-1.03 copies and activates in 1.2-1.3 s (1.6 s cold); the link's bound is 1.07 s.

## 500 hosts on one machine

```sh
python benchmarks/single_machine_fleet.py --host-count 500 --version-count 5 \
    --publish-interval-seconds 10 --concurrency-per-worker 4 --median-tokens 3 --max-tokens 40
```

Each host is a real agent and a real worker. Each column is one run. The first two used an earlier
form of the script, with longer outputs; the third is the command above.

| | 125 hosts | 500 hosts, failed | 500 hosts |
|---|---|---|---|
| Model; step interval | 8 MiB; 0.2 s | 8 MiB; 0.2 s | 2 MiB; 1 s |
| Cores of the hosts | All | All | 25 of 32 |
| Until all processes listen | | 44 s, 796 s of CPU | 61 s, 866 s of CPU |
| Cold activation | 1.4 s | 13.4 s | 7.2 s |
| Dense activation, median and maximum | 0.72, 1.06 s | 36, 72 s | 6.8, 7.8 s |
| Sparse activation, median and maximum | 0.37, 0.48 s | | 2.7, 2.8 s |
| Outputs verified; errors | 8,629; 0 | Stopped at 330 s | 39,481 at 20,600 a minute; 0 |
| Busiest origin's cores, mean and worst 5 s | 0.26, 0.31 | | 0.22, 0.38 |
| Cores of all agents; of all workers | 2.2; 1.5 | | 6.3; 3.9 |
| PSS of an agent, a worker and an origin | 55, 36, 60 MiB | | 40, 34, 44 MiB |
| An agent's threads and descriptors | 27, 74 | | 27, 76 |
| An origin's descriptors | 182 | | 557 |

In the failed run the load average was about 1,000, and the origins shared cores with every host.
Commits took 17 to 56 s, and workers refused with `lease_expired` 209 times before they recovered. The
script now reserves a fifth of the cores for origins, gateways and the driver. Its workload is
lighter too, so the gain of each change is not separated.

The last run was also short of CPU (load average 500 to 730), so its activation times describe this
machine, and its throughput figures are void: the baseline's worst second was 20% of its mean. The
origins recorded 212 departures of silent hosts, all but 5 during start-up, and every host came
back. With so few chunks, and late ones, a host received 1.3 to 1.4 copies of a dense version,
against 1.0 to 1.1 with 8 MiB. No descriptor limit was reached. At 30 threads a host, a
`kernel.pid_max` of 32,768 would end the test near 1,000 hosts.

## Start-up

`benchmarks/startup.py` gives the figures in [the manual](runs-before-0.2.md#start-up-times). No
role waits for a timer. On loaded cores, importing aiohttp took 170-230 ms of CPU in a worker or
gateway, numpy 160 ms in an agent, typer 35-55 ms everywhere, and weightcast itself 12-95 ms. Each
role already imports only what it uses, so nothing was changed.

At a load average of 50 a late join took 6-16 s, against 1.1 s on free cores. In the two slowest
joins, 5-8 s passed before the download began. The likely cause, not confirmed, is the first use of
the slot's pages in a virtual machine: in instrumented joins that step took 0.6 s.

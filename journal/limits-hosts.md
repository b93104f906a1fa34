# The control plane and its tools at their limits

All figures are measured, on 4 cores of a shared AMD EPYC that ran the servers and the load generator together. A figure is from one run unless it says otherwise.
The scripts are in `benchmarks/limits/`, and run under `scripts/run-isolated`.

This machine's OpenSSL configuration prefers P-384, with which a TLS handshake costs a server 2.5 ms. With `--curve X25519`, the light clients offer OpenSSL's usual choice,
and a whole connection costs an origin about 1 ms. **The limits of reconnection depend on that**, so each row names its curve.

## Finds

| Find | Promise | Script |
|---|---|---|
| [A restarted origin never finishes its TLS handshakes](bugs/origin-handshake-collapse.md) | A restart needs no action; 10,000 hosts | `origin_reconnection.py` |
| [`status` and `explain` fail while 64,000 workers report an error](bugs/roster-exceeds-frame.md) | `status` names a failed load, and needs one origin | `status_of_failing_fleet.py` |
| [Hosts take an origin's last descriptors](bugs/origin-without-descriptor-reserve.md) | Input beyond a limit is refused by name | `host_scale.py` |

No run had a wrong answer, a lost version or an exited origin. `audit` verified 25,780 outputs of the two real hosts, without a mismatch; 485 others were of a version after the restored backup.

## Limits

| Dimension | Holds at | Fails at | What gives way | Clear refusal | After the load drops |
|---|---|---|---|---|---|
| Clients that reconnect to one origin, P-384 | 3,000: 14 s; 6,000: 34 s | 10,000, in two of two runs | It stays at about 2,500 clients, for the 60 and 120 s observed. The origin uses 1.0 cores, and the clients about 0.9 of 3 | No; `/health` does not answer | 32 and 53 s, with a quarter of the clients |
| The same, X25519 | 10,000: 8.7 s; 19,000: 29 s | Not reached | At 19,000, no progress for 5 s | | |
| The same, without TLS | 10,000: 3.5 s | Not reached | | | |
| Light hosts that reconnect to a killed planner, P-384 | 2,000: 10 s | 4,000: about 90 s | It stayed at 1,198 hosts for 55 s, at 0.9 cores. The other planners served | No | It recovered without that |
| Workers with an error of 500 characters, without TLS | 48,000 | 64,000 and 80,000 | `status` and `explain`. The roster takes 620 bytes per worker of a 32 MiB frame | It names the frame's size, after "no origin answered" | Not measured |
| Workers without an error, without TLS | 80,000: `status` takes 2.4 s | Not reached | | | |
| Hosts per descriptor limit | 600 of 1,024, without TLS | 1,100 of 1,024; 150 of 256 | Every publish, `/health` and command. Connected hosts keep serving | Only to a connected publisher, and in the log | 2 s; 23 s with TLS |
| Lost hosts in `revoke` | 5,000 | Not reached | Each error names 100 hosts, so following the errors took 51 commands. The last one had 230 KB | Yes | |

```sh
python -m benchmarks.limits.origin_reconnection --client-count 10000 [--curve X25519 | --no-tls]
python -m benchmarks.limits.status_of_failing_fleet --host-count 8000 [--error-length 0]
python -m benchmarks.limits.host_scale --no-tls "limit-descriptors 1024 origin0 origin1 origin2" "add-hosts 100 1" "add-hosts 500 1" publish \
    "add-hosts 500 1" "sleep 4" "publish 1 10" "cli status" "kill-drivers 2" "wait 40" publish
```

## Operations in a large fleet

Three origins, a gateway and two real hosts ran beside light hosts with two workers each, all with TLS. The four cores carry about 6,000 light hosts, and 10,000 only in overload.
The light hosts take about two cores, and their loops lag by up to 30 s when all reconnect. **So these times are upper bounds**, and the rows marked "generator" show no limit of the product.

```sh
python -m benchmarks.limits.host_scale --curve X25519 "add-hosts 10000" "wait 60" publish tools "kill-drivers 10" "wait 60" "cli rollback 2" ...
```

| Operation | 2,000 hosts, P-384 | 4,500 to 5,000, X25519 | 10,000, X25519 |
|---|---|---|---|
| Cores of each log; of each planner | 0.11; 0.33-0.50 | 0.13-0.22; 0.28-0.45 | 0.2; 0.3-0.4, which was all they got |
| MiB of each log; of each planner | 135; 155-255 | 220; 300-315 | 350; 630-715 |
| `publish`; the last notice | 0.2 s; 0.5 s | 0.3 s; 2 s | 1.0 s; 6 s, generator |
| `/health`; `status`; `versions` | 0.02; 0.6; 0.5 s | `status` 0.8 s | 0.04, or 3.5 while hosts reconnected; 4.8; 3.2 s |
| `explain` | 12 s, every host | 52 s, 97% of the hosts | 125 s, 13%; generator |
| `rollback` | | 1.6 s | |
| `revoke` that declares 5,000 hosts | | 1.9 s | |
| A host is killed | | The fourth publish waited 54 s, since leases had grown in a pause | |
| A planner is killed, until every host is back | 10 s | 26 s | |
| An origin is killed: `publish`; after its start, until every host is back | 0.15 s; 35 s | 0.44 s; 60 s, generator | |
| Backup: `sync`; until the origin is healthy again | | 0.6 s; 6.6 s | |
| All origins restart | | After 120 s, under half of the hosts admitted; generator. The real hosts refused nothing, and a publish took 0.3 s | |
| `restore` and `init` | | 0.7 s and 63 s; the real hosts served the new head. Light hosts do not follow a restore | |

In a rolling restart with 4,000 hosts and P-384, the first origin took 108 s to answer `/health`, and three minutes after the last restart almost no light host admitted.
The generator lagged by up to 27 s, so this shows the handshake collapse only together with the runs of `origin_reconnection.py`. The origins answered at once when the light hosts stopped.

## Leads

- **A rolling restart does not wait for the hosts.** Two origins had `/health` 200 within 2 s of their start, before any of 4,000 hosts had reconnected. The next restart then leaves those hosts one origin of three. Their leases end if reconnecting takes longer.
- **A busy planner is killed as hung.** Once, at 10,000 hosts and 0.33 cores, it missed 20 pings without any fault, and its replacement had under half of the hosts after 150 s. Its timers may starve behind its sockets.
- **Memory with TLS.** An origin's two processes took about 1 GiB at 10,000 hosts, and a planner kept 700 MiB after half of them had left. The manual's sizing has no term for hosts.
- **Descriptors.** While its planner restarted, an origin held 13,500 for 10,000 hosts, because up to 4,096 sockets wait for the planner. The manual says one per host.
- **`--assume-stopped` is quadratic.** `HostTable.describe_wait` searches a tuple for each silent host, on the log's loop. With 5,000 hosts, waiting calls raised each log from 0.13 to 0.43 cores.
- **Not run:** five origins, named models, replicas, an archive URL, sessions, paused origins, and full light hosts that reconnect with X25519 while the generator has cores to spare.

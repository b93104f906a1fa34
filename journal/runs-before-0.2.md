# Runs during the development of 0.2.0

These runs were made on commits up to `8597d289`, each with the command and the machine that it names. The [performance page](../docs/performance.md) has the figures of the release.

## Fault campaigns

Measured on one 32-core AMD EPYC virtual machine, with a network namespace per host and 2 gateways. The last row is from earlier transfer code.
**P4 has failed on an overloaded machine:** two restarted hosts [took 55 s](fault-testing.md#campaigns-on-earlier-code) to serve 520 MiB.

| Command | Result |
|---|---|
| `python -m tests.faults campaign`, three runs on a loaded machine: with `--control-versions` and evaluations; with `--in-place`, `--tls` and an archive in a directory; and on 4 replicas of 2 hosts, with restores | 330 faults and 90,657 outputs. No violation |
| The same with `--other-model reference --adapter-count N`, three runs with 2 or 3 adapters | Over 230 faults. No violation |
| `--only-updates`: 256 MiB, saturating inference, one run | No violation: the worst seconds of 7 updates had 91-97%, and the slowest update took 15 s. Performance has more runs, **of which some missed P7** |

`--only-host-failures` reports the latency of gateway requests while one host fails. A killed host costs
a resumption, and a paused or cut-off one half of `--worker-timeout-seconds` more.

## Simulated campaigns

`tests/simulation/` runs unmodified origins, agents, workers, gateways and publishers on a simulated
kernel, where a seed determines every delay, thread switch and fault. The checker above judges each
run. The simulation also checks P2, P3, P5 and the slot bound at each step, and that every server
becomes healthy after the last fault.

```sh
pytest tests/simulation                         # About 3 CPU-minutes.
python -m tests.simulation --seed-count 1000    # Random clusters and faults, 15 CPU-seconds each.
python -m tests.simulation --seed 17 --verbose  # One of them again, with every process's log.
```

| Check | Result, simulated |
|---|---|
| Random campaigns on 3 or 5 origins and 1 to 10 hosts: kills and pauses at any system call, power loss, old, empty, slow and full disks, partitions, lost, late and corrupt packets, two learners, bursts | 110 seeds: 2,155 faults. No violation |
| `in_place_campaign`: engines that hold one version, also on replicas | 110 seeds: 2,156 faults. No violation |
| `transfer_campaign`: faults during transfers | 100 seeds: 2,224 faults. No violation |
| `control_campaign`: rollbacks and revocations during the random campaign | 66 seeds: 1,292 faults. No violation |
| `replica_campaign`: the random campaign on 1 to 3 replicas of 2 to 4 hosts | 180 seeds: 3,563 faults. No violation |
| `model_campaign` and `model_control_campaign`: one or two models and two adapters, also under one archive limit | 138 runs. No violation |
| `storage_model_campaign`: two models and an adapter on storage, with takeovers | 72 seeds. In one, rollbacks on a superseded cluster waited for their whole timeout |
| 98 schedules that force one interleaving each, such as a paused worker whose slot is refilled, or inference that returns during a paced update | No violation. They detect 111 injected defects, 7 of which cross two models, and unit tests detect 12 more (`tests/simulation/defects.py`) |
| The same seed in another process, with another `PYTHONHASHSEED` and memory allocator | The same hash of all traffic and its timing, in 40 of 40 campaigns |

It covers pacing's bound on CPU time, but not real throughput. It does not cover TLS, uvloop, the compiled
kernels, several ranks, the storage library, an archive in a directory, damaged objects, external engines, versions above 28 MiB, or the loss of writes that were not fsynced.

## Catching up

These campaigns keep publishing while a node recovers. The seed draws the ratio of a full copy's time to the publish
interval, from 0.1 to 30. Within 10 s and three full copies, the node must catch up and then keep up. No publish may
fail, and an origin's `/health` may not be 200 while it lacks a version that its peers have had for 3 s.

```sh
python -m tests.simulation origin_recovery host_recovery --seed-count 50
CONVERGENCE_SEEDS="0 1 2" pytest tests/faults/test_convergence.py    # Real processes, under load.
```

| Scenario | Passed seeds, simulated |
|---|---|
| `origin_recovery`: a slow disk or link, with an intact or empty directory. Another origin then restarts | 50 of 50 |
| `host_recovery`: a slow link | 50 of 50 |
| `relayed_host_recovery`: the same, with relays that cache about 18 updates | 50 of 50 |
| `busy_host_recovery`: a busy process on the host's only core. Its P7 check omits the last step of each thread | 50 of 50 |
| `documented_archive_limit`: an archive of the documented size | 50 of 50 |
| `damaged_payload`: a version whose delta or compressed payload was damaged in the learner, and three that follow it | 50 of 50 |

A reload of an old version yields the host's link to updates.

## Power loss

**Real power cuts were tested only with the transfer and archive of release 0.1.0**, on 16 machines. [That run](runs-of-release-0.1.md#power-cuts) lost no version.
On one machine, `python -m tests.faults.power_loss /tmp/run` kills every server and discards the unsynced writes of its ext4 disk. One run of 20 such faults and 189 versions had no violation.

## Starts of origins, and dead hosts

`benchmarks/manifest_log.py` measures notices and starts. [The journal](long-histories.md) has the method and every run.
These are medians of three starts until `/health` is 200, on one busy machine, with 30,000 versions, 1,000 revocations, 200 stored uploads and 10,000 hosts:

| | On disks | MinIO | MinIO, 20 ms away |
|---|---|---|---|
| Restart one origin | 1.3 s | 1.5 s | 2.4 s |
| Replace one origin | 3.7 s | 3.1 s | 3.9 s |
| Restart every origin after SIGTERM | 1.9 s | 2.8 s | 3.4 s |
| Continue the archive in a new cluster, `init` included | | 2.9 s | 7.5 s |

A replacement on disks also copies every stored byte, and each start with an archive URL reads every stored upload's index.
An archive that an earlier release wrote has no snapshots until origins of this one have run on it. Until then a new cluster reads one object per version.

`python benchmarks/dead_host_delay.py --interval-seconds N` kills agents under default settings, measured
on a 32-core AMD EPYC virtual machine at a load average of 8 to 97:

| Publish interval | Agents killed | Longest delay of a publish |
|---|---|---|
| 3 s | 7 | 0.53 s |
| 1 s | 3 | 4.1 s |

## The archive on disks

`python benchmarks/archive.py --size-mib 1024 --delta-count 29`, and `--size-mib 16 --delta-count 199`.
Three origins shared one virtual disk on a 32-core AMD EPYC VM whose load average was 25 to 90 from
other work. Times are seconds: the medians of three repetitions in each of two runs (replacement: one
repetition). Those of commands include a start-up of 0.3 to 0.9 s. Each delta changes 1% of the 16-bit
words.

| | 16 MiB, 199 deltas | 1 GiB, 29 deltas |
|---|---|---|
| Last chunk received until durable, sparse | 0.004, 0.005 | 0.006, 0.006 |
| The same, dense | 0.007, 0.008 | 0.008, 0.010 |
| `fetch` of a full copy | 0.70, 0.90 | 1.4, 1.7 |
| Copying those files locally | 0.01, 0.01 | 0.53, 0.54 |
| `fetch` through 4 deltas | 0.60, 0.90 | 1.5, 1.9 |
| `fetch` of the last version | 0.76, 1.9 | 2.8, 3.0 |
| An empty host that reads the last version from the origins | 0.16, 0.16 | 2.3, 3.3 |
| `audit` of one record for each version | 4.7, 6.4 | 6.2, 8.6 |
| Replacing an origin that holds 3 dense versions and those deltas | 3.7, 6.2 | 9.0, 9.2 |

At the end of a long chain, an origin rebuilds 110 to 150 MB/s for each receiver. While eight empty
hosts and a `fetch` read a 512 MiB version through 32 deltas, its anonymous memory grew by 35 MiB
(`tests/archive/test_origin_resources.py`).

## The archive on storage

`python benchmarks/object_archive.py --delta-count 10 [--archive-url URL]`: 4 ranks and 512 MiB, with
MinIO on the same 32-core VM, whose load average was 23 to 41 from other work (0.1% steal time).
Seconds, as the range of three alternating runs.

| | Origins' disks | MinIO |
|---|---|---|
| Dense `publish` | 1.5-2.1 | 0.64-0.75 |
| Sparse (1%) `publish` | 0.13-0.16 | 0.12-0.20 |
| The same, from a restarted learner | 2.5-3.8 | 1.5-2.7 |
| A late host without peers, from its start | 1.6-2.7 | 1.7-2.9 |
| `fetch` | 1.3-1.4 | 1.5-2.1 |

## 10,000 hosts

Heartbeats and lease renewals become less frequent as the fleet grows, which bounds an origin's load.
`python -m benchmarks.control_plane_scale` runs three real origins, 10,000 hosts without weights in three zones, 20,000 one-version workers,
and 400,000 sessions a minute. The sessions are divided among 128 followers: 8 real gateways, and 120 that make only a gateway's calls to the origins.
These are the ranges of three runs on one 32-core machine, without TLS. Each phase lasts 20 s, and publishes a version just after its fault:

| Phase | Busiest log loop, cores | `publish`, s | Last host's notice, s | Slowest session call, s |
|---|---|---|---|---|
| No fault | 0.46-0.47 | 0.25-0.31 | 0.42-0.60 | 0.9-1.1 |
| The planner's process is killed | 0.49-0.51 | 0.26-0.51 | 0.99-1.28 | 1.5-1.8 |
| Its origin is killed | 0.42-0.43 | 0.23-0.34 | 1.00-1.16 | 1.7-1.8 |
| That origin starts again | 0.59-0.62 | 0.28-0.34 | 0.96-1.02 | 1.4-1.5 |
| 400 hosts are killed | 0.41-0.42 | 0.31-0.38 | 0.47-0.56 | 0.9-1.3 |

No lease lapsed and no session failed. The planner that hosts follow used 0.8 cores, the others 0.35, and each real gateway 0.35-0.45.

## Affinity

A session's turns, and prompts that share at least their first 1 KiB or 256 token IDs, return to the same worker, whose prefix cache then saves their prefill.
A gateway chooses another if that worker is gone, lacks the version, or runs more than 1.25 times the requests of a lightly loaded one, plus 4. A new request also
prefers a newer version. Gateways share no state, so use sessions if there are several.

`python benchmarks/affinity.py [--gateway-count 4]` runs 256 concurrent conversations on 16 workers, with Zipf-distributed tasks and log-normal lengths. Routing and load
are measured; the caches, of 200,000 tokens each, are simulated. Ranges of three runs:

| Routing | Prompt tokens cached: 1 gateway | 4 gateways | Busiest worker over the mean: median; worst |
|---|---|---|---|
| By load alone | 49-54% | 48-54% | 1.28-1.31; 1.56 |
| By prefix | 86-88% | 75-78% | 1.25-1.31; 1.44 |
| By session | 86-87% | 81-83% | 1.19-1.25; 1.38 |
| Limit: one shared cache | 89-90% | 89-90% | |

## A gateway's capacity

Run one gateway per machine. It uses about 30 KiB per stream, and starts one process per 250 workers or 2,000 requests in flight: at most 8, one per
core of its CPU quota, and within half of the available memory. They stay until it stops. `--process-count` fixes the number. The processes share the port,
affinity, load, limits and metrics, and signals go to the first. If another exits, its connections close and it is replaced. Each keeps links to up to 2,048 workers of its zone,
and takes about 100 MiB with that many. It dials any other worker when a request goes there, and closes that link after 60 idle seconds.
In a larger fleet, a new request prefers a linked worker that is at most 1.25 times as busy.

When a host hangs or is cut off, the slowest 1% of streams stall for 1.9-2.2 s, on saturated hosts too (`python -m benchmarks.host_stall [--saturate]`: 12 faults, 300-600 streams, a Xeon virtual machine).
Add the next worker's prefill, and the time between a stream's events, which grows with the gateway's load to at most 2 s.

When 8,000 streams open at once on 2,000 workers, the slowest first token takes 0.7-1.8 s on eight cores that other jobs also use, in seven of eight bursts of
`python benchmarks/gateway_burst.py`. The other took 5.0 s, while the machine had no idle time. The next figures are for one process per gateway, measured with
`python benchmarks/gateway_capacity.py ARGUMENTS` on loopback, with every output verified. Each is the range of three runs on a 32-core
AMD EPYC virtual machine that other jobs kept at a load average of 30 to 90, so they are lower bounds.

| Workload, one gateway and 4 workers unless stated | Arguments | Result | Gateway CPU |
|---|---|---|---|
| 256 short requests in flight | | 2,200-2,400 requests/s | 280-300 µs per request |
| The same, streamed | `--stream` | 2,200-3,300 requests/s | 270-310 µs per request |
| Long outputs | `--median-tokens 4000 --concurrency 32` | 1.0-1.1 million tokens/s | 0.4 µs per token |
| 10,000 streams of 20 tokens/s | `--stream --concurrency 10000 --step-interval-seconds 0.05 --median-tokens 200 --warmup-seconds 10` | 172,000-186,000 tokens/s, 310 MiB | 4.7-4.9 µs per token |
| One 16-token request at a time, 1 worker | `--concurrency 1 --sigma 0 --worker-count 1` | Median 1.3-2.7 ms; 0.5-0.8 ms with `--direct` | |
| 2,000 workers | `--worker-count 2000 --host-count 10 --concurrency 1000 --warmup-seconds 8` | 680-3,400 requests/s, 115 MiB | 270-940 µs per request |
| 2,000 workers, 4 gateways | `--worker-count 2000 --host-count 16 --gateway-count 4 --client-count 4 --concurrency 12000 --step-interval-seconds 0.2 --median-tokens 8 --warmup-seconds 20` | 117,000-243,000 requests a minute | 1.7-2.3 cores in total |
| The same on an idle machine, one run | | 330,000 requests a minute | 3.5 cores in total |

## Long runs

The soak benchmark runs a local cluster under load, recomputes every token, and samples every
process. It exits with status 1 after a violation, a failed publish or resource growth.

```sh
python -m benchmarks.soak quick /tmp/soak-quick      # About 9 minutes.
python -m benchmarks.soak cadence /tmp/soak-cadence  # About 32 minutes.
```

| `quick`, measured once on 32 shared cores at a load average of 55 to 80 | |
|---|---|
| Load | 8 hosts, 1,000 versions of 4 MiB, 0.4 s apart plus the publish |
| Finished outputs, all verified | 55,496 |
| Aborted gateway requests | 0 |
| Descriptors, threads of agents and origins, host slots | Flat |
| Origin directory | 130 MiB, with an archive limit of 128 MiB |
| Private MiB of an agent, first and last fifth | 35.1, 35.8 (peak 39) |
| Of an origin | 37.7, 39.0 (peak 53) |
| Of the publisher's process | 31.9, 32.2 (peak 36) |

One run of `cadence`, at a load average of up to 90, verified 113,860 outputs. An agent's private memory rose from 35.6 to 37.8 MiB,
and the publisher's from 182 to 192 MiB after its first fifth, which is close to the tolerance.

A compressed update adds up to 96 MiB or an eighth of the model to an agent, which is freed 5 to 15 s
after the last transfer. Two things grow by design:

- Consecutive sparse updates add their deltas to an agent's cache, up to 201 updates and to the larger of
  96 MiB and an eighth of the model. Once no resident version precedes a dense update, an idle agent frees the deltas before it.
- An agent's history keeps the same deltas for `max_pin_seconds`, up to `--history-bytes`.
- An origin keeps the last 32 log entries in memory, and the two IDs of each older one: 9.5 MiB for
  100,000 versions, which is 104 days at 90 s. It reads older entries from disk.

The [journal](soak.md) explains the servers' allocator settings.

## Start-up times

`python -m benchmarks.startup` times the imports, the commands and each server's restart, against 3
origins and 4 hosts that serve 256 MiB.

An agent verifies its stored versions at its start. An origin reads only each pack's summary, but
verifies its whole log: about 1.1 s of CPU per 100,000 entries with 1 KB of metadata.

## The deployment examples

Each uses TLS, so learners need `WEIGHTCAST_TLS_CA_FILE`, and HTTP clients must trust that file.

| Example | What was run, with three origins |
|---|---|
| systemd | systemd 252 on six machines in namespaces: under load, a restart of every server, and SIGKILL for all but the gateways |
| Slurm | Slurm 22.05 on five such machines: a requeue on other nodes, `--signal`, preemption with a grace time, and `scancel`. Without GPUs or its cgroup plugins, and with a local directory in place of NFS or Lustre |
| Kubernetes | `kubectl apply --validate=strict` and Prometheus's discovery, on a 1.34 API server without nodes. A test runs the stand-in containers' command lines with their variables, and parses those for vLLM. **No image was built and no pod was run** |

## Resources at 140 GB

S is the size of a version, H a host's part of it, R a rank's part, and T the time between publishes. The last column is the highest value in
[a 140 GB run](real-size-run.md#the-first-run-in-full) without an undo log, where H and R are 8.75 GB and the archive is on S3. Memory was read after six versions.

| Resource | Need | Measured |
|---|---|---|
| Host tmpfs | H x `--max-resident-versions`, whatever the number of workers | 26.3 GB |
| Agent memory | 256 MiB, plus cached payloads: up to H / 8 or 96 MiB, whichever is more; plus the history: 0.7% of H for each update of 1% within `max_pin_seconds`, up to H / 3 and as far as the memory limit permits | 1.5 GB |
| Host network | H in, and up to about H out, per dense update | 6.3 GB compressed, on average; 61 MB for a sparse update |
| Rank memory | R, or 2 R if ranks exchange shards, plus buffers | 11.6 GB beside the tensors, torch included |
| Rank network | R per dense update; with an archive URL, another R for each zone | 6.3 GB to the store and 6.7 GB to hosts, on average |
| Origin memory | No copy of a version | 88 MB |
| Origin CPU | Beyond about 200 hosts, two cores besides those for payloads: one for the log, and one for the planner's process | At 10,000 hosts |
| Archive, dense updates | S x (5 + `max_pin_seconds` / T) | 101 GB per version |
| Archive, sparse updates | 3 S, plus 64 deltas | 0.97 GB per delta |

Without an archive URL, each origin stores the whole archive. It receives S and writes it before the commit, sends about
(origins - 1 + zones) / origins x S whatever the fleet's size, and needs buffers for that. For 140 GB within 30 s,
that is a calculated 4.7 GB/s of disk and 38 Gbit/s. A link between zones carries about S per dense update for each further zone.
If that link is the bottleneck, a zone of hundreds of hosts [takes more](control-plane-scale.md#large-zones): in a simulation 1.3-1.6 S with 500 hosts, and 1.6-2.5 S with 3,000.

Unless `--archive-limit-bytes` is set, the archive grows until it is as large as the remaining free
space. Space beyond the need keeps older versions for audits (archive.md).
A sparse update sends only its delta over each link. Give agents and gateways a `--zone` wherever the links
between groups of hosts are slower than those inside.
A gateway's capacity is in http-api.md. Servers raise their descriptor limit
to the hard limit: an origin needs one per host in each of its two processes, and a gateway one per linked worker and per client.

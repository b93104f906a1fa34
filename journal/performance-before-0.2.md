# Runs that the performance pages reported before release 0.2.0

These were measured on commits up to `8597d289`, which "the present code" means below.

An update's time runs from the `publish` call until the slowest worker has generated a token on the
version, with the durable commit and verification. A sparse update changes 1% of the weights. Figures
are `median (range)`. [benchmarking.md](../docs/benchmarking.md) has the method. Unless stated, they are from code with protocol version 4,
which did not yet prove every payload before the commit. **Those also lack the hosts' BLAKE3 check of rebuilt chunks,** which costs
an agent 0.15-0.3 CPU-seconds per GiB of a sparse or compressed update.

## One machine

A 32-core AMD EPYC virtual machine runs 3 origins, the learner and the hosts, with default settings.

```sh
sudo python benchmarks/targets.py CASE --version-count 2
```

### Update time

| Update | Case | Time | Compared with |
|---|---|---|---|
| Sparse 256 MiB, 32 hosts at 1 Gbit/s | `namespaces` | 0.41 s (0.40-0.46) | One uncompressed copy over a link: 2.15 s |
| Dense bf16, likewise | `namespaces` | 2.21 s (2.09-3.52) | The same |
| Incompressible, likewise | `namespaces` | 2.54 s (2.50-3.08) | The same |
| Sparse 2 GiB, one host | `sparse-latency` | 0.99 s (0.88-1.04) | One single-threaded memcpy: 0.13 s (0.12-0.18) |
| Sparse 1 GiB, one host, 16 cores | `peer-codec` | 0.59 s (0.47-0.75) | ModelExpress's codec alone, without network, disk or commit: 0.33 s |
| Dense 1 GiB, 8 hosts at 10 Gbit/s | `fast-links` | 1.61 s (1.39-1.65) | The best Gloo chain, with 1 MiB buckets: 1.10 s (1.09-1.14) |

The first and the last row are from the present transfer, in one run of five and of four updates, without AVX-512. The second and third are from protocol version 5, and summarize the medians of nine runs of two updates. Other tenants competed for the
processor during the slowest runs. The fourth is from protocol version 8, and three such runs, also beside other tenants. The fifth is from the present code, without AVX-512, and summarizes the medians of three runs of four updates.

On 10 Gbit/s links, a Gloo chain is 1.5 times as fast as weightcast, whose hosts finish with the commit. Gloo verifies nothing,
stores nothing durably, and stops when any host fails.

### The learner

```sh
taskset -c 0-15 python benchmarks/sparse_update.py --model-mib 8300 --host-cores 0-7 --version-count 4
```

For a sparse update of 8.7 GB, the learner and three origins share eight cores without AVX-512, and one host has eight others. One memcpy of the model takes 0.45-0.6 s.

| Code | Runs | Token | `publish_async` blocks | Learner's CPU time per GB |
|---|---|---|---|---|
| Present | 1 | 2.46 s (2.42-2.59) | 0.63 s (0.54-0.91) | 1.39 s |
| 4932f74 | 2 | 3.22 and 3.30 s | 0.84 and 0.94 s | |

On a Xeon with AVX-512, 4.3 GB took 1.76, 1.24 and 1.15 s in three runs, and alternating runs of 4932f74 took 1.56, 1.78 and 1.17 s. **That shows no clear gain.**

The learner's CPU time is the limit, and most of it is BLAKE3, [computed twice](guide-details-of-0.2.md#proofs). `trust_hosts=True` saved about 0.2 s in
[one run](linear-proof.md#blocking-or-latency).

`python benchmarks/publish_cases.py --cores 0 1 2 3 4 5 6 7` times `publish` of 1 GiB on the same machine, without a host. Medians of three, in one run:

| Update | bf16, 0.05% | 1% | 5% | 20% | fp8, 1% | 100,000 tensors, 1% |
|---|---|---|---|---|---|---|
| Commit | 0.25 s | 0.27 s | 0.25 s | 0.43 s | 0.23 s | 0.46 s |
| CPU time per GB | 1.1 s | 1.0 s | 1.4 s | 2.8 s | 1.3 s | 1.4 s |

fp32 in which every value changes is sent raw, for 0.9 s of CPU time per GB. It committed after 3 to 7 s, with three origins on one disk.

### One host's rate

```sh
TMPDIR=/dev/shm python benchmarks/update_cost.py --agent-count 1 --host-core-count 8 --pause-hosts --model-mib SIZE --update KIND
```

The host is stopped until the commit, and then downloads on loopback with eight cores. Every byte gets BLAKE3. Each row is one run of three updates on a virtual machine.

| Update | Processor | Time | The agent's CPU seconds per GB |
|---|---|---|---|
| Sparse 8.7 GB | AMD EPYC, AVX2 | 0.70 s (0.68-0.81) | 0.51 (0.45-0.56) |
| Sparse 4.3 GB | Intel Xeon, AVX-512 | 0.36 s (0.32-0.38) | 0.54 (0.48-0.61) |
| Incompressible 1.07 GB, from three origins | Intel Xeon, AVX-512 | 0.18 s (0.17-0.21) | 0.68 (0.60-0.83) |

On one core of that Xeon, patching and hashing take 0.31, 0.35, 0.51 and 1.0 CPU seconds per GB if 0.05%, 1%, 5% and 20% of the values change.

**With TLS, one process moves at most about 1.6 GB/s on three streams, and 1.2 on eight,** in both directions together (`benchmarks/tls_limit.py` measures the library alone).
Python's `ssl` handles one 16 KiB record per call. A network that encrypts for you [avoids that limit](../docs/deployment.md#tls).

### Memory of an origin

Case `origin-memory` with `--model-mib 1024`, one run: a peak of 45 MiB besides the page cache. That run had no direct
writes, whose buffers add up to 64 MiB.

### Inference that saturates every core

`python benchmarks/consecutive_updates.py --counts 2 1 4 1`: 256 MiB, 8 one-core hosts at 1 Gbit/s, 8 updates in random order from
the first after start-up, in each of three runs on a quiet 32-core AMD EPYC virtual machine, with protocol version 8. Times are the median and the maximum. Throughput
is the median and the minimum of each update's worst second, over the higher of the baselines before and after the run. One output in 100 is audited.

| Update | Count | Time | Throughput | Steal time at the minimum | Control at the minimum |
|---|---|---|---|---|---|
| Sparse | 12 | 7.9, 19.4 s | 94, 85.5% | 0.6% | 89% |
| Uneven | 3 | 11.3, 14.3 s | 94, 92.2% | 0.0% | 95% |
| Dense bf16 | 6 | 18.7, 19.2 s | 92, **83.2%** | 0.5% | 91% |
| Incompressible | 3 | 16.8, 18.1 s | 94, 89.6% | 0.1% | 95% |

A larger share of the core halves a sparse update's time, but [missed P7 in 5 of 60 updates](pacing.md#sparse-updates-on-saturated-hosts).

**In the earlier runs, one of the 24 missed the 85% of [P7](../docs/guarantees.md).** The three runs' minima were 83.2, 89.2 and 91.6%. The present code has no result for the default mix of 60 updates:
[three such runs](pacing.md#runs-of-protocol-version-8) were stopped after 15 minutes.
P7's margin is smaller than the machine's own variation: [one second without any publish](pacing.md#before-and-after-the-smaller-allocation-steps) had 85.4%.
An update that allocates a slot on a virtual machine's unused pages costs most; agents then took up to 10.3% of a second.

**Updates miss it while other tenants take CPU time.** The worst figure is 68%, from [a run of earlier code](pacing.md#what-is-left) in which 25 of 60 missed.

### Engines that hold one version

`python benchmarks/version_allocation.py SCENARIO...` runs stand-in workers with 20 requests each, capped at 26, and publishes 4 sparse versions 90 s apart.
Request lengths are log-normal, with a median of 30 s and a maximum of 630 s. Each token of a prompt or a hand-off stops its
whole engine for 0.2% of a step, as at 20,000 prefill tokens a second and 25 ms a step. A step takes the same time at any batch size.
The table has three runs, each with these six scenarios at once on an otherwise idle 32-core AMD EPYC virtual machine.

| Scenario | Workers | Load | Mean throughput | Worst second of each run | Longest stall |
|---|---|---|---|---|---|
| `control`: no publish | 64 | | 100% | 99%, 99%, 99% | 0.9 s |
| `load-0.1` | 64 | 0.1 s | 98% | 94%, 94%, 94% | 6 s |
| `load-1.8` | 64 | 1.8 s | 98% | 94%, 93%, 94% | 7 s |
| `load-10` | 64 | 10 s | 97% | 93%, 93%, 94% in three publishes | 6 s |
| `workers-16` | 16 | 1.8 s | 98% | 87%, 85%, 86% | 9 s |
| `requests-64`: 64 requests each, capped at 84 | 64 | 1.8 s | 93% | 86%, 87%, 86% in three publishes | 21 s |

**The fourth publish of those two missed its target.** It had 65-73% and 53-71% while the other scenarios' audits ran, and 89% and 80% in one later run without them, on a busy machine.

No request aborted, every output passed the audit, and no new request got an older version later than 25.1 s after a publish. After 30 s, 47 to 54 of 64 workers were
still on old versions, 5 to 11 more than their requests needed: those were handing off or loading. [Faster moves cost the worst second](allocator.md#late-workers).

**Small fleets with a tight cap miss 85% in longer runs,** because each old version occupies a whole worker. `workers-16 --version-count 8` fell to 81, 72 and 80% at the last three publishes (one run, on a busy machine).
[A cap of 1.6 times the mean](../docs/retention.md#sizing) gives 84-87% (simulated).

### Patching an engine's memory

`engine_update.py --device cpu --size-gb 2`, with `OMP_NUM_THREADS=8 OMP_WAIT_POLICY=PASSIVE`: 1.93 GB of bf16 of which 1% changes, five updates, 16 cores of a 32-vCPU Xeon
virtual machine at a load average of 66. The peers' methods are reimplemented in torch, and none of them reads its result. No GPU figure exists.

| Part | Wall time, ms | CPU time, ms per GB |
|---|---|---|
| Staging, while the engine serves | 220 (188-336) | 269 (236-324) |
| The pause: write and verify | 78 (50-93) | 185 (165-290) |
| Of that, one read | 40 (33-51) | 122 (116-148) |
| The pause of a whole copy | 124 (104-215) | |
| Of a scatter with an incremental sum, as in prime-rl | 310 (219-418) | |
| Of a copy through a NaN mask, as in verl | 1,398 (1,134-1,927) | |

### Old versions

| Command | Result |
|---|---|
| `version_history.py rebuild --model-mib 8344`, with eight idle `--host-cores` | A host rebuilds 8.75 GB from seven sparse versions back in 1.26 s (1.08-1.31), without the archive |
| `version_history.py memory` | With ten sparse versions of 256 MiB in use on engines that copy their weights, the agent holds 2.09 copies (2.08-2.11) |
| `version_allocation.py span-2-hosts`: a publish every 4 s, and trajectories that span up to 40 versions on two hosts | No abort in three runs. But about 15 versions take turns in four slots: throughput is 32-40% of steady state, and requests stall for up to 25 s |

## 64 machines

64 two-core hosts, 3 two-core origins and an 8-core learner, all AMD EPYC virtual machines that are
connected by tunnels. The model has 256 MiB and a step takes 20 ms. One run has five updates of each kind.

```sh
benchmarks/start_machine.sh ROLE NAME DATA_DIRECTORY LOG_DIRECTORY   # On each machine.
weightcast bench --gateways GATEWAY --workers @workers.txt --update dense --update sparse \
    --version-count 5 --publish-interval-seconds 5 --concurrency-per-worker 8 --max-tokens 150
python benchmarks/peers.py --hosts @hosts.txt --rank N               # On each machine.
```

| Method | Time | Worst 1 s of throughput |
|---|---|---|
| weightcast, sparse | 0.32 s (0.31-0.45) | 98.7-99.7% |
| weightcast, dense bf16 | 2.77 s (2.62-2.80) | 93.2-96.0% |
| libtorrent, the faster of two configurations, three rounds | 3.38 s (3.29-3.65) | |

libtorrent's time is the transfer alone, on idle hosts. The upload to the two-core origins limits a
dense update: the commit takes 2.4-2.7 s, and the last host follows within 0.4 s. The audit verified
22,272 outputs and found no mismatch.

## Adapters

Measured with `benchmarks/adapters.py` and the stand-in engine, on one idle 32-core Xeon.

| Case | Result |
|---|---|
| 20 MiB to a verified token on 32 hosts at 1 Gbit/s; medians of three runs | 0.25-0.27 s, or 1.5-1.6 times the link's time |
| 100 such adapters, each published every 30 s, with 100 Zipf-distributed requests a second; one run | No failed request. An origin takes 0.56-0.60 cores, with a policy that is published every second. That policy's update takes 83 ms instead of 65 |

## Metadata of large versions

Metadata grows with the size, for each version. These are CPU times of `benchmarks/manifest_log.py --version-tib N`, which has no content. No version of these sizes has been published.

| Size | Chunk table, in each process that holds the version | Index, of which an origin with an archive URL caches up to 96 | Digest | Digests of 256 partitions | An origin loads the index |
|---|---|---|---|---|---|
| 1 TiB | 5 MiB | 8 MiB | 0.07 s | 0.2 s | 0.3 s |
| 4 TiB | 20 MiB | 32 MiB | 0.3 s | 0.7 s | 0.9 s |
| 16 TiB | 80 MiB | 129 MiB | 1.0 s | 2.6 s | 4.3 s |

## 140 GB, measured

Sixteen ranks publish 140 GB of distinct bf16 values to two replicas of 16 hosts, nine versions in all, 90 s apart. Ranks and hosts have eight cores
and 32 GiB each. The archive is SeaweedFS on 40 two-core machines, without replication, and the three origins have two cores. All are AMD EPYC virtual
machines connected by tunnels, with a round trip of 2 ms. Everything but the storage uses TLS. The load is about 200 stand-in requests of up to 150 s, at 20 steps a second, some in sessions.

```sh
AGENT_ARGUMENTS='--partition I/16 --replica NAME' benchmarks/start_machine.sh host NAME SLOTS LOGS --step-interval-seconds 0.05
PYTHONPATH=. python benchmarks/large_model/driver.py --listen DRIVER:6000 --gateways GATEWAYS --workers WORKERS --size-gb 140 --rank-count 16 \
    --partition-count 16 --max-tokens 3000 --updates sparse,sparse,sparse:4,sparse,sparse:4,sparse,dense,dense --output-directory RUN
python benchmarks/large_model/rank.py DRIVER:6000 RANK   # On each of the learner's machines.
python -m tests.faults check RUN --skip-tokens --fault-file FAULTS
```

Seconds from the start of `publish_async`, in one run. **The machines were contended:** in each update, the slowest rank lost 27-56% of its CPU time to other tenants.
The last row has the same bytes per machine, on machines that lost at most 2%.

| Update | Payload | Learner blocked | Slowest replica's token | Worst 1 s of throughput |
|---|---|---|---|---|
| 1% changed; four | 0.97 GB | 2.2-3.4 | 6.0-9.8 | 93-94% without a fault |
| 4% changed; two | 2.9 GB | 4.2-5.4 | 8.8-9.7 | 94% without a fault |
| Dense | 105 GB | 2.8 | 92 | **83%** |
| Dense, with a host killed halfway and restarted empty | 101 GB | 1.8 | 66; its own replica 105 | 43% |
| The first version, with every allocation | 96 GB | 10 | 143 | No load |
| 1% of 17.5 GB, two ranks and two hosts; ten | 0.12 GB | 0.7-1.2 | 2.6-3.4; 2.0-2.6 with `trust_hosts` | Not measured |

With plain TCP, the links carry a dense update in 31 s between median machines, and in 92 s from the slowest rank.

The ranks recomputed all 2,928,745 tokens from their own tensors, and none differed. No request was aborted, although the only holder of an old version was killed too.
The history checker found one broken promise: the first version was served 65 s after its commit, against P4's 30 s.

### Limits at 140 GB

- **Losing one of two replicas costs throughput.** The other then holds too few versions, and they take turns. In this run throughput fell to 30% and a stream stalled for 137 s,
  partly from two faults whose fixes have run only at a smaller size.
- **A reload from the archive takes minutes.** It is needed for a version from before a dense update that no host still has. Three two-core origins
  send about 25 MB/s to each host of a replica, which extrapolates to six minutes. Its requests wait, within `max_pin_seconds`.
- **A dense update can miss P7** when a replica's steps share the hosts' links with the transfer, as the stand-in's do. The last host finished 26 s after the commit, close to P4's 30 s.
- A publish waits for its slowest rank, and threads that share a GIL suffer more from steal time than plain computation does.

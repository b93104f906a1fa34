# How activation time and throughput are measured

## Problem

A sparse update should activate in about 0.15 s, so the measurement needs an error near 10 ms. It
must work for 2,000 workers from one driver, without trusting their clocks, and must not itself be a
load on the fleet. It must also be unable to report a version as active when the weights are wrong.

All figures here are measured on one 32-core virtual machine that other jobs kept at a load average
of 30 to 75. They rank options; they are not results.

## Detecting the first step

| Option | Outcome |
|---|---|
| Poll each worker | Rejected without a run: 10 ms resolution on 2,000 workers is 200,000 requests a second |
| Use the first output of the load that carries the version | Rejected without a run: it depends on routing and on when a request happens to start |
| Read each worker's own timestamp | Needs a clock offset, and proves nothing about the weights. Kept as a cross-check (`reported_activation_seconds`) |
| A one-token request that the worker holds until it admits the version | **Chosen.** No traffic until the event, one clock, and the token can be verified |

The learner recomputes each probe's token from its own array, with a second implementation of the
engine's first step. A fault in the archive or the engine therefore cannot verify itself.

Timestamping matters at scale. Eight mock processes answered 2,000 held requests within 9-34 ms;
the table has the lateness of the driver's last timestamp, four runs each, alternating.

| Client | Lateness |
|---|---|
| aiohttp, timestamp when the headers are parsed | 129, 243, 371, 440 ms |
| **asyncio protocol, timestamp at the first byte, parse afterwards** | 6, 10, 11, 14 ms |

On 32 namespaces, the probes and the workers' own timestamps agreed within 2 ms on four versions.

## Throughput

Counting tokens at the client would need streaming, and would measure the gateway's batching.
Workers sample their step counter every 0.1 s instead, and the driver reads the samples after the
updates. Each worker's clock offset comes from its shortest round trip. A closed loop is the default
because it is steady after a second or two; an open loop with heavy-tailed lengths needs a warm-up as
long as its longest request. The baseline's own worst window is printed as the noise floor: it was
91.5-100% of the mean here, so a 95% target cannot be judged on a busy machine.

## "Halfway"

The first version signalled the victims after half of the previous update's activation time. That was
a wrong guess: when the origins' shared disk is the bottleneck, relays can finish long before the
commit, and the fault then hits an idle agent. The driver now polls only the victims' download
counters and prints the share at which each was hit (50% on 256 MiB). On a 2 MiB model the transfer
is shorter than a poll, and the output says 100%.

## Cleaning up

`PR_SET_PDEATHSIG` fires when the parent *thread* exits, and removes no files. Instead a small reaper
process leads the cluster's process group and waits for end of file on a pipe. It then kills the group
and removes the directories and namespaces, so SIGKILL on the launcher leaves nothing either.

## Tuning the peers

libtorrent 2.1, 256 MiB, 16 namespaces at 1 Gbit/s (link bound 2.15 s), two runs each:

| Setting | Seconds |
|---|---|
| 4 dialed peers, 256 KiB pieces | 5.6, 5.8 |
| 1 MiB pieces | 5.9, 5.9 |
| 8 peers, every host dials the seed; only one does | 5.8, 6.8; 6.5, 7.3 |
| Request queue of 32; of 16 | 5.2, 5.3; 6.1, 5.5 |
| 2 peers | 5.0, 5.0 |
| 2 peers with 4 MiB pieces; 64 KiB pieces; small send buffers; no suggestions | 7.1, 7.6; 6.6, 5.0; 5.2, 5.7; 5.5, 4.6 |
| Connected and file touched beforehand: 12 peers; 4; 2 | 6.8, 6.4; 6.0, 6.5; 6.1, 6.2 |
| The same, as a chain | **4.4, 4.5** |

The differences between swarm settings are within the noise. CPU contention is not the cause of the
gap: at 200 Mbit/s the same topologies took 2.1-2.9 times the bound, while a single receiver took 1.01
times. Connecting beforehand gained nothing measurable, but it stays because it is fairer. Both the
swarm and the chain run by default.

Gloo, 128 MiB, 8 namespaces at 1 Gbit/s (link bound 1.07 s), two runs each:

| Algorithm | Bucket | Seconds |
|---|---|---|
| `broadcast` | whole tensor; 4 MiB; 256 KiB | 7.4, 7.5; 4.5, 4.5; 4.3, 4.3 |
| `scatter`, then `all_gather` | whole tensor; 32 MiB; 4 MiB | 2.1, 2.1; 1.9, 2.0; 2.0, 2.0 |
| Chain of `isend` and `irecv` | 4 MiB; 1 MiB; 256 KiB | 1.3, 1.3; 1.2, 1.2; **1.2, 1.1** |

Comparing with `broadcast` alone would flatter us: a ten-line chain on the same library is within 10%
of the bound on equal links. It is in the default comparison. Its slowest link sets its pace, and one
lost host stops it.

## Update policies

8 namespaces at 1 Gbit/s, dense 256 MiB every 15 s, paced inference, requests of up to 10 s, one run:

| Policy | Mean throughput | Worst 1 s |
|---|---|---|
| weightcast | 98.9% | 81% (the machine was overloaded) |
| Drain, then swap | 60.8% | 22% |
| Pause the fleet | 76.2% | 0% |

Both baselines are imposed on the real cluster from outside, and get its transfer speed for free.

## Data that does not suit the codec

A model of bf16 tensors with evenly scattered changes is the delta codec's best case. Two layouts were
added; the bytes of the `bf16` layout are unchanged, so its figures compare with those of `bffed30`.

- `mixed`: an fp32 master copy changes in every element at each step, by as much as changes
  `--changed-fraction` of the values after rounding to bf16. Changing 1% of its elements would have
  been the same best case again. These changes are modelled, not taken from a training run.
- `moe`: 5,000 tensors test the cost per tensor, and each step leaves other experts untouched.

## The peer codec

ModelExpress's functions are called as its trainer and receiver call them. Its trainer gives each
thread a bucket of 512 MiB, which would use 2 of 16 cores at 1 GiB, so each tensor is a task instead.
The model's largest tensor still limits that, and the snapshot costs page faults, so a second method
splits the tensors and omits the snapshot. It bounds what tuning could gain.

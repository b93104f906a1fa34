# Pacing

## Problem

A transfer competes with inference for a host's cores, and P7 permits a loss of 15% in any second.

## Design

Threads use the spare CPU time or, if that is too little, the even rate that ends the update at one deadline
([architecture](../docs/architecture.md#pacing)). Loss times duration is about constant, so an even rate has the lowest peak.

- **Each thread is charged its own previous step.** Threads then resume one by one, and there is no deficit to forgive.
- **The publish interval counts only once commits overtake a host.** With a learner that waits for the fleet, a short sparse
  update would otherwise give the next dense one a short deadline.
- **Other processes keep 1.5 times their use,** unless [the workers report less](pacing-signal.md). Steal time and constant counters are not load, and a host without workers is not paced.
- **Slots are allocated in steps,** by the download or from unused budget. At 8.7 GB, version 3 had waited 36 s for a slot. Now, on two
  eight-core hosts of one machine with 2-29% steal time, versions 2 to 5 took 2.8, 4.7, 4.6 and 4.2 s, of which 1.4-2.3 s was the commit.

| Tried | Result | Change |
|---|---|---|
| A minimum of 2%, charged by thread time alone | 12 updates, the lowest 88%. Dense ones lost about 10% in their first seconds and 3% later, probably because a send only fills a buffer | Senders are charged 0.5 ms per MiB, and the minimum is 3%. The first second is still the worst in about half of the dense updates, so the gain is unproven |
| The deadline at the commit that brings a host to the lag limit | 1-2% of requests refused at one version a second, and skipped versions | Half an interval earlier: none refused |
| The rate recomputed only every 0.2 s | The first rate is the spare one, so a nearer deadline was missed by up to 0.2 s. A simulated busy host with a version every 0.22 s began to refuse 54 times in 16 runs, and in one other run it never stopped | Recomputed after a quarter of the remaining time: 14 times, counting each run's first catch-up |
| Rebuild threads started by a stream, at its niceness | Beside one busy process, 0 of 586 requests admitted | Started with the agent: 626 of 626. Starting them from the event loop made rebuilding depend on that loop |
| Streams always at niceness 0 | Paced inference fell to 84-88% in the worst second, against 96% at niceness 10 (2-14% steal time) | Niceness 0 only after the deadline. Without that, a simulated busy host never caught up with dense updates |
| A simulated update of 7% of a core, with allocation steps of 60 ms | The estimated rate overshot to 11%, and one window had 15.1% | None. The schedule `even_rate` enforces 5%, and the documented limit is 4% |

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

## The fixed share, which missed P7 too

One bucket held the agent's whole CPU time, at 5% of the cores, with exceptions for urgent updates. Measured on 8 saturated one-core hosts at 1 Gbit/s, with 256 MiB.

| Variant | Result | Change |
|---|---|---|
| Only receivers pause | Worst second 71-78%: a host that had the chunks sent them at full speed | Senders pause too |
| The agent's own CPU time always counted as available | Its rate fed back into its allowance | It counts only in proportion to the idle time |
| The 22 s schedule also ran while a new slot was allocated | One worst second of 57.5%: the host was behind before its first chunk | Allocation gets half of the time |
| The second and third slots were allocated, paced, after versions 1 and 2 | On fresh memory that outlasted its half; the rest ran unpaced, at 80% | An agent allocates three slots at its start |
| The rate was 80% of idle plus own time | A few idle percent, which waiting inference always leaves, could raise the agent's share to 16% | A fifth of the host must stay idle |
| A share of 7% | 7 of 18 updates below 85%; dense in 5.9 s | 5%: 1 of 18; dense in 9.0 s |

P7 was not kept in every update ([data-path-results.md](data-path-results.md)). On a noisy machine the workers
ran 92-93% of each second of a dense update, against 97-98% outside one, while their token rate fell to 70-84% in the
worst second. The rest of the loss is not in CPU time: cache and memory contention, sibling hyperthreads and the machine's
noise are the candidates, and we have not separated them. The first second of a transfer was the costliest, at about 10%
for the agent with a share of 7%, because debt beyond half a second was forgiven. A controller on the workers' own step rate
would see all of these, but not on external servers.

Two of our steps were mistakes. We took the idle-time feedback and the slot allocation for the causes of the misses, but with
both changed, 7 of 18 updates failed where 6 had. And after `--only-updates` failed at 56%, we delayed its first update by 8 s and
dropped the start from its baseline. It still failed, at 70-84%. That edit is reverted, because it hid a real cost: the unpaced
allocation halved a saturated host's throughput for about 5 s.

## The first measurements of the even rate

Three runs of 60 updates; the first preceded only the change to the streams' priority.

| Run | Steal time in the worst seconds | Slowest | Lowest; below 85%, by the first baseline | Last baseline | The same by the last baseline |
|---|---|---|---|---|---|
| 1 | 0-33% | 22.6 s | 53%; 8, each with over 9% steal time | 132% | Undecided |
| 2 | 0-0.4% | 19.6 s | 89.6%; 0 | 108.6% | 82.5%; 4 |
| 3 | 0-0.1% | 19.6 s | 88.9%; 0 | 109.9% | 80.9%; 6, and 2 at 85.0% |

An earlier run of 12 updates, in which the control varied from 83% to 126%, had 6 below 85% without steal time, and 2 undecided.

We first took runs 2 and 3 for passes. But once `bench` stopped waiting for slot allocation, that allocation ran in its baseline and lowered it.
In run 2 the control rose too, by 15%; in run 3 it did not. So the script now judges by the higher baseline, and P7 is still missed.
An update costs 2-9% on average. The low seconds are often an update's first, when the learner encodes on the same machine, and the control dips
by up to 6% in some of them. The second update took 19.6 s in both runs, probably because it had to allocate the third slot.

## Accounting for the worst second

Every 50 ms we sampled the workers' and agents' CPU clocks and page faults, and the cores' idle, softirq and steal time.

**The required rate overshot.** It divided all CPU time so far by the verified share. But the first tenth of a dense update costs a quarter
of its CPU time, so most hosts asked for 7-11% of a core in seconds 1 to 3 of updates that need 3.5%. The table replays 22 recorded
curves of cost against progress, and a uniform cost of 1 s, against a deadline of 20 s (simulated).

| Estimate | Median peak, recorded | Peak, uniform |
|---|---|---|
| Total cost over the verified share | 7.8% | 5.1% |
| The same, with 0.15 added to the share | 4.4% | 10.1%, at the deadline |
| The second half of the progress, counted as at least 0.2 at the start (chosen) | 5.1% | 6.0% |

A host that relays late still ends in a burst: 17% on the worst curve, and 13% with a margin of 2 s before the deadline. The minimum share
delayed an update that needs the whole core by 7 s, so it is limited to 64 MiB. On real hosts, the agent's threads now average 2.2-2.7% from 1 to 2 s after the call.

**Workers mapped huge pages as small ones,** because their mapping was not aligned: 4,097 faults and 7 ms per version of 256 MiB, now 129 and 0.4 ms.
Steps are no faster. We have no run that separates the effects of the two changes on throughput.

## What is left

Each run of 60 updates began after 6 s with under 2% steal time; no machine failed that check. Two shorter runs before the changes had 8-52% steal time, and are undecided.
The results are at the end of this section: P7 was missed. The machines are AMD family 25, which
the earlier runs did not record. Percentages of the last baseline, or of the hosts' cores:

| Window | Throughput | Workers' CPU time | Steps per CPU second | Agents | Idle | Control |
|---|---|---|---|---|---|---|
| A, last baseline | 100 | 98.7 | 100 | 1.2 | 0 | 100 |
| A, dense, first 0.5 s, mean | 88.5 | 93.7 | 93 | 5.9 | 0 | 99 |
| A, dense, after 2 s, mean | 94.8 | 96.2 | 97 | 3.3 | 0 | 101 |
| A, miss at 10.5 s | 84.3 | 89.2 | 93 | 5.3 | 5 | 103 |
| A, miss at 1.0 s | 84.5 | 91.8 | 91 | 4.3 | 4 | 99 |
| A, miss at 0.1 s | 84.7 | 93.8 | 89 | 5.8 | 0 | 92 |
| B, the 22 worst | 68-84 | 87-98 | 76-91 | 2-9 | 0-8 | 66-97 |

- **Steps become slower, apart from lost CPU time.** That is most of the difference between A and B, and the control mostly shares it on B. On A it is strongest
  in a transfer's first second, with 1.5% of softirq time and the learner on two or three more cores. A learner on its own machine is untried.
- **Single workers run out of requests,** in the first baseline too. The likely cause: the load has 4 requests per worker, and a gateway compares only 3 workers.
  Preferring any idle worker is untried.
- **The benchmark then shifts steps.** After 0.2 s without one, a worker samples its counter 0.5 s later, and the driver assigns all steps since to the last 0.1 s.
  That can take 5 points from a window. The first two misses were followed by 0.2 s at 114-117% of the usual steps per CPU second. They still count as misses.

The two runs, with protocol version 4. Throughput is over the baseline after the last update. [The peaks were addressed later](bugs/pacing-peaks.md).

| Machine | Update | Count | Time | Throughput | Steal time at the minimum | Control at the minimum, over its first baseline |
|---|---|---|---|---|---|---|
| A | Sparse | 30 | 3.5, 17.8 s | 94, 88.9% | 0.0% | 101% |
| A | Uneven | 10 | 6.8, 9.0 s | 94, 86.8% | 0.0% | 86% |
| A | Dense bf16 | 10 | 16.2, 17.2 s | 89, 84.3% | 0.0% | 103% |
| A | Incompressible | 10 | 15.5, 17.2 s | 90, 84.7% | 0.0% | 93% |
| B | Sparse | 30 | 4.5, 18.6 s | 92, 68.0% | 2.9% | 85% |
| B | Uneven | 10 | 8.6, 12.2 s | 91, 69.6% | 0.9% | 89% |
| B | Dense bf16 | 10 | 17.3, 21.3 s | 83, 71.2% | 0.1% | 99% |
| B | Incompressible | 10 | 16.8, 20.8 s | 83, 71.1% | 0.8% | 68% |

**3 updates on A and 25 on B fell below the 85% of P7, and one more on A was at 85.0%.** B was disturbed: in 19 of its 25, the
control was below 95% too. Its run also preceded the selection of CUBIC before the handshake. The baseline before the first update
is 5% lower, mostly because agents are still allocating slots; against it, A's minimum is 88.4%.

In A's three seconds, the agents took 4-6% of their cores, against 1.2% between updates. In two of them, single workers had
no request for up to 0.3 s.

After the peaks were addressed, a run at `5d99648` was disturbed in its last 11 updates. Throughput is over its first baseline:

| Update | Count | Time | Throughput | Steal time at the minimum | Control at the minimum |
|---|---|---|---|---|---|
| Sparse | 30 | 4.9, 17.7 s | 99, 75.7% | 10.9% | 81% |
| Uneven | 10 | 9.3, 12.3 s | 98, 72.8% | 12.3% | 74% |
| Dense bf16 | 10 | 17.9, 19.4 s | 96, 73.6% | 13.9% | 70% |
| Incompressible | 10 | 17.9, 20.0 s | 99, 75.7% | 11.7% | 79% |

Those 11 had 3-14% steal time and the control was at 70-89%, so the benchmark counts 9 as undecided and 2 as failed. The first 49 had at most 0.1% steal time, and at least 88.8%.

Three undisturbed runs at `4bf50f7` followed, and missed none. Their minima were 85.4, 85.9 and 85.1%, with at most 0.1% steal time:

| Update | Count | Time | Throughput | Steal time at the minimum | Control at the minimum |
|---|---|---|---|---|---|
| Sparse | 90 | 4.4, 19.8 s | 95, 86.9% | 0.0% | 94% |
| Uneven | 30 | 6.4, 11.5 s | 94, 89.3% | 0.0% | 101% |
| Dense bf16 | 30 | 17.6, 19.3 s | 92, 85.1% | 0.0% | 101% |
| Incompressible | 30 | 17.4, 20.6 s | 92, 85.4% | 0.0% | 99% |

## Before and after the smaller allocation steps

Three runs of `benchmarks/consecutive_updates.py` with steps of 4 MiB and a deadline margin of 2 s:

| Update | Count | Time | Throughput | Steal time at the minimum | Control at the minimum |
|---|---|---|---|---|---|
| Sparse | 90 | 4.3, 18.2 s | 96, 90.2% | 0.0% | 91% |
| Uneven | 30 | 6.8, 10.6 s | 96, 92.2% | 0.0% | 97% |
| Dense bf16 | 30 | 17.6, 18.7 s | 94, 88.0% | 0.0% | 96% |
| Incompressible | 30 | 17.6, 18.8 s | 93, 88.0% | 0.0% | 95% |

All 180 kept the 85% of P7: the three minima were 89.9, 88.0 and 88.7%, and steal time was at most 0.3%.

With 2 MiB and 1 s, which lower the simulated peaks, the [measured minima](#what-is-left) are about 3 points lower, and the medians 1 to 2.
Those two sets did not alternate on one machine. **Short runs that alternate show no regression** from `83abad4` (4 MiB, 2 s) to `d92ab57` (2 MiB, 1 s).

They used that script's options on quiet 32-core AMD EPYC virtual machines, while we sampled the processes' CPU clocks every 50 ms. Each has an incompressible and two sparse updates,
and on the first machine two dense ones too. A virtual machine's first use of a page costs 2.4-3.2 s per GiB, and a later one 0.1 s. So normally only a machine's first run
still allocates slots during its updates. On the second machine, a process occupied the used pages, so that every run did. No run was dropped.

| Pages | Commit | Worst second of each run | Agents' highest share of a second | Slowest update |
|---|---|---|---|---|
| Used | `83abad4` | 86.8, 91.4, 91.9% | 4.8, 4.7, 4.8% | 18.2 s |
| Used | `d92ab57` | 90.1, 89.4, 92.8, 92.6% | 4.6, 4.6, 4.8, 4.7% | 18.0 s |
| New | `83abad4` | **81.3** (first machine), **77.6**, 90.5, **80.0%** | 9.2, 7.0, 6.7, 7.4% | 19.9 s |
| New | `d92ab57` | 87.4, 90.4, 93.1% | 10.3, 7.1, 6.5% | 20.6 s |

On the second machine, 45 s of load without a publish followed each run's last baseline. Their worst seconds had 101.3, 92.9, 95.5, **85.4**, 95.5 and 94.2%.
After the run with 87.4%, those 45 s averaged 104.9% of the baseline. **Against that level, `d92ab57` missed P7 with 83.3%.**

The lowest seconds, in percent. The control is over its value in the higher baseline, and no host was idle.

| Second | Throughput | Workers' CPU time | Steps per CPU second | Agents | Steal time | Control |
|---|---|---|---|---|---|---|
| Steady state | 100 | 98.8 | 100 | 1.2 | 0.0 | 100 |
| `83abad4`, first update | 77.6 | 92.4 | 83 | 5.7 | 1.8 | 85 |
| `83abad4`, second update | 80.0 | 94.1 | 84 | 5.4 | 0.5 | 89 |
| `83abad4`, first update | 81.3 | 94.1 | 85 | 5.5 | 0.1 | 90 |
| `83abad4`, second update | 82.4 | 91.5 | 89 | 8.3 | 0.1 | 93 |
| `83abad4`, no publish | 85.4 | 98.5 | 86 | 1.5 | 0.1 | 90 |
| `d92ab57`, second update | 87.4 | 89.8 | 96 | 10.3 | 0.0 | 98 |
| `d92ab57`, dense, used pages | 89.4 | 96.3 | 92 | 3.6 | 0.1 | 102 |

- **Most of a low second is slower steps,** which the control mostly shares, and which also occur without an update. We did not separate other tenants, sibling hyperthreads and the clock rate.
- **The agents add at most 3.6 points on used pages, and 5 to 9 on new ones,** where the second update allocates the third slot. [An attempt to lower that peak](bugs/p7-margin-on-saturated-hosts.md) gained nothing measurable.
- **`d92ab57` had more left to allocate:** 3.4-3.9 of 6.3 GiB existed when the first baseline began, against 4.0-4.6. Both then allocated 44-59 MiB a second. We did not find the cause.

## Runs of protocol version 8

Three runs of `benchmarks/consecutive_updates.py` at `b8c930f`, with order seeds 1 to 3 on a quiet 32-core AMD EPYC
virtual machine, each reached a timeout of 900 s. We expected about 720 s. The script prints only at its end, so they left no figure.
[Three runs of 8 updates](performance-before-0.2.md#inference-that-saturates-every-core) at `a252137` then finished. Their sparse updates took 7.9 s instead of 4.4 s, and uneven ones 11.3 s instead of 6.4 s,
which by extrapolation adds about 160 s to 60 updates. So slower updates probably explain the timeouts. The two sets did not alternate.
 Five updates on two hosts of an overloaded machine did finish, the slowest in 21.6 s. Two missed P7, but that run's last baseline was 251% of its first.

`benchmarks/targets.py sparse-latency --version-count 2` alternated between two commits, while other tenants took CPU time:

| Commit | Median of each run |
|---|---|
| `87b8e13`, protocol version 7 | 0.93, 0.84, 0.73 s |
| `ed7de24`, protocol version 8 | 0.99, 1.04, 0.88 s |

The later commit was slower in each pair, but the ranges overlap. The second row replaces 0.73 s (0.70-0.79), from nine runs of protocol version 5.
The cases `namespaces` and `agent-cpu` followed in the same runs and gave no figure: a timeout of 95 s ended each run, and the last two lacked memory for `namespaces`, probably because of files that the earlier ones left.

## Sparse updates on saturated hosts

At 3% of a core, with the ramp, 4 s permit 0.09 CPU seconds. BLAKE3 alone takes 0.06 for 256 MiB, and the whole update about 0.16, so no faster code reaches 4 s at that share.
The 3% and the ramp allow for costs that no thread is charged: interrupts, and filling the sockets' buffers. A sparse update moves 1% of the bytes, so I gave it 4.5% from its start.
It also uses [the kernels](host-path.md#sparse), which save 40%.

| Run, all with 8 hosts and 256 MiB | Time | Below 85% |
|---|---|---|
| 60 updates on a quiet AMD EPYC | 3.8 s (2.8-5.1) | 5, with 73.5, 76.7, 80.7, 82.5 and 84.6%; no steal time, and the control at 99-103% |
| 5 updates on another, with about 1% steal time | 4.6 s (4.0-5.8) | 2, with 68 and 82% |
| 14 updates on a Xeon that other jobs shared | 3.9 s (2.7-5.7) | 7, the lowest with 42%; the control varied from 88 to 121% |

**P7 is missed, more often than at 3%,** where 12 sparse updates had at least 85.5%. The two did not alternate, and much else changed between them. An agent's whole update costs 0.16 s, so its
CPU time cannot explain a loss of 26% in one second. The five misses were among the faster updates, so the hosts may have switched together, and [run out of requests](#what-is-left). That is untested.

A comparison on the two halves of a Xeon, with 24 updates each, did not decide it. At 4.5% the median time was 5.3 s, and 11 updates missed P7. At 3% it was 9.1 s, and 22 missed,
but that run's last baseline was 32% above its first, because the other run had ended; against the first baseline, about 8 did. The control varied from 84 to 131%.

**The larger share is reverted,** because P7 ranks above this target and the only quiet run speaks against it. The 4 s are therefore missed. `experiments/override_constants` with
`broadcast.state.pacing.MIN_SPARE_SHARE=0.045` and `MIN_RAMP_SHARE=1` restores it for a run of sparse updates. The next step is to alternate the two on a quiet machine.

**Prepared slots** (`experiments/prepared_slots`) copy the newest version into a spare slot between updates, and patch that in place. BLAKE3 must still read every byte
afterward, and it already hides most of the copy. On one core of a Xeon, a chunk then takes 0.31 CPU seconds per GB instead of 0.35, after 0.20 for the preparation.
That is 11% off the update for 45% more work in all, and a slot that holds no old version. They are not the default, and were not run on saturated hosts.

## Load that the update itself causes

A learner, an origin or other agents on a host's cores counted as inference, so an update throttled itself from the first sample after its start. Now its first two samples lower no rate,
unless the previous sample was ignored too. A host that was saturated before is unaffected, and inference that begins with the update is noticed within a second.
With a learner, three origins and a host on 16 cores, and 4 GiB, no update of four was paced, and they took 0.80-1.43 s. Counting every sample, two were paced, and they took 0.96-1.86 s.
That is one run each, and the second had more steal time.

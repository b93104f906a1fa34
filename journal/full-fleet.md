# The main job on the full fleet

[The runs on 500 machines](three-regions.md) left the largest gap of the system: a sparse update's last host took 8 to 36 times its limit, and half of the hosts took 2.2 to 2.7 times the limit of a dense one.

## The rehearsal: the questions

One machine has no round trips, no tunnel on each host's core, and no machines of uneven speed.

1. With the pacer switched off, how much of the gap remains, and where do the agents' CPU time and the waits go?
2. Why does throughput dip for 3-4 s after hosts activate?
3. What does each change gain by itself?

Three regions of 24 one-core hosts are the smallest fleet whose trees have two levels in each region.

## The full fleet: the questions

1. Does P4 hold with 1,000 hosts and 2,000 workers, and does every promise hold with faults at the peak?
2. How do old and new compare there, in three alternating runs, and beside these machines' limit?

## The rehearsal: results

Measured on 72 one-core hosts with the layout, load and TLS of [the earlier rehearsal](three-regions.md), at 256 MiB. Each row is one run, and lists its three dense updates, so differences below a tenth mean little.
A bare TLS ring took 3.8 s for 256 MiB and 2.7 s for 180 MiB on the median machine, and 5.7 and 3.9 s on the slowest.

**Without the pacer, duplicates replace the pauses.** A host receives about 45 MB/s on eight streams, so a healthy parent completes a chunk only every 0.2 s, and the timeout was 0.1 s. Paced downloads had hidden that with their timeout of 1 s.

| With the pacer switched off | The slowest worker, s | Duplicates per host |
|---|---|---|
| Nothing else | 7.2, 7.2, 7.3 | 29-35 |
| The first download's rule for every download: 1 s after 2% duplicates | 8.0, 6.9, 7.1 | 15-21 |
| The timeout is the time of 24 chunks | 7.2, 6.8, 6.6 | 4-6 |
| **The same, and the tick is a quarter of it** | 6.6, 6.4, 6.0 | 2-5 |
| Always 1 s for a dense update | 6.9, 6.2, 6.2 | 1-2 |

The last row would keep a hung relay for 1 s on fast links too. The kept rule replaces the count of duplicates and a flag.
Its first form took the mean time per chunk since the start. Four tests of the schedule showed that a stall then lengthens its own timeout, so only the parents' chunks after the first one count.

| Each row adds one change | Half of the workers in a; in c, s | The slowest, s | Duplicates |
|---|---|---|---|
| `af33b121` | 6.1, 5.7, 6.6; 7.0, 7.0, 7.9 | 8.8, 9.4, 10.4 | 2-4 |
| [The pacer counts only inference](pacing-signal.md), and [dense kernels](dense-speed.md) | 5.0, 5.2, 6.1; 6.1, 5.3, 6.3 | 7.3, 6.3, 7.9 | 28-59 |
| The timeout, in its first form | 4.5, 4.4, 5.2; 6.1, 5.3, 6.7 | 7.0, 5.9, 7.8 | 4-23 |
| [`TCP_CORK`](dense-speed.md#tls) | 4.5, 4.7, 4.8; 4.8, 4.5, 5.3 | 5.8, 5.5, 6.4 | 5-27 |
| Streams without niceness; not kept on one core | 3.9, 3.8, 4.8; 5.0, 4.7, 5.2 | 6.1, 5.7, 6.4 | |
| **As kept:** the timeout's final form, with niceness | 3.9, 3.8, 4.8; 5.6, 4.7, 5.9 | 5.9, 5.5, 7.9 | 6-29 |

No change had a clear effect on sparse updates, whose median worker took 0.3-0.8 s. The third dense update of each run used a third more CPU time; that was not profiled.

**The dip in throughput is not the pacer's.** With and without it, the fleet loses 5-10% for one or two seconds after an activation. The first update after the start has almost none. From the second on, hosts evict an old version at that moment,
so the likely cause is the hand-off of its requests. That was not isolated further.

## The full fleet: where the time goes

**Only 500 machines could be had, so each has two hosts.** 1,000 hosts run 2,000 workers, and each host has a core of its own, which it shares with its machine's tunnel. Six machines have four hosts.
Region a has 500 hosts, the learner, three four-core origins and two gateways. Region b has 250, 30 ms away at 1 Gbit/s, and c 250, 80 ms away at 500 Mbit/s. The model has 256 MiB, and about 2,300 requests are in flight, with TLS and the stand-in engine.
The machines are virtual and of uneven speed. Their traffic passes through a tunnel, so it is slower than on a real network.

Old is `af33b121`. New is `b677e171` with the agent's priority and the registry's fix. They alternated three times, and each run restarted the fleet and published a first version, two sparse updates and a dense one.
Times are measured seconds from the `publish` call until half of the workers, 90% and the last had a token, as the median over the runs.

| | Sparse, a | Sparse, b | Sparse, c | Dense, a | Dense, b | Dense, c |
|---|---|---|---|---|---|---|
| **Limit** | 0.10 / 0.13 / 0.27 | 0.10 / 0.16 / 0.22 | 0.11 / 0.15 / 0.29 | 3.7 / 6.7 / 14 | 4.8 / 7.7 / 33 | 4.9 / 8.6 / 28 |
| Old | 0.46 / 0.58 / 1.26 | 0.59 / 0.77 / 1.70 | 0.66 / 0.78 / 2.05 | 6.0 / 6.5 / 8.2 | 7.8 / 8.7 / 11.4 | 8.6 / 9.1 / 11.7 |
| **New** | 0.45 / 0.57 / 1.40 | 0.54 / 0.68 / 1.70 | 0.61 / 0.72 / 1.47 | 5.2 / 5.6 / 6.2 | 6.3 / 6.7 / 8.3 | 6.6 / 7.0 / 8.7 |

The sparse limit is one core that copies and hashes 256 MiB; it omits the learner and the round trips. The dense one is a bare TLS ring of every host, measured once with 200 MiB and scaled to the 256 MiB that these updates sent.
The ring's tail is noisy, and a ring cannot route around a slow machine, so its last figure is no true bound.

| The slowest worker of the fleet, in order | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| First version | 16.3 | 16.1 | 16.3 | 15.9 | 15.3 | 14.7 |
| Sparse | 2.3, 3.8 | 1.7, 3.6 | 2.4, 3.8 | 3.0, 2.2 | 1.5, 1.9 | 1.1, 1.7 |
| Dense | 18.6 | 14.2 | 11.4 | 9.4 | 11.7 | 8.7 |
| Dense, the median worker | 7.2 | 6.1 | 7.3 | 6.3 | 6.7 | 5.1 |
| Worst second | 92% | Invalid | 92% | 90% | 91% | 92% |

The invalid run's load had not started during its baseline. An earlier run of the new code is omitted, because the recorder's own TLS handshakes timed out; it now dials 256 workers at a time, and each machine has its own certificate.

| The last pair's second sparse update, and its dense one | Sparse, old | Sparse, new | Dense, old | Dense, new |
|---|---|---|---|---|
| Commit | 0.20 | 0.19 | 1.8 | 2.1 |
| *After the commit:* notice | 0.03 / 0.06 / 0.36 | 0.02 / 0.06 / 0.21 | 0.03 / 0.10 / 0.44 | 0.04 / 0.11 / 0.41 |
| Received | 0.27 / 0.38 / 0.57 | 0.14 / 0.27 / 0.56 | 4.9 / 6.9 / 9.8 | 2.9 / 3.9 / 6.5 |
| Verified | 0.30 / 0.41 / 1.60 | 0.17 / 0.30 / 1.46 | 4.9 / 6.9 / 9.8 | 2.9 / 3.9 / 6.5 |
| Loaded | 0.32 / 0.44 / 1.61 | 0.19 / 0.33 / 1.48 | 4.9 / 6.9 / 9.8 | 2.9 / 4.0 / 6.5 |
| Mean wait for a relay; for pacing | 0.24; 0.01 | 0.16; 0.00 | 2.4; 2.7 | 2.7; 0.05 |
| *The first 90% of the machines:* agents | 31% | 31% | 22% | 26% |
| The kernel and the tunnel | 19% | 18% | 35% | 37% |
| Workers | 5% | 5% | 3% | 3% |
| Disk | 0% | 0% | 0% | 0% |
| Steal time | 7% | 6% | 12% | 16% |
| Idle | 38% | 40% | 28% | 17% |
| *The last two machines:* steal time; idle | 27%; 16% | 38%; 8% | 41%; 8% | 20%; 4% |

Dense updates are 14-24% faster for the median worker, and 18-26% for the slowest. Sparse updates and first versions show no gain beyond the noise.

## The full fleet: faults

One run of the new code had eight updates, 24 s apart, and two adapters. 52 hosts were killed 2 s into a dense update, and returned empty after 25 s. Every planner process was killed 0.1 s into a sparse one.
An origin lost power 1.3 s into a dense one, for 39 s. Region c was cut off for about 30 s, across a dense one.

**The checker recomputed 5.8 million tokens and found no violation,** and no gateway request was aborted. It was not asked to judge throughput, and was not told of the planners.
The slowest healthy worker took 10.4 s, or 13.6 s for the first version, so P4 held. Without a fault, the typical stream's longest pause was 0.25 s, and that of the slowest 1% was 0.9 s.

**One worst second missed P7, with 66%.** It came with a sparse update 5 s after the partition had ended, while region c still downloaded the previous version. Its cause is unknown. The other updates had 86-97%.

## What stands in the way

1. **Sparse: the slowest worker takes about seven times the limit, and the median five.** The median is the commit, 0.2-0.4 s, and then about 0.2 s through three levels of relays that rebuild on the same core.
   The last hosts have received everything after 0.6 s, and verify for another second, on machines with 16-44% steal time. Their agents use three to six times the usual CPU time. No schedule can move that work elsewhere.
2. **Dense: the median worker takes 1.3-1.4 times the ring, and the slowest about twice the ring's median.** Cores are 75-83% busy or stolen. The last hosts have 20-48% steal time, and are still paced, because their workers wait for the core.
3. **The pacer's gain needs a worker that can measure its engine.** With vLLM, SGLang or llama.cpp, every process still counts as inference.
4. A region received 1.0-1.6 copies of a dense update, and up to 2.1 with killed hosts. Trees still ignore a host's speed.

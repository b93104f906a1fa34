# Three regions on separate machines

## The rehearsal: the question

Our one machine cannot add latency, so no run has had regions that are apart. Before 1,000 machines are spent on it:

1. How many copies of an update cross a capped link with a round trip of 30 or 80 ms, and how much time does the region add? The simulation gives 1.01-1.16 copies for 24 hosts.
2. Do the recording and the checker work across machines, with TLS, adapters and the three faults?

Three regions of 24 one-core hosts are the smallest fleet whose relay trees have more than one level in each region.

## The rehearsal: results

Measured once, with the [recording in the manual](../docs/benchmarking.md): 72 hosts with two workers each, 256 MiB, TLS, sessions and two adapters. The origins and the learner are in region a.
Region b is 30 ms away at 1 Gbit/s, where a dense update needs 2.1 s, and region c 80 ms at 500 Mbit/s, where it needs 4.3 s. The machines are AMD EPYC virtual machines, whose tunnels run on the same one core.

| | a | b | c |
|---|---|---|---|
| Sparse, slowest worker, five updates | 0.54-0.70 s | 1.1-2.1 s | 0.61-1.7 s |
| Dense, median worker, five updates | 7.1-8.3 s | 8.8-10.5 s | 7.6-8.9 s |
| Dense, slowest worker | 8.6-9.9 s | 11-21 s | 8.5-13 s |
| Copies of a sparse update, four | 1.0 | 1.0-1.44 | 1.0-1.06 |
| Copies of an incompressible dense update, four | 1.09-1.31 | 1.16-1.61 | 1.12-1.30 |

Four hosts were killed in a dense transfer, an origin lost power 8 s into another, and region c was cut off for 30 s. The checker found no violation in 1.8 million tokens.
No request was aborted, and the worst second had 94% or more.

- **The hosts, not the regions' links, seem to set the dense time.** The median host needs 7-8 s even in region a, where the commit takes 3.4-4.8 s. One core runs the tunnel, TLS in both directions and two workers.
  That was not profiled.
- **One slow machine** was region b's slowest host in most updates: its downloads took 9-20 s, against 7-13 s for the others. Its children's fallback to the origins is the likely source of b's extra copies.
- **The recording cannot count copies across a partition.** It reads no counter from the region that is cut off, and attributes those bytes to the wrong updates. The rows above omit the partition's.
- The power cut came after the commit. A plan of faults must be timed from the moment that it starts, not from the call.

## The run on 1,000 machines: the questions

One machine runs 10,000 hosts only without data, and 72 machines have trees of two levels. Only the full fleet can answer these:

1. How long do a sparse and a dense update of 256 MiB take to the last of 1,988 workers, beside the limit of these machines, and where does the time go? `benchmarks/machine_usage.py` measures the limit and samples every machine.
2. How many copies cross a capped link into a region of 250 hosts? The simulation gives 1.3-2.5.
3. Does every promise hold when 50 hosts die in a transfer, an origin loses power and a region is cut off, and with one-version engines?

**Only 500 machines could be had, so the run has half of the planned size.**

## 500 machines: where the time goes

Measured once, at `73c91b41`: 494 one-core hosts with two workers each, 256 MiB, TLS, 900 clients with sessions, and two adapters that publish every 10 s.
Region a has the learner, three four-core origins, two gateways and 244 hosts. Region b has 125 hosts, 30 ms away at 1 Gbit/s, and region c 125, 80 ms away at 500 Mbit/s.
The machines are AMD EPYC virtual machines of uneven speed. Their traffic passes through a tunnel on the host's only core, and in b and c that tunnel takes 30% of the core even without traffic.

Times are seconds from the `publish` call until half of the hosts, 90% and the last had finished. Each is the median of three updates without a fault.

| | Sparse, a | Sparse, b | Sparse, c | Dense, a | Dense, b | Dense, c |
|---|---|---|---|---|---|---|
| **Limit** | 0.10 / 0.13 / 0.19 | The same | The same | 3.3 / 4.5 / 9.5 | 4.7 / 6.4 / 12.6 | 4.7 / 7.3 / 10.9 |
| Download has begun | 0.01 / 0.03 / 0.11 | 0.04 / 0.07 / 0.23 | 0.06 / 0.09 / 0.21 | 0.08 / 0.10 / 0.18 | 0.10 / 0.12 / 0.29 | 0.13 / 0.15 / 0.46 |
| Commit, meanwhile | 0.37 | | | 2.5 | | |
| Received and verified | 0.47 / 0.57 / 1.44 | 0.72 / 1.29 / 6.77 | 0.69 / 1.19 / 5.13 | 7.3 / 7.6 / 8.3 | 12.9 / 14.2 / 21.1 | 12.7 / 13.4 / 21.6 |
| Activated | 0.48 / 0.58 / 1.45 | 0.72 / 1.29 / 6.77 | 0.70 / 1.19 / 5.15 | 7.3 / 7.7 / 8.3 | 13.0 / 14.2 / 21.1 | 12.7 / 13.4 / 21.6 |
| **First token** | 0.54 / 0.62 / 1.51 | 0.79 / 1.37 / 6.88 | 0.79 / 1.32 / 5.30 | 7.3 / 7.7 / 8.4 | 13.0 / 14.3 / 24.9* | 12.8 / 13.5 / 24.9* |
| Over the limit, half / last | 5x / 8x | 8x / 36x | 8x / 28x | 2.2x / 0.9x | 2.7x / 2.0x | 2.7x / 2.3x |
| Long tail | 0.9 | 5.5 | 4.0 | 0.7 | 10.6* | 11.4* |
| *The first 90%, until each had the version:* | | | | | | |
| The agent computes: TLS, copying, hashing | 31% | 25% | 27% | 22% | 16% | 15% |
| The kernel and the tunnel send and receive | 15% | 34% | 34% | 32% | 43% | 43% |
| Workers generate | 4% | 4% | 4% | 3% | 3% | 3% |
| Disk | 0% | 0% | 0% | 0% | 0% | 0% |
| Waiting for the physical core (steal time) | 7% | 12% | 12% | 13% | 16% | 15% |
| Idle | 43% | 25% | 24% | 29% | 21% | 24% |
| *The last two hosts:* steal time; idle | 19%; 11% | 55%; 6% | 53%; 6% | 46%; 10% | 57%; 5% | 47%; 6% |

\* Upper bounds: the recorder reads no reply for about 4 s before the next publish.

- **The limits.** A sparse update's is one core that copies and hashes 256 MiB, measured on the follow-up's machines. It omits the learner and the round trips. A dense update's is `machine_usage.py ring --tls` on these machines:
  every host receives and sends 256 MiB at once, without hashing. The regions' links would allow 2.1 and 4.3 s.
- **The shares** are from `/proc/stat` and each process's CPU time, four times a second. They do not say what an idle core waited for. In sparse updates it is presumably the learner, whose commit takes 0.37 s.
  In dense ones it is the pacer: all but four of 1,482 downloads were paced, although inference used 3% of a core. **The pacer counts the update's own network stack as inference,** and leaves it a margin of half again.
- **The last hosts are slower machines,** mostly the same ones in each update. With half of the core stolen, the tunnel alone saturates the rest, so the pacer gives the agent its minimum: it got 7-9%. They waited for no peer.
- **Requests** of 50 to 250 tokens at 0.1 s a step, without a fault: the typical stream's longest pause was 0.17 s. The slowest 1% had 3.3 s, but those are in the recorder's own process, and end at its publishes.

## 500 machines: the targets

| Target | Measured | Cause |
|---|---|---|
| Sparse in 1.5 s in region a | 1.32, 1.51 and 2.27 s | The slowest machine |
| Dense in 7 s in region a | 7.9, 8.4 and 8.8 s | Pacing; the ring's slowest host needs 9.5 s |
| Other regions add 1.3 times their link's time: 2.8 and 5.6 s | Half of the hosts 5.7 and 5.5 s; the last 13 s, until activation | The tunnel's CPU time, pacing and the slowest machines. The links are not full |
| 1.1 copies for each other region | Incompressible: b 2.7 and 3.0, and 1.1-1.2 once the kill had changed its trees; c 1.1-1.2. Sparse: 1.0-4.7 | Three of b's eight roots had 33-44% steal time. Their descendants fall back to the origins, and fetch the same chunks |
| Worst second 95% | 87-99%; 96% without an update. 97% with one-version engines | Not isolated. Four of six sparse updates lost about a tenth for 4 s, which is also the interval at which the counters are read. Requests in flight lost 0.2-0.4 s |
| No abort | None | |

The faults were 25 hosts killed 2 s into a dense update, an origin's power cut 1.9 s into another, for 36 s, and region c cut off for 33 s. Region a's slowest worker then took 9.9 and 8.3 s, and c had the head 10 s after the heal began, which took 11 s to reach every machine.

The checker recomputed 4.0 million tokens. **It found one broken promise: four workers on two hosts served the first version after more than 30 s** (30.1 and 30.3 s after the commit).
No host has a version then, so none is paced. All cores were full, and a parent that paused for 0.1 s counted as late. The median host in b and c moved nearly every chunk, and received 96-110 duplicates of 256 chunks.

**One-version engines** that load in 0.5 s, in four updates: half of the workers generated after 4-5 s (sparse) and 11-12 s (dense), 90% after 6-8 and 13-15 s, and 99% after 19-28 s. One to nine workers kept old versions for over 30 s.
2.4 million tokens were right, and nothing was aborted. The checker reported one worker as 41 s late. Its log shows that it had loaded the version in time: the recorder's probe had ended after 45 s, and now lasts 240 s with such engines.

**At the limit,** without requests or the checker: 20 sparse versions in 15 s, and then five dense ones without a pause.

| Seconds until the last version of the burst was active | a | b | c |
|---|---|---|---|
| Sparse | 0.84 / 0.88 / 0.93 | 1.1 / 2.4 / 4.2 | 5.5 / 7.6 / 9.7 |
| Dense | 13.9 / 14.2 / 15.2 | 19.9 / 21.0 / 24.1 | 20.2 / 21.3 / 33.1 |
| Hosts that refused requests for being too far behind; the longest | 0 | 26; 22 s | 85; 35 s |

Every host caught up. The commit slowed from 0.2 to 1.4 s in the sparse burst, and from 2.3 to 5.0 s in the dense one.

## Follow-up: the question

Which of the causes that the large run shows can be removed, and what does each change gain by itself? They need cores that are all busy with their own traffic, and machines of uneven speed, which processes on one machine do not have.
Two regions of 64 hosts are the smallest fleet in which every tree has two full levels.

## Follow-up: results

Measured on 128 other hosts, without requests. Each run restarts the fleet and publishes a first version, two dense and two sparse ones. Old and new alternate three times; each other row is one run on top of new.

| First version | Duplicates per host, a; b | Half of the hosts, a; b | The last, a; b |
|---|---|---|---|
| Old | 35-44; 48-58 | 9.3-9.5; 12.2-12.3 s | 11.5-14.8; 14.7-15.5 s |
| **New: after 2% duplicates, a first download waits for late parents as a paced one does** | 14-16; 20-23 | 8.5-9.1; 10.8-11.8 s | 10.7-13.0; 13.9-14.3 s |

The measured rule applied to every download. The kept one is limited to a host's first, so that a later one still replaces a slow relay after 0.1 s; paced downloads behave alike under both.
Unlike the measured rule, it also lets the origins replace a slow parent. Without that, a root with one slow relay took 24 s instead of 3.7 s for 40 MiB (measured on loopback, one run each; 0.6 s without duplicates).
It gains 2-11%.

| Later dense versions | Half of the hosts, a; b | The last, a; b | Copies, a; b | An origin's CPU-seconds | |
|---|---|---|---|---|---|
| Old | 7.0-8.3; 9.7-10.6 s | 8.1-11.4; 10.3-13.4 s | 1.0-1.3; 1.2-2.6 | 5.3-6.6 | |
| **New: a refused fallback link is requested again on its connection** | 6.9-7.5; 9.5-10.1 s | 7.9-11.7; 10.7-12.0 s | 1.0-1.2; 1.4-2.2 | 4.8-5.6 | Kept. Each retry was a TLS handshake. At 494 hosts an origin had used 0.6-0.8 cores after the commit |
| The pacer leaves no margin (`LOAD_MARGIN_MULTIPLE=1`) | 6.7-6.8; 8.0 s | 7.4-7.6; 8.6-9.0 s | 1.2-1.5; 1.2-1.3 | 4.7-5.0 | Not kept: [the margin protects inference](pacing.md) |
| Roots wait for 24 chunks or 1 s before they ask the origins | 8.5; 11.4-11.9 s | 9.5-12.7; 12.0-12.8 s | 1.02; 1.07-1.08 | 5.2-5.8 | Not kept: it meets 1.1 copies, but takes a sixth longer |
| Other hosts fall back after 6 s instead of 2 | 7.1-7.2; 10.2 s | 7.6-7.9; 13.0-14.5 s | 1.02; 1.3-1.4 | 4.4-4.7 | Not kept: b's last host is later |

No change affected sparse updates, whose last host took 0.6-1.4 s: these machines had none as slow as the large run's.

## The second run on 500 machines: the questions

128 hosts never missed 30 s, and the kept rule differs from the measured one. So only the large fleet can show:

1. Does the first version now meet 30 s, and how many duplicates remain?
2. Is the loss of throughput after a sparse update real? If it follows the interval at which the counters are read, here 8 s, it is not.
3. What do idle hosts wait for? `weightcast explain` now records it.

## The second run on 500 machines: results

Measured once on other machines, with both kept changes, the same layout and load, and no fault. Four sparse and three dense updates; the checker recomputed 3.0 million tokens, **and no promise was broken.**

| | a | b | c |
|---|---|---|---|
| First version: the median host's duplicates, before and now | 53; 21 | 96; 27 | 110; 25 |
| Its last token, after the commit | 12.3 s | 26.6 s | 21.3 s |
| Sparse, activated | 0.38 / 0.45 / 0.66 | 0.80 / 1.22 / 6.75 | 0.89 / 1.27 / 1.89 |
| Dense, activated | 7.7 / 8.2 / 8.5 | 14.9 / 16.3 / 18.6 | 15.0 / 15.5 / 15.9 |
| The ring | 3.5 / 3.9 / 6.6 | 5.5 / 6.5 / 29.5 | 5.5 / 6.4 / 7.0 |
| Dense over the ring, half of the hosts | 2.2x | 2.7x | 2.7x |
| Copies, dense | 1.0-1.1 | 1.1-1.6 | 1.1-1.8 |
| *The first 90% waited, after the commit, by `explain`:* | | | |
| Sparse: for a relay; pacing; verification | 80%; 0%; 8% | 64%; 16%; 10% | 62%; 16%; 9% |
| Dense: for pacing; a relay | 58%; 41% | 74%; 25% | 76%; 23% |

- Region a's slowest worker took 0.70-0.91 s for a sparse update, which meets 1.5 s, and 8.4-8.6 s for a dense one. These machines are slower for dense updates by the same factor as their ring.
- The first version has only 3 s of margin, on one machine.
- After a dense commit an origin used 0.15-0.21 cores, against 0.6-0.8 with a handshake for each retry.
- `explain` confirms the pacer. The last host of each sparse update took 4.8-13 s, of which it waited 2.4-6.0 s for pacing. The command took 5.9 s for the 494 hosts.
- The worst second was 92-99%. **The loss is real:** it again lasts 3-4 s after a region's hosts activate, although the counters were read every 8 s. It followed four of seven updates, and its cause is still not isolated.

## What stands in the way

1. **The pacer cannot tell inference from other load.** Without its margin, dense updates in b end a fifth sooner. It also holds the slowest machines to a few percent of a core, which is the whole long tail of sparse updates.
   A margin on only the load from before the update would fail when generation resumes with the new version. It needs a signal from the engines themselves.
2. **Trees ignore a host's speed.** A slow root costs either copies or time, as the rows above show. The planner could make the hosts that were slowest leaves.
3. **One core does TLS twice, the tunnel and the hash.** Without the margin, half of a's hosts still need twice the ring's time.

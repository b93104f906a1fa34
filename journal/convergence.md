# Testing that nodes catch up

## Problem

A restarted origin fell behind for good, a late host repeated full downloads, and one damaged payload lost later
versions, while every campaign passed. In those a full copy took a fraction of a publish interval, and recovery was
judged only after the learner had stopped.

## Design

| Choice | Why |
|---|---|
| Separate campaigns, instead of more faults in the random one | Existing seeds keep their workloads, and a bound needs a known rate |
| The interval is 1.2 s / sqrt(ratio), and a full copy takes 1.2 s x sqrt(ratio) | Ratios from 0.1 to 30 then fit P4's 30 s, with at most about 200 versions |
| A node must keep up for 3 s and two intervals | A host that repeats full downloads is healthy for a moment after each |
| An origin is judged by its pack files, against its peers' | `/health` was one of the faults |
| One schedule for real and simulated clusters | The simulation only models links, disks and niceness |

## Sensitivity

On the code before the [fixes](catching-up.md), simulated for 20 seeds and measured on real processes at ratios of 30 and 7.8:

| Campaign | Failed seeds, simulated | Failed runs, real |
|---|---|---|
| Origin on a slow disk or link | 8, of which one answered 200 without a version | 4 of 4 |
| Host on a slow link | 6 | 1 of 2 |
| Host beside a busy process | 12 | 1 of 2 |
| Archive of the documented size | 9 of the 10 dense ones | 1 of 1 |
| Damaged payload | 14 | 2 of 2 |

The real archive test first passed on that code: publishing took time too, so fewer versions were protected than planned. It
now protects one interval instead of four.

## Wrong alarms

Three came from scaling a model of 4 MiB up to seconds. One write of a chunk held the simulated disk for
several intervals, so writers now alternate every 8 KiB. One read on the busy host took over 1 s and looked like a stall,
so that campaign uses small chunks. And one of its chunks exceeds P7's budget for a second, so it does not check P7.

## What they found after the first fixes

| Finding | Fix |
|---|---|
| On a full link, a chunk was requested from a third source once the second had withdrawn, and took 16 s instead of 6 | While the link is full, a chunk moves once |
| Relays had evicted the start of a late host's chain, and sent full chunks in every round | A host past the lag limit that gets mostly full chunks asks the origins, until they prove to have no chain either |
| A busy host needed 3.1 s for a dense update of 0.84 s, because its streams had niceness 10 | An overdue update's streams run at normal priority |
| At ratios of 28 and 30, a host caught up and was told to reload an old version. That copy took its link, and it passed the lag limit again, in 3 of 4 real runs | A reload asks for batches of half a publish interval, and pauses while the host is behind. Three runs at ratios of 25 to 30 passed. Merely not reading was rejected on paper: the sockets of three origins buffer about 3 s of that link |
| A later run failed all the same: one chunk of 4 MiB took 8 intervals, and updates took up to 4 s beside it | At intervals under 4 s, a reload also limits its TCP window, so that it fills no queue. Eight runs at ratios of 25 to 30 passed |
| A host on a slow link waited up to 5 s for relays that had evicted the version, and abandoned the download meanwhile | An empty offer after a non-empty one ends a parent's assignment. The first version came at 6.8 s instead of 26.8 |

A host without a link to the origins failed one of 14 simulated runs, at a ratio of 25, where a full copy takes 6 s:

| Change | First version at | Next chain: bytes; seconds | Caught up at |
|---|---|---|---|
| None: it abandoned two downloads whose version the relays had evicted | 21.8 s | 4.3 MB; 5.7 | Not within 29 s |
| It dials the origins after 0.3 s if the version is outdated | 17.2 s | 3.9 MB; 5.2 | Not within 29 s |
| Also, a download with verified chunks waits up to 2 s longer, and beyond 12 versions the relays are asked only if the origins fail | 11.9 s | 1.4 MB; 1.8 | 14.0 s |

The first guess, that the abandoned downloads were the whole cause, was wrong. In every round, each of 8 parents sent a full
chunk or two before the host could tell that they lacked the chain.

## The fleet model

Sparse updates (64 chunks) and paced ticks had been dropped from the model of 40 schedules. Restored, 10 of its
100 cases failed. The worst of 96 simulated updates of each kind, with faulty hosts, roots or an origin:

| Variant | Paced dense, seconds | Paced sparse, seconds | Sparse: rejected copies | Sparse: copies from one origin |
|---|---|---|---|---|
| Before | Over 30 | 23.5 | 2.27 | 5.45 |
| A backoff for sources of damaged chunks | Over 30 | 23.5 | 0.83 | 5.45 |
| Also, a chunk is late if a relay has offered it and its parent has not | Over 30 | 18.3 | 0.83 | 5.39 |
| That, with a random first chunk from the origins | Over 30 | 25.8 | 0.86 | 5.36 |
| That, with a small window for the origins | Over 30 | 20.3 | 0.83 | 5.02 |
| That, with 4 fallback links instead of 8 | Over 30 | 22.8 | 0.83 | 4.45 |
| Chosen: offers of fallback origins count too | 23.5 | 16.5 | 0.83 | 5.20 |

No variant kept an origin within 4 copies of a sparse update when all 8 roots download but relay nothing: they
alone take 3 copies from each. That case is bounded at 6, for 8 roots, 8 fallback hosts and 2 peers. Rejections are bounded at one
copy of a sparse update, because a whole stripe can be in transit, and at half a copy of a dense one.

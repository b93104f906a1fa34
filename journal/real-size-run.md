# The 140 GB run

## Problem

The largest version that had run had 16 GiB. The figures for 140 GB were arithmetic.

## On paper

A sixteenth is 8.75 GB. Three slots are 26.3 GB, which fits a 32 GiB host with a tmpfs of 90%. A rank holds its tensors and one or two copies: 17.5 or
26.3 GB. Three compressed dense versions are 300 GB, so 13 store machines with 24 GB each suffice for space; their rate of about 60 MB/s each
sets the number instead.

One clock times an activation: the driver starts it before it tells the ranks to publish. No machine can hold the model, so the ranks check the outputs.
A stand-in step's offset follows from the recorded tokens alone, so each rank repeats its seeded updates and hashes the windows that start in its part.

## Runs

Sixteen ranks and two replicas of 16 hosts each time. Seconds to the slowest replica's token. No token was wrong in any run.

| Run | Sparse | Blocked, sparse | Dense | Worst second | Aborts |
|---|---|---|---|---|---|
| 14 GB, two cores, 8 store machines | 3.2-4.1 | 0.9-1.4 | 26-32 | 84% | 0 of 4,856 |
| 140 GB, 30 store machines, 25 s apart, requests of up to 20 s | 4.6-5.5 | 0.7-1.0 | 107 | 49% | 0 of 5,231 |
| 140 GB, 40 store machines, comparison in place | 4.4-6.2 | 3.7-5.3 | 52-59 | 90% | 3 of 5,316 |
| The same, with eight chunks per call and the upload after the comparison | 3.1-3.8 | 1.3-1.9 | 63-67 | 82% | 1 of 5,279 |

The first two rows omit the replica that had lost a host. Each run had other machines, so differences of a third between rows say little.

- **Gloo's all-gather is a ring.** With 16 ranks and a round trip of 2 ms, each exchange took about 140 ms, and a publish has a dozen. All-to-all replaced it.
- **The store placed data unevenly,** so a few servers were saturated while the others idled: a probe reached 63 MB/s per rank. With an equal number of
  volumes on each of 40 servers and 16 requests per rank, it reached 235, and the dense commit fell from 107 s to 36. Those changes were not measured apart.
  The slowest host now sets the dense time, 17 to 29 s after the commit. We have not found why it is slower.
- **Threads were slower than processes on machines with steal time.** A rank needed 6.5 CPU seconds, but kept only 2.2 to 4.4 of its 8 cores busy, and
  the ranks with 10% steal took three times as long as the others. Memory was not the limit: copies ran at 20-40 GB/s. The probable cause is that each hand-over of the GIL wakes
  a virtual CPU. One quiet machine had shown none of this (1.2-1.4 s). [The sparse path](sparse-path.md) has the fix. The learner is still blocked
  longer than by a copy, in return for one copy less and a second less to the token.
- **Throughput dips last about a second** and came late in dense updates, while single hosts were still downloading. The hosts were mostly idle in the 49%
  case. We suspect that the stand-in's remote steps queue behind chunks in the tunnel, and have not shown it.

## Aborts, and a wrong guess

The killed host's replica was the only holder of a version with a few long requests. The other replica began to reload it at about 25 MB/s per
host, and the requests ended at the resume timeout. That replica had evicted the version 80 s earlier, and had a free slot since.

We took that eviction for the retirement of an idle version, and made a host keep a drained version while others use it. The next run aborted in the
same way. The eviction had begun at the activation, when all three slots were full; an older version then drained first, and nothing cancels an eviction.
The change stays for the case that it covers. Not built: cancelling an eviction whose slot is no longer needed, a gateway that waits while a reload
progresses, and hosts that read the store through signed URLs.

## Generators on every rank

A framework's generator yields each whole tensor on every rank, and may run collectives between items.

| Option | Result |
|---|---|
| Spool on each rank | The whole model on each rank's disk |
| The first rank to claim a name in the store keeps it | The fastest rank gets the whole model |
| An exchange after each batch of items | Deadlocks if only rank 0 yields while the others wait in the generator's collective |
| A background thread exchanges the names seen, and holders move to ranks with fewer bytes | Chosen. Later publishes reuse the last plan, so no rank copies what it would drop |

The first three were rejected by reasoning, not built.

## The first run in full

It used no TLS, and a data path without proofs.

Seconds from the start of `publish_async`, in one run. The highest steal time of a rank was 4-13% in each update.

| Update | Payload | Learner blocked | `publish` done | Slowest replica's token | Worst 1 s of throughput |
|---|---|---|---|---|---|
| Sparse, 1% changed; six | 0.97 GB | 1.3-1.9 | 3.1-3.4 | 3.3 (3.1-3.8) | 93-97% |
| Dense | 101 GB | 0.9 | 37 | 63 | **82%** |
| Dense, with a host killed halfway and restarted empty | 100 GB | 1.6 | 39 | 63; its own replica 67 | 85% |
| The first version, with every allocation | 96 GB | 8.3 | 51 | 80 | No load |

The ranks recomputed all 2,718,757 tokens of the finished outputs from their own tensors, and none differed. Each partition supplied at least 169,000.
Of 5,279 trajectories, 1,507 spanned a publish, and **one was aborted**.

On another set of the same machines, with all ranks sending at once, a rank reached 330 MB/s to the hosts and 235 MB/s to the store at the
median, and the slowest 132 and 84 MB/s. That bounds a dense update at 27 s for median machines, or 75 s for that slowest one.

![Activation time against model size](time-against-size.png)

The smaller sizes ran on the same machines, with three sparse and two dense updates each. The line to
1 TB is extrapolated for the same number of ranks and hosts, which would need seven times the memory. Time follows the bytes per rank and per
host, so 115 partitions would keep the share of each at 8.75 GB; that has not run.

### Limits then

- **A reload takes minutes.** With three two-core origins, each host of a replica got about 25 MB/s from the archive, which extrapolates to
  six minutes. If a version's only holder is lost, its requests wait for that long, within `max_pin_seconds`. The abort above is from a
  release whose gateways gave up after 120 s.
- **A dense update can miss P7** when a replica's steps share the hosts' links with the transfer, as the stand-in's do.
- The last host finished a dense update 23-29 s after its commit, close to P4's 30 s.
- The learner waits for its slowest rank to compare its part with the previous version.

### 16 GiB on one machine

One rank, three origins on one disk and one host share a 32-core AMD EPYC virtual machine: `weightcast cluster up --agent-count 1`, and the driver above
with `--size-gb 17.18 --rank-count 1 --concurrency 16 --interval-seconds 10`. In one run, five sparse updates reached a token in 2.2 s (1.9-2.6) and
blocked the learner for 1.1 s (1.0-1.3), with 1-9% of steal time. The first version took 68 s.

## The second run: the question

One machine cannot hold two replicas of 140 GB, and it shares one memory bus between the learner and the hosts. So only separate machines can say:

1. With the new data path and TLS, how long do a 1%, a 4% and a dense update take, how long is the learner blocked, and which stage is the limit?
2. Does the undo log prevent the abort that followed the loss of an old version's only holder?

The smallest fleet that answers both is the earlier one: 16 ranks, two replicas of 16 hosts, and enough store machines not to be the limit.
A rehearsal with two ranks and two replicas of two hosts has the same 8.75 GB per machine.

### Results

The code was that of `9569d0e2`. [The summary](performance-before-0.2.md#140-gb-measured) has the table. The cluster took 482 cores for 20 minutes.

| Version | Update | Token | Blocked, slowest rank (median) | CPU-s per rank, median | Highest steal time | Worst second |
|---|---|---|---|---|---|---|
| 2 | 1% | 8.6 | 3.3 (1.6) | 13.2 | 45% | 94% |
| 3 | 1% | 6.0 | 2.3 (1.6) | 11.3 | 27% | 93% |
| 4 | 4% | 9.7 | 5.4 (2.6) | 15.0 | 46% | 94% |
| 5 | 1%; 42 s later the only holder of version 4 is killed | 9.8 | 3.4 (2.0) | 12.0 | 43% | 30% |
| 6 | 4% | 8.8 | 4.2 (2.7) | 15.4 | 34% | 69% |
| 7 | 1% | 8.5 | 2.2 (1.3) | 11.6 | 52% | 93% |
| 8 | Dense | 92 and 77 | 2.8 (2.1) | 59 | 56% | 83% |
| 9 | Dense; a host is killed and restarted empty | 66; its replica 105 | 1.8 (1.2) | 55 | 49% | 43% |

Times above 88 s are from the hosts' logs.

**Sparse: the slowest rank is the limit.** Tokens followed the commit at once. In version 2, the ranks took 1.1 to 5.1 s to compare, hash and encode,
then 1.3 s for the second hash, 0.7 s to commit, and 1.3 s in exchanges before all that, part of which overlaps the comparison.

Our first guess was that the machines could not compute. A control on the 32 hosts hashed 8.6 GB on eight threads with the BLAKE3 library alone:

| Bytes per call | Median | Slowest machine | Its steal time |
|---|---|---|---|
| 512 MiB | 0.40 s | 0.77 s | 32% |
| 16 MiB | 0.41 s | 0.81 s | 34% |
| 1 MiB | 0.45 s | 1.37 s | 58% |

So the median machine is fast, a few are not, and frequent hand-overs of the GIL make those much worse. A publish makes three passes, and waits for the slowest of 16 ranks.
On the slowest machine, three plain passes take 2.3 s, so 1.5 s was out of reach there. The factor of 3 to 4 above that is ours: during the comparison,
one slow rank's cores were 28% in user code, 35% stolen and 30% idle. The idle time is presumably a wait for a GIL whose holder has lost its virtual CPU.

**Dense: the links of the slowest machines.** Plain TCP with the update's traffic pattern gave a rank 213 MB/s to the hosts at the median and 71 at the least, and a host at least 136.
For 6.5 GB, that is 31, 92 and 48 s. Hosts received up to 8.3 GB, because the store outpaces them and a rank sends raw what has left its 512 MiB of payloads.
Not tried: a larger cache, or compressing again.

**No abort, but a stall of 137 s.** It had two causes. The rehearsal showed both, and one machine reproduces them with four hosts and 0.6 GB.

| Cause | Fix | On one machine, one run each |
|---|---|---|
| A version that gets the download's slot lost its claim as soon as it was loaded: the gateway's demand was served, and no report counted its requests yet. The hosts evicted and rebuilt it every second, 19 times in the large run | A served demand keeps that slot (`ClaimRound._keep_download_slot`) | 9 rebuilds of one version in 7 s, then 1 |
| One chunk whose length is no multiple of 8 made a whole step impossible to redo. After a dense update, a host with version 3 read version 4 from the archive | A step keeps the arrived delta of such a chunk (`Change.redo_payload`) | With both fixes, 7 reloads from the archive became none |

Neither fix has run at 140 GB.

## A third, small run: the question

The second run's sparse updates took 6 to 10 s, against 3.3 s in the first, on machines with 27 to 56% of steal time instead of 4 to 13%.
Is that the machines or the code? One quiet machine shows no steal time, so it cannot tell. Two ranks and one replica of two hosts,
with `4932f74` and the new code in turn on the same machines, can.

These machines had AVX2 only, and at most 2% of steal time. Each row is a new cluster with five updates of 1%, 8.75 GB per rank and host, and TLS.

| In this order | Token, s | Blocked, s | First version, s |
|---|---|---|---|
| `4932f74` | 3.6-3.8 | 0.9-1.0 | 46 |
| New | 2.6-3.3 | 0.7-1.2 | 48 |
| New, `trust_hosts=True` | 2.0-2.6 | 0.7-1.2 | 44 |
| `4932f74` | 3.4-4.0 | 0.9-1.1 | 43 |
| New | 2.8-3.4 | 0.7-1.2 | 51 |

So the code is a fifth faster than the release where both have their cores, and the second run measured mostly the machines. Whether the new code suffers more from steal time than
the release is still unknown: we cannot choose machines that have it. The first version is up to a fifth slower, presumably because of its proofs.

Two attempts at the target of 1.5 s:

- **`trust_hosts=True`** removes the second hash, 0.65 s. It stays off by default, for [the reason in linear-proof.md](linear-proof.md).
- **One collective per exchange** instead of two, for messages under 512 bytes, and no torch operation beside it. The steps before the comparison took 0.04-0.05 s with two ranks,
  against the release's 0.06 s. It was not measured with 16 ranks, where they took 0.6-1.3 s.

What remains is the comparison and the first hash, 1.2-2.0 s. One kernel call per thread for its whole share, with no GIL between chunks, is the next step.

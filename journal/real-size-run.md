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

# Projection

The simulator and its page were deleted with the schedule that they modelled. Commit `cf11478` has
`benchmarks/projection/` and `docs/projection.md`, and `bffed30` is the last release on which they run.
The same holds for `experiments/stripe_trees/`, `benchmarks/large_models/`, `benchmarks/codec_stages.py`,
`benchmarks/publish_timeline.py` and the figures of `docs/large-models.md`, which other entries cite.

## Problem

A run on 1,000 machines is expensive, and 10,000 hosts or a 1 TB model cannot be had at all. A
formula gives the link bound, but says nothing about windows, timeouts, pacing or faults.

## What we read

The broadcast's source, and the rates in `delta-codec.md`, `archive.md` and the research notes
(0.21 CPU-s per GB to receive over TCP). `server_costs.json` first took the rates of threads from
`delta-codec.md`. It now has those of the codec processes from `docs/large-models.md`, and 1.4 CPU-s per GB
for the publisher, whose copying and encoding reached 5.7 GB/s on 8 cores with 8, 12 or 16 threads.

## Decisions

**Run the drivers too, not only the state machines.** Offer batching, acknowledgement on relay and
relay before decoding live in `Supply` and `Download`. A copy of them in the simulator would drift,
and its tests would pass whatever production did. The simulator instead gives `BroadcastNode` another
clock, loop, link set and chunk store. The cost is speed, 0.2 ms per chunk delivered in a small fleet
and 0.6 ms at 10,000 hosts, and a dependency on a few module-level names.

**A chunk uses both links and both CPUs at once.** Stages in series would double each hop's latency,
which TCP does not. Each resource is shared equally, so a window that is too large shows as latency.

**A ceiling per node.** Per-core rates times 8 cores overstate what a node does. With the threads' 3.2 GB/s
of decoding and hashing, the sparse projections were 47 and 339 s, and the dense ones 31 and 223 s. A host now
measures 12.2 GB/s, which leaves the publisher's 4.8 GB/s as the limit, so it has its own ceiling. The sparse
publisher had none, and the projection would have been faster than a measured publish.

**Few chunks of the real size, not 64 huge ones.** The timeouts are absolute, so chunks of 15 GB
would trigger them all. Scaling a 64-chunk run instead overstates the time 1.3 to 2.7 times. The
projection adds the steady rate of a small fleet, and reports both.

## Calibration

The first fit took the costs per byte, chunk and message, and of decoding, from four unpaced runs; its
errors were within 16%. The second started from those costs, added three runs that differ in the
pacer's wait weight, and refitted the costs per byte and chunk and the workers' loss ratio.

The loss is modelled as proportional to the transfer's CPU time per core, and that fits poorly: at
weight 0.5 the simulated pacer barely acts (2.53 s against 2.47 s unpaced), while the real one took
3.05 s. Real waits probably come in bursts. A provisional prediction, which assumed a ratio of 0.15
at weight 1, gave 11.0 s dense and 1.4 s sparse; the recorded one uses the production weight of 0.6.

## Simulated results

These results use the broadcast of commit `4210232`, and the projections that of `4bc6320`.

With journal rates and no fitting, 32 hosts at 1 Gbit/s took 2.38 s for 256 MiB. Network namespaces
on one busy machine measured 2.69 to 2.75 s, so the simulator was 13% optimistic.

**Liveness.** 251 random fleets of 2 to 80 hosts all finished, with up to 60% of the hosts killed or
paused, seed hosts first, one origin lost, and round trips up to 80 ms. On links of 100 Mbit/s,
origins sent up to 2.3 copies with no origin lost, as receivers pulled from them needlessly;
`30823ac` targets that.

**Constants.** The slowest host over the link bound, for 32 hosts at 200 Mbit/s and 64 MiB; slow
hosts upload at a quarter of the rate. Ranges are over two or three seeds. No change won clearly.

| Change | No faults | 2 slow hosts | 2 slow seed hosts | 2 slow, 1 killed, 1 paused |
|---|---|---|---|---|
| None | 1.24 | 1.30-1.33 | 1.37-1.42 | 1.29-1.37 |
| Minimum window 1, not 2 | 1.22 | 1.24-1.30 | 1.36-1.43 | 1.28-1.34 |
| Seeding window 16, not 48 | 1.24 | 1.27-1.33 | 1.36-1.46 | 1.29-1.36 |
| 16 seed hosts, not 8 | 1.23 | 1.28-1.49 | 1.29-1.41 | 1.32-1.60 |
| 4 seed hosts | 1.38 | 1.38-1.43 | 2.22-2.28 | 1.38-1.64 |

**The pacer decides the result on one-core hosts.** On 48 of them, with the costs of the first
calibration:

| Inference time lost per CPU second of transfer | 0 | 0.1 | 0.3 | 0.6 |
|---|---|---|---|---|
| Dense, s | 4.7 | 6.0 | 21 | 22 |
| Sparse, s | 0.9 | 1.0 | 2.7 | 5.4 |

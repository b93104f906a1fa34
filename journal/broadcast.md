# Broadcast

This is the transfer of 0.1. [data-path.md](data-path.md) has what replaced it, and why.

## Problem

One source cannot send a version to thousands of hosts, and relays are slow, paused or dead at the
worst moment. The bound is one transfer: 2.15 s for 256 MiB at 1 Gbit/s.

## What we read

The project's research notes on broadcast, theory and measurements, and the probes behind them.
Three findings shaped the design. Fixed trees win on equal links but follow the slowest edge on real
hosts. `StreamReader` costs ten times the CPU of `recv_into`. BBR costs about three times CUBIC's CPU
per byte.

## Decisions

**Self-describing chunks instead of a chunk table sent first.** A table exists only after the whole
model is hashed and encoded, which would serialize the learner's work with the transfer: estimated
at 0.2 s of a 0.4 s sparse update on 2 cores, and over 10 s at 140 GB. Each chunk carries its own
digest, and the Merkle root is compared with the committed entry before activation. The cost: a relay
with the fleet token can poison a staged version. That only delays, because the receiver then reads
the table from an origin.

**Any decodable encoding answers a request.** That gives delta chains and the raw fallback with no
further message types.

**Control on the event loop, payloads on blocking threads.** One `recv_into(MSG_WAITALL)` and one
hash per chunk, both without the GIL, so receiving uses several cores. Bulk sockets carry one
direction, which makes them safe under TLS and keeps requests from queueing behind payloads.

**Origins are members of the swarm.** The learner pushes each chunk to one origin, so it uploads one
copy (measured: 1.000 to 1.009). Each origin then uploads (2 + zones) / 3 copies.

**Hash rings for the neighbor graph.** Trees built from ranks change everywhere when one host joins.
Rings change 12 hosts, and every origin derives the same graph without coordination.

## Baseline

`baseline-v1` is commit `025704828369176369a6dc216bc77a57de1f7575`: raw chunks of 256 KiB, no pacing.
Measured on trees up to 16 minutes older than the tag, with 256 MiB incompressible:

| Set-up | Activation |
|---|---|
| 32 namespaces at 1 Gbit/s, origins on tmpfs | 2.69-2.75 s, 1.27x the bound; 1.00 copies uploaded |
| The same, origins on one shared disk with buffered writes | 2.96-4.36 s |
| The same with 5% slow and 5% failed relays | 3.3-5.0 s |
| 16 separate machines, 12 of them two-core hosts | median 3.06 s, maximum 4.04 s |

The tag has a bug that the fault tests found: an agent that restarts with every slot full, behind the
head, never serves again.

## Trees or a parent per chunk

`experiments/stripe_trees/` runs on the production links: eight interior-disjoint trees with standing
requests and re-parenting, or a hybrid that pulls a chunk once it is 0.1 s late. Measured on 64
two-core machines, without effective pacing, median of three versions:

| Schedule | Incompressible | Sparse | Worst 1 s of throughput |
|---|---|---|---|
| Re-parented stripe trees | 3.58 s | 0.52 s | 83% |
| Hybrid | 2.52 s | 0.47 s | 82% |
| A parent per chunk | 2.53 s | 0.45-0.47 s (paced) | 85% |

On 32 namespaces at 1 Gbit/s, incompressible, three versions each:

| Schedule | Equal links | Two hosts at a quarter of the upload rate |
|---|---|---|
| Re-parented stripe trees | 3.00, 2.54, 2.54 s | 3.15, 3.24, 3.16 s |
| Hybrid | 3.37, 3.27, 3.46 s | 3.45, 3.45, 3.36 s |
| A parent per chunk | 2.61 s (median of six) | 2.76, 2.68, 2.75 s |

We expected trees to win on equal links; they tie. Per-chunk choice is never clearly behind, and needs
no ranks, which change whenever the fleet does, so it is the default.

## Each change

One run of three to five versions each, so differences under about 10% are noise.

| Change | Set-up | Before | After |
|---|---|---|---|
| 1 MiB chunks instead of 256 KiB | 64 machines, incompressible | 2.94 s | 2.05 s |
| 512 KiB instead of 1 MiB | 32 namespaces | 2.70 s | 2.60 s |
| The same | 64 machines, unpaced | 2.37 s | 2.53 s |
| Origins push to each other, with a window of 48 | Commit, 32 namespaces | 2.69-2.75 s | 2.29-2.43 s |
| Seeds acknowledge on relay; slow sources get a window of 1 | 32 namespaces, slow and failed relays | 3.3-5.0 s | 2.8-3.0 s |
| Offers at least 20 ms apart instead of 2 ms | 64 machines, sparse | 0.57 s | 0.48 s |
| Relay small deltas before decoding; two decoders | 64 machines, sparse | 0.48-0.58 s | 0.45-0.47 s |
| Relay before decoding, alone | 32 namespaces, sparse | 0.87-0.96 s | 0.68-0.95 s |
| Deltas, with all other changes | 32 namespaces, sparse | 2.91 s | 0.86 s |
| Compression | 64 machines, unpaced, worst 1 s | 85% | 93%, at equal time |
| Bulk threads at niceness 10, batch policy | 64 machines, worst 1 s | 76% | 81% |
| A 0.3 ms time slice for the worker | 64 machines, worst 1 s | 81% | 83-85% |

- **Messages, not bytes, were the cost on separate machines.** A profile of an origin showed its event
  loop in socket system calls. Through the tunnel, a small message is far from free.
- **A slow seed host held the fleet back.** With two hosts at a quarter of the upload rate, origins
  finished at 1.07x the bound and everyone else at 1.5x, except one host, which had the missing chunks.
  Acknowledging on receipt measures a seed's download rate, but its upload rate is what matters.
- **Decoding before relaying was a wrong guess.** We chose it to have one check instead of two. It puts
  the decoders' queue into every hop. Removing it gained less than we estimated (0.3 s expected),
  because the origins' own rebuild then set the time.
- **No gain, removed:** `SO_RCVLOWAT` before each payload (2.05 s either way), and `send` instead of
  `sendfile` (2.03 s against 2.05 s; `sendfile` stays).

## Sparse updates on one machine

35 receivers took 0.70 s, although 35 processes copy and hash 256 MiB each in 0.22 s. A profile showed
no single cause: per host, 144 ms in the interpreter, 61 in the copy, 57 in BLAKE3 and 53 in the kernel.
Every chunk evicts the caches, so the fixed steps per chunk are slow. Measured on 32 namespaces, five
versions each:

| Change | Commit | Slowest worker |
|---|---|---|
| 64 chunks of 4 MiB | 0.57-0.67 s | 0.69-0.73 s |
| 32 chunks | 0.54-0.62 s | 0.63-0.69 s |
| **16 chunks** | 0.51-0.57 s | 0.58-0.63 s |
| 16 chunks, agents' decoders at niceness 10 (not kept) | 0.41-0.47 s | 0.58-0.60 s |
| 16 chunks, one such decoder (not kept) | 0.44-0.49 s | 0.59-0.63 s |
| **16 chunks, origins rebuild in processes**, two runs | 0.18-0.53 s | 0.50-0.58 s |

On 24 two-core machines, 16 chunks and the faster codec took the slowest worker from 0.34-0.39 s to
0.29-0.35 s. Four rings instead of twelve saved no CPU time, and decoder processes in the agents no
activation time. The cost of larger chunks: a host without the base needs 2.4-3.2 s at 1 Gbit/s instead
of 2.2 s, because it requests 2 to 6 of them twice.

## Dense updates on two-core machines

With 2 MiB chunks, a host used about 2.3 CPU seconds per incompressible update, of which 0.6 in the
agent, and an origin about 3.2; the rest is the tunnel and the kernel. An origin's two cores therefore
bound the commit at about 1.6 s. Chunks of 512 KiB, 1 MiB and 2 MiB gave equal times within the noise.
At 1 Gbit/s, 1 MiB chunks take 2.68-2.73 s against 2.56-2.63 s, so 512 KiB stays.
[pacing.md](pacing.md) has the rest.

## Bottlenecks at 1,000 machines

The dense commit took 4.2 s, against 1.3 s at 128 machines, although the slowest host was no later.
We did not profile it. An origin then serves 1,000 hosts' heartbeats through the same tunnel, and the
learner's machine also drives the load. Sparse commits rose from 0.35 s to 0.7-1.1 s, and set the
activation time. The next gain at this size is there, not in the relays.

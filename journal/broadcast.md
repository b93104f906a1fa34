# Broadcast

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

**Decode before relaying.** One check, of the rebuilt content, replaces a check of the encoded bytes
and another of the result. A relay may answer with any encoding that the receiver can use, which
gives delta chains and the raw fallback with no further message types.

**Control on the event loop, payloads on blocking threads.** One `recv_into(MSG_WAITALL)` and one
hash per chunk, both without the GIL, so receiving uses several cores. Bulk sockets carry one
direction, which makes them safe under TLS and keeps requests from queueing behind payloads.

**Origins are members of the swarm.** The learner pushes each chunk to one origin, so it uploads one
copy (measured: 1.000 to 1.009). Each origin then uploads (2 + zones) / 3 copies.

**Hash rings for the neighbor graph.** Trees built from ranks change everywhere when one host joins.
Rings change 12 hosts, and every origin derives the same graph without coordination.

**A parent per chunk.** See the comparison below.

# Runs on separate machines with release 0.1.0

## Power cuts

**This run used the transfer and archive of release 0.1.0, and has not been repeated.** It is the only one with real
power cuts. Measured with `record` and `check` on 16 AMD EPYC virtual machines that
communicate through tunnels: 12 one-core hosts, 3 two-core origins, and an 8-core driver with two
gateways and a `weightcast.Client`. For 300 s, `--client-count 240` ran against a 16 MiB model, with 1 s
between publishes and a lease of 5 s.

The 16 faults were: power cuts of all origins (twice) and of one, each within 0.6 s of an acknowledged
publish; a power cut of a host; clock steps of an hour on two origins and two hosts; two partitions
and two one-way partitions; a paused host and a paused origin; and two destroyed hosts. A power cut
drops the writes that were not fsynced.

| Figure | Measured |
|---|---|
| Verified outputs; violations | 222,875; 0 |
| Acknowledged versions; lost | 222; 0 |
| Gateway requests aborted; refused | 0; 281, all while every origin was down or restarting |
| Activation: p50, p99, maximum | 1.0, 4.1, 12.6 s |

## 1,000 machines

**This run used the transfer of release 0.1.0 and has not been repeated.** With 256 MiB and two workers
on each one-core host, six dense updates took 5.12 s (4.86-5.56) and six sparse ones 0.94 s (0.83-1.07).
During the run, 50 hosts were killed, 10 paused and 10 partitioned, and one origin lost power; the times
exclude the faulty hosts. The audit verified 155,835 outputs and found no mismatch.

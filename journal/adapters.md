# Adapters from `publish` to the engine

A run may train a hundred LoRA adapters on one base, each of tens of megabytes and with a new version every 30 s. A model on a host costs a lease, heartbeats
and slots, and a model on a worker costs an allocator. Adapters can afford none of these, yet their outputs need P1, P2 and revocation.

## Who chooses the version

| Option | Judgment |
|---|---|
| The worker, as for other models | Every host would follow every adapter's log. Not built |
| The gateway, with a read from a majority for each request | Three messages on the log's event loop per request. Not built |
| **The gateway, from pushed commits; a majority confirms the head at least every 30 s** | Chosen. The request reaches the allocator as one that is pinned to the base version, so hand-offs and old versions needed no change |

Each process of a gateway has its own subscription, so one could serve version 5 after another had served 6. They now share the highest version served, with one writer
per counter. A process that is behind reads the log first.

The gateway's word does not decide what a host stores. The agent reads the entry from the origins, and compares both digests and the base with the request.

## Revocation

A revocation returns once every host with a lease has confirmed it, and hosts have no lease on an adapter. A short lease per cached version would have stopped adapters
within seconds of an origin outage. Instead the revocation also enters the base model's set, as a negative hash of the adapter's name, version and digest. The confirmation,
the admission record and the check after each step then apply unchanged. The price is that adapters share the base's limit on revocations.

## Which hosts carry an upload

The base's trees contain every host, and interior hosts must relay. With 100 adapters of 20 MiB every 30 s, that is 560 Mbit/s on every link (computed), whether or not the host
uses any of them. So each adapter has trees over the hosts that used it in the last 120 s, from the same topology code and with the same protocol. If all hosts use it, they are the base's trees.

That makes routing matter, because one diverted request subscribes a host. Simulated with the real router: 100 adapters with Zipf-distributed requests, 12,000 Poisson arrivals.
Each cell has the mean number of workers that an adapter reached, and the busiest worker's load over the mean.

| Routing | 8 workers, 16 requests each | 32 workers, 4 each | 32 workers, 32 each |
|---|---|---|---|
| Load alone | 7.9; 1.04 | 24.8; 1.32 | 25.0; 1.05 |
| Fill the ring's choices in order | 5.9; 1.18 | 5.9; 2.08 | 8.0; 1.35 |
| The least loaded of as many choices as the adapter's load needs | 5.9; 1.13 | 6.1; 1.68 | 4.4; 1.12 |
| Also: an adapter that needs over a quarter of the fleet takes any worker | 2.2; 1.18 | 6.0; 1.68 | 3.3; 1.12 |
| **Also: a margin of 8 requests instead of 4** | 1.7; 1.19 | 2.0; 2.16 | 3.0; 1.12 |

Filling in order failed because hot adapters hold their first workers at the bound, which diverts every cold adapter that hashes there. The third row failed on 8 workers
because 16 hashes missed one worker. It stayed the least loaded, and so made all others look overloaded.

## Activation

`python benchmarks/adapters.py activation --link-mbit N --host-count N`: 20 MiB of random values, from the `publish` call to a verified token on every host. The learner, three origins
and each host have a network namespace with that link rate, and all share 10 cores. Measured; the median and the range of 10 updates.

| Hosts | Link | Link's time | Activation | Ratio |
|---|---|---|---|---|
| 8 | 1 Gbit/s | 0.168 s | 0.228 s (0.218-0.234) | 1.36 |
| 32 | 250 Mbit/s | 0.671 s | 0.967 s (0.929-1.271) | 1.44 |
| 32 | 1 Gbit/s, two runs | 0.168 s | 0.463 s (0.365-0.683); 0.374 s (0.339-0.558) | 2.8; 2.2 |
| 32, on 32 idle cores | 1 Gbit/s, three runs of 15 updates | 0.168 s | 0.264, 0.271 and 0.254 s (0.241-0.447) | 1.57, 1.62, 1.51 |

The target of 1.5 is missed for 32 hosts at 1 Gbit/s. There the machine is the limit: an agent takes 0.11-0.14 s of CPU time per update, its idle time between updates included, and 32 of them
on 10 cores need about as long as was measured. In an agent's profile 46% is the kernel, which also runs the virtual links, 42% is the interpreter, mostly per chunk, and 5% is hashing.
Allocating the files is 13%. With 32 cores it misses by 1-8%, and `publish` alone takes 0.22-0.23 s of it. No run had 32 real machines.

| Attempt, on 32 hosts at 1 Gbit/s | Activation | Judgment |
|---|---|---|
| Chunks of 512 KiB instead of 256 KiB | 0.377 s (0.342-0.585) | No gain: each level of a tree takes longer |
| The next version's files allocated in advance | 0.331 s (0.315-0.369) | Not kept. It moves CPU time that only this setup lacks, and costs a copy for each size of adapter |

The first request for an adapter, on all hosts at once, took 0.26 s on 8 hosts and 0.52-0.54 s on 32.

## A hundred adapters beside a policy

`python benchmarks/adapters.py zipf`: 8 hosts on loopback, 100 adapters that each publish every 30 s, and 100 requests a second of 64 tokens. A policy of 128 MiB on the same hosts publishes
a sparse update about once a second. All processes share 10 cores and one disk. Measured for 30-35 s. No request failed in any run, and all were recomputed.

| Adapters | An origin's cores, the policy included | The policy's update: alone; with adapters |
|---|---|---|
| 20 MiB, first run | 0.53-0.54 | 0.150 s; 0.236 s |
| 20 MiB, second run | 0.45-0.47 | 0.132 s; 0.202 s |
| 20 MiB, chunks of 1 MiB | 0.36-0.39 | 0.152 s; 0.231 s |
| 20 MiB, on 32 idle cores | 0.56-0.60 | 0.065 s; 0.083 s |
| 4 MiB | 0.28-0.29 | 0.135 s; 0.177 s |
| 20 MiB, with the first routing, on a busy machine | 0.58-0.59 | Not comparable |

An origin is at its target of half a core, on either side of it. The policy's target of 10% is missed: its update takes 40-85 ms longer, or 18 ms with 32 cores, nearly all of it within `publish`. In the second run the wait for
the origins' durable copy rose from 5 to 52 ms, and the commit from 13 to 29 ms; encoding did not change. Both wait for `fsync` on the one disk to which three origins write 200 MB/s.
With the origins' data in memory, on busy cores, the first wait still rose to 23-42 ms, so the disk is not the whole cause. The rest is presumably the interpreter lock that an origin's models share.
Whether the delay stays constant for a policy that takes seconds was not measured.

Larger chunks save a quarter of an origin's CPU time, but are not the default: they lengthen every level of a hot adapter's trees. Choosing the size by the number of hosts, and receiving adapters' uploads in
a process of their own, are not built. With 100 adapters in use an origin has about 700 threads, one for each end of an open link.

Adapter transfers are not [paced](pacing.md), because the deadline of 20 s would defeat the push.

## Each operation

Measured on loopback with two hosts; medians in ms, of 3 calls or of 200 warm requests. A request for one token through a gateway takes 1.4 ms on the base model.

| Adapter | `weightcast publish` | `Publisher.publish` | `wait_for_fleet` | First request | Later requests |
|---|---|---|---|---|---|
| 16 KiB | 862 | 30 | 10 | 24 | 2.6 |
| 20 MiB | 1,072 | 102 | 10 | 113 | 2.6 |
| 256 MiB | 1,255 | 439 | 10 | 618 | 2.5 |

With 100 adapters of 16 KiB in turn, a first request takes 29 ms and a later one 2.8 ms. A revocation takes 228 ms.

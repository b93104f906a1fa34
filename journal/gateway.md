# Gateway: routing, resumption and capacity

## Problem
A ten-minute trajectory outlives the slot that holds its version, and sometimes its worker. Something between the client and the workers
must move it without changing its version or repeating a token, at 2,000 workers and 200,000 trajectories a minute.

Read: the OpenAI completions protocol through the official client's types; the notes on how vLLM and SGLang label outputs (an abort
arrives as HTTP 200, and the version is read at completion); the simulation of retirement policies, which requires pinning on the target,
numbered attempts and routing to the less loaded of a few random workers.

## Decisions
| Question | Choice | Rejected, and why (reasoned, not measured) |
|---|---|---|
| Gateway to worker | One WebSocket per pair, MessagePack, on the worker's HTTP port | One HTTP stream per request: a socket and a JSON parse per token, and a hung worker looks like a slow one |
| When a request is pinned | At the worker's admission | At its first token: it lets an unstarted request restart on a newer version, but that is a silent switch for a request that is not streamed |
| Choice of worker | Best of 3 samples by load over capacity; an older version counts as 1.25 times the load | Always the newest version: the first worker to activate gets every request. Least loaded: linear in the fleet, and all gateways pick the same worker |
| Slow readers | Tokens stay in the request's record, which resumption needs anyway | Back-pressure on the engine: a slow reader would prolong a pin |
| Resume token | A keyed hash that is extended with each event | Server state: lost with the gateway |
| Pin age in a token | Age at signing, plus the gap if the boot ID matches | Wall clocks: one clock jump would abort long trajectories |
| Hung workers | Silence counted in checks, not read from a clock | A deadline: a paused gateway would declare the whole fleet dead |
| A session's version | A probe that a worker really admits | The gateway's view of the fleet, which can be stale and so bypass the lag rule |

The first link had no integrity check after its handshake, so one flipped byte could change a token ID. Frames now carry a keyed tag.
Writing that test showed a second gap: when only the gateway-to-worker direction stalls, tokens of older requests keep the link looking
alive while new requests are never started. The worker now reports how many frames it has received, and only that counts as an answer.

## Measurements
All measured with `benchmarks/gateway_capacity.py` on loopback, old and new alternately, on a 32-core machine that other jobs kept at a load
average of 30 to 90. Compare within a row; the absolute figures are low and noisy.

| Change | Workload | Before | After |
|---|---|---|---|
| `gc.freeze` and a collection threshold of 100,000 | 256 short requests; CPU µs per request | 217, 220, 246 | 167, 158, 194 |
| Batch interval grows with the requests in flight, instead of 5 ms | 1,000 streams offering 50,000 tokens/s; tokens/s delivered | 20,600, 23,700, 21,700 | 48,400, 47,900, 48,400 |
| | CPU µs per token | 41, 42, 42 | 13, 15, 14 |
| Accept connections in batches | 2,000 connections; p99 latency in s | 2.4, 2.9, 2.9 | 0.9, 0.7, 0.8 |

- **Garbage collection** appeared in the profile as time in functions that only allocate. The committed thresholds are (50,000, 2, 2), so
  that old cycles are still collected.
- **Batching.** A streamed event costs 60-140 µs whatever its size, a third of it in the socket write; a token inside a batch costs 0.4 µs.
  So the gateway aims at 5,000 batches a second and lets the interval follow. The cost is token latency under load, up to 2 s; first
  tokens and ends are never delayed.
- **Accepting.** With 2,000 workers, p99 latency was 7-9 s while the gateway was not saturated. The first guess, worker processes starved by
  the other jobs, was wrong: the delay equalled the warm-up. With 2,000 clients and 4 workers, throughput times median latency showed only about 550 in
  service. uvloop accepts one connection per loop iteration. With batches, p99 at 2,000 workers is 0.5-2.4 s, and 10,000 streams deliver
  172,000-186,000 tokens/s instead of 98,000-127,000. Median latency rose from 0.1 to 0.5 s, because every client is now served.
- **200,000 a minute.** One gateway with 4 workers passes it (240,000-277,000). With 2,000 workers and 4 gateways on the same busy machine, six
  runs after the accept fix gave 158,000, 129,000 and 199,000 with 10 worker processes, and 170,000, 243,000 and 117,000 with 16. The gateways used 1.7-3.0 of
  their 4 cores, so something else was the limit, probably the shared CPU. One run on an idle machine gave 330,000.

## The start of an RL batch
With 32,000 streams opened at once on 2,000 workers and four gateways, the slowest first token took 12.5 s, and each gateway's one core was
saturated. The target is 2 s.

**The limit.** A burst of 8,000 costs at least 3.3 CPU-seconds here, 0.4 ms per stream, so no single process reaches 2 s. A slow burst also
costs more, because its first streams already send their later events. The profile is flat: socket writes 17%, HTTP parsing 11%, the event
loop 8%, and creating the sample group and routing under 5% each. Removing groups and affinity would thus gain a tenth, so they are unchanged.

`benchmarks/gateway_burst.py --baseline COMMIT --process-counts 1 4 8`: one machine's share, on eight cores of a machine that other jobs kept
67-96% busy, without steal time. Three alternating runs; each gateway gets two bursts. The wall times above 20 s are mostly waiting for a core.

| Gateway | Slowest first token in s: first burst | Second burst | CPU-seconds, first burst | Cores afterward | Resident MiB |
|---|---|---|---|---|---|
| Dials on first use | 38.1, 73.4, 7.7 | 8.5, 25.6, 9.3 | 11.8, 17.0, 7.1 | 0.2-0.8 | 280 |
| Dials ahead | 8.6, 5.4, 7.7 | 8.7, 6.8, 6.4 | 6.7, 5.3, 6.9 | 0.6-0.8 | 280 |
| And 4 processes | 1.45, 1.26, 2.00 | 1.52, 1.64, 2.47 | 4.5, 4.5, 3.9 | 1.0-1.2 | 580 |
| And 8 processes (chosen) | 1.37, 0.69, 1.42 | 1.79, 0.78, 1.69 | 3.9, 3.3, 4.7 | 1.3-1.5 | 960 |

One later run with eight processes took 5.04 s and 6.0 CPU-seconds while the machine had no idle time, and 0.78 s for its second burst.

| Question | Choice | Rejected, and why (reasoned, not measured) |
|---|---|---|
| Division of the work | Whole gateways, each with its own links to workers | HTTP processes around one routing process: links and relaying would stay on one core |
| The port | Children inherit the socket, and the kernel kills them with their parent | `SO_REUSEPORT`: a second gateway would bind silently, and a paused process would keep its share of new connections |
| When children start | One process per 250 workers or 2,000 requests | One per core: every small cluster pays. By load alone: the burst is over before a child has dialed |
| Routes, load and the request limit | Shared memory without locks | Private state: with four separate gateways, prefix hits fall from 87% to 76% (affinity.md) |
| Metrics | Each process publishes its samples in that memory | Querying the others at a scrape: a paused one makes counters decrease |

- **Cost of the shared route table**, measured: choosing a worker takes 5 µs instead of 2-4, and with a new 8 KB prompt 50-69 µs instead of 24-30.
- **Batch intervals.** Four processes first used 1.25 cores after the burst, twice as much as one. A link learned the interval only with a new
  stream, and most links now have one, so the early streams were never batched. Links now get each change of over 25%, which gave 1.0-1.2 cores.
  The last three rows include it. The rest is probably frames: streams on different links share none.

## Zones
A gateway sent 33 of 40 requests to other regions, past an idle worker in its own. With `--zone`, the worker table has an index for the zone and one for the rest, and asks them in that order.
The first attempt fell back to the index of all workers. With a full zone, its evenly spaced samples sometimes hit only that zone's workers.
"Full" is 128 samples at their capacity, so 0.1% of requests leave a zone in which 95% of the workers are full (calculated). A scan would be exact, and take milliseconds per request just when the zone is full.

## Links on demand
Every process linked to every worker. Measured in one process against 8,000 idle link servers, one run each:

| | Links | Memory | CPU time to dial them | Idle |
|---|---|---|---|---|
| Every worker | 8,000 | 172 MiB | 8.4 s | 0.044 cores |
| 2,048 spare links | 2,048 | 45 MiB | 2.1 s | 0.019 cores |

An idle link costs more than before, because it is checked four times a second instead of twice. On an idle fleet, each of 20,000 choices for a new request was a linked worker.
A session's turn must reach its own worker from any process, so a fixed subset cannot serve it, and a hard limit would make most turns pay a dial of 1 ms. A link therefore stays for 60 s after its last
request. At worst a busy process links to its whole zone, which is a third of the fleet in three regions. Only cells would lower that. A run with 8,000 real workers did not start on one machine, with either code.

## Hung hosts
A silent worker was given up after 4 s, and the target for the slowest 1% of stalls is 2.5 s. A shorter timeout alone also hands off the requests of a worker that is only blocked. So after 1.25 s of
silence the gateway dials the worker's agent. If the agent answers, the worker keeps its 4 s. If not, the host is gone: its requests move at 2 s, and its other workers get none until they answer.

`python -m benchmarks.host_stall`: 6 hosts in namespaces with 2 workers each, and 600 streams of 10 tokens/s on each of three gateways, which see the same faults. "Saturated" adds 8 busy processes to each host's one core,
with 300 streams. The figures are the 99th percentile of each stream's longest gap, in seconds, and are measured.

| Fault | Before | Before, with a timeout of 2 s | With the agent's answer |
|---|---|---|---|
| SIGSTOP of a host | 4.37, 4.62, 4.62 | 2.34, 2.58, 2.57 | 2.04, 1.94, 2.11 |
| Partition | 4.52, 4.55, 4.16 | 2.46, 2.50, 2.55 | 2.01, 2.07, 1.96 |
| SIGSTOP, saturated | 4.33, 4.70, 4.60 | 2.57, 2.31, 2.16 | 2.13, 2.12, 2.02 |
| Partition, saturated | 4.65, 4.62, 4.66 | 2.27, 2.24, 2.23 | 2.03, 1.98, 2.16 |
| False hand-offs: a host's workers pause for 3 s | 0, 0, 0 | 87, 116, 130 | 0, 0, 0 |
| False hand-offs: a whole host pauses for 1 s | 0, 0 | 0, 0 | 0, 0 |
| False hand-offs: dense updates on saturated hosts | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

- **The first attempt** took 2.7-3.6 s with 1,000 streams of 4 tokens/s, while other jobs shared its cores. Silence is counted in checks, and a busy loop stretched each one. Checks now keep a fixed rate, and still
  do not make up for a pause. The workload changed too, so that gain is not isolated.
- **After dense updates** the same attempt had stalls of 6.6-7.3 s, probably because the host was an old version's only holder, which a gateway reported only after 5 s. It now reports a silent host at once. Three faults after updates then took 1.96-2.21 s, with 200 streams.
- **What it costs.** A whole host that pauses for 2-4 s now hands off its requests, as does one that pauses for 1 s right at a ping. No detector can tell that from a hang within 2.5 s. A worker that hangs beside a live agent still takes 4 s.
- **The agent's silence alone was no evidence.** Behind a firewall that hides the agents, a 3 s pause of a host's workers handed off all their streams (10 and 12 of 60). The gateway now also opens a plain TCP connection to both ports, which a kernel
  accepts for a blocked process. A host is silent if neither accepts, or if the agent's port accepts and the agent does not answer. The same pause then handed off none, and a hang or partition took 2.03-2.16 s.
- **A request that cannot move** was aborted by a pause that it used to outlast. The worker now marks its tokens, and such a request keeps the link for the whole timeout.
- **Many hosts at once.** With 15 of 16 hosts cut off from the gateway, 2 streams tried one idle link after another: their longest stalls were 13.2, 9.4 and 15.2 s, and three were aborted. A silent host now causes a ping on every link, which gave 5.0-5.1 s, and no abort.
- **What it leaves.** A stream's gap also has the batch interval, which reaches 2 s at 10,000 requests on a gateway, and the prefill on the next worker.

## Headroom
The profile of a short request is flat: aiohttp's parsing, routing and writing and the event loop take over half, and no function of ours
more than 6%. A hand-written HTTP server might halve the cost; a second gateway does the same, so aiohttp stays. At one minute per trajectory,
200,000 a minute are 200,000 open connections: about 6 GiB, and for streams 100,000 events a second, or 10-15 gateways (extrapolated).
Requests that are not streamed, and `Client`, have no cost per event.

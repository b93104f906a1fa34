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
| Division of the work | Whole gateways, each with a link to every worker | HTTP processes around one routing process: links and relaying would stay on one core |
| The port | Children inherit the socket, and the kernel kills them with their parent | `SO_REUSEPORT`: a second gateway would bind silently, and a paused process would keep its share of new connections |
| When children start | One process per 250 workers or 2,000 requests | One per core: every small cluster pays. By load alone: the burst is over before a child has dialed |
| Routes, load and the request limit | Shared memory without locks | Private state: with four separate gateways, prefix hits fall from 87% to 76% (affinity.md) |
| Metrics | Each process publishes its samples in that memory | Querying the others at a scrape: a paused one makes counters decrease |

- **Cost of the shared route table**, measured: choosing a worker takes 5 µs instead of 2-4, and with a new 8 KB prompt 50-69 µs instead of 24-30.
- **Batch intervals.** Four processes first used 1.25 cores after the burst, twice as much as one. A link learned the interval only with a new
  stream, and most links now have one, so the early streams were never batched. Links now get each change of over 25%, which gave 1.0-1.2 cores.
  The last three rows include it. The rest is probably frames: streams on different links share none.

## Headroom
The profile of a short request is flat: aiohttp's parsing, routing and writing and the event loop take over half, and no function of ours
more than 6%. A hand-written HTTP server might halve the cost; a second gateway does the same, so aiohttp stays. At one minute per trajectory,
200,000 a minute are 200,000 open connections: about 6 GiB, and for streams 100,000 events a second, or 10-15 gateways (extrapolated).
Requests that are not streamed, and `Client`, have no cost per event.

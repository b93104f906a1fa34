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

## Headroom
The profile of a short request is flat: aiohttp's parsing, routing and writing and the event loop take over half, and no function of ours
more than 6%. A hand-written HTTP server might halve the cost; a second gateway does the same, so aiohttp stays. At one minute per trajectory,
200,000 a minute are 200,000 open connections: about 6 GiB, and for streams 100,000 events a second, or 10-15 gateways (extrapolated).
Requests that are not streamed, and `Client`, have no cost per event.

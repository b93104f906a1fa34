# Outages that looked healthy

## Problem
With vLLM in process mode, the version in service was evicted while the next one loaded, so each update gave 15-20 s of status 503. With a version that never loaded,
`status` showed lag 0 and admitting hosts, and only a worker's log had the cause. Reading the code gave five separate causes:

1. Retention counted requests. An idle version in service, and a version being loaded, both cost nothing to evict.
2. The lease trailed the current version by at most 2, although P5 allows 3. It did not trail at all after an expiry, or for a fast engine.
3. At its limit of loaded versions, the executor unloaded the oldest one, which can be the one in service.
4. "Admitting" was the host's lease, and lag ignored workers that served nothing.
5. No message carried an error text.

## Decisions
| Question | Choice | Rejected, and why (reasoned unless a number is given) |
|---|---|---|
| Keeping the version resident | Two more eviction costs, `load` and `service`, above every other | Waiting inside the eviction, as before: the wait ends with the hand-off window, at most 30 s. Subtracting the slot in the planner: every activation would drop a retainer |
| The third version of lag | The lease trails by 3, and moves when a publish requests the fourth | A fixed 2: it never defers a publish, but ends service one publish interval early |
| Fast engines | The lease trails until the worker has opened the new version; the slot is reserved only after an error | Always reserving it: a paused worker's report would displace a retained version |
| A failed in-place reload | Reload the last admitted version, by number and digest | Any resident version: a restarted worker cannot know that it never admitted a newer one (P3) |
| Retrying that reload | After 10 times the cost of the attempt; at once if the old version has failed too | The ordinary backoff of at most 30 s: with a 10 s drain and two loads, the worker would mostly be reloading. Never: a transient error would last until the next publish |
| `serving_version` | The last admitted version | 0 during a refusal: it hides the lag, and looks like a violation of P3 |
| A hung worker | Its event loop repeats the report each second, and the agent counts missed timer calls | A counter in the state: idle workers would change the roster every second |
| The gateway's `/health` | A probe of one worker, if the roster is stale or no link is open | 503 whenever the roster is stale: a load balancer would remove gateways that still work |
| Naming a lease's host | The address in the holder ID | A lookup in the roster: a silent host has left it |
| Weights that a restored log has lost | After 1 s without a holder, the gateway reads the entry from a majority | Asking the planner's origin: a lagging origin would abort a request on the newest version |

## Measurements
On a shared 32-vCPU virtual machine with other jobs running.

| What | Result |
|---|---|
| `Executor.start` and cancel, stand-in engine, best of 10 batches, three alternating runs | Before: 25.5, 23.2, 31.7 us. After: 21.8, 28.4, 29.7 us |
| The same with a second read of the admission record, an intermediate version | Before: 24.7, 32.4, 22.3 us. After: 31.1, 35.3, 33.5 us |
| A tiny publish that must move two hosts' leases, three runs | 34, 24, 23 ms; the other publishes took 19-43 ms |

`promtool` 2.42 accepts the rules. In its unit tests each new alert fires on its series, and a burst of 1,000 aborts fires `WeightcastRequestsAbort` only if the series existed at zero.

## Wrong guesses
- Letting the lease trail for fast engines looked free. But the move of the lease was what made a request that arrives before the activation's notice get the new version.
  `check_admission` now returns the current version for that purpose.
- Dropping repeated reports in the agent also dropped a new client's first report, which equals the default, and the slot monitor then missed its process.
- Comparing digests at the worker gave no wrong output after a restore, but requests on a reused number waited for the whole resume timeout, because the planner knows only numbers.

## Limits
- A restarted agent's first lease must cover the head that it read, which is how P3 holds across restarts. Its workers therefore refuse until they have loaded that head.
- With 2 slots, the second publish after the version in service takes its slot.

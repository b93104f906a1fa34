# New requests overtook pinned ones on full workers

**Found by** a model-run tester of the gateway, who also suspected that an `n` above a worker's capacity never runs.

**Symptom.** With closed-loop load at `--max-concurrent-requests`, 2 of 8 handed-off requests ended with `pin_timeout`, while 43 later ones
finished on their version. A direct request with `n` above the capacity got `overloaded` on an idle worker, every time.

**Cause.** A waiting request polled every 0.25-0.5 s, and the worker reserved nothing for it. A client in a closed loop always came first.

**Fix.** After one round of refusals, a pinned request is admitted to the worker's queue, which is ordered by the time waited and counts
against the capacity. It returns to the gateway after 1 s, so that it does not stay behind long requests while another worker is free.
A direct group's later choices use the same queue. An `n` above a gateway's own limit gets 400, because no retry can succeed.

Reserving a slot for the next poll was rejected: the slot would be idle for up to 0.5 s, which dominates with short requests.

**Cost.** New requests get `overloaded` for as long as pinned work waits. `active_requests` can exceed `capacity` by 4,096.

**Tests.** `tests/worker/test_request_queue.py`, `tests/gateway/test_capacity.py`.

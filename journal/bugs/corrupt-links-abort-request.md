# Packet corruption aborted a request after 8 lost links

**Found by** the fault campaigns, whose checker accepted it.

**Symptom.** A gateway request ended with `worker_lost` although its workers were healthy (P8).

**Cause.** A request is given up after 8 failures without a token, so that one which crashes workers cannot crash the fleet. Every closed
link counted, whatever had closed it.

**Fix.** A worker's frames carry its uptime. A lost link is excused once the same process answers on a new one. Links that fell silent still
count, because a request can block a worker, and so does every loss after the resume timeout without a token.

**Cost.** Nine bytes per frame. A request that does crash workers is aborted 4 s later.

**Test.** `test_lost_links_end_a_request_only_if_the_worker_restarts`.

# Requests that waited for a worker kept a new `Client` from receiving the roster

- **Found by** a model-run tester of the limits.
- **Symptom.** A new `Client` started 50,000 requests on an idle cluster, and all failed with `not_ready`: "no worker is registered".
- **Cause.** Each waiting request polled on a timer of its own. An iteration of the event loop then took seconds, so the dials and the roster calls timed out.
- **Fix.** Of the requests that need the same workers, 256 poll, and the others wait in order without a timer, except one for the end of a pin. A request that ends wakes the next, so timeouts and refusals pass through the queue without a delay.
  An admission wakes two, so the attempts double with each round trip, and those that then fail return to the front. The waits for a model's first version and for an adapter's `min_weight_version` use the same queue.
  A longer interval for every request would also bound the CPU time, but would delay admissions and timeouts by that interval.
- **Cost.** After a worker appears, the last of 50,000 requests starts about eight round trips later than the first.
- **Test.** `test_only_the_first_waiting_requests_poll_and_all_are_admitted_in_order`. With `limit_client_burst_starves_roster.py`, all 50,000 finish in 27 s.
- **Regression.** Once workers refused by size, 256 large turns that waited for memory kept a small turn in the queue for 33 s. Each size class now has its own queue: up to 256 KiB, and then each doubling. A request can still wait behind others of its class. Test: `test_queue_of_large_requests_delays_no_small_request`.

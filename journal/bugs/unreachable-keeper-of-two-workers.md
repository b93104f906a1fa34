# A request stalls behind the unreachable keeper of two workers (open)

- **Found by:** a fixer who followed a lead, on real processes.
- **Symptom:** the gateway lost its link to the keeper, and a stream got no token in 90 s (P8). New requests were served.
- **Cause:** at most all but one worker are keepers, reachable or not. With three workers and one reachable, that one finishes the stream, and new requests wait until it ends.
- **Tried, and reverted:** an unreachable keeper without requests changed roles with the worker on the head. On real processes, a stream of 700 tokens then ended 17 s after the cut instead of aborting,
  and new requests got 503 for 8 s. A model-run tester found two regressions. Eight requests that ran on the head aborted, because the head was then only on the unreachable worker.
  And two gateways that each reached one worker made the role flip after every load, so neither's turn ran or timed out.
- **Why not narrowed:** the gateway has one worker for two versions. Requiring that this worker is idle would help only a fleet without load, and requests that arrive before its load would still abort.
- **Test:** `test_request_continues_if_one_of_two_workers_is_an_unreachable_keeper`, an expected failure.

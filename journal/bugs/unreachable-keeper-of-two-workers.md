# A request stalls behind the unreachable keeper of two workers (open)

- **Found by:** a fixer who followed a lead, on real processes.
- **Symptom:** the gateway lost its link to the keeper, and a stream got no token in 90 s (P8). New requests were served.
- **Cause:** at most all but one worker are keepers, reachable or not. With three workers and one reachable, that one finishes the stream, and new requests wait until it ends.
- **Not tried:** releasing the unreachable keeper. The gateway has one worker for two versions, so that would stop its new requests instead.
- **Test:** `test_request_continues_if_one_of_two_workers_is_an_unreachable_keeper`, an expected failure.

# A request stalled behind the unreachable keeper of two workers

- **Found by:** a fixer who followed a lead, on real processes.
- **Symptom:** the gateway lost its link to the keeper, and a stream got no token until it aborted at the resume timeout (P8). New requests were served.
- **Cause:** at most all but one worker are keepers, reachable or not.
- **Fix:** at that limit, an unreachable keeper without requests gives its role to a worker that the gateway reaches, and loads the head. Evaluations cause no such change.
  On real processes, a stream of 700 tokens ended 17 s after the cut with the right tokens, instead of aborting after 309.
- **Cost:** the gateway has one worker for two versions, so it refuses new requests until the old ones end: for 8 s in that run. It already did with three workers of which it reaches one. Both workers can load at the same time.
- **Limit:** a keeper that runs other clients' requests stays, because those may be unable to move. The stalled request waits for their end, or aborts at the resume timeout: `test_request_continues_if_one_of_two_workers_is_a_busy_unreachable_keeper` is an expected failure.
- **Test:** `test_request_continues_if_one_of_two_workers_is_an_unreachable_keeper`.

# The archive dropped a version between an evaluation's short requests

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** 8 s after a request, the next one got 410, although the manual promises 30 s.
- **Cause:** only a heartbeat that counted a running request started the grace period.
- **Fix:** a gateway's report and an evaluation's session start it too. For 10 s after a direct request, a worker reports its version with a count of 0, which the planner ignores.
- **Cost:** such versions take space for 30 s, or 40 s after a direct request. A model-run tester of this fix showed that a sweep over three old versions then makes a publish raise `InsufficientSpaceError` if the limit has space for one, which is all that the manual's size table asked for. The table now counts each of them. The code is unchanged: a grace period that yields to an upload would break the manual's 30 s and lose a version for good, whereas the publish can be repeated.
- **Tests:** `test_request_that_no_heartbeat_reports_starts_the_grace_period` and `test_worker_reports_a_direct_evaluation_that_has_ended`.

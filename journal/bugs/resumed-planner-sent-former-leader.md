# An origin that resumed planning sent a replica its former leader's address

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** when the planning origin stopped, a member dropped its link, and a direct request ended with `worker_lost` (OPS-3).
- **Cause:** an origin answered a new follower before its next planning round, with the leader and the plan of its last one.
- **Fix:** until that round, the follower gets its own plan and no leader's address, as a host with whole versions already did.
- **Test:** `test_origin_that_resumes_planning_sends_nothing_from_its_last_round`.

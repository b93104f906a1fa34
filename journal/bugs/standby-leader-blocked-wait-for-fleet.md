# `wait_for_fleet` waited for a standby leader

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** with a second host for partition 0, the call timed out with "1 of 2 workers admit it" (PUB-12).
- **Cause:** it counted every worker with partition 0.
- **Fix:** it omits standbys, by [the planner's rule](standby-worker-became-keeper.md). While a replica has no link, all of its leaders count.
- **Test:** `test_readiness_ignores_a_standby_leader_but_not_another_replicas_unlinked_leader`.

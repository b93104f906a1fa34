# A replica's standby worker became a keeper, and never loaded

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** with a second one-version worker on each leader's host, a session's turn ended with `version_unavailable` after 120 s (P8).
- **Cause:** the planner saw every worker of the leader's host, and preferred the idle one, which has no members.
- **Fix:** it omits an idle worker while the replica is linked to another leader.
- **Test:** `test_standby_worker_on_the_leaders_host_gets_no_assignment`.

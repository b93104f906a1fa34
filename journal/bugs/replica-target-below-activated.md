# A replica's host could select a target below a version that it had activated

- **Found by:** a model-run tester of hosts, as a lead.
- **Symptom:** in a unit test, a host whose current version had been revoked selected an older target. Its activation would fail an assertion and end the agent.
- **Cause:** the target was compared with the current version, which is then 0.
- **Fix:** it is compared with the highest activated version.
- **Cost:** none.
- **Test:** `test_replica_target_below_a_revoked_current_version_is_not_downloaded`.

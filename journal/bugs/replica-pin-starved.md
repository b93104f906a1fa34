# `ReplicaVersions` starved behind a slow member, and multiplied its timeout

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** with a member that needed 1.5 publish intervals per version, the leader got no version after the third. With an absent member, `pin_current_version` raised after four times its timeout.
- **Cause:** nothing leased the version of a waiting pin, so it was superseded when complete, and members could skip it. Each of four attempts got the whole timeout.
- **Fix:** a waiting pin's version is leased and is the replica's target. The attempts share one deadline.
- **Cost:** none.
- **Test:** `test_pin_that_waits_for_a_slow_member_is_admitted_after_a_newer_publish`, `test_timeout_of_a_pin_covers_all_its_attempts`.

# Commands on a superseded cluster timed out instead of failing

- **Found by:** a model-run review of earlier fixes, as a lead. The case of `rollback` is from a model-run tester who checked a record of requests, on real processes.
- **Symptom:** once its origins had restarted, every command waited for its timeout and raised `NotReadyError`. Without a restart, `rollback` retried without a pause, and then said that no origin answered.
- **Cause:** a starting origin that finds another cluster's claim stays inactive, which clients take for a transient state. `rollback` took every `PublisherFencedError` for a newer learner's epoch.
- **Fix:** such an origin answers a publisher's first reads with `PublisherFencedError`, and a majority of those ends the call. `rollback` retries only the errors of its append.
- **Not chosen:** activating the origin. Its log may be a backup's, so hosts would return to an old head.
- **Cost:** none.
- **Tests:** `test_a_superseded_cluster_is_fenced_after_a_restart`, `test_a_superseded_cluster_refuses_rollbacks_and_leases`.

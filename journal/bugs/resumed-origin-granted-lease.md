# Paused origins that had lost their archive granted one more lease

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** after SIGCONT, the old cluster's worker gave 60 outputs on a version that the new cluster had revoked.
- **Cause:** the agent's renewal arrived before the origins' next read of the storage.
- **Fix:** an origin whose event loop has stalled for over 3 s grants no lease until it has read the owner and the log, that read has failed, or 2.5 s have passed. Without an answer from the storage, [the open issue](superseded-cluster-without-storage.md) applies.
- **Cost:** after such a pause, leases wait for two storage reads.
- **Test:** `test_resumed_origin_checks_the_owner_before_it_grants_a_lease`.

# An evaluation's substitute keeper took a gateway's only reachable worker

- **Found by:** a model-run tester of [the fix that caused it](unreachable-holder-blocked-reload.md).
- **Symptom:** every new request through that gateway got `not_ready` while the evaluation ran.
- **Cause:** unreachable workers counted among those that an evaluation leaves for new requests.
- **Fix:** an evaluation gets a reachable worker only if other reachable ones serve the head.
- **Cost:** otherwise the evaluation waits, and ends at the resume timeout.
- **Test:** `test_evaluation_leaves_a_reachable_worker_for_new_requests`.

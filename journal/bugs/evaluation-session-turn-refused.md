# The turns of an evaluation's session were refused as new work

- **Found by:** a model-run tester of [the fix that caused it](lagging-worker-ran-evaluations.md).
- **Symptom:** on a host without a lease, a turn got 410 although the worker had its version loaded.
- **Cause:** the worker took every evaluation without tokens for a new one.
- **Fix:** the gateway marks the request with `needs_admission` if it has just resolved the version, until a worker accepts it.
- **Cost:** one more field between gateways and workers.
- **Tests:** `test_only_an_evaluation_without_a_session_needs_admission`, `test_worker_that_is_too_far_behind_refuses_a_new_evaluation`.

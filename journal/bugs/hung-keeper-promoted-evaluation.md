# A hung keeper's evaluation counted as training

- **Found by:** a model-run tester of [the fix that caused it](silent-worker-pins-took-slots.md).
- **Symptom:** the evaluated version kept the only keeper, and training streams aborted (P8).
- **Cause:** that fix cleared a silent worker's count of evaluations, but not that of its requests.
- **Fix:** silent workers have no part in telling evaluations from training.
- **Test:** `test_requests_of_a_silent_keeper_do_not_count_as_training`.

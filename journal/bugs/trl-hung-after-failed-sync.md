# `train()` hung after a failed sync

- **Found by:** a model-run tester of the engines.
- **Symptom:** with `max_staleness=0` it dropped samples forever.
- **Cause:** only the next sync raised the error, and none came, because every sample was stale.
- **Fix:** the error is raised when TRL takes the next sample.
- **Test:** `test_failed_sync_ends_a_run_whose_samples_are_all_stale`.

# TRL reported a slowly failing sync late

- **Found by** a model-run tester of [the fix that caused it](trl-hung-behind-unloadable-head.md).
- **Symptom.** With `max_staleness=0`, the error of a publish came only after `vllm_server_timeout`.
- **Cause.** The publish was checked for each sample, and a stale version no longer gives any.
- **Fix.** It is also checked while the queue is empty.
- **Test.** `test_failed_sync_ends_a_run_whose_samples_are_all_stale`.

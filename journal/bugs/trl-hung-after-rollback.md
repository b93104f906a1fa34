# A rollback made TRL's `train()` hang

- **Found by** a model-run tester of the clients.
- **Symptom.** After a rollback by more than `max_staleness` syncs, the fleet kept generating, but no step or error followed.
- **Cause.** TRL dropped every sample as stale, so it never published again.
- **Fix.** No group starts on such a version, and the run fails after `vllm_server_timeout`. Publishing again instead would undo the operator's
  rollback.
- **Cost.** The run also fails if its remaining samples would have led to a publish after that timeout.
- **Test.** `test_rollback_beyond_max_staleness_fails_the_run`.

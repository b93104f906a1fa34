# With an archive URL, a restore undoes a fence that no entry has (open)

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** a new learner repeated a `request_id`, which fenced the old one, and every origin was restored. The old learner then published, and the new one got `RequestConflictError`.
- **Cause:** the storage has epochs only inside entries.
- **Attempt:** heartbeats named the origin's epoch, an origin wrote one before it answered `AcquireEpoch`, and a starting one adopted the majority's. The tester's script and `tests/storage/` passed. It was not merged in time.
- **Test:** `test_a_restore_keeps_the_fence_of_a_repeated_request`, as an expected failure.

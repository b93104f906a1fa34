# A rollback with a publish's request ID reported success and appended nothing

- **Found by** a lead from a single observation, which a model-run fixer reproduced on real processes.
- **Symptom.** `rollback V --request-id ID`, with the ID of V's publish, exited with 0 and left the head unchanged. So did a publish of
  equal bytes with a rollback's ID, and a rollback with the ID of one to another version of equal content.
- **Cause.** A request counted as a retry if the entry with its ID had the same digest.
- **Fix.** The entry's `rollback_version` must match too. Otherwise the call raises `RequestConflictError`, before it fences any publisher.
- **Cost.** None.
- **Test.** `test_request_id_of_another_operation_with_equal_content_is_refused`.

# A lost segment blocked every new learner

**Found by** a model-run tester of the storage, on real processes.

**Symptom.** Each publish raised `VersionUnavailableError` and asked for `allow_schema_change`.

**Cause.** The schema check needs the head's safetensors headers, which were in the lost segment.

**Fix.** If they cannot be read, equal file names and sizes suffice, with a warning. Any other difference is refused as before.

**Cost.** While the head is damaged, a change of tensors that keeps every file's size is not refused.

**Tests.** In `tests/storage/test_storage_recovery.py`: `test_a_new_learner_replaces_a_head_whose_header_is_lost`.

**Since then.** [That guess is deleted](damaged-head-passed-schema-check.md).

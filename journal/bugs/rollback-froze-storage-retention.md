# While the head was a rollback, a full storage never recovered

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** after `rollback 1` on a full storage, nothing was removed and every publish failed.
- **Cause:** retention kept every upload from the head's on, as possibly uncommitted. A rollback's upload is an old one.
- **Fix:** the bound is the latest committed upload.
- **Cost:** none.
- **Tests:** `test_old_versions_are_removed_while_the_head_is_a_rollback`.

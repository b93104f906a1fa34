# A restart erased the ages on the storage, and a restore ignored them

- **Found by:** a model-run tester of [an earlier fix](new-cluster-froze-retention.md), on real processes.
- **Symptom:** 8 of 13 publishes of the next cluster raised `InsufficientSpaceError`.
- **Cause:** a starting origin wrote the marks before it had loaded its own, and never adopted those of its own cluster.
- **Fix:** it adopts them at its start, and writes them only after it has loaded its own.
- **Cost:** none.
- **Test:** `test_a_starting_origin_keeps_the_archived_ages`.

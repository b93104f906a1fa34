# An evaluation of an unloadable version aborted a training session

- **Found by:** a model-run tester of [the fix that caused it](failed-load-evicted-last-copy.md).
- **Symptom:** on one host with three slots, the turns on the only old training version ended with `version_unavailable` (P8).
- **Cause:** a version on which the engine failed kept its slot, whoever needed it.
- **Fix:** one that only evaluations need does not.
- **Cost:** if training needs the slot, its host evicts it after two failures, so the evaluation then needs the archive.
- **Test:** `test_evaluation_of_an_unloadable_version_keeps_no_slot_from_training`.

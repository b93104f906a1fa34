# A restarted watcher knew only 32 skipped checkpoints

- **Found by** a model-run tester of the watcher.
- **Symptom.** After more than 32 skipped checkpoints and a restart, the copy of the oldest was published.
- **Cause.** Each entry had at most 32 fingerprints, the number that fits with the longest names.
- **Fix.** The limit is 32 KiB, about 700 ordinary names.
- **Test.** `test_oldest_of_many_skipped_checkpoints_is_known_after_a_restart`.

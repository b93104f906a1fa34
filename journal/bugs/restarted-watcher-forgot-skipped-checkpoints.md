# A restarted watcher published the copy of a skipped checkpoint

- **Found by** a model-run review of the journal.
- **Symptom.** A checkpoint was skipped, copied to `best` and deleted. After a restart of the watcher, `best` became the head.
- **Cause.** The fingerprints of skipped checkpoints were only in memory.
- **Fix.** The next versions' metadata has them, at most 32 KiB in each, and a watcher reads them at its start. They count as recorded only once a log entry has them, because a repeated request keeps its first metadata.
- **Cost.** About 50 bytes of log for each skipped checkpoint. They are sampled before the publish instead of after it.
- **Left.** A checkpoint that was copied and deleted before any watcher saw it leaves the same directory and log as a new checkpoint does, so no watcher can tell them apart.
- **Test.** `test_copy_of_a_deleted_checkpoint_that_was_skipped_is_not_published` and `test_each_skipped_checkpoint_is_recorded_once`.

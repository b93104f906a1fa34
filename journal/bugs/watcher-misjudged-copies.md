# The watcher published an old checkpoint's copy, and ignored a new checkpoint

- **Found by** a model-run review of the journal.
- **Symptom.** The copy of a skipped checkpoint became the head once the original was deleted. A new checkpoint whose samples matched a deleted,
  published one was ignored.
- **Cause.** Skipped checkpoints were forgotten with their directories, and samples alone decided about published ones.
- **Fix.** The watcher keeps the samples of skipped checkpoints. The request ID of a published one also has a checksum of all its weight files.
  A first fix compared the version's digest instead. A model-run checker showed that it let through a copy with another `generation_config.json`.
- **Cost.** One more pass over the weights before each publish.
- **Test.** `tests/publisher/test_watch.py`, and `test_watcher_recognizes_a_copy_of_a_deleted_checkpoint_by_its_weights`.

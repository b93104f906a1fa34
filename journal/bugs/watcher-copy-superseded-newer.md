# The copy of the last published checkpoint superseded newer ones

- **Found by** a model-run tester of the clients.
- **Symptom.** During an outage the trainer wrote six checkpoints, and then copied the last published one to `best`. The watcher published `best` only.
- **Cause.** Weights that equal the last published ones were always accepted, for a learning rate of zero. A watcher that is behind starts at the newest marker.
- **Fix.** They count as a copy if an unpublished checkpoint with other weights has an older marker.
  Only the first name that was published with some weights counts as written again: a refreshed `best` had rolled the fleet back.
- **Cost.** A rewritten checkpoint is ignored if an earlier one had the same weights.
- **Test.** `test_copy_of_the_last_published_checkpoint_supersedes_no_newer_one`.

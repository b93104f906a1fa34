# The watcher published revoked weights after its directory had moved

- **Found by** a model-run tester, on real processes.
- **Symptom.** After a move to another disk, a restarted watcher published a rolled-back and revoked checkpoint again.
- **Cause.** It found its history by a hash of the resolved path. It also took revoked weights with a new marker for a new checkpoint.
- **Fix.** Until its first publish, it adopts the history of each path that has published one of its checkpoints with the same time and fingerprint, or has skipped one.
  Weights whose last version from any watcher is revoked are ignored.
- **Cost.** A new run that starts with a time-preserving copy of an earlier run's checkpoint publishes from its next one. To serve revoked weights again, publish them without `--watch`.
- **Test.** `test_moved_directory_keeps_its_history`, `test_revoked_weights_with_a_new_marker_are_not_published` and `test_watcher_reads_the_revocations`.

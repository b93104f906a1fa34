# After a restart, a marker from the future superseded a waiting checkpoint

- **Found by:** a model-run tester, from reading. A model-run fixer reproduced it on real processes.
- **Symptom:** the watcher repeated the request of the checkpoint with that marker, and never published the waiting one. In the test, it also published a skipped, older one.
- **Cause:** only the process's memory recorded that a checkpoint with an older marker had followed.
- **Fix:** at the start, a published or skipped checkpoint stays superseded if the log shows that order.
- **See also** [such a marker on the last published checkpoint](future-marker-on-last-checkpoint.md).
- **Test:** `test_marker_from_the_future_stays_superseded_after_a_restart`.

# A restarted watcher never published a checkpoint that followed a marker from the future

- **Found by** the fixer of [the earlier case](future-marker-after-watcher-restart.md), as its limit.
- **Symptom.** If the last published checkpoint had such a marker, one that was written while no watcher ran counted as older.
- **Cause.** A running watcher limits that marker's time to the time of the publish. A restarted one limited it to the time of its own start.
- **Fix.** It takes the time from the log's entry. An incomplete checkpoint with a marker from the future is recorded as skipped, so that it
  cannot roll the fleet back once it is complete.
- **Cost.** None. Entries of earlier releases list no skipped checkpoints, and keep the old rule.
- **See also** [a checkpoint that is written during such a publish](checkpoint-during-a-future-markers-publish.md).
- **Test.** `test_restart_after_a_marker_from_the_future_publishes_only_what_followed`.

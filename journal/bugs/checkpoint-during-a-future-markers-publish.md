# The watcher ignored a checkpoint written during the publish of one with a future marker

- **Found by** the fixer of [the earlier case](future-marker-on-last-checkpoint.md), as its limit. Reproduced with real files and a simulated log.
- **Symptom.** The checkpoint was logged as older and never published, with or without a restart.
- **Cause.** A marker from the future counted as written at the end of its publish, although it existed at the listing before it.
- **Fix.** It counts as written at that listing. The version's metadata records the time for a restarted watcher.
- **Cost.** Such a version has the metadata `checkpoint_listed_unix_ns`. Entries without it keep the old rule after a restart.
- **Test.** `test_checkpoint_that_is_written_during_the_publish_of_a_future_marker_follows_it`.

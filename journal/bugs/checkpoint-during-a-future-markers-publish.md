# The watcher ignored a checkpoint written during the publish of one with a future marker

- **Found by** the fixer of [the earlier case](future-marker-on-last-checkpoint.md), as its limit. Reproduced with real files and a simulated log.
- **Symptom.** The checkpoint was logged as older and never published, with or without a restart.
- **Cause.** A marker from the future counted as written at the end of its publish, although it existed at the listing before it.
- **Fix.** It counts as written at that listing. The version's metadata records the time for a restarted watcher.
- **Cost.** Such a version has the metadata `checkpoint_listed_unix_ns`. Entries without it keep the old rule after a restart.
- **Later** fixed by [a new order](../checkpoint-order.md). If that publish timed out, the next listing sorted by the markers again, and the older checkpoint ended as the head. A model-run tester found it.
  We tried retrying that checkpoint before the next listing, and undid it: another tester's trainer saved it again during the outage, and a mix of two saves was published; and one that never fit blocked the newer ones.
  Retrying only after a timeout, with an unchanged marker, ended those two, but the original case then failed again.
- **Test.** `test_checkpoint_that_is_written_during_the_publish_of_a_future_marker_follows_it`.

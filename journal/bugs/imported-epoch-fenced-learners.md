# An earlier learner's fast clock fenced every learner of a new cluster

**Found by** a model-run tester of the storage, on real processes.

**Symptom.** After a learner whose clock was an hour ahead, every publisher of the next cluster got `PublisherFencedError`.

**Cause.** Imported entries did not raise the origins' epoch, so a new publisher took one below the head's.

**Fix.** An origin raises its epoch to the head's after every import, also after a restore.

**Cost.** None.

**Test.** `tests/storage/test_archive_consistency.py::test_a_new_cluster_publishes_at_once_despite_an_earlier_fast_clock`.

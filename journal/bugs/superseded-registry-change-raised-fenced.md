# A change of a tag on superseded origins raised `PublisherFencedError`

- **Found by:** a model-run review, by reading. Reproduced with `remove_tag` on real origins.
- **Symptom:** that class means that the call has changed nothing, but the change may have reached the storage before the takeover.
- **Cause:** origins converted the error only for `PrepareRegistry`. The read before it, and the commit, did not.
- **Fix:** `update_registry` raises `ArchiveTakenOverError` for every step. A read that precedes the change can still raise `PublisherFencedError`, which is true there.
- **Test:** `test_a_superseded_cluster_refuses_a_change_of_tags_as_taken_over`.

# Origins wrote into another cluster's archive at their URL

**Found by** a tester's script, `operator_moved_archive_mixes_clusters`.

**Symptom.** An archive was moved, and a new cluster started at its URL. The old origins wrote records into the new log, and deleted confirmed weights.

**Cause.** An owner took the absence of the record after its last one as proof of ownership. An unrelated archive lacks that record too.

**Fix.** An origin accepts that absence, appends or repairs a record, learns a stored revocation and registers a model only after it has read its cluster's registration. If that object is lost, its own last record serves as proof.
The old cluster's removals, marks and heartbeats all follow that check.

**Cost.** One more small read before each append, so one more round trip to the storage per commit, and one more for each heartbeat and each synchronization of the log.

**Test.** `test_owner_neither_changes_nor_trusts_another_archive_at_its_url`, `test_owner_continues_after_the_loss_of_its_registration`.

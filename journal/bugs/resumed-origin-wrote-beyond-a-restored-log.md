# An origin that resumed after a restore of the storage wrote beyond the log's tail

- **Found by:** a model-run review, by reading. Reproduced on real processes with a directory archive and an origin that was paused, not stopped as the procedure requires.
- **Symptom:** the restored cluster had records 1 to 5. The resumed origin added record 9, with its version 8. `fetch --archive-url` then took that for the head, and refused the new cluster's versions.
- **Cause:** an origin learns of a successor from the number after its last record. After a restore, the successor has a lower number. The origin took its own missing records for damage, and repaired them.
- **Fix:** every repair, append and removal first checks that the archive has the cluster's registration. A restore now removes the earlier clusters' registrations, in every model. No request is added to a commit.
- **Remains:** an origin that was paused between that check and its write still sends that one write, and the old origins still grant leases to their own hosts. The procedure therefore still begins by stopping every origin.
- **Test:** `test_origin_that_resumes_after_a_restore_changes_nothing`.

# revoke stopped working after 256 revocations

- **Found by:** a model-run reader of the manual, which called it a limit.
- **Cause:** workers read at most 4 KiB of the admission record, which lists the revoked versions.
- **Fix:** they read the whole record, whose length field allows 64 KiB. The limit is 4,096. It is raised, not removed: every notice to a host carries the whole set.
- **Cost:** none with few revocations.
- **Tests:** `test_more_than_256_versions_can_be_revoked`, `test_admission_record_holds_the_revocations_of_two_logs`.

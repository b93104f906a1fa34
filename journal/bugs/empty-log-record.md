# A power loss left an empty log record, which blocked the archive

**Found by** a model-run tester of the storage, on real processes. The missing record and the unsynced replacement were that tester's leads.

**Symptom.** After a power loss on ext4, `log/N` had 0 bytes. `/health` was 503, and `publish`, `fetch --archive-url` and a new cluster failed for good.

**Cause.** The library names a file before any fsync, so a repeated write could also replace a durable segment with an unsynced one. No origin rewrote a record.

**Fix.** A directory's files are written under a temporary name, fsynced, and then linked or renamed. An origin that finds a peer's record syncs its directory
before it shows the version. Origins rebuild a missing or corrupt record from its neighbors and their own log. The registrations in `clusters/` tell
whether the number may be another cluster's claim; then only the following record can decide, and without it nothing is written.

**Cost.** Nine small reads per scan.

**Tests.** In `tests/storage/test_storage_recovery.py`: `test_a_file_gets_its_name_only_after_its_fsync`, `test_an_origin_starts_with_an_empty_last_record`, `test_missing_and_corrupt_records_are_written_again`.

# A damaged slot record was never repaired

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** workers refused until the next publish, while the agent was healthy.
- **Cause:** the agent checked only that `record`, `manifest.json` and `partition` exist.
- **Fix:** it compares the record's content, and each file's size and inode and the others' modification times, with those at the commit. A difference revokes the version, which is downloaded again.
- **Cost:** one read per resident version, twice a second.
- **Test:** `test_version_with_damaged_metadata_is_revoked`.

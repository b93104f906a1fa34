# With an archive URL, a restore undid a fence that no entry had

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** a new learner repeated a `request_id`, which fenced the old one, and every origin was restored. The old learner then published, and the new one got `RequestConflictError`.
- **Cause:** the storage had epochs only inside entries.
- **Fix:** a heartbeat names the origin's epoch, and an origin writes one before it answers `AcquireEpoch`. At its start it adopts the epoch that a majority's heartbeats have reached, so that one damaged heartbeat of three fences nobody.
- **Limits:** the answer waits at most 1.5 s, and not at all while heartbeats fail, so that a full storage still gives `InsufficientSpaceError`. A restore before the next heartbeat, up to 3 s after the storage recovers, then loses the fence (`test_epoch_is_archived_just_after_an_outage_of_the_storage`, an expected failure). So does one without an archive URL, like [everything after the backup](restore-reuses-versions.md).
- **Cost:** two reads and a write of the storage in a publisher's first publish, and one read per origin at each start.
- **Test:** `test_a_restore_keeps_the_fence_of_a_repeated_request`.

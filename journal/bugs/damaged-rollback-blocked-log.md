# A rollback to a version that was damaged on storage timed out with an unknown outcome

- **Found by:** a model-run tester of the origins, as a lead. Reproduced on real origins with a shorter scrub interval.
- **Symptom:** `rollback` raised `PublishOutcomeUnknownError` at its timeout.
- **Cause:** with an archive URL, one origin's hold sufficed. An origin that had not yet read the changed byte accepted the entry, which the others refused.
- **Fix:** a majority must hold the upload, as [on disks](minority-rollback-blocked-log.md).
- **Cost:** one more hold for each rollback with three origins.
- **Tests:** `test_rollback_is_refused_if_only_a_minority_has_not_found_the_damage`.

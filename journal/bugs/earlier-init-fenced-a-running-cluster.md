# An earlier release's `init` took the archive from a running cluster

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** if the last record was a claim, that `init` appended its own, and the running cluster could grant no more leases.
- **Cause:** every claim had format 1, so that a paused origin of an earlier release can read it. That release ignores the present heartbeats, whose names are not numbers, so only a record of format 3 stops it.
- **Fix:** the first claim of an archive, and one that follows a generation, have format 3. They cannot have to fence an earlier release.
- **Open:** the first claim after an upgrade, a restore or a lost claim still has format 1, until the default model's next record (`test_earlier_release_cannot_read_the_last_record_after_an_upgrade`). A second claim directly after it would close that, but changes the join.
- **Cost:** none. This release reads a claim of either format.
- **Test:** `test_earlier_release_can_read_only_a_claim_that_may_have_to_fence_it`.

# After a restore, two learners held the same epoch

- **Found by:** a model-run developer, as the remainder of [an earlier fix](restore-lost-two-epochs.md).
- **Symptom:** if both clocks were behind the restored epoch and both drew the same increment, neither learner was fenced. Both could also use round 0 of that epoch for one version.
- **Cause:** origins stored an epoch's number, but not who had it.
- **Fix:** `AcquireEpoch` carries a random publisher ID, which the origin stores and recovery merges. A publisher is fenced if a majority's latest grants have its number but not its ID. It checks that before its upload, whose higher index would supersede the new learner's, and again before it proposes.
- **Not chosen:** fencing on any other ID. A minority may have granted the number to a rival that lost.
- **Cost:** log format 5 and a new protocol version. No further round trip.
- **Tests:** `test_learners_that_draw_the_same_epoch_fence_each_other`, `test_survivor_with_the_same_epoch_supersedes_no_upload`, `test_epoch_that_a_restore_has_reassigned_stays_fenced_after_a_restart`, and for the converse `test_grant_of_a_minority_to_another_publisher_fences_none`.

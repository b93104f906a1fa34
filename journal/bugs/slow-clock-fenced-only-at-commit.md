# After a restore, a learner with a slow clock fenced the survivor only at its first commit

- **Found by:** a model-run developer, as the remainder of [an earlier fix](restore-lost-two-epochs.md).
- **Symptom:** the surviving learner published after a new one had repeated a request or begun its upload, and fenced the new one.
- **Cause:** the new epoch was lower than the survivor's, and in no entry yet. So it looked like the backup's epoch.
- **Fix:** an origin reports whether it has granted an epoch since its start. A publisher whose epoch the origins have lost is fenced if one has.
- **Not chosen:** fencing on any epoch that no entry has. A backup can hold the epoch of an older learner that never committed.
- **Limits:** the clocks still decide if the origins restart again before that commit, or if the epoch is granted within one round trip of the survivor's commit.
- **Cost:** none.
- **Tests:** `test_new_publisher_with_an_earlier_clock_fences_the_survivor_before_its_first_commit`.

# After a restore that lost two epochs, the survivor fenced a newer learner

- **Found by:** a model-run developer, as the remainder of [an earlier fix](restored-survivor-fenced-newer-learner.md).
- **Symptom:** the surviving learner published over the version of a new learner whose clock was behind.
- **Cause:** the survivor took every epoch up to its predecessor's for an older learner's. Two learners whose clocks were behind the restored epoch also took the same next one.
- **Fix:** before its first commit, a publisher reads the epochs of all entries. A head with any other epoch fences it. A publisher whose clock is behind adds a random 1 to 1,000 to the current epoch.
- **Not chosen:** comparing version numbers with the predecessor's last entry, which fails if the restore loses several of its versions. Reading the whole log, which every `weightcast publish` would repeat.
- **Limits:** the new learner fences the survivor with its first commit, not before. If its clock and a lost learner's are both behind the restored epoch, they take the same one with a probability of 0.001, which [a later fix](restore-reassigned-an-epoch.md) detects.
- **Cost:** one more round trip in a publisher's first commit, and 8 bytes per publisher in an origin's memory.
- **Tests:** in `tests/publisher/test_restored_origins.py`, `test_new_publisher_with_an_earlier_clock_fences_the_survivor` and `test_publishers_with_earlier_clocks_take_different_epochs`.

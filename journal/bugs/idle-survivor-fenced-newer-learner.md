# After a restore, a survivor without a commit fenced a newer learner

- **Found by:** a model-run tester of [an earlier fix](restore-lost-two-epochs.md), on real origins with a patched clock in the learner.
- **Symptom:** a publisher that had only repeated a request published over a new learner whose clock was behind.
- **Cause:** until its first commit, a publisher only compared the epochs' numbers.
- **Fix:** it also reads the log's epochs when it takes its own. A head with another one fences it if the origins have lost its epoch.
- **Not chosen:** fencing without that condition. An older learner's first entry can be completed late, which would fence its successor after an ordinary crash.
- **Cost:** one more round trip in a publisher's first publish.
- **Test:** `test_new_publisher_with_an_earlier_clock_fences_a_survivor_without_a_commit`.

# A lagging standby was named in the round after the leader's host had left

- **Found by:** a model-run tester of the replicas' fixes, in 3 of 5 runs.
- **Symptom:** a member's agent and then the leader's were cut off, and admitted version 2. The standbys then served version 1 (P3).
- **Cause:** the served version rose to the head at the next report, but the removal itself started a planning round.
- **Fix:** it also rises at the removal.
- **Cost:** none.
- **Test:** `test_lagging_standby_does_not_lead_in_the_round_after_the_leader_has_left`.

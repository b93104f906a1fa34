# TRL scored a group whose turn another group's rollout had lost

- **Found by:** the project's list of known issues.
- **Symptom:** a rollout sampled for another group in its own task, and caught the abort of the first such turn. That group was scored without the turn, before a later turn failed the run.
- **Cause:** an error in a rollout's own task counted only for its own group.
- **Fix:** an abort, or a failure whose retries have run out, marks every running group. The mark is withdrawn if the abort itself ends the rollout that sent the request.
- **Cost:** a rollout that catches or wraps such an error drops every running group instead of one. TRL's own rollouts catch none.
- **Test:** `test_abort_that_another_groups_rollout_catches_drops_the_group_that_it_serves`.

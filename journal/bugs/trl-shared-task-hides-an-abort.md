# An abort in a shared task counted for the wrong TRL group

**Found by** a tester of the fix for caught aborts.

**Symptom.** A group whose turn was aborted in a task that another group had started, and caught there, was scored without that turn.

**Cause.** The abort was recorded for the group in the task's context, which need not be the group that the task serves.

**Fix.** The loop cannot know whom such a task serves. An abort or an outage outside a rollout's own task therefore counts for every running group, until a retry succeeds.

**Cost.** A custom rollout that samples in its own subtasks, as with `asyncio.gather`, loses all running groups at an abort. TRL's default rollout does not. A rollout that samples for another group in its own task is still detected only once one of those turns succeeds.

**Test.** `test_abort_that_a_shared_task_catches_drops_the_group_that_it_serves` and `test_abort_in_a_rollouts_own_task_or_a_retry_drops_no_other_group`. The remaining case is the expected failure `test_abort_that_another_groups_rollout_catches_drops_the_group_that_it_serves`.

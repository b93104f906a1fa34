# One abort in a custom TRL rollout failed the run

**Found by** a test of the unreleased fix that drops every running group after an abort in a task that a rollout has started.

**Symptom.** A rollout awaited its turns with `asyncio.wait_for`, which starts a task on Python 3.11. With 160 concurrent rollouts in groups of 8, one expired session ended training.

**Cause.** Each dropped group counted toward the limit of consecutive aborts, which was 28. If rollouts differ in length, more groups than that run at once.

**Fix.** A group that is dropped for another group's error does not count toward that limit.

**Cost.** Such an abort still drops every running group.

**Test.** `test_one_error_in_a_task_does_not_fail_the_run_however_many_groups_run`.

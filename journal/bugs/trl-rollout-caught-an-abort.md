# TRL trained on an aborted group whose rollout caught the error

- **Found by:** a model-run tester of the clients, with TRL's real trainer.
- **Symptom:** a custom rollout that caught exceptions was scored after a revocation. In an `asyncio.TaskGroup`, the same abort ended the run.
- **Cause:** only an exception that left the rollout marked the group.
- **Fix:** the request marks its group before it raises, and a marked group is dropped whatever its rollouts return or raise. That also covers exhausted retries and an aborted creation of the session.
  The error for a completion without a session fails the run even if it is caught. A rollout may still handle a 4xx response.
- **Cost:** none.
- **Tests:** in `tests/frameworks/test_trl_rollouts.py`: `test_fleet_error_that_a_rollout_catches_drops_its_group`, `test_wrapped_abort_drops_its_group_and_another_error_fails_the_run`, `test_aborted_creation_of_a_session_drops_its_group`, `test_completion_without_a_session_fails_the_run_although_it_is_caught`.

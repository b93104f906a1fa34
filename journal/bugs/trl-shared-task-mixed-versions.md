# TRL trained on groups that mixed versions through a shared task

- **Found by:** a model-run tester of the clients, with TRL's real trainer.
- **Symptom:** custom rollouts sampled through one task. Later groups got turns of version 1 beside turns of version 12.
- **Cause:** a task keeps the context, and so the session, of the rollout that created it.
- **Fix:** a group records each token and float32 logprob that its session samples. The run fails if a rollout trains on another pair, or if a completion runs in the context of a group that has ended.
  A pair survives slicing and copying of a turn, which the identity of an object would not.
- **Limit:** if a shared task's first turn for another group is aborted, the abort counts for the task's group. The run fails at that task's next successful turn, or once its group has ended.
- **Cost:** one set entry per distinct pair of a group in flight. A rollout that trains on inserted tokens is refused, and must give them `output_mask` 0.
- **Tests:** in `tests/frameworks/test_trl_rollouts.py`: `test_task_that_groups_share_fails_the_run`, and for the converse `test_rollout_may_truncate_convert_and_extend_its_turns`.

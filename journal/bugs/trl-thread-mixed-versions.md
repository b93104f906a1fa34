# TRL trained on groups that mixed versions

- **Found by:** a model-run tester of the engines.
- **Symptom:** with a custom rollout that sampled from an executor thread, 8 of 12 groups had 2 to 4 versions.
- **Cause:** the session is in a context variable, which such a thread lacks, and the completion was then sent without one.
- **Fix:** that call fails the run and names the remedy. The call does not tell its group, so the session cannot be found otherwise.
- **Test:** `test_completion_outside_the_session_of_its_group_fails_the_run`.

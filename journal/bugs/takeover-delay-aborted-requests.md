# Requests aborted while a standby waited to take over

- **Found by:** a model-run tester of [the fix that caused it](agent-restart-replaced-live-leader.md).
- **Symptom:** after the leader's agent was killed, a session's turn got 410 in 4 s, because the other replica had no free slot (P8).
- **Cause:** the waiting replica's slots did not count, and a refusal took less time than the takeover.
- **Fix:** the planner refuses no version during that wait.
- **Cost:** a refusal comes up to 10 s later.
- **Test:** `test_no_version_is_refused_while_a_standby_waits_to_take_over`.

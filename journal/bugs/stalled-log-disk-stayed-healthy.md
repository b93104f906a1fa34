# An origin whose disk had stalled stayed healthy

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** every `/health` was 200, and stopping another origin ended publishing.
- **Cause:** health knew only of writes that had returned an error.
- **Fix:** a write of the log or of the sessions counts as failed after 30 s, until it returns.
- **Cost:** none.
- **Tests:** `test_origin_with_a_stalled_log_is_unhealthy`, `test_origin_with_a_stalled_session_file_is_unhealthy`.

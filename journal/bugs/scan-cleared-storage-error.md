# `storage_error` returned to 0 while the storage refused every write

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** a fifth of the scrapes had 0, which restarts the alert's minute.
- **Cause:** a scan that only read cleared the error of the heartbeat.
- **Fix:** the error stays until a heartbeat succeeds.
- **Cost:** none.
- **Tests:** `test_a_scan_does_not_clear_the_error_of_failing_writes`.

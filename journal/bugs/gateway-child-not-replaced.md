# A gateway's dead process was not always replaced

- **Found by:** a model-run tester of the gateway, from reading the code.
- **Symptom:** a child that a past burst had started was not replaced, so the next burst met fewer processes.
- **Cause:** the required count was derived from the current load and the living children.
- **Fix:** the required count never decreases.
- **Cost:** none.
- **Tests:** `test_child_that_a_past_burst_started_is_replaced`.

# A server that hung after each load never counted as failing twice

- **Found by:** a model-run tester of the fixes, on real processes. A regression from [the reset of the retry delay](retry-delay-never-reset.md).
- **Symptom:** a session's turn had no answer after 174 s and six loads, although another host was healthy (P8).
- **Cause:** the timeout that detects the hang counted as 30 s of service, so each hang erased the previous failure.
- **Fix:** the final time in which requests got no token is not service. The turn moves after two failures.
- **Rejected:** ending service at the last token whenever a request is unfinished. One that reached an idle server just after its crash kept the delay doubling.
- **Test:** `test_time_that_a_request_waits_for_a_hung_model_does_not_reset_its_failures`.

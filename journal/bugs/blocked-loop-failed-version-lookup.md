# A blocked event loop failed requests that name a `weight_version`

- **Found by** a model-run tester of the [fix for session calls](blocked-loop-failed-session-calls.md).
- **Symptom.** After a synchronous step of 5 s, `Client` raised `not_ready` on a healthy cluster.
- **Cause.** The timeout of the log read passed during the process's own pause.
- **Fix.** The read is repeated after a pause, by the same function as session calls.
- **Cost.** None.
- **Test.** `test_lookup_is_repeated_only_after_a_pause`.

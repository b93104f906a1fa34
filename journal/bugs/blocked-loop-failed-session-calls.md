# A blocked event loop failed session calls on a healthy cluster

- **Found by** a model-run tester of the clients.
- **Symptom.** After a synchronous step of 5 s in the caller's event loop, `Client` raised `not_ready` for session turns.
- **Cause.** The timeout of a call to the origins passed during the process's own pause, and nothing repeated the call.
- **Fix.** A timer at half the timeout shows whether the loop ran. If it is late, the call is repeated, up to three times. A reply that waited through a pause is still discarded, and an outage of the origins fails as early as before.
- **Test.** `test_call_is_repeated_after_the_caller_blocks_the_event_loop`.

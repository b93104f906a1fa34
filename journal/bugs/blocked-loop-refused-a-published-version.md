# A `Client` whose event loop was blocked refused a version that the fleet served

- **Found by** a model-run tester of the clients.
- **Symptom.** A request waited for version 2, which its own thread published before it computed for 63 s. It failed with "no worker admitted min_weight_version=2 within 60 s".
- **Cause.** The pause counted toward the timeout, and the request decided on the roster from before it. The admission timeout, the resume timeout and the waits for an adapter or a first version did the same.
- **Fix.** These timeouts use `LoopClock`, on which a pause counts as at most 0.75 s. Pins still age on the boot clock.
- **Cost.** If every iteration takes over about 0.25 s, these timeouts last longer.
- **Test.** `test_blocked_loop_does_not_count_toward_the_wait_for_a_min_version`, and `client_blocked_loop_refuses_published_version.py`.

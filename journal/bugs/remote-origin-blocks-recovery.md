# One distant origin prevented init and recovery

- **Found by:** a model-run tester of the origins.
- **Symptom:** with one origin at a round trip of 60 ms, `init` failed, and a whole restart never recovered. With a full local origin, publishes took seconds.
- **Cause:** every round ended 20 ms after twice the time of a majority's replies, even if those did not complete it, and that wait never grew.
- **Fix:** the wait doubles each time that a connected origin misses it: up to 4 s in recovery and `init`, and 0.32 s otherwise.
- **Cost:** with a paused origin, a commit that is being deferred retries up to 0.3 s less often.
- **Test:** `test_init_and_a_whole_restart_wait_for_a_remote_origin`.

# The archive dropped a version that an evaluation pinned

- **Found by:** a model-run reader of the manual, which called it a limit. Reproduced with a session on real processes.
- **Symptom:** a request or session with `weight_version` that lost its slot could not reload its version.
- **Cause:** retention protected versions only by their age.
- **Fix:** each origin also protects the versions of evaluations' sessions, of the hosts' reported requests and of waiting gateway requests, until 2 s after the last report. A running evaluation request gets 30 s more, to move between hosts. Origins share these with each other, save them, and refill them. This also covers a resumed request that outlives the age rule.
- **A regression:** the first fix gave those 30 s to every session, so plain training exceeded the documented archive size. A model-run tester of the fix found it; `test_sessions_of_training_pin_nothing_beyond_their_age` shows it.
- **What remains:** the protection starts with the first report, up to a heartbeat after the request.
- **Cost:** each evaluated version needs space. Without it, publishes raise `InsufficientSpaceError` until the evaluation ends.
- **Test:** `test_version_that_an_evaluation_pins_stays_archived`.

# The archive dropped a version that an evaluation pinned

- **Found by:** a model-run reader of the manual, which called it a limit. Reproduced with a session on real processes.
- **Symptom:** a request or session with `weight_version` that lost its slot could not reload its version.
- **Cause:** retention protected versions only by their age.
- **Fix:** each origin also protects the versions of open sessions, of the hosts' reported requests and of waiting gateway requests, until 30 s after the last report (at most `max_pin_seconds`). Origins share these with each other, save them, and refill them. This also covers a resumed request that outlives the age rule.
- **What remains:** the protection starts with the first report, up to a heartbeat after the request.
- **Cost:** each evaluated version needs space. Without it, publishes raise `InsufficientSpaceError` until the evaluation ends.
- **Test:** `test_version_that_an_evaluation_pins_stays_archived`.

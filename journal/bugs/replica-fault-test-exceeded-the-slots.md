# A replica fault test demanded more old versions than its fleet had slots

- **Found by:** a run of the test suite on an overloaded machine.
- **Symptom:** in `test_requests_of_a_replica_that_loses_a_host_resume_on_another[pause]`, a stream on version 3 ended with `version_unavailable`.
- **Cause:** the test. Its second fault began 2 s after version 3 was activated, while the load still had requests on version 2 on the paused replica. After version 4, the remaining replica had one slot for both. The other gateway noticed the pause 0.2 s earlier, so version 2 got the slot and kept it for 4 s. The abort after 3 s is the documented result beyond P8's assumption. Usually version 3 wins, and the checker excuses what happens to version 2.
- **Fix:** before each fault, the test waits until the load's earlier requests and sessions have ended. Faults, load, seed, limits and assertions are unchanged. Cases with five slots keep the original timing. A model-run tester of the hosts confirmed the cause from the log, and that the replacement keeps every assertion.
- **What remains:** aborts beyond the fleet's slots are a known issue.
- **Cost:** up to 10 s per test.
- **Test:** the same.

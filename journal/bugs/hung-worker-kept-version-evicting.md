# An idle worker that hung made its version unusable for the host's other workers

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** a resumed stream got 410 after 120 s, although the only host had the files and two free slots (P8).
- **Cause:** that worker's lock blocked the eviction. A host cancelled only evictions with requests, and the planner assigned no reload of a resident version.
- **Fix:** the planner may assign a version that is evicting without requests, and the host then cancels the eviction.
- **Test:** `test_blocked_eviction_of_an_idle_version_is_cancelled_for_a_request`.

# A hung worker's finished requests occupied a healthy host's slot

- **Found by:** a model-run tester of the core.
- **Symptom:** the fleet's only request ended with `version_unavailable`, because the healthy host retained a version that nothing needed (P8).
- **Cause:** the agent kept reporting the last pins of a silent worker, whose requests had moved and finished. The planner took them for demand.
- **Fix:** the agent omits those pins from its counts while the worker is silent. Requests that have moved count on their new host, or as awaited.
  The worker may continue with its direct requests, so meanwhile its host evicts their version only when it needs the slot.
- **Cost:** when it does, a version that only the silent worker uses ranks [just above unused ones](paused-worker-lost-its-version.md).
- **Test:** `test_silent_worker_reports_no_pins_but_keeps_a_spare_slot`.

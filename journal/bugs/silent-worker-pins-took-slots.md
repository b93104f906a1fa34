# A hung worker's finished requests occupied a healthy host's slot

- **Found by:** a model-run tester of the core.
- **Symptom:** the fleet's only request ended with `version_unavailable`, because the healthy host retained a version that nothing needed (P8).
- **Cause:** the agent kept reporting the last pins of a silent worker, whose requests had moved and finished. The planner took them for demand.
- **Fix:** the agent drops those pins when it marks the worker as lost. Requests that have moved count on their new host, or as awaited.
  The worker may continue with its direct requests, so meanwhile its host evicts a version only when it needs the slot.
- **Cost:** when it does, a version that only the silent worker uses ranks as unused.
- **Test:** `test_silent_worker_reports_no_pins_but_keeps_a_spare_slot`.

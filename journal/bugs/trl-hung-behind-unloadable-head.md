# TRL hung while the fleet could not load its versions

- **Found by** a model-run tester of the clients.
- **Symptom.** With `max_staleness=1` and a NaN in the weights, `train()` made no step and raised nothing.
- **Cause.** Workers kept serving an older version, TRL dropped every sample, and so no publish followed. Only rollbacks were checked for that.
- **Fix.** No group starts on any version beyond `max_staleness`, and the wait ends after `vllm_server_timeout`.
- **Cost.** A run also fails if a slow publish keeps the fleet that far behind for that long.
- **Test.** `test_fleet_that_stays_beyond_max_staleness_fails_the_run`.

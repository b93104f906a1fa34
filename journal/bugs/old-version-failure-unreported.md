# A host that served the head but could not load an old version stayed its only retainer

- **Found by:** a model-run tester of [the fix for engines that load nothing](failed-engine-retained-old-version.md), with llama.cpp.
- **Symptom:** a session's turn ended with `worker_lost` after about 90 s, although two healthy hosts had free slots (P8).
- **Cause:** only one-version workers reported a failure on an old version.
- **Fix:** any worker reports `failed_version` once a retry has failed too, until 5 s after the next retry could have ended. Gateways and the planner
  then count it as no holder of that version, and its host ranks last for the next reload.
- **Cost:** an engine that recovers gets the version's requests about 5 s later. Several failing versions move one after another.
- **Tests:** `test_version_that_an_engine_cannot_load_is_reloaded_on_another_host`, `test_repeated_failure_on_an_old_version_is_reported_until_it_loads`.

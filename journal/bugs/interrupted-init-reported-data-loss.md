# Repeating an interrupted `init` on an existing archive reported lost logs

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** only one origin had stored the settings, and it restarted. `init` then asked for `--accept-data-loss`.
- **Cause:** that origin imported the archive before it read its peers, so the cluster seemed to have run.
- **Fix:** it first waits until it has enough peers to recover from, which needs a majority with settings.
- **Cost:** none.
- **Test:** `test_init_finishes_after_its_only_initialized_origin_has_restarted`.

# After two failed loads, a host evicted the last copy of a session's version

- **Found by:** a model-run tester of [the fix that caused it](old-version-failure-unreported.md).
- **Symptom:** an engine failed for 1 s while the archive could not serve the version. The turn ended with `version_unavailable` (P8).
- **Cause:** a host that was no holder any more also lost the version from its plan.
- **Fix:** it retains the version until another host has confirmed its own copy. That host's reload continues when the report of the failure expires.
- **Cost:** the version takes two slots meanwhile.
- **Tests:** `test_last_copy_stays_while_its_engine_fails_on_it`, `test_version_that_an_engine_cannot_load_is_reloaded_on_another_host`.

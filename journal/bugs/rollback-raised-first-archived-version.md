# A rollback raised `archive_first_version`

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** after `rollback 1` the gauge was 2, although `fetch 1` succeeded.
- **Cause:** it counted each upload under its highest version, as retention must.
- **Fix:** it follows rollbacks to their original versions.
- **Cost:** an origin keeps two numbers for each rollback in memory.
- **Test:** `test_rollback_does_not_raise_the_first_archived_version`.

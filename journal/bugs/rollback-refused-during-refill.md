# A rollback called a version "no longer archived" while origins refilled it

- **Found by:** a model-run tester, from reading. A model-run fixer reproduced it on real processes.
- **Symptom:** two of three origins restarted without their packs. The rollback raised `VersionUnavailableError`, and succeeded 10 s later.
- **Cause:** an origin answered `HoldUpload` from its disk alone, and two such answers are a majority.
- **Fix:** an origin that lacks the version answers `NotReadyError` while its log is behind or it refills, and the rollback retries.
- **Limits:** while a majority refills, a rollback to a version that is really gone also waits, up to its timeout.
- **Test:** `test_rollback_waits_for_origins_that_refill_its_version`.

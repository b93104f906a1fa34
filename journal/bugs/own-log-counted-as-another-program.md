# An origin's own log stopped publishing for good

- **Found by:** a model-run tester.
- **Symptom:** with a limit of 95% of the disk and 60 kB of metadata, every publish from version 213 on raised `InsufficientSpaceError`, with about 100 unprotected versions stored.
- **Cause:** once the log had used three quarters of the reserve, its growth counted as another program's files.
- **Fix:** the growth of the log and the sessions' database is measured, and lowers what the archive is entitled to.
- **Test:** `test_log_that_outgrows_the_reserve_displaces_old_versions`.

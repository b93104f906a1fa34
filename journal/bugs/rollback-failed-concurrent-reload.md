# A rollback made the reload of the same version fail

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** the request got 410, with a message that blamed the archive (VER-3).
- **Cause:** a host discards a reload whose upload it is also downloading, and reported that as evidence against the version.
- **Fix:** the error is transient, so the reload is deferred and repeated.
- **Test:** `test_rollback_that_downloads_the_same_upload_only_defers_a_reload`.

# A retry of the archive's import skipped the versions' ages

- **Found by:** a model-run tester of the origins' fixes, as a lead. Reproduced in a unit test.
- **Symptom:** after a restore with a storage error during the import, old versions were protected for another `max_pin_seconds`.
- **Cause:** an origin ignored marks that were not ahead of its log, and the failed attempt had already imported the entries.
- **Fix:** it always adopts them. They [include the pins](restore-dropped-pinned-version.md), so that is safe.
- **Cost:** none.
- **Test:** `test_a_retry_of_the_import_adopts_the_archived_ages`.

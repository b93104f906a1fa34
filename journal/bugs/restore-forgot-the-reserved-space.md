# Changing the number of origins dropped the oldest version

- **Found by:** a model-run tester.
- **Symptom:** with the old directory beside the new one, as the manual says, and an archive of 39% of the disk, version 1 was gone afterward.
- **Cause:** `restore` did not copy the archive's peak, so the default limit was the restored size, and the origin dropped a version to make space for the next upload.
- **Fix:** `restore` copies the peak. An empty origin whose protected versions do not fit beside its old directory still reports `no space`; the manual now says to move that directory.
- **Test:** `test_restored_archive_keeps_its_reserved_space`.

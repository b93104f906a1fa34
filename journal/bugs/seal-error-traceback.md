# A disk error while sealing a pack was logged with a traceback

- **Found by:** a model-run tester who checked a record of requests, on real processes.
- **Symptom:** when `unlink` failed with EIO, the origin logged a traceback. It recovered afterward.
- **Cause:** only the writer converted its `OSError`, and the receiver took any other for a defect.
- **Fix:** the receiver reports every `OSError` as a storage error.
- **Cost:** none.
- **Tests:** `test_disk_error_while_sealing_is_logged_without_a_traceback`.

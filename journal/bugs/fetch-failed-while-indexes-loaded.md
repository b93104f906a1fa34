# `fetch` failed just after the origins restarted

**Found by** a model-run tester that checked clients' histories, on real processes.

**Symptom.** It waited for the log, then failed with "the origin is reading the archive's indexes".

**Cause.** Each origin was asked once.

**Fix.** Reads of a manifest, a table or a range repeat a `NotReadyError` until their timeout.

**Cost.** None.

**Tests.** In `tests/storage/test_archive_consistency.py`: `test_fetch_waits_while_a_restarted_origin_reads_the_indexes`.

# A revocation during a storage outage never reached the archive

**Found by** a model-run tester of the storage, on real processes with MinIO.

**Symptom.** `revoke` failed after 4 s of its 60 s timeout and said that the version was revoked.
`audit --archive-url` then passed its outputs, and a new cluster served it.

**Cause.** The command asked once, and no origin copied its revoked set to the storage.

**Fix.** The command repeats the request until its timeout, and its error says when the archive still
lacks the revocation. Each scan of the storage exchanges revocations in both directions.

**Cost.** One listing per scan.

**Tests.** In `tests/storage/test_archive_consistency.py`: `test_revoke_waits_through_an_outage`,
`test_origins_archive_a_revocation_whose_call_timed_out`.

# A superseded cluster confirmed a revocation and wrote it to the archive

**Found by** a model-run tester of the storage, on real processes.

**Symptom.** `revoke` on the old cluster exited with 0. The new one served the version until an origin restarted.

**Cause.** The ownership check returned early once the version was archived.

**Fix.** An origin confirms that no later claim exists both before and after it writes the revocation, and
`revoke` raises `PublisherFencedError` otherwise. A new cluster lists revocations after its claim, so it
has every confirmed one. A write that is in flight during the takeover is not confirmed; if it arrives, the new
cluster adopts it at its next scan, so that it agrees with `audit --archive-url`.

**Cost.** Two reads per revocation.

**Test.** `tests/storage/test_archive_consistency.py::test_a_superseded_cluster_revokes_nothing`.

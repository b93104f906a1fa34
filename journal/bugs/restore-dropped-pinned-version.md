# Restored origins removed a version that an evaluation pinned

- **Found by** a model-run tester of the origins' fixes. A model-run tester of the core showed the remainder on real processes.
- **Symptom.** After a restore with an archive URL, the first scan deleted a version whose host had not yet reconnected.
- **Cause.** The storage's marks had no pins, and a restored disk has only the backup's.
- **First fix.** An origin adopted its own cluster's marks only after 30 s. On a storage with 125% of the limit, 8 of 13 quick publishes after a restore then failed for space, and a version that the backup's own marks did not protect was still removed.
- **Fix.** Origins write the evaluations' pins to the storage's marks whenever those change, and every starting origin adopts the marks at once. For a pin that no marks have, [one gate](restart-dropped-pinned-version.md) delays removals until the hosts have reconnected.
- **Cost.** One scan and one write for each change of those pins. Every origin writes the same object, so that no write depends on one origin.
- **Tests.** `test_a_restore_keeps_a_version_that_was_pinned_after_the_backup` and `test_restored_cluster_frees_unpinned_versions_at_once`. They replace `test_a_restored_origin_protects_every_version_until_hosts_have_reported`, which asserted the timer.

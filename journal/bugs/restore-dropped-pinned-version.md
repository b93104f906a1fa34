# Restored origins removed a version that an evaluation pinned

- **Found by** a model-run tester of the origins' fixes. Adopting the storage's version ages caused it.
- **Symptom.** After a restore with an archive URL, the first scan deleted a version whose host had not yet reconnected.
- **Cause.** The storage's marks have no pins, and a restored disk has only the backup's.
- **Fix.** An origin adopts its own cluster's marks after 30 s, for which a restarted one keeps its saved pins.
- **Cost.** Retention frees no later version in those 30 s. On a storage with 125% of the limit, 8 of 13 quick publishes after a restore then failed for space.
- **Limit.** A version that the backup's own marks do not protect can still be removed before its host reconnects.
- **Test.** `test_a_restored_origin_protects_every_version_until_hosts_have_reported`.

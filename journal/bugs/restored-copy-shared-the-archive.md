# A backup that was restored beside the running cluster shared its archive

**Found by** a model-run tester of upgrades and restores, as a lead from reading the code.

**Symptom.** In a test, the copy became active with the original's `cluster_id`. The archived log does not tell the two apart, so either would take the other's entries for its own.

**Cause.** Only `init` looked at the heartbeats.

**Fix.** A heartbeat names its cluster and that cluster's origin addresses. An origin that finds its own index with other addresses stays inactive while that heartbeat changes.
A copy with the same addresses in another network is not detected.

**Cost.** The first start after a change of the origin list takes 7 s longer.

**Tests.** In `tests/storage/test_archive_consistency.py`: `test_a_backup_at_other_addresses_starts_only_once_the_original_has_stopped`.

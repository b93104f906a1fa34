# Nothing was removed from a full storage

**Found by** a model-run tester of the storage, on real processes. The partial full copy and the killed origin's marker were that tester's leads.

**Symptom.** Another program filled the file system. The archive stayed at twice its limit, and every publish failed.

**Cause.** A removal first wrote a marker or a tombstone, and an origin's start repeated the write of its claim. A partial full copy stayed until two more
versions had committed, which it could prevent. A marker's token was random, so that of a killed process refused rollbacks for good.

**Fix.** On a full storage an origin signals its removals by deleting an object that it wrote earlier, which a rollback checks after writing its hold.
A reserve object was rejected: another program takes the freed space, and MinIO refuses writes below a threshold. An unfinished pack is removed without a tombstone if none
fits. A claim that exists is only read. A partial full copy goes once two later uploads have begun. Tokens name the origin, which withdraws its markers at its next start.

**Cost.** If an origin is never started again after a removal from a full storage, rollbacks to versions before the latest four wait until the operator deletes the
object that the error names: no other process can tell that origin from a paused one. The same holds for the versions whose markers it had written.

**Tests.** In `tests/storage/test_storage_recovery.py`: `test_a_full_storage_loses_its_old_versions_and_failed_uploads`, `test_a_removal_from_a_full_storage_delays_only_rollbacks_to_old_versions`, `test_a_partial_full_copy_is_removed_while_publishes_fail`, `test_a_restarted_origin_withdraws_its_removal_markers`.

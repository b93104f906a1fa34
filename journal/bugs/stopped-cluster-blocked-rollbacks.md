# A stopped cluster's removal markers blocked the next cluster's rollbacks

- **Found by:** a model-run tester of the storage, as a lead. Reproduced on real processes.
- **Symptom:** `rollback` refused three intact versions as "being removed", for good.
- **Cause:** an origin marked every upload of its plan before it removed the first, and only that origin withdraws its markers.
- **Fix:** it marks, checks and removes one pack at a time. A stop leaves only the marker of the pack whose removal had begun, and the versions that depend on that pack are already gone.
- **Rejected:** to let the next cluster withdraw the markers. The old origin may be only paused, and no storage can fence its deletion, so it would remove a committed rollback's weights.
- **Open:** on a full storage an origin can write no marker, so its `removers/` object stands for every old version. If it stops in that state, the next cluster's rollbacks to those wait until the operator deletes the object, which the error names. It cannot be ignored for the same reason. The expected failure is `test_cluster_that_stopped_on_a_full_storage_blocks_no_rollback`.
- **Cost:** one more listing and one more deletion for each removed pack.
- **Test:** `test_a_killed_cluster_blocks_only_the_version_that_it_was_removing`.

# An upgrade beside a copy of the data directory dropped the oldest version

- **Found by:** a model-run tester.
- **Symptom:** with the upgrade's copy on the same disk, and an archive of 39% of that disk, version 1 was gone after the first start.
- **Cause:** the previous release's `peak_bytes` counts only stored packs. The default limit was therefore the archive's size, and the origin dropped a version to make space for the next upload. Lost marks had the same effect, and so had a restore of that release's backup.
- **Fix:** an origin whose marks have no reservation keeps the space for one upload, once. Doing that at every start would let each restart raise the limit by a version.
- **Cost:** `retention.json` has format 3, which only tells the two meanings of `peak_bytes` apart.
- **Test:** `test_marks_without_a_reservation_drop_no_version_beside_a_copy`.

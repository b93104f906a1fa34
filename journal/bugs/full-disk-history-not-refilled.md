# Briefly full disks, one at a time, lost the archive's history

- **Found by:** a model-run tester of the origins, on real processes. The silent peer and the repair were its leads from reading.
- **Symptom:** another program filled one origin's disk for seconds. The origin dropped 12 of 16 versions, reported `/health` 200, and never copied them back. After the same on a second origin and a replacement of the third, they were gone everywhere.
- **Cause:** every drop raised `first_kept_version` for good, and the refill ignored what was below it. The same mistake:
  - a peer that was silent at one read left its versions out of a range that was then cached as complete;
  - an origin with a full archive of old versions never copied the newer ones that it had missed;
  - a repair needs a second copy of the pack, and failed at the limit.
- **Fix:** the origins poll each other twice a second, and each refills from the oldest version that any peer stores. Only a drop at the limit excludes versions, and only until the limit rises or the origin restarts. A drop is due to a full disk if the archive has had more space before; that peak is saved. Such versions count as missing, so `/health` is 503. A missed version replaces older ones, and a repair may exceed the limit like a compaction.
- **Not chosen:** dropping nothing on a full disk. With a limit above the disk's size, publishing would stop for good. Refilling whatever fits, without a mark, would copy back the space that a full copy has just freed.
- **Cost:** two small messages a second per pair of origins. An origin stays at 503 while other programs keep space that its archive once had, until that is freed or the limit is lowered.
- **Tests:** `tests/archive/test_redundancy.py`: `test_history_is_refilled_once_a_full_disk_has_space`, `test_history_is_refilled_from_a_peer_that_was_silent`, `test_missed_versions_replace_older_ones_in_a_full_archive`, `test_corrupt_pack_is_repaired_in_an_archive_at_its_limit`.

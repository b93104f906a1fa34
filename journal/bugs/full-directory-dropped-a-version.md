# A `file://` archive dropped a version because another program had filled its disk

- **Found by:** the author of [an earlier fix](disk-filled-during-a-publish.md), as its remainder.
- **Symptom:** an origin that started on a full disk removed 1 of 12 versions, far below half of the disk. So did a disk that filled during a publish.
- **Cause:** the default limit included the next upload only as far as its space was free, and retention then made that space.
- **Fix:** it always includes the next upload. Only the previous limit bounds it, so protected versions still cannot raise it.
- **Cost:** on a full disk, `publish` raises `InsufficientSpaceError` until the operator frees space or lowers the limit, as on the origins' disks.
- **Tests:** `test_shared_directory_that_fills_at_a_start_or_a_publish_drops_no_version`, and `test_files_of_other_programs_do_not_shrink_the_archive`, which had expected that loss.

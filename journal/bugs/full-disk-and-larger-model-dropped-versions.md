# Other programs' files made origins drop half of their versions

- **Found by:** a model-run tester.
- **Symptom:** on disks that another program had filled, all origins dropped 28 to 30 of 60 versions: for a larger model's upload that was then refused, when an idle larger model woke, and far below a configured limit.
- **Cause:** only the earlier peak and its reservation were safe from other programs. Any need beyond that counted as being at the limit.
- **Fix:** a configured limit is reduced only to the most space that the archive has ever had. With the default limit, nothing is dropped while the disk lacks the space, since an archive within that limit cannot have caused that.
- **Cost:** a configured limit that other files have made unreachable refuses uploads, as the manual says. With the default limit, origins that share a file system keep the old rule, because their peers can fill it.
- **Test:** `test_need_beyond_the_reservation_drops_no_version_of_a_full_disk`, `test_other_files_lower_no_configured_limit`.
- **Regressions:** a tester of this fix found two. An archive that fills a smaller disk after a move could not catch up: fixed, `test_archive_that_fills_a_smaller_disk_frees_space`.
  With a limit near or above the disk's size, other files that grow while the archive is still small now stop publishing once it is full. That stays: it is what the manual promises, such growth already did so on a full archive, and the alternative loses versions.

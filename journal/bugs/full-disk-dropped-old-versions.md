# Another program's full disk made every origin drop its old versions

**Found by** a tester's script, `operator_full_disk_drops_old_versions`.

**Symptom.** A program filled the origins' disks for 5 s. With no publish in progress, they deleted 12 of 16 versions.

**Cause.** Retention measured the space for the next upload against the free disk space. The program took whatever an origin freed.

**Fix.** Versions are dropped only against the nominal limit, which other programs cannot lower, and which now includes the space reserved for the next upload. The default limit of a `file://` archive includes it too.
A `file://` archive whose disk fills during a publish, or is full when an origin starts, can still lose the space of one version.

**Cost.** If other files grow into the archive's space for good, an origin refuses uploads until the operator frees space or lowers `--archive-limit-bytes`. That includes a limit above the disk's size.

**Test.** `test_full_disk_refuses_uploads_and_drops_no_version`, `test_full_directory_keeps_the_space_for_the_next_upload_within_the_limit`.
`test_history_is_refilled_once_a_full_disk_has_space` replaces a test that expected the versions to be dropped. It checks the same refill and health, and that the other versions stay.

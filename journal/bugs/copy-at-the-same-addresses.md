# A backup at the same addresses in another network shared the running cluster's archive

- **Found by:** a model-run developer, as the remainder of [an earlier fix](restored-copy-shared-the-archive.md).
- **Symptom:** the copy was not refused, so both clusters appended to one archive.
- **Cause:** only the origin list told a copy from the original.
- **Fix:** a heartbeat's table ID begins with a hash of the boot ID and the data directory's inode. A starting origin that finds another prefix in its own heartbeat watches it for 7 s, and stays inactive while it changes. An equal prefix needs no watch, because the directory's lock shows that the writer has ended. Nor does an origin that recovers from an active quorum.
- **Cost:** 7 s when a majority starts after a reboot, a restore or an upgrade.
- **What remains:** an original that was paused or cut off during the watch is not fenced. No code was tried for that. An owner object for each address would not do: a fenced origin that restarts among its active peers would take its address back, just as a replacement must. So the origins would have to agree on an owner ID in recovery. The case breaks the manual's assumption of one process for each origin address.
- **Also open,** found by a model-run tester of this fix: each copy starts once its own counterpart is down for 14 s, and all start while the storage refuses writes. The second cannot be told from a reboot, after which only an active origin frees space. For the first, an origin would have to tell its peers' heartbeats from the original's; that was not tried. Both are expected failures in `tests/known_issues/test_copy_issues.py`.
- **Tests:** in `tests/storage/test_copy_fence.py`, `test_copy_at_the_same_addresses_is_refused` and `test_backup_is_refused_while_its_origin_writes_heartbeats_elsewhere`. The remainder is the expected failure `test_original_that_resumes_after_a_copy_at_its_addresses_is_fenced`.

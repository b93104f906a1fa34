# A backup at the same addresses in another network shares the running cluster's archive (open)

- **Found by:** a model-run developer, as the remainder of [an earlier fix](restored-copy-shared-the-archive.md).
- **Symptom:** the copy is not refused, so both clusters append to one archive.
- **Cause:** only the origin list tells a copy from the original.
- **Why it stays:** no code was tried. A copy from disk snapshots has the same state as the original after a reboot, so a refusal needs a watch of the heartbeats, 7 s, at each such start. That would still not fence an original that was paused during the watch. Fencing needs an owner ID on which the origins agree in recovery, and which a replacement inherits. The case also breaks the manual's assumption of one process for each origin address.
- **Test:** `test_copy_at_the_same_addresses_is_refused`, as an expected failure.

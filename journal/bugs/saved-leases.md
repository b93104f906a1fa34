# Saved leases outlived their release, and a rolled-back disk brought back an old table

- **Found by:** a model-run tester of the origins (the release), and a model-run reader of the journal (the rollback).
- **Symptom:** a lease that was released while an origin was stopped returned with that origin, spread in a rolling restart, and blocked a publish for a whole lease. After a snapshot rollback, origins trusted a table that lacked later leases, so a cut-off host could admit more than 3 versions behind.
- **Cause:** the file held remaining durations, which restarted at the next start. Its checksum covers the log's inode and change time, which a snapshot preserves.
- **Fix:** an origin that recovers from active peers discards its saved table. The time since the stop is subtracted. A table counts only with a marker in `/dev/shm`, which its first use removes.
- **Not chosen:** dropping leases that the head has passed. A host can serve a newer version under that lease's deadline, so P5 would break. A check on the disk alone cannot work: a rollback restores the exact state of a valid start.
- **Cost:** if a majority of origins restarts together with a reboot, a new container or an upgrade, publishing waits `--lease-seconds`, as after a crash. A stopped origin leaves one empty file in `/dev/shm`. The `leases` file has format 2.
- **Tests:** `test_lease_that_was_released_while_an_origin_was_stopped_does_not_return`, `test_leases_expire_while_the_origin_is_stopped`, `test_rolled_back_disk_has_no_leases`.

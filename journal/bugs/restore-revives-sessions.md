# A restore of every origin revives deleted sessions (open)

- **Found by:** a model-run reader of the manual.
- **Symptom:** a session that was deleted after the backup answers again, on its own version, until `max_pin_seconds` after its creation. So it takes a backup that is younger than that.
- **Why no fix is possible without outside state:** take a snapshot of every origin with one open session. In one run the machines lose power at that moment, and the session must survive. In the other it is deleted, and the snapshot is restored. Both start from equal disks and empty memory, and gateways keep no durable state.
- **Options that were considered, with no code:**
  - Dropping the sessions of a directory that was copied, which its inode shows. It misses snapshots, and loses every session when all origins move to new disks.
  - Writing each deletion to the archive URL. It puts a storage write into every trajectory, and deletions would fail in an outage of the storage.
- **Test:** `test_deleted_session_stays_deleted_after_a_restore_of_every_origin`, as an expected failure.

## Second examination

- Ending every earlier session at a restore contradicts `tests/faults/test_restore_faults.py`, which requires a session from before the backup to continue. It would abort open trajectories to refuse turns on deleted ones, which get their own version's weights.
- Surviving gateways could send their deletions again. Each would keep them for `max_pin_seconds`, 600,000 in all at the brief's rate, and send them on every reconnection. Another gateway could still answer first, and a stopped one sends nothing. It was not built.

## Survivors

The proof holds with them. In the test, the client that deleted the session has ended. One that survives may be paused, and until it speaks the origins
cannot tell that run from the power loss with a dead gateway, in which another gateway must get the session (LOG-5). Hosts never learn a session's deletion:
they see only which versions to retain.

# A moved origin took a backup at its previous addresses for itself

- **Found by:** a model-run tester of the takeover fixes, on real processes.
- **Symptom:** origins stopped cleanly, a backup ran at their addresses, and they started at new ones. They ignored the backup's leases, so a request got version 2 after a client had seen version 7. Separately, after a move on a full storage, the next clean restart left the origins inactive.
- **Cause:** an earlier fix recognized an origin's previous process by the origin list in its saved lease table. A backup can have the same list, and a full storage keeps naming an older one.
- **Fix:** the lease table has a random ID, which lasts across clean restarts and is in each heartbeat. Only a heartbeat with that ID counts as the origin's own.
- **Cost:** none.
- **Tests:** `test_moved_origin_reports_a_backup_that_has_run_at_its_previous_address`, `test_inactive_origin_saves_only_a_lease_table_that_it_has_loaded`. Both use the new ID, so only the tester's scripts show the earlier behavior.

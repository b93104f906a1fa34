# A lagging standby became the leader, and lowered its replica's version

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** after one restart of the leader's worker, a replica that had served version 2 gave new requests version 1, or refused all of them, for good (P3).
- **Cause:** the planner ranked leaders by links and address alone.
- **Fix:** each origin records the newest version that a replica has served, and names no unlinked leader whose host is below it. The record follows the hosts down after a restore.
  It comes from heartbeats, so it misses a version that was first admitted after the last heartbeat, and an origin that starts while the replica has no link has none.
- **Cost:** the replica serves nothing until its leader returns or the standby catches up.
- **Test:** `test_standby_below_the_served_version_leads_only_after_a_restore`.

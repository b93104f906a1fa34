# An origin without a record of a replica let a lagging standby lead

- **Found by:** a lead in a review, which a fixer reproduced on real processes.
- **Symptom:** a replica served version 2, and lost its leader. Its other agents were then paused for 8 s, or the planning origin restarted. New requests got version 1 from the standby (P3).
- **Cause:** [the served version](lagging-standby-became-leader.md) was in a record that ended with the replica's last host, or with the origin. By reading, `ReplicaVersions` never set it.
- **Fix:** a new record starts at the log's head, which no served version exceeds. For `ReplicaVersions`, it follows the current version of the linked leader's host.
- **Cost:** after such a fault, a leader without links is named only once its host has that head.
- **Limit:** the record still follows the heartbeats, so it misses a version that was first admitted after the last heartbeat of both the leader and its members.
- **Test:** `test_lagging_standby_does_not_lead_a_replica_that_the_origin_has_no_record_of`, `test_lagging_standby_does_not_replace_a_leader_that_uses_replica_versions`.

# An origin without a record of a replica let a lagging standby lead

- **Found by:** a lead in a review, which a fixer reproduced on real processes.
- **Symptom:** a replica served version 2, and lost its leader. Its other agents were then paused for 8 s, or the planning origin restarted. New requests got version 1 from the standby (P3).
- **Cause:** [the served version](lagging-standby-became-leader.md) was in a record that ended with the replica's last host, or with the origin. By reading, `ReplicaVersions` never set it, and it missed a version that was first admitted after the last heartbeat.
- **Fix:** a new record starts at the log's head, which no served version exceeds. It follows the current version of the linked leader's host, and rises to the head when that host leaves the roster.
- **Cost:** after such a fault, a leader without links is named only once its host has that head. So a takeover during an update waits for the standby's download, or for the next publish if no host can download the head.
- **See also** [a leader's death between two reports](leader-died-between-two-reports.md).
- **Test:** `test_lagging_standby_does_not_lead_a_replica_that_the_origin_has_no_record_of`, `test_lagging_standby_does_not_replace_a_leader_that_uses_replica_versions`, `test_standby_needs_a_version_that_the_leader_may_have_admitted_after_its_last_report`.

# A member's restart let a lagging standby lead

- **Found by** a model-run tester of the replicas' fixes.
- **Symptom.** While the leader was down, a member's agent restarted. The replica then admitted version 1 after version 2.
- **Cause.** If no reported host had the served version, the planner assumed a restore of the log.
- **Fix.** It never lowers that version below the log's head.
- **Limit.** The version is kept only in the origins' memory, and follows the heartbeats.
- **Test.** `test_served_version_outlasts_a_members_restart_while_the_leader_is_down`.

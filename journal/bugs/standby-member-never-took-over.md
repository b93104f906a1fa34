# A standby never replaced a member whose agent had died

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** the replica refused all new requests for as long as that member's worker lived.
- **Cause:** a member's link outlasts its agent, and the leader always preferred the existing link.
- **Fix:** the leader replaces a member that lacks a standby's version and has made no progress for 10 s, whatever the cause. The first fix ignored progress, and a model-run tester of it showed an idle standby replacing a member whose download was paced. An agent that restarts with its directory keeps its member.
- **Cost:** a member's agent writes its admission record once a second during an update.
- **Test:** `test_standby_replaces_a_member_whose_agent_has_died`, `test_member_whose_download_progresses_is_not_behind_a_standby`.

# A standby never replaced a member whose agent had died

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** the replica refused all new requests for as long as that member's worker lived.
- **Cause:** a member's link outlasts its agent, and the leader always preferred the existing link.
- **Fix:** the leader replaces a member that has lacked a standby's version for 10 s, whatever the cause. An agent that restarts with its directory keeps its member.
- **Cost:** a standby that downloads 10 s faster also takes over, which ends the replica's pins.
- **Test:** `test_standby_replaces_a_member_whose_agent_has_died`.

# A standby replaced a live leader whose agent restarted

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** a direct request ended with `worker_lost` after a restart of the leader's agent, or a reset of its connection to the planner (PIN-5).
- **Cause:** the leader's host left the roster, so the planner named the standby, and the members dropped their working links.
- **Fix:** while the members report a link to a process that no agent reports, the planner names no leader for up to 10 s.
- **Cost:** a standby takes over 10 s later if only the leader's agent is lost. If its whole host falls silent, the takeover waits for the members' link timeout, 4 s by default, instead of 3 s.
- **Test:** `test_members_keep_their_link_to_a_leader_whose_agent_has_left`.

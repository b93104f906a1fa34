# A standby did not replace a leader that was unreachable or lagged

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** after the link between the leader's host and the member's failed, the replica served nothing, although the member could reach a standby (REP-3). The same followed if the leader's host could not download.
- **Cause:** both leaders still report, and neither has a link, so the lower address won again. A linked leader always won, however far behind.
- **Fix:** after 10 s in either state, the planner names the next candidate that has the served version, in the order of their addresses, until every member has a link.
  It does not if a member has no responsive process, or the leader admits requests. On real processes, the standby served 14.5 s after the link was cut, and 10.3 s after the fifth publish that the leader missed.
- **Cost:** replacing a lagging leader ends its pins, and that includes a leader whose restarted agent takes over 10 s to get the head. While no leader is reachable, the members change their target every 10 s.
- **Test:** `test_standby_replaces_a_leader_that_its_members_cannot_reach`, the three tests after it, and `test_publishes_do_not_delay_the_failover_from_a_leader_that_only_some_members_reach`.

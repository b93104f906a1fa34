# A standby could lower a replica's version if the leader died between two reports

- **Found by** the fixer of [the earlier case](origin-forgot-replicas-served-version.md), from reading. Reproduced on the planner, not on real processes.
- **Symptom.** If a host activated version 2, and its leader admitted it and died before the agent's next report, a standby with version 1 was named (P3).
- **Cause.** Only a report with links raised the served version, and the first report of version 2 had none.
- **Fix.** The report in which a host with partition 0 loses its links, or the named leader's process, raises it to that host's current version too.
- **Cost.** If the host activates a version between the death and that report, the standby needs that version although it was never served.
- **Test.** `test_standby_needs_a_version_that_is_first_reported_with_the_leaders_death`.

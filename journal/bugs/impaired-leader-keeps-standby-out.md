# A standby does not replace a leader that is unreachable or lags (open)

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** after the link between the leader's host and the member's failed, the replica served nothing, although the member could reach a standby (REP-3).
- **Cause:** both leaders still report, and neither has a link, so the lower address wins again. By reading, a linked leader whose host falls behind is not replaced either.
- **Not tried,** for lack of time: naming the next candidate after the members have had no link for 10 s. It needs a rule for replicas in which only some members reach each candidate.
- **Remedy:** stop that leader's worker.
- **Test:** `test_standby_replaces_a_leader_that_its_members_cannot_reach`, an expected failure.

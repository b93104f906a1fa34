# A session's turn waited for an engine that its gateway could not reach

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** with two kinds of `engine_parameters`, the turn got 410 after 124 s, although the other kind's host had a free slot (P8).
- **Cause:** the version went to one group of hosts, by slots and residency alone.
- **Fix:** a waiting request prefers a group with a host that is reachable, admits, and has not deferred the reload. The session's own copy stays, because the reload may fail.
  A failed reload does not move the request: failures are counted per group, so a damaged version might never be given up.
- **Cost:** the version takes a slot in both groups meanwhile.
- **Test:** `test_session_turn_moves_to_another_engine_if_its_holders_are_unreachable`.

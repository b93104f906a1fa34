# A full archive dropped the version of a direct evaluation

- **Found by:** the project's list of known issues, in the simulation.
- **Symptom:** `fetch` and `audit` lacked the version of a request that was sent straight to a worker with `weight_version`, if the request was short or its host was cut off.
- **Cause:** only the host's periodic reports told the origins of such a request.
- **Fix:** before the request starts, the worker has its agent store the same kind of session as [a gateway does](../archive-pins.md), over a Unix socket that stays open until the request ends.
  A version that the host's lease covers needs none, because its age protects it. An agent's exit leaves the session to expire, because the request continues.
- **Cost:** a direct evaluation of an older version waits for one session write, and gets `not_ready` without its agent or a majority of the origins. It holds one descriptor in the worker and one in the agent.
- **Tests:** the schedules `unreported_direct_evaluation`, `refused_direct_evaluation` and `ended_direct_evaluation` of `tests/simulation/archive_pins.py`.
- **Regression:** a tester of this fix exhausted an agent's 1,024 descriptors with 1,200 evaluations, which had one connection each. Now each new pin replaces the version's earlier connection, and 16 are pending at most: `tests/versions/test_archive_link.py`.

# A worker that was too far behind ran new requests with `weight_version`

- **Found by:** the project's list of known issues. Reproduced with an agent whose file system was too small for five later versions.
- **Symptom:** through a gateway, all 16 new evaluations ran on that host, against P5. Their outputs were correct.
- **Cause:** a gateway resolves the version first, and the worker took any request with a version for in-flight work.
- **Fix:** a gateway's new evaluation needs a host that admits, and a worker that is at most 3 versions behind. That alone would abort it if
  such a host is the only holder. So the planner gives an awaited version another retainer or keeper, in a slot that no other old version needs.
  All 16 then ran on current hosts, after at most 0.6 s.
- **Cost:** without such a slot, or while every worker is too far behind, the evaluation waits and ends with `version_unavailable` at the resume timeout.
- **Not fixed:** a keeper on a current host still runs them. An engine with one version cannot evaluate an old one without being behind.
- **Tests:** `tests/fleet/test_lagging_holders.py`.

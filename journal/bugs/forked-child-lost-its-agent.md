# A forked child's `LocalVersions` refused after a restart of the agent

- **Found by:** a model-run tester of hosts, as a lead. Reproduced with a real fork.
- **Symptom:** the child never saw the new agent, and its pins were not reported.
- **Cause:** the thread that follows the agent does not survive a fork.
- **Fix:** the child gets new locks, and opens its own link at its first use. Its `close` leaves the parent's pins and link alone.
- **Cost:** none. `ReplicaVersions` still belongs to the process that created it.
- **Test:** `test_forked_child_follows_a_restarted_agent`.

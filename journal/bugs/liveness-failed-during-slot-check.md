# An agent's liveness probe failed while it verified its stored versions

- **Found by:** a model-run tester, from reading. A model-run fixer reproduced it on real processes.
- **Symptom:** after a restart, `/metrics` answered 404 for 0.125 s with 512 MiB stored. That time grows with the slots, and the Kubernetes example restarts the container after 60 s.
- **Cause:** the route was added only after `Host.open` had hashed every slot.
- **Fix:** until then, it answers with the process's metrics.
- **Test:** `test_metrics_answer_while_stored_versions_are_verified`.

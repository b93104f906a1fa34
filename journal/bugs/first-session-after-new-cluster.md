# A gateway refused its first session on a new cluster

- **Found by** a model-run tester of the commands.
- **Symptom.** After `init` on empty directories, a surviving gateway answered 503 once.
- **Cause.** Its cached cluster ID was cleared only by that failure.
- **Fix.** A creation is repeated once if the ID has changed.
- **Test.** `test_first_session_on_a_recreated_cluster_succeeds`.

# A worker at its descriptor limit never reconnected to its agent

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** after an agent restart, the worker refused forever with "no agent runs".
- **Cause:** the link's thread created its socket outside the `try`, so EMFILE ended the thread.
- **Fix:** the whole attempt is retried.
- **Cost:** none.
- **Test:** `test_link_reconnects_after_the_process_had_no_free_descriptor`.

# After `cluster up --archive-url`, the next cluster's fourth publish waited 54 s

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Cause:** the launcher killed its servers, so the last heartbeats named leases.
- **Fix:** with an archive URL, it first stops the agents and then the origins with SIGTERM.
- **Cost:** Ctrl-C waits for them, up to 10 s.
- **Test:** `test_stopped_cluster_leaves_no_lease_in_its_archive`.

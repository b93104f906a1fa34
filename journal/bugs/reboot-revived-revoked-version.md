# After a reboot, a worker without a lease generated on a revoked version

- **Found by:** a model-run tester of the core, on real processes with another boot ID and clock.
- **Symptom:** a worker that started before its agent resumed a stream on a version whose `revoke` had succeeded.
- **Cause:** it took its deadline from the stored admission record, which was on the earlier boot's clock.
- **Fix:** a file's lease counts only once the file has named an agent that the process was connected to. Later agents' leases in that file count too, because a forked child may have no connection.
- **Cost:** a worker that starts while its agent is down resumes no stream until the host's next lease.
- **Tests:** `test_lease_that_no_running_agent_wrote_permits_no_token`, `test_lease_of_a_later_agent_counts_in_the_same_file_but_not_in_a_copy`.

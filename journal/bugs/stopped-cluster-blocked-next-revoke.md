# After a clean stop, the next cluster's `revoke` could not confirm for 16 minutes

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** after Ctrl-C of `cluster up --archive-url`, `revoke` of an imported version exited with 1, although no process was left. A finished Slurm job left the same host record.
- **Cause:** the agents stopped while their workers were connected, so they removed no host record, and the last heartbeats named a host.
- **Fix:** `cluster up` stops the workers first, and kills any that outlast 5 s. The Slurm script signals the workers' steps, then the agents', and waits for each.
- **What remains:** in a preemption, at `scancel` and at the time limit, Slurm itself signals every step at once. The next cluster then waits as for silent hosts.
- **Cost:** Ctrl-C takes up to 5 s longer. A Slurm job waits up to 15 s each for its workers and its agents.
- **Tests:** `test_stopped_cluster_leaves_no_lease_in_its_archive`, `test_finished_job_leaves_no_host_in_its_archive`, and `experiments/schedulers/run_slurm.py` on Slurm 22.05.

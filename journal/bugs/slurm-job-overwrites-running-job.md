# A second Slurm job overwrote a running job's certificate and secrets

- **Found by:** a model-run tester, from reading the code.
- **Symptom:** with the same `RUN_DIRECTORY`, the second job replaced `tls` and `cluster.env` before `init` refused it.
- **Cause:** nothing checked for another job first.
- **Fix:** a job writes its state file, then exits if another state file says `running` and `squeue` lists that job. `flock` is not available on every shared file system. Tested with substitutes for Slurm's commands only.
- **Cost:** two jobs that start at the same instant may both exit.
- **Tests:** `test_second_job_leaves_the_run_directory_of_a_running_one_unchanged`.

# Commands misreported their outcome, or left files

- **Found by:** a model-run tester, with `operator_command_line_contract.py`.
- **Symptom:** with unwritable output, `publish` exited with 120 after its commit, and `audit` with 1, which means a mismatch. `cluster up` left its environment file. After a full disk, `certificates` failed on every repetition.
- **Cause:** errors of `print` and of Python's last flush became the exit status. Nothing removed the environment file. The authority's key was renamed before its certificate was written.
- **Fix:** a command that has changed the cluster, and `audit`, keep their status and print the result on standard error instead. Other commands exit with 1. The reaper removes the environment file unless it was replaced. Both files of a pair are written before either is renamed. `revoke --json` is still refused, since the manual no longer promises it.
- **Cost:** none.
- **Test:** `test_exit_status_reports_the_operation`, `test_failed_write_changes_no_file`, `test_printed_settings_publish_and_generate_until_sigterm`.

# A repeated `init --next-version` ignored `--head-version`

- **Found by:** a tester of the operator's tools.
- **Symptom:** after an interrupted `init`, a repetition with `--head-version 1` printed `Already initialized`, and the fleet served the backup's head, which had been revoked later.
- **Cause:** the option is in no stored setting, so nothing compared it.
- **Fix:** `init` compares it with the restore's entry, and fails with the `rollback` command to run.
- **Cost:** the entry is readable only once the origins are active, so the first command's head is served until that rollback.
- **Test:** `test_repeated_restore_refuses_another_head_version`.

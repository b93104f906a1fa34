# The snapshot of a healthy origin with a stalled disk lacked a revocation

- **Found by:** a model-run tester of [an earlier fix](backup-lacked-recent-revocation.md), on real processes.
- **Symptom:** after the restore, the revoked version was served.
- **Cause:** health compared the peers' revocations with those in memory.
- **Fix:** it compares them with those on disk.
- **Cost:** none.
- **Test:** `test_log_is_not_current_while_a_revocation_is_only_in_memory`.

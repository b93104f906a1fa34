# A backup of a healthy origin lacked a confirmed revocation

- **Found by:** a model-run tester of [an earlier fix](vote-stored-head-without-weights.md), which caused it, on real processes.
- **Symptom:** after the restore, the revoked version was the head, and was served.
- **Cause:** a slow origin keeps a revocation in memory until it has the next version's weights. `/health` was 200 meanwhile.
- **Fix:** it is 503 until the revocation is on disk, so the backup procedure waits.
- **Not chosen:** writing the entry without its weights. If every origin is restored from that backup, none can refill them.
- **Limits:** an origin that has not voted learns a revocation up to 1.5 s later.
- **Cost:** a slow origin can be unhealthy for the rest of one upload.
- **Test:** `test_revocations_store_no_entry_before_its_weights`.

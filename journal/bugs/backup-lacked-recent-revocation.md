# A backup lacked a revocation that was confirmed just before it

- **Found by:** a model-run tester of [an earlier fix](backup-omitted-revocation.md), on real processes.
- **Symptom:** every `/health` was 200 after `revoke`, yet the restored backup served the revoked version.
- **Cause:** a slow origin refused the vote without learning the revocation. With that fixed, the script still failed: `revoke` also returns without an answer from that origin, which learned of it up to 1.5 s later.
- **Fix:** an origin learns the revocation before it refuses the vote, and writes what it has learned at a clean stop. `revoke` finally waits up to 3 s for every origin. After those 3 s, one that lacks a revocation of its peers is unhealthy.
- **Limits:** `timeout_seconds` also ends that wait.
- **Cost:** `revoke` takes 3 s longer while an origin is down.
- **Tests:** `test_origin_that_refuses_a_revocation_is_unhealthy_at_once`, `test_revoke_waits_for_an_origin_whose_link_is_slow`.

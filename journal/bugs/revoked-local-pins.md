# A revoked version kept running on `LocalVersions`

- **Found by:** the manual, which listed it as a limit.
- **Symptom:** `revoke` succeeded while an engine on `LocalVersions` or `ReplicaVersions` still produced tokens from the version, and could pin it anew.
- **Cause:** only the worker read the revocations in the admission record.
- **Fix:** `pin.check()` and `is_valid()` apply the worker's own rule: the version is revoked, or the host has had no lease for `max_pin_seconds`. Pinning and admission refuse a revoked version.
- **Cost:** such an engine stops after `max_pin_seconds` without origins, as a worker does.
- **Test:** `test_revoked_version_ends_its_pins_and_admits_nothing`, `test_pin_ends_on_a_host_that_may_have_missed_a_revocation`.

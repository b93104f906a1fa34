# A storage stall just before a pause of the origins ends admission (open)

- **Found by** a model-run tester of the fix that caused it.
- **Symptom.** With pauses of 70% of an 8 s lease, 221 of 2,550 requests got `lease_expired`.
- **Cause.** A resumed origin reads the archive's owner for up to 2.5 s before it renews a lease.
- **Kept.** A resumed origin cannot tell a slow storage from a stalled one sooner. Without the check, a superseded cluster served a revoked version, which is worse.
- **Test.** `test_resumed_origin_renews_leases_at_once_if_its_storage_has_just_stalled`, an expected failure.

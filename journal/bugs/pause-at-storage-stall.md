# A storage stall just before a pause of the origins ended admission

- **Found by:** a model-run tester of [the fix that caused it](resumed-origin-granted-lease.md).
- **Symptom:** with pauses of 70% of an 8 s lease, 221 of 2,550 requests got `lease_expired`.
- **Cause:** a resumed origin granted no lease for up to 2.5 s, while it read the archive's owner.
- **Fix:** a successor watches the heartbeats for 7 s, and then assumes leases of `--lease-seconds`. So a lease that ends within that time after this origin's last heartbeat is safe whoever owns the archive. During the check, the origin grants that much, and at most 5 s. The vote names the duration, and the host renews early.
- **Cost:** a cluster that was superseded during a shorter pause can admit for 5 s more. Its successor's fourth publish and `revoke` wait for those hosts anyway.
- **Tests:** `test_resumed_origin_renews_leases_at_once_if_its_storage_has_just_stalled`, `test_unchecked_lease_ends_before_those_that_a_successor_assumes`. Unlike the former expected failure, the first takes a lease before the pause: a cluster's first lease must still wait.

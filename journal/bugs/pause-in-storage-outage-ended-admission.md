# In an outage of the storage, a short pause of the origins ended admission

- **Found by:** a model-run tester of [an earlier fix](resumed-origin-granted-lease.md), which caused it, on real processes.
- **Symptom:** with leases of 8 s and pauses of 5.6 s, 190 of 2,168 requests got `lease_expired`.
- **Cause:** after each pause the origins waited 2.5 s for a storage that was already stalled.
- **Fix:** an origin skips that wait if its last read of the owner was over 5 s old when the pause began.
- **Limits:** an outage that begins with the pause, or just before it, still adds the 2.5 s once. The origin cannot tell it from a slow answer.
- **Cost:** none.
- **Test:** `test_resumed_origin_checks_the_owner_before_it_grants_a_lease[earlier_outage]`.

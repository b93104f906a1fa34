# A new cluster missed a host whose lease was younger than the last heartbeat

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** the origins were killed within 3 s of their first lease. The next cluster confirmed `revoke 1` while that host still streamed version 1.
- **Cause:** heartbeats were only periodic, so the last ones named no host.
- **Fix:** if its last heartbeat names no lease, an origin writes another before it answers a grant. It waits 1.5 s at most, because hosts must serve in an outage of the storage. In that case [the open issue](superseded-cluster-without-storage.md) applies.
- **Cost:** a cluster's first lease waits for one heartbeat.
- **Test:** `test_first_lease_is_in_a_heartbeat_before_its_grant`.

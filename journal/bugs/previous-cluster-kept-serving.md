# The hosts of an archive's previous cluster served revoked and outdated versions

- **Found by:** two model-run testers, on real processes.
- **Symptom:** a new cluster published five versions and confirmed a revocation while a host of the previous one admitted requests on that version. If the old origins resumed, that had no time limit.
- **Cause:** a new cluster assumed that no host had a lease, and superseded origins kept granting leases.
- **Fix:** a heartbeat names the oldest leased version, and whether any host may still generate. `init` makes every new origin assume both, for their full durations. A superseded origin grants no lease, and still imports revocations.
- **What remains:** old origins grant leases until they read the claim, so for as long as they cannot reach the storage. Refusing those would stop admission in every outage of the storage. A heartbeat of an earlier release names no lease.
- **Cost:** if the previous cluster had hosts, the fourth version after their oldest waits until `--lease-seconds` after `init`, and a revocation of that cluster's versions is not confirmed for 16 minutes.
- **Tests:** `test_a_new_cluster_waits_for_the_hosts_of_the_previous_one`, `test_a_superseded_cluster_refuses_rollbacks_and_leases`.

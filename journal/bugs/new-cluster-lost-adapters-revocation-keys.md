# A new cluster on storage did not tell its hosts of revoked adapters

- **Found by:** a model-run review, by reading. Real origins confirmed the missing state; no wrong output was produced.
- **Symptom:** the base model's log had none of its adapters' revocation keys. The adapter's own log had the revocation, so gateways refused it. A gateway with an outdated copy of that log relies on the hosts' check, which was gone.
- **Cause:** the origins archived only positive versions.
- **Fix:** the keys are archived like versions, before `revoke` returns. An upgraded cluster archives those that it has. Earlier releases ignore the objects.
- **Cost:** the keys count toward the base's 4,096 revocations in later clusters too.
- **Test:** `test_new_cluster_tells_its_hosts_of_a_revoked_adapter`.

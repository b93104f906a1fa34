# A superseded cluster serves revoked versions while it cannot reach the storage

- **Found by:** a model-run developer, as the remainder of [an earlier fix](previous-cluster-kept-serving.md).
- **Symptom:** on real processes, a proxy reset the old origins' storage requests. A new cluster took over, published version 3, and `revoke 2` exited with 0. The old cluster's worker then answered a new request on version 2. With the storage back, it answered 503.
- **Cause:** the new cluster waits only for the leases in the old one's last heartbeats, and the old origins go on renewing them.
- **Attempt:** an origin granted no lease once its last read of the owner was `lease_seconds` old. The old worker then answered 503. So did a worker 12 s into a plain outage of the storage, with leases of 4 s and no other cluster, where it answers 200 today. The change was not kept: it stops the whole fleet in an ordinary fault, whereas the bug needs an `init` on the URL of a cluster that still runs.
- **Why nothing keeps every promise:** old origins that reach only their hosts see the same with and without a takeover, so if hosts serve through any outage, they serve in both. The new cluster sees the same whether they are dead or cut off, so if `revoke` ever confirms after a dead cluster, it confirms in both. One of the three must go: serving through a long outage, confirming after a crashed predecessor, or revocation across clusters.
- **After a partition:** a model-run tester cut the old origins off from their host too. Once the network returned, the host got a new lease and served the revoked version for 8 to 9 s. The cause is the same: until a read succeeds, the origins see an outage of the storage.
- **Since then:** `revoke` and [`init`](takeover-from-a-cluster-that-may-run.md) refuse until the operator declares that the old cluster has stopped.

# A gateway returned another cluster's outputs

**Found by** a model-run tester of the operator's tools.

**Symptom.** Two clusters shared their secrets, and the new one's first origin reused a free address of the old one. About half of each
gateway's outputs had status 200 and the other cluster's weights. `status` listed the hosts of both.

**Cause.** Only the log's messages carried a `cluster_id`. An origin registered any host that sent a heartbeat, agents and gateways followed
any origin of their list, and a gateway accepted any worker at a listed address.

**Fix.** Host reports, roster summaries and a worker's `Admitted` message carry the ID. An origin registers no host of another cluster. An agent
takes assignments only from an origin of the log that it follows. A gateway follows the ID that a majority of its origins last reported, and
refuses a worker with another one, which covers a roster that is outdated.

**Cost.** A gateway or `Client` routes nothing until it has once reached a majority of the origins. The link protocol is version 4.

**Test.** `tests/fleet/test_cluster_isolation.py`.

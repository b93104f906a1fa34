# `wait_for_fleet` returned while hosts were reconnecting

- **Found by** a model-run tester of the hosts' fixes.
- **Symptom.** Just after a restart of all origins, it returned although a host was on the previous version.
- **Cause.** It counted only the hosts that had reconnected.
- **Fix.** It waits until the origin's roster has settled, as the planner does.
- **Cost.** A call just after the origins' start returns later.
- **Test.** `test_wait_for_fleet_does_not_return_while_hosts_may_be_reconnecting`.

# Hosts took a version with new requests for unused

**Found by** the simulation's `handoff` schedule, with publishes 0.13 s apart.

**Symptom.** Every host evicted a version on which requests ran, and they waited for a reload.

**Cause.** A worker reported its pins every 0.125-0.25 s. Younger requests were invisible to the host's choice of a slot and to the planner.

**Fix.** A worker or `LocalVersions` process reports at once when it admits a request on a version that its last report showed as unused.
A publish that outruns the planner's answer can still cost a reload, for which the requests now wait.

**Cost.** At most eight more reports per second and version to the agent, at a light load.

**Test.** `test_first_request_on_a_version_is_reported_at_once`.

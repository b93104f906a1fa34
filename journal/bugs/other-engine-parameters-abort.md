# Hosts with other `engine_parameters` caused aborts

**Found by** a model-run tester of the gateway, by reading; reproduced on real processes by its test.

**Symptom.** A request ended with `version_unavailable` at the resume timeout, although a host with its engine had a free slot.

**Cause.** An output continues only on the same `engine_parameters`, but the planner did not know them. It counted any host as the version's
retainer or keeper, so it released the right copy, and reloaded none.

**Fix.** Workers report a hash of the parameters, and a waiting request names its own. The planner plans each group of equal hosts as a fleet,
and gives each kind of one-version engine its keepers. A session's version goes to one group. A uniform fleet is planned as before.

**Cost.** In a mixed fleet, each group needs a slot for each old version on which its requests run. A request whose engine no longer exists
anywhere still aborts at the resume timeout: another engine's tokens could not be audited.

**Tests.** `test_version_is_reloaded_although_another_engine_holds_it`, `test_version_is_released_only_to_a_host_with_the_same_engine`,
`test_requests_of_each_engine_get_a_keeper_and_a_lost_one_is_replaced_in_kind`.

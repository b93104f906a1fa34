# Two gateways that lost each other's hosts got no substitute holder

- **Found by** a model-run tester of the [fix for unreachable holders](unreachable-holder-blocked-reload.md).
- **Symptom.** After a cut between two zones, a stream ended with `version_unavailable`, although its own zone had a free slot.
- **Cause.** The planner merged all gateways' reports, so every host counted as unreachable.
- **Fix.** It keeps each distinct report with its version, and gives each one a holder that it does not name.
- **Cost.** A version can take one slot for each side of a cut. An origin keeps 128 reports, and ignores more.
- **Tests.** `test_gateways_that_lose_each_others_hosts_both_get_a_holder`, `test_two_gateways_with_different_outages_cause_one_load`.

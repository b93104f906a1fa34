"""Two models and their adapters share every origin, host and gateway."""

from tests.faults.campaign import Campaign
from tests.faults.cluster import has_privileges
from tests.faults.harness import MIB, StartScenario


def test_random_overlapping_faults_with_models_and_adapters(start_scenario: StartScenario):
    isolation = {"link_mbit": 1000, "disk_bytes": 1024 * MIB} if has_privileges() else {}
    harness = start_scenario(
        seed=71, other_models=["reference"], adapter_count=2, python_client_count=1, **isolation
    )
    Campaign(harness, has_privileges=has_privileges()).run(fault_count=10)
    figures = harness.assert_promises_kept().figures["other_models"]
    assert list(figures) == ["reference", "adapter-0", "adapter-1"]
    assert all(item["verified_token_count"] for item in figures.values())


def test_checker_detects_an_adapter_that_gets_the_weights_of_another(start_scenario: StartScenario):
    harness = start_scenario(seed=72, agent_count=1, adapter_count=2, defect="adapter_weights")
    violations = harness.finish_run().violations
    assert {(item.promise, item.message[:8]) for item in violations} == {("P1", "adapter-")}

"""Control over versions, under load and faults."""

from tests.faults.harness import StartScenario
from tests.faults.history import Completion
from tests.faults.workload import LoadProfile


def test_named_versions_survive_lost_hosts_and_origins(start_scenario: StartScenario):
    harness = start_scenario(seed=17, agent_count=5, profile=LoadProfile(evaluation_client_count=3))
    cluster = harness.cluster
    harness.advance_fleet(5)
    for process in (cluster.agents[1], cluster.origins[0]):
        with harness.injector.kill(process):
            harness.advance_fleet(2, process)
        harness.advance_fleet()
    harness.assert_promises_kept()
    outputs = [c for c in harness.history.get_records(Completion) if c.outcome == "finished"]
    assert any(output.weight_version for output in outputs)
    assert any(output.min_weight_version for output in outputs)

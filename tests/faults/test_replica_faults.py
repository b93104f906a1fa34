"""One host of a replica is behind, paused, restarted or dead, under load."""

import pytest

from tests.faults.harness import StartScenario
from tests.faults.test_safety_mechanisms import assert_result


@pytest.mark.parametrize("slot_count", [3, 5])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_requests_of_a_replica_that_loses_a_host_resume_on_another(
    start_scenario: StartScenario, fault: str, slot_count: int
):
    harness = start_scenario(
        seed=91,
        agent_count=6,
        partition_count=3,
        max_resident_versions=slot_count,
        has_tls=fault == "kill",
    )
    cluster, injector = harness.cluster, harness.injector
    for agent in (cluster.agents[2], cluster.agents[3]):  # A member, then the other's leader.
        if slot_count == 3:  # The remaining replica retains one old version, so P8 allows no other.
            harness.recorder.wait_for_earlier_load()
        streams = [harness.start_request(cluster.gateways[0], 150) for _ in range(8)]
        with getattr(injector, fault)(*injector.get_host_processes(agent)):
            harness.advance_fleet(1, agent)
            for completion, future in streams:
                future.result()
                assert completion.outcome == "finished", completion
        harness.advance_fleet()
    harness.assert_promises_kept()


@pytest.mark.parametrize(("defect", "violated_promise"), [(None, None), ("group_pin", "P1")])
def test_replica_stays_on_the_version_of_a_host_that_is_behind(
    start_scenario: StartScenario, defect: str | None, violated_promise: str | None
):
    harness = start_scenario(
        seed=92, origin_count=1, agent_count=3, partition_count=3, gateway_count=1, defect=defect
    )
    leader = harness.cluster.workers[0]
    probes = []
    with harness.injector.pause(harness.cluster.agents[1]):
        for _ in range(4):
            head_version = harness.recorder.publish_versions(1, is_dense=True)
            probes.append(harness.run_request(leader, 20))
    harness.recorder.wait_until_served(head_version)
    if defect is None:
        assert [probe.version for probe in probes[:3]] == [1, 1, 1], probes
        assert probes[3].status == 503, probes[3]
    assert_result(harness, violated_promise)

"""The transformers engine, and the external engine with the mock server."""

import pytest

from tests.faults.harness import Harness, StartScenario
from tests.faults.workload import LoadProfile

# These engines need more CPU time per token than the stand-in.
PROFILE = LoadProfile(
    gateway_client_count=3,
    worker_client_count=1,
    session_client_count=1,
    long_client_count=1,
    max_token_count=60,
    omits_seeds=True,
)


def start_engine(start_scenario: StartScenario, engine: str, **fields) -> Harness:
    fields = {"seed": 81, "agent_count": 2, "gateway_count": 1, "profile": PROFILE} | fields
    return start_scenario(engine=engine, **fields)


def test_transformers_requests_move_between_workers(start_scenario: StartScenario):
    harness = start_engine(start_scenario, "transformers", python_client_count=1)
    cluster, injector = harness.cluster, harness.injector
    harness.advance_fleet(2)
    streams = [harness.start_request(cluster.gateways[0], count) for count in range(400, 404)]
    with injector.kill(cluster.workers[0]):
        for completion, future in streams:
            future.result()
            assert completion.outcome == "finished", completion
    with injector.pause(cluster.agents[1]):
        harness.advance_fleet(5, cluster.agents[1])
    harness.assert_promises_kept()
    harness.assert_other_weights_detected()


@pytest.mark.parametrize("engine", ["process", "reload"])
def test_external_servers_are_killed_during_updates(start_scenario: StartScenario, engine: str):
    harness = start_engine(start_scenario, engine)
    cluster, injector = harness.cluster, harness.injector
    streams = [harness.start_request(cluster.gateways[0], count) for count in range(100, 104)]
    with injector.kill_servers(cluster.workers[0]):
        pass
    for completion, future in streams:
        future.result()
        assert completion.outcome == "finished", completion
    for worker in cluster.workers:
        version = harness.recorder.publish_versions()
        with injector.kill_servers(worker):
            pass
        harness.recorder.wait_until_served(version)
    with injector.kill(cluster.workers[1]):
        harness.advance_fleet(2, cluster.workers[1])
    harness.assert_promises_kept()
    harness.assert_other_weights_detected()

"""Published versions that the engine cannot load."""

import pytest

from tests.faults.harness import StartScenario
from tests.faults.recorder import wait_until
from tests.faults.test_engine_faults import start_engine


@pytest.mark.parametrize("engine", ["transformers", "process", "reload"])
def test_previous_version_serves_while_the_next_cannot_load(
    start_scenario: StartScenario, engine: str
):
    harness = start_engine(start_scenario, engine, agent_count=1)
    worker, version = harness.cluster.workers[0], harness.advance_fleet()
    for _ in range(3):
        harness.publish_unloadable_version()
        served_version = wait_until(
            lambda: harness.run_request(worker).version, "the worker admitted"
        )
        assert served_version == version
    harness.publish_unloadable_version()
    harness.wait_for_refusal(worker)
    harness.assert_promises_kept()


@pytest.mark.parametrize("engine", ["transformers", "reload"])
def test_previous_version_serves_again_after_a_restart_of_the_agent(
    start_scenario: StartScenario, engine: str
):
    harness = start_engine(start_scenario, engine, agent_count=1)
    worker, version = harness.cluster.workers[0], harness.advance_fleet()
    harness.publish_unloadable_version()
    with harness.injector.kill(harness.cluster.agents[0]):
        pass
    wait_until(lambda: harness.is_healthy(harness.cluster.agents[0]), "the agent had a lease")
    assert wait_until(lambda: harness.run_request(worker).version, "the worker admitted") == version
    harness.assert_promises_kept()

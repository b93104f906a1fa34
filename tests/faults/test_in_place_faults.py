"""Workers whose engines hold one version."""

import json

import pytest

from tests.faults.harness import Harness, StartScenario
from tests.faults.recorder import wait_until
from tests.faults.test_engine_faults import start_engine
from weightcast.devtools.cluster.process import ServerProcess


def wait_for_only_keeper(harness: Harness, version: int) -> ServerProcess:
    """Wait until one worker or replica keeps `version`, and its hosts lack the files."""
    worker_count = harness.history.setup.partition_count

    def find_keeper() -> ServerProcess | None:
        status = json.loads(harness.recorder.run_command("status", "--json")[0])
        (row,) = [row for row in status["versions"] if row["version"] == version]
        addresses = {
            worker["address"]
            for host in status["hosts"]
            for worker in host["workers"]
            if worker["kept_version"] == version
            and all(resident["version"] != version for resident in host["versions"])
        }
        if not row["keeping_worker_count"] == len(addresses) == worker_count:
            return None
        return [worker for worker in harness.cluster.workers if worker.address in addresses][-1]

    return wait_until(find_keeper, f"one worker kept {version=} without a slot")


@pytest.mark.parametrize(
    ("engine", "partition_count"), [("standin", 2), ("transformers", 1), ("reload", 1)]
)
def test_session_outlives_its_keeper_and_the_planner(
    start_scenario: StartScenario, engine: str, partition_count: int
):
    harness = start_engine(
        start_scenario,
        engine,
        is_in_place=True,
        agent_count=3 * partition_count,
        partition_count=partition_count,
    )
    gateway, recorder = harness.cluster.gateways[0], harness.recorder
    session = harness.create_session(1)
    for _ in range(4):
        recorder.publish_versions()
        assert harness.run_request(gateway, 10, session).outcome == "finished"
    keeper = wait_for_only_keeper(harness, 1)
    turn, future = harness.start_request(gateway, 150, session)
    with harness.injector.kill(keeper, harness.cluster.origins[0]):
        future.result()
        assert (turn.outcome, turn.version) == ("finished", 1), turn
        assert wait_for_only_keeper(harness, 1) is not keeper
    assert harness.run_request(gateway, 10, session).outcome == "finished"
    assert recorder.run_coroutine(
        recorder.client.delete_session(gateway.address, session.session_id)
    )
    harness.assert_promises_kept()
    harness.assert_other_weights_detected()

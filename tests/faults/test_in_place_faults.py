"""Workers whose engines hold one version."""

import json

import pytest

from tests.faults.harness import Harness, StartScenario
from tests.faults.history import Session
from tests.faults.recorder import wait_until
from tests.faults.test_engine_faults import start_engine
from weightcast.devtools.cluster.process import ServerProcess


def find_keepers(harness: Harness, version: int) -> tuple[int, list[ServerProcess]]:
    """Return the number of workers that keep `version`, and those whose hosts lack its files."""
    status = json.loads(harness.recorder.run_command("status", "--json")[0])
    (row,) = [row for row in status["versions"] if row["version"] == version]
    addresses = {
        worker["address"]
        for host in status["hosts"]
        for worker in host["workers"]
        if worker["kept_version"] == version
        and all(resident["version"] != version for resident in host["versions"])
    }
    workers = [worker for worker in harness.cluster.workers if worker.address in addresses]
    return row["keeping_worker_count"], workers


def wait_for_only_keeper(harness: Harness, session: Session) -> ServerProcess:
    """Wait until one worker or replica keeps the session's version, and its hosts lack the files.

    An idle session yields its keeper to requests, so it takes turns meanwhile. A host may cache the
    files until a publish needs their slot.
    """
    version, worker_count = session.version, harness.history.setup.partition_count

    def find_keeper() -> ServerProcess | None:
        assert harness.run_request(harness.cluster.gateways[0], 10, session).outcome == "finished"
        keeper_count, workers = find_keepers(harness, version)
        if keeper_count == worker_count > len(workers):
            harness.recorder.publish_versions()
        return workers[-1] if keeper_count == len(workers) == worker_count else None

    return wait_until(find_keeper, f"one worker kept {version=} without a slot")


def test_idle_session_keeps_its_keeper_through_publishes(start_scenario: StartScenario):
    """Each rollout ends before the next publish, so no request needs the keeper's worker."""
    harness = start_engine(start_scenario, "standin", is_in_place=True, agent_count=3)
    session = harness.create_session(1)

    def find_keeper() -> ServerProcess | None:
        status = json.loads(harness.recorder.run_command("status", "--json")[0])
        workers = [worker for host in status["hosts"] for worker in host["workers"]]
        if sum(worker["serving_version"] == head_version for worker in workers) < len(workers) - 1:
            return None
        keeper_count, keepers = find_keepers(harness, 1)
        assert keeper_count == 1, "the idle session has lost its keeper"
        return next(iter(keepers), None)

    keepers = []
    for _ in range(2):
        head_version = harness.recorder.publish_versions()
        keepers.append(wait_until(find_keeper, "one worker kept version=1 without a slot"))
    assert keepers[0] is keepers[1]
    with harness.injector.kill(keepers[0]):
        turn = harness.run_request(harness.cluster.gateways[0], 10, session)
        assert (turn.outcome, turn.version) == ("finished", 1), turn
    assert harness.recorder.run_coroutine(
        harness.recorder.client.delete_session(
            harness.cluster.gateways[0].address, session.session_id
        )
    )
    harness.assert_promises_kept()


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
    keeper = wait_for_only_keeper(harness, session)
    turn, future = harness.start_request(gateway, 150, session)
    with harness.injector.kill(keeper, harness.cluster.origins[0]):
        future.result()
        assert (turn.outcome, turn.version) == ("finished", 1), turn
        assert wait_for_only_keeper(harness, session) is not keeper
    assert harness.run_request(gateway, 10, session).outcome == "finished"
    assert recorder.run_coroutine(
        recorder.client.delete_session(gateway.address, session.session_id)
    )
    harness.assert_promises_kept()
    harness.assert_other_weights_detected()

"""Old, empty, corrupt and full disks."""

import pytest

from tests.faults.harness import MIB, Harness, StartScenario
from tests.faults.history import Completion, get_time
from tests.faults.injector import DiskState
from tests.faults.recorder import wait_until

SQLITE_USER_VERSION_OFFSET = 60


def fetch_every_version(harness: Harness, last_version: int) -> None:
    for version in range(1, last_version + 1):
        fetch = harness.recorder.fetch_version(version)
        assert fetch.weights_sha256 is not None, fetch


@pytest.mark.parametrize("disk", ["old", "empty", "corrupt"])
def test_origin_that_lost_a_publish_does_not_outvote_it(
    start_scenario: StartScenario, disk: DiskState
):
    harness = start_scenario(seed=21, agent_count=2)
    injector, recorder = harness.injector, harness.recorder
    first, second, third = harness.cluster.origins
    injector.save_disk(second)
    with injector.kill(third):
        version = harness.advance_fleet(2)  # Stored on the first and second origins only.
        first.pause()
    with injector.pause(first):
        with injector.kill(second, disk=disk):
            pass
        # The two running origins are a majority, and neither has the last two versions.
        assert recorder.training.attempt_publish(timeout_seconds=2).version is None
    assert harness.advance_fleet() == version + 1
    fetch_every_version(harness, version)
    harness.assert_promises_kept()


def test_replaced_origin_refills_its_archive(start_scenario: StartScenario):
    harness = start_scenario(seed=22, agent_count=2)
    harness.recorder.publish_versions(1, is_dense=False)
    version = harness.advance_fleet()
    for origin in harness.cluster.origins:
        harness.wait_for_archives()
        with harness.injector.kill(origin, disk="empty"):
            pass
    harness.advance_fleet()
    fetch_every_version(harness, version)
    harness.assert_promises_kept()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_host_with_a_stale_directory_never_goes_back(
    start_scenario: StartScenario, disk: DiskState
):
    harness = start_scenario(seed=23)
    injector, agents = harness.injector, harness.cluster.agents
    for agent in agents[:2]:
        injector.save_disk(agent)
    harness.advance_fleet(2)
    # The second agent's worker keeps running while its directory is replaced.
    with injector.kill(*injector.get_host_processes(agents[0]), agents[1], disk=disk):
        pass
    harness.advance_fleet()
    harness.assert_promises_kept()


def test_corrupt_archive_is_never_served(start_scenario: StartScenario):
    harness = start_scenario(seed=24, agent_count=2)
    cluster, injector = harness.cluster, harness.injector
    harness.recorder.publish_versions(1, is_dense=True)
    version = harness.recorder.publish_versions(2, is_dense=False)
    harness.wait_for_archives()
    # Every copy in memory is lost too, so the head must be rebuilt from the archives.
    with (
        injector.kill(*cluster.agents, disk="empty"),
        injector.kill(*cluster.origins),
        injector.corrupt_archive(cluster.origins[0], bytes_per_file=20),
    ):
        pass
    fetch_every_version(harness, version)
    harness.assert_promises_kept()


def test_full_disks(start_scenario: StartScenario):
    harness = start_scenario(seed=25, disk_bytes=256 * MIB)
    cluster, injector, recorder = harness.cluster, harness.injector, harness.recorder
    with injector.fill_disk(cluster.origins[0], cluster.agents[0]):
        recorder.publish_versions(2, is_dense=True)
        harness.advance_fleet(3, cluster.agents[0])
    harness.advance_fleet()
    with injector.fill_disk(*cluster.origins[1:]):
        publish = recorder.training.attempt_publish(is_dense=True, timeout_seconds=10)
        assert publish.error == "InsufficientSpaceError", publish
    harness.assert_promises_kept()


def test_restart_with_corrupt_directories(start_scenario: StartScenario):
    harness = start_scenario(seed=26, agent_count=3)
    cluster = harness.cluster
    for _ in range(3):
        version = harness.advance_fleet()
        with harness.injector.kill(
            cluster.origins[0], *cluster.agents, *cluster.workers, disk="corrupt"
        ):
            pass
        for worker in cluster.workers:
            wait_until(lambda w=worker: harness.run_request(w, 50).labels, "the worker served")
    fetch_every_version(harness, version)
    harness.assert_promises_kept()


def test_restart_on_full_disks(start_scenario: StartScenario):
    harness = start_scenario(seed=27, agent_count=3, disk_bytes=256 * MIB)
    origin, agent = harness.cluster.origins[0], harness.cluster.agents[0]
    with harness.injector.fill_disk(origin, agent):
        origin.restart()
        agent.restart()
        harness.advance_fleet(5, agent)
    harness.wait_for_archives()
    harness.assert_promises_kept()


def test_origin_starts_with_a_corrupt_database_header(start_scenario: StartScenario):
    harness = start_scenario(seed=28, agent_count=1)
    origin = harness.cluster.origins[0]
    with harness.injector.terminate(origin):
        paths = list(origin.data_directory.glob("*.sqlite3"))
        assert paths
        for path in paths:
            with path.open("r+b") as file:
                file.seek(SQLITE_USER_VERSION_OFFSET)
                file.write(b"\xff")
    harness.wait_for_archives()
    harness.assert_promises_kept()


def test_worker_that_starts_before_its_agent_resumes_nothing_on_unverified_files(
    start_scenario: StartScenario,
):
    harness = start_scenario(seed=29, agent_count=1)
    recorder, agent, worker = harness.recorder, *harness.cluster.agents, *harness.cluster.workers
    interrupted, future = harness.start_request(worker, 300)

    def resume_request() -> Completion:
        completion = Completion(
            address=worker.address,
            prompt=interrupted.prompt,
            seed=interrupted.seed,
            max_tokens=interrupted.max_tokens,
            is_stream=True,
            start=get_time(),
            resumed_version=interrupted.version,
            resumed_token_ids=interrupted.token_ids,
        )
        recorder.run_coroutine(recorder.client.send_completion(completion, future.result()))
        return completion

    with harness.injector.kill(agent, worker):
        # As after a power loss: slots are not fsynced, so a record can outlast its weights.
        for path in agent.data_directory.rglob("*.safetensors"):
            with path.open("r+b") as file:
                file.seek(MIB)
                file.write(bytes(2 * MIB))
        worker.start()
        harness.cluster.wait_until_listening([worker])
        early_resumption = resume_request()
    wait_until(lambda: harness.run_request(worker).labels, "the worker served again")
    late_resumption = resume_request()
    harness.assert_promises_kept()
    assert early_resumption.error_code == "version_unavailable", early_resumption
    assert late_resumption.outcome == "finished", late_resumption

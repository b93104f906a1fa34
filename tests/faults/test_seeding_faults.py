"""Faults while ranks seed two replicas of two hosts, under load. The archive is a directory."""

import random
import subprocess

import pytest

from tests.faults.harness import MIB, Harness, StartScenario
from tests.faults.injector import flip_bytes
from tests.faults.recorder import wait_until
from tests.faults.test_broadcast_faults import read_link_bytes
from tests.faults.workload import LoadProfile

MODEL_BYTES = 16 * MIB


@pytest.fixture
def start_seeded_scenario(start_scenario: StartScenario, tmp_path):
    def start(**fields) -> Harness:
        harness = start_scenario(
            partition_count=2,
            gateway_count=1,
            model_bytes=MODEL_BYTES,
            link_mbit=1000,
            archive_url=(tmp_path / "storage").as_uri(),
            profile=LoadProfile(gateway_client_count=4, max_token_count=20),
            **fields,
        )
        harness.advance_fleet()
        return harness

    return start


def count_origin_bytes(harness: Harness) -> int:
    return sum(read_link_bytes(origin)[1] for origin in harness.cluster.origins)


def commit_before_seeding_ends(harness: Harness) -> int:
    """The learner's link must be slow. The archive does not use it."""
    initial_bytes = read_link_bytes(agent := harness.cluster.agents[0])[0]
    version = harness.recorder.publish_versions(1, is_dense=True)
    wait_until(lambda: read_link_bytes(agent)[0] > initial_bytes + MIB // 4, "seeding had begun")
    assert max(harness.recorder.get_served_versions().values()) < version
    return version


def test_hosts_finish_a_version_whose_rank_dies_and_discard_an_uncommitted_one(
    start_seeded_scenario,
):
    harness = start_seeded_scenario(seed=141, rank_count=2)
    injector, recorder = harness.injector, harness.recorder
    with injector.slow_link(injector.learner_host, 5):
        version = commit_before_seeding_ends(harness)
        with injector.kill_learner(recorder.training.learner, rank=1):
            pass
    recorder.wait_until_served(version)

    learner, update = recorder.start_learner(), recorder.training.draw_update(is_dense=True)
    with injector.record_fault("kill"):
        assert learner.publish_content(*update, crash_step=2, crash_rank=1).version is None
    assert harness.advance_fleet() == version + 1
    harness.assert_promises_kept()


def test_publisher_finishes_seeding_before_it_closes(start_seeded_scenario):
    harness = start_seeded_scenario(seed=144)
    injector, recorder = harness.injector, harness.recorder
    initial_bytes, process = count_origin_bytes(harness), recorder.training.learner.process
    with injector.slow_link(injector.learner_host, 5):
        version = commit_before_seeding_ends(harness)
        process.stdin.close()  # The learner then closes its publisher.
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(2)
    assert process.wait(60) == 0
    recorder.wait_until_served(version)
    assert count_origin_bytes(harness) - initial_bytes < MODEL_BYTES / 2
    recorder.training.replace_learner()
    harness.assert_promises_kept()


def test_seeding_outlasts_restarted_corrupting_and_unreachable_hosts(start_seeded_scenario):
    harness = start_seeded_scenario(seed=142)
    injector, recorder, agents = harness.injector, harness.recorder, harness.cluster.agents
    with injector.slow_link(injector.learner_host, 5):
        version = commit_before_seeding_ends(harness)
        # The worker keeps its pins. It is paused until its agent has checked the slots, because
        # nothing else does: see the assumptions in docs/guarantees.md.
        with injector.pause(*harness.cluster.get_agent_workers(agents[1])):
            with injector.kill(agents[0], disk="empty"), injector.kill(agents[1], disk="corrupt"):
                for path in agents[1].data_directory.rglob("*.safetensors"):
                    flip_bytes(path, random.Random(0), 1000)
            wait_until(lambda: harness.is_healthy(agents[1]), "the agent had a lease")
    recorder.wait_until_served(version)

    with injector.corrupt_packets(agents[0].host):
        version = recorder.publish_versions(1, is_dense=True)
        recorder.wait_until_served(version, harness.get_other_workers(agents[0]))
    recorder.wait_until_served(version)
    assert injector.corrupted_packet_count > 0

    initial_bytes = count_origin_bytes(harness)
    with injector.partition(injector.learner_host, peers=agents):
        recorder.wait_until_served(recorder.publish_versions(1, is_dense=True))
    assert count_origin_bytes(harness) - initial_bytes > MODEL_BYTES / 2
    harness.assert_promises_kept()


def test_origins_send_only_the_reload_of_a_lost_version(start_seeded_scenario):
    harness = start_seeded_scenario(seed=143, has_tls=True)
    cluster, recorder = harness.cluster, harness.recorder
    initial_bytes = count_origin_bytes(harness)
    recorder.wait_until_served(version := recorder.publish_versions(1, is_dense=True))
    assert count_origin_bytes(harness) - initial_bytes < MODEL_BYTES / 8
    session = harness.create_session(version)
    harness.advance_fleet(4)
    with harness.injector.kill(*cluster.agents, *cluster.workers, disk="empty"):
        pass
    harness.advance_fleet()
    turn = harness.run_request(cluster.gateways[0], session=session)
    assert (turn.outcome, turn.version) == ("finished", version), turn
    harness.assert_promises_kept()

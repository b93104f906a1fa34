"""Crashes, pauses and restarts of every role, under load and while versions are published."""

import pytest

from tests.faults.harness import StartScenario
from tests.faults.recorder import wait_until
from tests.faults.workload import LoadProfile

PUBLISH_INTERVAL_SECONDS = 0.7


def test_updates_without_faults(start_scenario: StartScenario):
    harness = start_scenario(agent_count=3, workers_per_agent=2)
    for is_dense in (True, False, False, True, False):
        harness.recorder.wait_until_served(harness.recorder.publish_versions(1, is_dense))
    harness.assert_promises_kept()


@pytest.mark.parametrize("fault", ["kill", "pause", "terminate"])
def test_host_faults(start_scenario: StartScenario, fault: str):
    harness = start_scenario(seed=2, agent_count=5)
    inject, cluster = getattr(harness.injector, fault), harness.cluster
    for process in (cluster.workers[0], cluster.agents[1]):
        with inject(process):
            harness.advance_fleet(5, process)
        harness.advance_fleet()
    harness.assert_promises_kept()


@pytest.mark.parametrize("fault", ["kill", "pause", "terminate"])
def test_origin_and_gateway_faults(start_scenario: StartScenario, fault: str):
    harness = start_scenario(seed=3)
    inject, cluster = getattr(harness.injector, fault), harness.cluster
    harness.recorder.start_publishing(PUBLISH_INTERVAL_SECONDS)
    for origin, gateway in zip(cluster.origins, cluster.gateways, strict=False):
        with inject(origin), inject(gateway):
            harness.advance_fleet()
        harness.advance_fleet()
    report = harness.assert_promises_kept()
    assert report.figures["caller_resumption_count"] > 0


def test_origin_quorum_loss_stops_admission_but_not_requests(start_scenario: StartScenario):
    harness = start_scenario(seed=4)
    cluster = harness.cluster
    completion, future = harness.start_request(cluster.gateways[0], 200)
    with harness.injector.kill(*cluster.origins[:2]):
        assert harness.wait_for_refusal(cluster.workers[0]) == "lease_expired"
        assert harness.recorder.training.attempt_publish(timeout_seconds=1).version is None
        future.result()
    assert completion.outcome == "finished", completion
    harness.assert_promises_kept()


def test_whole_cluster_restart_keeps_the_log_and_sessions(start_scenario: StartScenario):
    harness = start_scenario(seed=5)
    cluster = harness.cluster
    session = harness.create_session(harness.advance_fleet())
    harness.recorder.start_publishing(0.1)
    wait_until(lambda: harness.recorder.training.head_version > 4, "three more publishes")
    with harness.injector.kill(*cluster.processes, disk="intact"):
        pass
    harness.recorder.stop_publishing()
    harness.advance_fleet()
    turn = harness.run_request(cluster.gateways[1], session=session)
    assert (turn.outcome, turn.version) == ("finished", session.version), turn
    harness.assert_promises_kept()


def test_trajectories_that_span_eight_versions_survive_a_host_loss(start_scenario: StartScenario):
    profile = LoadProfile(max_token_count=20)
    harness = start_scenario(seed=6, agent_count=12, profile=profile)
    cluster = harness.cluster
    sessions = [harness.create_session(1)]
    streams = []
    for _ in range(8):
        streams.append(harness.start_request(cluster.gateways[0], 400))
        sessions.append(harness.create_session(harness.advance_fleet()))
    with harness.injector.kill(*harness.injector.get_host_processes(cluster.agents[0])):
        turns = [harness.run_request(cluster.gateways[1], session=session) for session in sessions]
        for _, future in streams:
            future.result()
    for completion in [*turns, *(completion for completion, _ in streams)]:
        assert completion.outcome == "finished", completion
    harness.assert_promises_kept()


@pytest.mark.parametrize("has_archive_url", [False, True])
def test_version_is_reloaded_when_every_holder_is_lost(
    start_scenario: StartScenario, tmp_path, has_archive_url
):
    url = (tmp_path / "storage").as_uri() if has_archive_url else None
    harness = start_scenario(seed=7, archive_url=url, profile=LoadProfile(max_token_count=20))
    cluster = harness.cluster
    session = harness.create_session(harness.advance_fleet(2))
    harness.advance_fleet(4)
    with harness.injector.kill(*cluster.agents, *cluster.workers, disk="empty"):
        pass
    harness.advance_fleet()
    turn = harness.run_request(cluster.gateways[0], session=session)
    assert (turn.outcome, turn.version) == ("finished", session.version), turn
    harness.assert_promises_kept()


def test_single_host_finishes_requests_on_five_versions(start_scenario: StartScenario):
    harness = start_scenario(seed=8, agent_count=1)
    streams = []
    for _ in range(5):
        streams.append(harness.start_request(harness.cluster.gateways[0], 500))
        harness.advance_fleet()
    for _, future in streams:
        future.result()
    assert {completion.outcome for completion, _ in streams} == {"finished"}
    harness.assert_promises_kept()


def test_pins_end_at_max_pin_seconds(start_scenario: StartScenario):
    harness = start_scenario(seed=9, agent_count=2, max_pin_seconds=3)
    cluster = harness.cluster
    session = harness.create_session(1)
    streams = [harness.start_request(s, 5000) for s in (cluster.gateways[0], cluster.workers[0])]
    for completion, future in streams:
        future.result()
        assert completion.error_code == "pin_timeout", completion
    for gateway in cluster.gateways:
        assert harness.run_request(gateway, session=session).error_code == "session_expired"
    harness.assert_promises_kept()


def test_paused_worker_emits_nothing_from_a_revoked_slot(start_scenario: StartScenario):
    harness = start_scenario(seed=10, agent_count=3)
    worker = harness.cluster.workers[0]
    streams = [harness.start_request(worker, 100_000)]
    harness.advance_fleet()
    streams.append(harness.start_request(worker, 100_001))
    with harness.injector.pause(worker):
        harness.recorder.publish_versions(6, is_dense=True)
        harness.advance_fleet(1, worker)
    wait_until(lambda: any(future.done() for _, future in streams), "a request ended")
    wait_until(lambda: harness.run_request(worker, 20).labels, "the worker ran more steps")
    for _, future in streams:
        future.cancel()
    assert "version_evicted" in {completion.error_code for completion, _ in streams}
    harness.assert_promises_kept()


@pytest.mark.parametrize("is_rolling", [False, True])
def test_lease_of_a_silent_host_outlives_origin_restarts(
    start_scenario: StartScenario, is_rolling: bool
):
    harness = start_scenario(seed=15, agent_count=2, lease_seconds=8)
    cluster = harness.cluster
    with harness.injector.pause(cluster.agents[0]):
        for origins in (
            [[origin] for origin in cluster.origins] if is_rolling else [cluster.origins]
        ):
            with harness.injector.kill(*origins):
                pass
            harness.wait_for_archives()
        harness.recorder.publish_versions(4)
        assert harness.run_request(cluster.workers[0]).status == 503
    harness.assert_promises_kept()


def test_five_origins_publish_with_one_down_and_one_replaced(start_scenario: StartScenario):
    harness = start_scenario(seed=16, origin_count=5, agent_count=2)
    injector, origins = harness.injector, harness.cluster.origins
    with injector.kill(origins[0], disk="empty"):
        with injector.kill(origins[1], disk="empty"):
            harness.advance_fleet(2)
        harness.wait_for_archives(origins[1:])
        with injector.pause(origins[2]):  # The replacement's vote is now needed.
            harness.advance_fleet(2)
    harness.assert_promises_kept()


def test_agent_restarts_behind_the_head_with_every_slot_pinned(start_scenario: StartScenario):
    harness = start_scenario(seed=17, agent_count=2)
    agent, worker = harness.cluster.agents[0], harness.cluster.workers[0]
    streams = [harness.start_request(worker, 100_000)]
    for _ in range(2):
        harness.advance_fleet()
        streams.append(harness.start_request(worker, 100_000))
    with harness.injector.kill(agent):
        version = harness.advance_fleet(1, agent)
    harness.recorder.wait_until_served(version)
    for _, future in streams:
        future.cancel()
    harness.assert_promises_kept()


def test_refused_sessions_hold_no_slot(start_scenario: StartScenario):
    profile = LoadProfile(
        gateway_client_count=0, worker_client_count=0, session_client_count=0, long_client_count=0
    )
    harness = start_scenario(seed=18, agent_count=2, lease_seconds=20, profile=profile)
    cluster, recorder = harness.cluster, harness.recorder
    gateway = cluster.gateways[0]
    for _ in range(2):
        with harness.injector.pause(*cluster.origins[1:]):
            assert recorder.run_coroutine(recorder.client.create_session(gateway.address)) is None
        version = harness.advance_fleet()
    session = harness.create_session(version)
    for _ in range(3):
        harness.advance_fleet()
    turn = harness.run_request(gateway, session=session)
    assert turn.outcome == "finished", turn
    harness.assert_promises_kept()

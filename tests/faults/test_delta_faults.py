"""Deltas that are corrupt or meet a wrong base, and an upload that is staged but never commits."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.faults.harness import StartScenario
from tests.faults.history import CorruptionStage
from tests.faults.recorder import wait_until
from tests.faults.test_safety_mechanisms import assert_result, corrupt_file
from tests.faults.workload import LoadProfile

SHORT_REQUESTS = LoadProfile(max_token_count=30)


@pytest.mark.parametrize(
    ("stage", "message"),
    [
        ("before_proof", "sending chunks raw"),
        ("before_digest", "sending chunks raw"),
        ("after_digest", "rejected chunk"),
    ],
)
def test_corrupt_deltas_reach_no_worker_and_no_archive(
    start_scenario: StartScenario, stage: CorruptionStage, message: str
):
    harness = start_scenario(seed=81, agent_count=3, profile=SHORT_REQUESTS)
    injector, recorder = harness.injector, harness.recorder
    with injector.corrupt_deltas(recorder.training.learner, stage):
        for _ in range(2):
            recorder.wait_until_served(recorder.publish_versions(1, is_dense=False))
    assert any(message in path.read_text() for path in harness.cluster.log_directory.glob("*.log"))
    for version in (2, 3):
        assert recorder.fetch_version(version).weights_sha256 is not None
    harness.assert_promises_kept()


@pytest.mark.parametrize(("defect", "violated_promise"), [(None, None), ("verification", "P1")])
def test_delta_meets_a_base_that_changed_after_verification(
    start_scenario: StartScenario, defect: str | None, violated_promise: str | None
):
    harness = start_scenario(
        seed=82, agent_count=1, gateway_count=0, profile=SHORT_REQUESTS, defect=defect
    )
    agent, worker = harness.cluster.agents[0], harness.cluster.workers[0]
    with harness.injector.kill(worker):  # It would compute from the damaged version 1.
        with harness.injector.pause(agent):
            for path in (agent.data_directory / "versions" / "1").rglob("*.safetensors"):
                corrupt_file(path)
        version = harness.recorder.publish_versions(1, is_dense=False)
        wait_until(lambda: f"activated {version=}" in agent.read_log(), "the agent activated")
    harness.recorder.wait_until_served(version)
    assert_result(harness, violated_promise)


def test_staged_version_that_never_commits_is_never_served(start_scenario: StartScenario):
    harness = start_scenario(seed=83, agent_count=2, profile=SHORT_REQUESTS)
    cluster, recorder = harness.cluster, harness.recorder
    old_learner, new_learner = recorder.training.learner, recorder.start_learner()
    stream, stream_future = harness.start_request(cluster.workers[0], 100_000)
    version = harness.advance_fleet()  # The upload below takes the first host's last free slot.

    def count_downloads() -> list[int]:
        return [agent.read_log().count(" downloaded") for agent in cluster.agents]

    expected_counts = [count + 1 for count in count_downloads()]
    update = recorder.training.draw_update(is_dense=True)
    with harness.injector.record_fault("pause"), ThreadPoolExecutor(1) as executor:
        future = executor.submit(old_learner.publish_content, *update, pauses_before_commit=True)
        try:
            wait_until(old_learner.is_paused, "the upload was durable")
            wait_until(lambda: count_downloads() == expected_counts, "every host had staged it")
            for worker in cluster.workers:
                turn = wait_until(lambda w=worker: harness.run_request(w).version, "it served")
                assert turn == version
            publish = new_learner.publish_content(*recorder.training.draw_update(is_dense=False))
            assert publish.version == version + 1, publish
            recorder.wait_until_served(publish.version)
        finally:
            old_learner.process.send_signal(signal.SIGCONT)
        assert future.result().error == "PublisherFencedError", future.result()
    assert stream_future.cancel(), stream
    harness.assert_promises_kept()

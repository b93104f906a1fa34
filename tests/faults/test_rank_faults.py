"""A `DistributedPublisher` whose ranks are killed or paused in a publish."""

import signal
from concurrent.futures import ThreadPoolExecutor

from tests.faults.harness import StartScenario
from tests.faults.recorder import wait_until
from tests.faults.workload import LoadProfile

PROFILE = LoadProfile(gateway_client_count=4, max_token_count=30)


def test_rank_faults_publish_a_whole_version_or_none(start_scenario: StartScenario):
    """No update is retried, so the log shows whether a reported failure was true."""
    harness = start_scenario(
        seed=91, agent_count=2, rank_count=3, uses_publish_async=True, profile=PROFILE
    )
    recorder, injector = harness.recorder, harness.injector
    draw_update = recorder.training.draw_update
    harness.advance_fleet(3)

    learner = recorder.training.learner
    with injector.record_fault("kill"):  # Rank 2 dies in its upload.
        publish = learner.publish_content(*draw_update(is_dense=True), crash_step=2, crash_rank=2)
    assert publish.version is None, publish

    learner = recorder.start_learner()
    with ThreadPoolExecutor(1) as executor:
        for inject_fault in (injector.pause_learner, injector.kill_learner):
            future = executor.submit(
                learner.publish_content,
                *draw_update(),
                timeout_seconds=10,
                pauses_before_commit=True,
            )
            wait_until(learner.is_paused, "rank 0 was about to commit")
            with inject_fault(learner, rank=1):
                learner.process.send_signal(signal.SIGCONT)
                head_version = recorder.training.head_version = recorder.training.head_version + 1
                recorder.wait_until_served(head_version)
            future.result()
    harness.assert_promises_kept()
    harness.assert_other_weights_detected()

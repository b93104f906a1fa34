"""Learners that die, race each other, or publish faster than the fleet activates."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

from tests.faults.harness import StartScenario
from tests.faults.history import LEARNER_DIED, Publish
from tests.faults.publishers import Learner
from tests.faults.workload import LoadProfile


def test_learner_death_at_each_step_publishes_once_or_not_at_all(start_scenario: StartScenario):
    harness = start_scenario(seed=31, profile=LoadProfile(max_token_count=30))
    recorder = harness.recorder
    learners = [recorder.start_learner() for _ in range(3)]  # Start-up overlaps earlier steps.

    def take_learner() -> Learner:
        learners.append(recorder.start_learner())
        return learners.pop(0)

    for crash_step in itertools.count(1):
        update = recorder.training.draw_update()
        with harness.injector.record_fault("kill"):
            publish = take_learner().publish_content(*update, crash_step=crash_step)
        if publish.error != LEARNER_DIED:
            break
        if (
            crash_step % 3 == 0
        ):  # Other updates are abandoned, as after a restart from a checkpoint.
            successor = take_learner()
            retry = successor.publish_content(*update)
            assert retry.version is not None, retry
            successor.close()
    assert publish.version is not None, publish
    assert crash_step > 10
    harness.assert_promises_kept()


def test_racing_learners_never_share_a_version(start_scenario: StartScenario):
    harness = start_scenario(seed=32)
    recorder = harness.recorder

    def publish_updates(learner: Learner, updates: list) -> list[Publish]:
        return [learner.publish_content(*update) for update in updates]

    for _ in range(3):
        learners = [recorder.start_learner() for _ in range(3)]
        updates = [[recorder.training.draw_update() for _ in range(3)] for _ in learners]
        with harness.injector.record_fault("second"), ThreadPoolExecutor(3) as executor:
            results = list(executor.map(publish_updates, learners, updates))
        assert any(publishes[-1].version for publishes in results), results
        for learner in learners:
            learner.close()
    harness.assert_promises_kept()


def test_publish_burst(start_scenario: StartScenario):
    harness = start_scenario(seed=33, agent_count=6)
    with harness.injector.record_fault("burst"):
        harness.recorder.publish_versions(40)
    harness.assert_promises_kept()


def test_restarted_learner_appends_and_fences_the_old_one(start_scenario: StartScenario):
    """Steps 1 to 10, a restart from step 7, then other bytes as step 8."""
    harness = start_scenario(seed=34)
    recorder = harness.recorder
    old_learner, new_learner = recorder.training.learner, recorder.start_learner()
    publishes = {
        step: old_learner.publish_content(*recorder.training.draw_update(), metadata={"step": step})
        for step in range(2, 11)
    }
    update = recorder.training.draw_update(is_dense=True)
    assert new_learner.publish_content(*update, metadata={"step": 8}).version == 11
    assert old_learner.publish_content(*recorder.training.draw_update()).error == (
        "PublisherFencedError"
    )
    output, _ = recorder.run_command("versions", "--json")
    rows = json.loads(output)
    assert [row["metadata"].get("step") for row in rows] == [None, *range(2, 11), 8]
    assert rows[7]["digest"] == publishes[8].digest != rows[10]["digest"]
    assert recorder.fetch_version(8).weights_sha256 is not None
    recorder.wait_until_served(11)
    harness.assert_promises_kept()

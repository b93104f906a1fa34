"""Reload mode on SGLang, with faults in its ranks, in the versions and in its settings."""

import asyncio

import pytest

from tests.support.learner import (
    check_refused_updates,
    read_last_count,
    wait_for_log,
)

pytestmark = pytest.mark.timeout(560)


async def test_faults_are_named_and_repaired_before_a_request(fleet, learner):
    def inject_fault(action: str):
        return fleet.call_server("/weights_checker", {"action": action})

    worker = await fleet.add_reloading_worker("--dp-size=2")
    await fleet.serve_directory(learner.save_step(0.02))
    assert read_last_count(worker, "rank_count") == 2
    (server,) = fleet.servers
    await inject_fault("flip_bit")
    await fleet.serve_directory(learner.save_step(0.001))
    assert "repairing" in server.read_log()
    await learner.check_logprobs(fleet)
    await fleet.call_server("/pause_generation", {"mode": "retract"})  # As a dead worker leaves it.
    worker.restart()
    await asyncio.to_thread(fleet.cluster.wait_until_listening, [worker])
    await fleet.serve_directory(learner.save_step(0.02))
    await learner.check_logprobs(fleet)
    await check_refused_updates(fleet, worker, learner, lambda: inject_fault("copy_parameter"))

    await inject_fault("declare_cache")
    await fleet.publish_directory(learner.save_step(0))
    await wait_for_log(worker, "a cache keeps old weights")

"""Open bugs of routing on a busy event loop. Each test asserts the correct behavior."""

import asyncio

import pytest

from tests.gateway.test_busy_loop import ScriptedFleet, open_idle_link, run_loop_iterations
from weightcast.api.requests import parse_completion_request
from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.gateway import worker_link
from weightcast.system.tasks import cancel_tasks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timeout is counted in checks")
async def test_busy_loop_leaves_a_hung_worker_within_three_times_its_timeout(monkeypatch):
    monkeypatch.setattr(worker_link.WorkerLink, "_check_host_silence", lambda _: False)
    async with open_idle_link(monkeypatch) as (link, _, clock):
        trajectory = Trajectory(parse_completion_request({"prompt": "a"}))
        attempt = asyncio.create_task(link.run_attempt(trajectory, True, 0.0))
        await run_loop_iterations()
        for clock.return_value in range(2, 14, 2):
            link.check_liveness()
            await run_loop_iterations()
        has_left = attempt.done()
        await cancel_tasks([attempt])
    assert has_left


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it expects the other worker to load")
async def test_new_request_for_an_adapter_is_refused_beside_a_worker_without_a_version(monkeypatch):
    fleet = ScriptedFleet(monkeypatch)
    fleet.set_worker("worker:1", 1, capacity=1)
    fleet.set_worker("worker:2", 0, capacity=1)
    pin = TrajectoryPin(1, "digest", 0.0)
    _, excess_request = await fleet.start_requests(2, pin, needs_admission=True)
    is_refused = excess_request.is_done
    await fleet.dispatcher.close()
    assert is_refused

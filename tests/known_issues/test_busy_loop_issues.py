"""Open bugs of routing on a busy event loop. Each test asserts the correct behavior."""

import asyncio

import pytest

from tests.gateway.test_busy_loop import open_idle_link, run_loop_iterations
from weightcast.api.requests import parse_completion_request
from weightcast.api.trajectory import Trajectory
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

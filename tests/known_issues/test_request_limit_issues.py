"""Open bugs of routing on a busy event loop. Each test asserts the correct behavior."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

import pytest

from weightcast.config import ClusterConfig
from weightcast.gateway import worker_link
from weightcast.gateway.model_resolver import ModelResolver
from weightcast.gateway.worker_table import WorkerRecord, WorkerTable
from weightcast.transport.websocket import DIALER_TIMEOUT_SECONDS


async def run_loop_iterations(iteration_count: int) -> None:
    for _ in range(iteration_count):
        await asyncio.sleep(0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the keepalive is counted in checks")
async def test_busy_loop_pings_a_worker_before_that_closes_the_link(monkeypatch):
    channel = Mock(send_messages=AsyncMock(), receive_messages=lambda _: asyncio.Event().wait())

    @asynccontextmanager
    async def dial_link(*arguments):
        yield channel

    clock = Mock(return_value=0.0)
    monkeypatch.setattr(worker_link, "dial_link", dial_link)
    monkeypatch.setattr(worker_link, "get_boot_seconds", clock)
    config = ClusterConfig(origins=("127.0.0.1:1",))
    pool = worker_link.LinkPool(config, WorkerTable(), 4.0, lambda: "cluster")
    try:
        link = pool.get_link(WorkerRecord("127.0.0.1:2"))
        await run_loop_iterations(10)
        if not link.is_connected:
            pytest.fail("the link has not connected")
        for now_seconds in range(2, int(DIALER_TIMEOUT_SECONDS), 2):
            clock.return_value = now_seconds
            link.check_liveness()
            await run_loop_iterations(10)
        assert channel.send_messages.called
    finally:
        await pool.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lock wakes one call per iteration")
async def test_calls_that_share_a_catalog_read_return_together():
    has_answer = asyncio.Event()
    resolver = ModelResolver(Mock(refresh=lambda timeout_seconds: has_answer.wait()))
    tasks = [asyncio.create_task(resolver.refresh_catalog("policy")) for _ in range(200)]
    await run_loop_iterations(10)
    has_answer.set()
    await run_loop_iterations(20)
    finished_count = sum(task.done() for task in tasks)
    await asyncio.gather(*tasks)
    assert finished_count == len(tasks)

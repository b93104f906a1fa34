"""One origin's replies arrive long after a majority's."""

import asyncio

import pytest

from tests.support.cluster import wait_until_async
from tests.support.log_origins import Appender, run_log_origins
from weightcast.transport.persistent import PersistentConnection


@pytest.fixture
def delays(monkeypatch) -> dict[int, float]:
    """The delay of each call in seconds, by origin, in the order of their first calls."""
    call, delays, addresses = PersistentConnection.call, {}, []

    async def call_slowly(origin, *arguments, **options):
        if origin.address not in addresses:
            addresses.append(origin.address)
        await asyncio.sleep(delays.get(addresses.index(origin.address), 0))
        return await call(origin, *arguments, **options)

    monkeypatch.setattr(PersistentConnection, "call", call_slowly)
    return delays


async def test_init_and_a_whole_restart_wait_for_a_remote_origin(tmp_path, delays):
    delays[0] = 0.4
    async with run_log_origins(tmp_path, origin_count=5) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(2)
        for index in range(5):
            await origins.stop_origin(index)

        services = [await origins.start_origin(index) for index in range(5)]

        await wait_until_async(lambda: all(service.is_active for service in services))
        await appender.append_until(3)

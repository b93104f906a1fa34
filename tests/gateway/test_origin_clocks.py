"""Which clock offsets remain when the origins stop answering."""

import asyncio
from unittest import mock

from tests.support.cluster import wait_until_async
from weightcast.sessions import origin_clocks
from weightcast.system.tasks import cancel_tasks


async def apply_readings(monkeypatch, readings):
    """Return the clocks of one origin after `readings`. None is a failed read."""

    async def read_clock_offset(_):
        return readings.pop(0) if readings else await asyncio.Event().wait()

    monkeypatch.setattr(origin_clocks, "_read_clock_offset", read_clock_offset)
    origins = mock.MagicMock(config=mock.Mock(majority_count=1))
    origins.__iter__.return_value = ["origin"]
    clocks = origin_clocks.OriginClocks(origins, 0.0)
    task = asyncio.create_task(clocks.run())
    await wait_until_async(lambda: not readings)
    await cancel_tasks([task])
    return clocks


async def test_offsets_outlast_an_outage_of_the_origins(monkeypatch):
    clocks = await apply_readings(monkeypatch, [(b"boot", 5.0), None])
    assert clocks.token_offsets == await clocks.wait_for_offsets() == {b"boot": 5.0}


async def test_tokens_clock_is_known_after_the_origins_reboot(monkeypatch):
    clocks = await apply_readings(monkeypatch, [(b"first", 5.0), (b"second", -9.0)])
    assert await clocks.wait_for_offsets() == {b"first": 5.0, b"second": -9.0}
    assert clocks.token_offsets == {b"second": -9.0}

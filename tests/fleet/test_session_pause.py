"""A session call outlasts a pause of its own process."""

import asyncio
import time

from tests.fleet.test_session_faults import LocalOrigin, allocate_session, origins  # noqa: F401
from weightcast.sessions.client import SessionClient


async def test_call_is_repeated_after_the_caller_blocks_the_event_loop(origins, monkeypatch):  # noqa: F811
    client, call = SessionClient(origins, timeout_seconds=1.0), LocalOrigin.call
    record = allocate_session()
    for origin in origins:
        await origin.write_record(record)
    is_sent, is_resumed = asyncio.Event(), asyncio.Event()

    async def call_across_pause(*arguments, **options):
        is_sent.set()
        await is_resumed.wait()
        return await call(*arguments, **options)

    monkeypatch.setattr(LocalOrigin, "call", call_across_pause)
    task = asyncio.create_task(client.get_session(record.session_id))
    await is_sent.wait()
    time.sleep(1.1)
    is_resumed.set()
    assert (await task).version == 7

"""Open bugs of the log and of the archive on the origins' disks."""

import asyncio
import contextlib

import pytest

from tests.log.test_log_follower import run_host
from tests.support.cluster import wait_until_async
from tests.support.log_origins import (
    Appender,
    append_everywhere,
    run_log_origins,
    start_origins,
    stop_origins,
)
from weightcast.errors import (
    WeightcastError,
)
from weightcast.log.lease_file import consume_leases


def mark_open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def try_append(appender: Appender) -> bool:
    with contextlib.suppress(WeightcastError):
        return bool(await appender.append("next", timeout_seconds=2))
    return False


@mark_open_bug("a starting origin of three needs both peers")
async def test_origin_restarts_while_one_of_three_is_down(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await append_everywhere(origins, "first")
        await stop_origins(origins, 0, 1)
        await origins.start_origin(0)
        assert await try_append(appender)


@mark_open_bug("the crashed origin may have had the only copy of a lease")
async def test_publishing_resumes_after_a_whole_restart_with_one_crash(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await append_everywhere(origins, *"abcd")
        await stop_origins(origins, 0, 1, 2)
        consume_leases(origins.directories[0])
        await start_origins(origins, 0, 1, 2)
        assert await try_append(appender)


@mark_open_bug("origins cannot shorten the lease of a dead host")
async def test_dead_host_with_a_long_lease_delays_a_publish_by_at_most_2_seconds(tmp_path):
    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        appender = await append_everywhere(origins, "first")
        await host.serve_version(1)
        host.connections.close()
        await appender.append_until(4)
        assert await try_append(appender)


@mark_open_bug("a lease is short at a fast cadence")
async def test_host_admits_through_an_outage_that_is_shorter_than_lease_seconds(tmp_path):
    async with run_log_origins(tmp_path, min_lease_seconds=1) as origins, run_host(origins) as host:
        await append_everywhere(origins, "first")
        await host.serve_version(1)
        await stop_origins(origins, 0, 1, 2)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(wait_until_async(host.get_refusal_code, 180), 120)
        assert host.get_refusal_code() is None

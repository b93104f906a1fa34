"""Open bugs of the log and of the archive on the origins' disks."""

import asyncio
import contextlib
import shutil
import tracemalloc

import pytest

from tests.archive.conftest import start_archive  # noqa: F401
from tests.archive.test_retention import FakeLog, clock  # noqa: F401
from tests.log.test_abandoned_log import (
    append_everywhere,
    replace_directory,
    start_origins,
    stop_origins,
)
from tests.log.test_log_follower import run_host
from tests.storage.test_copy_fence import bucket  # noqa: F401
from tests.support.cluster import wait_until_async
from tests.support.log_origins import Appender, LogOrigins, run_log_origins
from tests.support.log_scenarios import create_log
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.errors import (
    ConfigurationError,
    OperationTimeoutError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.log.evicted_entries import EvictedEntries
from weightcast.log.lease_file import consume_leases
from weightcast.origin.copy_fence import CopyFence


def mark_open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def try_append(appender: Appender) -> bool:
    with contextlib.suppress(WeightcastError):
        return bool(await appender.append("next", timeout_seconds=2))
    return False


async def copy_disks(origins: LogOrigins, *, is_restore: bool) -> None:
    await stop_origins(origins, 0, 1, 2)
    for directory in origins.directories:
        backup_directory = directory.with_suffix(".backup")
        if is_restore:
            consume_leases(directory)
            shutil.rmtree(directory)
            backup_directory.rename(directory)
        else:
            shutil.copytree(directory, backup_directory)
    await start_origins(origins, 0, 1, 2)


@mark_open_bug("without an archive URL, nothing outside the origins knows the lost versions")
async def test_restore_of_every_origin_reuses_no_version_number(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        await append_everywhere(origins, "first")
        await copy_disks(origins, is_restore=False)
        lost = (await append_everywhere(origins, "lost")).head
        await copy_disks(origins, is_restore=True)
        assert (await append_everywhere(origins, "new")).head.version > lost.version


@mark_open_bug("without an archive URL, only the origins store revocations")
async def test_restore_of_every_origin_keeps_a_revocation(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        client = (await append_everywhere(origins, "first", "second")).client
        await copy_disks(origins, is_restore=False)
        await client.store_revocation(1, 60, awaits_hosts=False)
        await copy_disks(origins, is_restore=True)
        assert await client.read_revoked_versions() == {1}


@mark_open_bug("a host cannot tell a restore from an outage of the origins")
async def test_host_that_is_cut_off_stops_admitting_at_a_restore(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        await copy_disks(origins, is_restore=False)
        await append_everywhere(origins, "lost")
        async with run_host(origins) as host:
            await host.serve_version(1)
            host.connections.close()
            await copy_disks(origins, is_restore=True)
            assert host.get_refusal_code() is not None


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


@mark_open_bug("the workers of a silent host may generate for max_pin_seconds")
async def test_revocation_is_confirmed_after_a_host_is_lost(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        client = (await append_everywhere(origins, "first", "second")).client
        async with run_host(origins) as host:
            await host.serve_version(2)
            host.connections.close()
        is_confirmed = False
        with contextlib.suppress(OperationTimeoutError):
            await client.store_revocation(1, 3, awaits_hosts=True)
            is_confirmed = True
        assert is_confirmed


@mark_open_bug("an origin keeps each version's request_id and update_id in memory")
def test_memory_does_not_grow_with_the_log():
    entries, evicted = create_log(10_000), EvictedEntries()
    tracemalloc.start()
    for entry in entries:
        evicted.add_entry(entry)
    allocated_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert allocated_bytes < len(entries)


@mark_open_bug("no intact copy remains")
def test_version_that_no_host_holds_survives_corruption_on_every_origin(start_archive):  # noqa: F811
    archive = start_archive()
    archive.publish_dense()
    archive.wait_for_packs()
    for origin in archive.origins:
        archive.corrupt_chunk(origin, 1, 0)
    directory = None
    with contextlib.suppress(VersionUnavailableError):
        directory = archive.fetch(1)
    assert directory is not None


@mark_open_bug("neither a checkpoint nor the recovery has recorded every origin")
async def test_abandoned_disk_of_five_that_missed_a_peer_stays_inactive(tmp_path):
    async with run_log_origins(tmp_path, origin_count=5) as origins:
        appender = await append_everywhere(origins, "first")
        await stop_origins(origins, 0, 4)
        shutil.copytree(origins.directories[4], tmp_path / "backup")
        await start_origins(origins, 0)
        await appender.append("lost")
        await wait_until_async(lambda: origins.services[0].head == appender.head)
        await stop_origins(origins, 0, 1, 2, 3)
        shutil.copytree(origins.directories[0], tmp_path / "abandoned")
        for index in range(5):
            replace_directory(origins, index, "backup")
        await start_origins(origins, *range(5))
        await stop_origins(origins, 0, 1, 2)
        replace_directory(origins, 0, "abandoned")
        await origins.start_origin(0)
        await start_origins(origins, 1, 2)
        assert origins.services[1].head.version == 1


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="owners are address lists")
async def test_original_that_resumes_after_a_copy_at_its_addresses_is_fenced(bucket):  # noqa: F811
    original = CopyFence(ObjectCatalog(bucket), "cluster", "abc", "table")
    await original.take_ownership()
    await CopyFence(ObjectCatalog(bucket), "cluster", "abc", "copy").take_ownership()
    with pytest.raises(ConfigurationError):
        await original.confirm_ownership()

"""The slot cache on a real host."""

import asyncio
import contextlib
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from tests.agent.test_updater import create_updater
from tests.support.cluster import wait_until_async
from tests.support.host import (
    commit_version,
    create_files,
    create_manifest,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from tests.worker.test_executor_slow_engine import GatedEngine, serve_version, start_request
from weightcast import LocalVersions
from weightcast.agent import slot_cache
from weightcast.agent.slot_cache import SlotCache
from weightcast.engines.standin import StandinEngine
from weightcast.errors import (
    ConnectionFailedError,
    InsufficientSpaceError,
    StorageUnavailableError,
    VersionUnavailableError,
)
from weightcast.fleet.messages import HostPlan
from weightcast.system.tasks import cancel_tasks


@pytest.fixture
async def start_cache(tmp_path, monkeypatch):
    """Returns a host with `versions`, and its running cache with the plan `slot_versions`."""
    monkeypatch.setattr(slot_cache, "RECHECK_INTERVAL_SECONDS", 0.01)
    async with contextlib.AsyncExitStack() as stack:
        tasks = []

        async def start(versions, slot_versions=(), fill_slot=None, slot_count=3):
            host = await stack.enter_async_context(open_host(tmp_path, slot_count))
            for version in versions:
                await install_version(host, version)
            cache = SlotCache(host, fill_slot or (lambda version: commit_version(host, version)))
            cache.set_plan(HostPlan(slot_versions))
            tasks.append(asyncio.create_task(cache.run()))
            return host, cache

        yield start
        assert not any(task.done() for task in tasks)
        await cancel_tasks(tasks)


@pytest.fixture
def local_versions(tmp_path):
    with LocalVersions(tmp_path) as versions:
        yield versions


async def pin_versions(host, local_versions, *versions):
    await asyncio.to_thread(local_versions.wait_for_version)
    pins = [local_versions.pin_version(version) for version in versions]
    await wait_until_async(lambda: host.get_local_pin_versions() == set(versions))
    return pins


async def wait_for_versions(host, expected_versions):
    await wait_until_async(lambda: host.get_versions() == expected_versions, 10)
    await asyncio.sleep(0.05)
    assert host.get_versions() == expected_versions


@pytest.mark.parametrize(("slot_versions", "expected_versions"), [((), [2, 3]), ((1,), [1, 3])])
async def test_one_unused_version_frees_a_slot_for_the_next_download(
    start_cache, slot_versions, expected_versions
):
    host, _ = await start_cache([1, 2, 3], slot_versions)
    await wait_for_versions(host, expected_versions)


async def test_unused_version_saves_an_allocation_once_the_plan_could_name_it(
    start_cache, monkeypatch
):
    monkeypatch.setattr(slot_cache, "PLAN_DELAY_SECONDS", 3600)
    host, _ = await start_cache([1], slot_count=5)
    await asyncio.sleep(0)
    await install_version(host, 2)
    await wait_for_versions(host, [1, 2])
    monkeypatch.setattr(slot_cache, "PLAN_DELAY_SECONDS", 0)
    await wait_for_versions(host, [2])


async def test_base_of_a_download_stays_after_a_skip_of_the_current_version(start_cache):
    host, cache = await start_cache([1, 2], (1,), slot_count=2)
    await host.skip_current_version()
    assert await host.acquire_slot(create_manifest(create_files(3))) is not None
    cache.set_plan(HostPlan())
    await wait_for_versions(host, [1])


async def test_planned_versions_are_filled_in_order_and_again_after_a_download(start_cache):
    host, cache = await start_cache([5], (2, 1, 3, 7))
    await wait_for_versions(host, [1, 2, 5])
    await cache.free_slot()
    await install_version(host, 6)
    assert host.get_versions() == [2, 5, 6]
    await wait_for_versions(host, [1, 2, 6])
    assert cache.urgent_eviction_counts["reload"] == 1


@pytest.mark.parametrize("interval_seconds", [1.0, 20.0])
async def test_fill_that_downloads_cancel_for_longer_than_a_burst_is_reported_as_failed(
    start_cache, monkeypatch, interval_seconds
):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(slot_cache, "time", clock)
    # The clock advances only with a publish, so a deferral during a download would never end.
    monkeypatch.setattr(slot_cache, "BLOCKED_FILL_TIMEOUT_SECONDS", 3600)

    async def fill_forever(version):
        data = await host.acquire_slot(create_manifest(create_files(version)))
        try:
            await asyncio.Future()
        finally:
            await host.discard_download(data)

    host, cache = await start_cache([5], (1,), fill_forever, slot_count=2)
    for version in (6, 7, 8):
        assert cache.get_failed_versions() == ()
        await wait_until_async(lambda: host.get_versions() == [host.current_version])
        await wait_until_async(lambda: not host.has_free_slot)
        clock.seconds += interval_seconds
        await cache.free_slot()
        await install_version(host, version)
    is_failed = interval_seconds == 20.0
    assert cache.get_failed_versions() == (1,) * is_failed
    assert ("--max-resident-versions" in cache.get_fill_error()) == is_failed


async def test_plan_may_change_again_while_a_fill_is_being_cancelled(start_cache):
    started_versions = []

    async def fill_slot(version):
        started_versions.append(version)
        if version == 3:
            return await commit_version(host, version)
        try:
            await asyncio.Future()
        finally:
            cache.set_plan(HostPlan((3,)))
            await install_version(host, 6)  # No slot is free afterward.

    host, cache = await start_cache([5], (1,), fill_slot, slot_count=2)
    await wait_until_async(lambda: started_versions)
    cache.set_plan(HostPlan((2,)))
    await wait_until_async(lambda: host.get_versions() == [3, 6])
    assert started_versions == [1, 3]


async def test_fill_is_cancelled_when_the_plan_drops_its_version(start_cache):
    future = asyncio.get_running_loop().create_future()
    started_versions = []

    async def fill_forever(version):
        started_versions.append(version)
        await future

    _, cache = await start_cache([5], (1,), fill_forever)
    await wait_until_async(lambda: started_versions == [1])
    cache.set_plan(HostPlan())
    await wait_until_async(future.cancelled)


@pytest.mark.parametrize(
    "error_type", [StorageUnavailableError, ConnectionFailedError, InsufficientSpaceError, OSError]
)
async def test_transient_error_defers_a_fill(start_cache, error_type):
    _, cache = await start_cache([5], (1,), AsyncMock(side_effect=error_type("unavailable")))
    assert await wait_until_async(cache.get_deferred_versions) == (1,)
    assert cache.get_failed_versions() == ()


async def test_slow_failure_is_reported_until_two_more_hosts_can_have_failed(
    start_cache, monkeypatch
):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(slot_cache, "time", clock)

    async def fail_fill(version):
        clock.seconds += 60
        raise VersionUnavailableError(f"{version=} is damaged")

    _, cache = await start_cache([5], (1,), fail_fill)
    await wait_until_async(cache.get_failed_versions)
    cache.set_plan(HostPlan())
    for clock.seconds, expected_versions in ((190, (1,)), (300, ())):
        await asyncio.sleep(0.05)
        assert cache.get_failed_versions() == expected_versions


async def test_direct_request_keeps_its_slot_until_a_fill_has_waited(
    tmp_path, start_cache, monkeypatch
):
    host, cache = await start_cache([4], slot_count=2)
    async with run_executor(tmp_path, StandinEngine(0.01)) as executor:
        await wait_for_serving_version(executor, 4)
        _, sink = start_request(executor)
        await install_version(host, 5)
        await wait_for_serving_version(executor, 5)
        cache.set_plan(HostPlan((1,)))
        await wait_for_versions(host, [4, 5])
        assert not host.get_state().versions[0].is_evicting
        monkeypatch.setattr(slot_cache, "BLOCKED_FILL_TIMEOUT_SECONDS", 0.0)
        await wait_for_versions(host, [1, 5])
        assert await sink.wait_for_outcome() == "version_evicted"


@pytest.mark.parametrize("has_local_client", [False, True])
async def test_download_waits_for_a_slow_load_instead_of_evicting_a_planned_version(
    tmp_path, start_cache, has_local_client
):
    host, _ = await start_cache([1], (1,))
    with LocalVersions(tmp_path) if has_local_client else contextlib.nullcontext():
        async with run_executor(tmp_path, engine := GatedEngine()) as executor:
            await serve_version(host, engine, executor, 1)
            _, sink = start_request(executor)
            await install_version(host, 2)
            await serve_version(host, engine, executor, 2)
            updater = create_updater(host)
            updater.slot_cache.set_plan(HostPlan((1,)))
            updater._head = MagicMock(version=4, rollback_version=0)
            updater._acquire_committed_slot = lambda entry: updater.slot_cache.free_slot()
            updater._download_version = AsyncMock()
            await install_version(host, 3)
            for _ in range(2):  # Before and after the worker reports its load.
                await updater._run_next_step()
            assert host.get_versions() == [1, 2, 3]
            await serve_version(host, engine, executor, 3)
            await updater._run_next_step()
            updater._download_version.assert_awaited_once()
            assert (host.get_versions(), sink.outcome) == ([1, 3], None)


async def test_wait_for_a_load_that_hangs_ends(tmp_path, start_cache, monkeypatch):
    host, cache = await start_cache([1, 2], (1,))
    async with run_executor(tmp_path, engine := GatedEngine()) as executor:
        await serve_version(host, engine, executor, 2)
        await install_version(host, 3)
        assert cache.should_download_wait()
        now_seconds = time.monotonic()
        monkeypatch.setattr(slot_cache, "time", SimpleNamespace(monotonic=lambda: now_seconds + 31))
        assert not cache.should_download_wait()


async def test_turns_in_another_slot_do_not_prolong_a_blocked_fill(
    tmp_path, start_cache, monkeypatch
):
    monkeypatch.setattr(slot_cache, "BLOCKED_FILL_TIMEOUT_SECONDS", 1.0)
    host, cache = await start_cache([4])
    async with run_executor(tmp_path, StandinEngine(0.01)) as executor:
        await wait_for_serving_version(executor, 4)
        start_request(executor)
        await install_version(host, 5)
        await wait_for_serving_version(executor, 5)
        for version in [1, 3] * 40:
            cache.set_plan(HostPlan((version, 2)))
            await asyncio.sleep(0.1)
            if 4 not in host.get_versions():
                break
        assert 4 not in host.get_versions()
        await wait_for_versions(host, sorted([version, 2, 5]))


async def test_fill_without_a_victim_is_deferred(start_cache, monkeypatch):
    monkeypatch.setattr(slot_cache, "BLOCKED_FILL_TIMEOUT_SECONDS", 0.0)
    host, cache = await start_cache([4, 5], (4, 1), slot_count=2)
    assert await wait_until_async(cache.get_deferred_versions) == (1,)
    assert host.get_versions() == [4, 5]


async def test_local_pin_gets_an_early_notice_until_another_version_drains(
    start_cache, local_versions
):
    host, cache = await start_cache([1, 2], (1,))
    first, second = await pin_versions(host, local_versions, 1, 2)
    await install_version(host, 3)
    eviction = await wait_until_async(second.get_eviction)
    assert (eviction.is_urgent, second.is_valid(), first.get_eviction()) == (False, True, None)
    cache.set_plan(HostPlan())  # A fill of version 1 would take its slot again.
    first.release()
    await host.evict(1, 0.0)
    await wait_until_async(lambda: second.get_eviction() is None)
    assert (host.get_versions(), second.is_valid()) == ([2, 3], True)


@pytest.mark.parametrize(("copies_weights", "expected_count"), [(True, 2), (False, 3)])
async def test_only_engines_that_map_files_keep_a_third_slot(
    tmp_path, start_cache, monkeypatch, copies_weights, expected_count
):
    monkeypatch.setattr(slot_cache, "PLAN_DELAY_SECONDS", 0)
    engine = StandinEngine(0.01, max_loaded_versions=1 if copies_weights else None)
    host, _ = await start_cache([1, 2, 3])
    async with run_executor(tmp_path, engine) as executor:
        await wait_for_serving_version(executor, 3)
        await wait_for_versions(host, [3] if copies_weights else [2, 3])
        await install_version(host, 4)
        await host.prepare_free_slots(host.get_data(4).manifest)
        assert host.get_state().resident_bytes == expected_count * host.get_data(4).size

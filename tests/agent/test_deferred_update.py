"""A publish while a host's three slots hold a retained, a served and a loading version."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from tests.agent.test_updater import create_updater
from tests.fleet.test_engine_load_eviction import create_load_plan, create_shared_host
from tests.support.cluster import wait_until_async
from tests.support.host import install_version, open_host, run_executor
from tests.worker.test_executor_slow_engine import GatedEngine, serve_version, start_request
from weightcast.agent.retention import RetentionController
from weightcast.fleet.eviction import LoadTimes
from weightcast.fleet.messages import RetentionPlan
from weightcast.versions.state import HostState, WorkerState


async def test_download_waits_for_the_load_instead_of_evicting_a_retained_version(
    tmp_path, local_client_count=0
):
    engine = GatedEngine()
    async with open_host(tmp_path, 3) as host, run_executor(tmp_path, engine) as executor:
        await install_version(host, 1)
        await serve_version(host, engine, executor, 1)
        _, sink = start_request(executor)
        await install_version(host, 2)
        await serve_version(host, engine, executor, 2)
        await wait_until_async(lambda: host.get_state().local_client_count == local_client_count)
        updater = create_updater(host)
        updater.retention.set_plan(RetentionPlan(1, (1,)))
        updater._head = MagicMock(version=4, rollback_version=0)
        updater._acquire_committed_slot = lambda entry: updater.retention.free_slot()
        updater._download_version = AsyncMock()
        await install_version(host, 3)
        for _ in range(2):  # Before and after the worker reports its load.
            await updater._run_next_step()
        assert host.get_versions() == [1, 2, 3]
        await serve_version(host, engine, executor, 3)
        await asyncio.wait_for(updater._run_next_step(), 60)
        updater._download_version.assert_awaited_once()
        assert (host.get_versions(), sink.outcome) == ([1, 3], None)


@pytest.mark.parametrize(
    ("last_load_seconds", "elapsed_seconds", "fields", "is_timely"),
    [
        (1, 29, {"loading_version": 2}, True),
        (1, 31, {"loading_version": 2}, False),
        (100, 200, {"loading_version": 2}, True),
        (1, 1, {"error_version": 2}, False),
        (1, 1, {"loading_version": 2, "refusal_code": "worker_lost"}, False),
    ],
)
def test_late_or_failed_load_defers_nothing(last_load_seconds, elapsed_seconds, fields, is_timely):
    times = LoadTimes()
    times.record_state(HostState(1, workers=(WorkerState("a:1", loading_version=1),)), 0)
    state = HostState(2, workers=(WorkerState("a:1", loaded_version=1, **fields),))
    times.record_state(state, last_load_seconds)
    assert times.has_timely_load(last_load_seconds + elapsed_seconds) == is_timely


@pytest.mark.parametrize(
    ("versions", "loading_versions"), [([1, 9], [1, 9]), ([1, 9], [1, 0]), ([1, 8, 9], [1, 8, 9])]
)
def test_download_waits_one_reload_for_a_keeper_instead_of_evicting_a_version_in_use(
    monkeypatch, versions, loading_versions
):
    monkeypatch.setattr("weightcast.agent.retention.time", clock := MagicMock())
    state = create_shared_host(versions, loading_versions, serving_version=9, reload_seconds=5)
    state = replace(state, max_resident_versions=len(versions))
    controller = RetentionController(MagicMock(has_free_slot=False, get_state=lambda: state), None)
    controller.set_plan(create_load_plan(1))
    for now_seconds, is_deferred in ((100, True), (105, True), (110, False)):
        clock.monotonic.return_value = now_seconds
        assert controller.should_defer_update() == is_deferred


def test_slow_load_defers_nothing_for_a_worker_that_has_finished_its_own():
    times, slow_worker = LoadTimes(), WorkerState("a:1", loading_version=2)
    times.record_state(HostState(2, workers=(slow_worker, replace(slow_worker, address="b:1"))), 0)
    state = HostState(2, workers=(slow_worker, WorkerState("b:1", loaded_version=2)))
    for now_seconds, is_timely in ((10, True), (11, True), (15, False)):
        times.record_state(state, now_seconds)
        assert times.has_timely_load(now_seconds) == is_timely

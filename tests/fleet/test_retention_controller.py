import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from tests.support.cluster import wait_until_async
from tests.support.fleet import SimulatedHost
from weightcast.agent.retention import RetentionController
from weightcast.errors import (
    ConnectionFailedError,
    InsufficientSpaceError,
    StorageUnavailableError,
    VersionUnavailableError,
)
from weightcast.fleet.eviction import (
    MAX_HANDOFF_WINDOW_SECONDS,
    HandoffWindow,
    rank_eviction_candidates,
    select_early_evictions,
    select_reload,
)
from weightcast.fleet.messages import RetentionPlan
from weightcast.versions.state import HostState, ResidentVersion, WorkerState


@pytest.fixture
async def start_controller():
    tasks = []

    def start(pin_counts, plan, reload_version=None):
        host = SimulatedHost("host:1")
        for version, pin_count in pin_counts.items():
            host.add_version(version, pin_count)
        controller = RetentionController(host, reload_version or host.reload_version)
        controller.set_plan(plan)
        tasks.append(asyncio.create_task(controller.run()))
        return host, controller

    yield start
    for task in tasks:
        assert task.cancel(), task.exception()


@pytest.mark.parametrize(
    ("pin_counts", "plan", "expected_version"),
    [
        pytest.param({1: 5, 2: 0}, RetentionPlan(), 2, id="unpinned, out of order"),
        pytest.param({1: 2, 2: 9}, RetentionPlan(), 1, id="fewest aborts without a planner"),
        pytest.param({1: 1, 2: 9}, RetentionPlan(1, (), (2,)), 2, id="hand-off before abort"),
        pytest.param({1: 0, 2: 9}, RetentionPlan(1, (1,), (2,)), 2, id="hand-off before reload"),
        pytest.param({1: 0, 2: 9}, RetentionPlan(1, (1,)), 1, id="reload before abort"),
        pytest.param({1: 1, 2: 9}, RetentionPlan(1, (1,)), 2, id="retained version last"),
    ],
)
async def test_committed_version_takes_the_cheapest_slot(
    start_controller, pin_counts, plan, expected_version
):
    host, controller = start_controller(pin_counts | {3: 0}, plan)
    await controller.free_slot()
    assert list(host.evicted_pin_counts) == [expected_version]


async def test_restarted_agent_without_a_current_version_frees_a_slot(start_controller):
    host, controller = start_controller({1: 5, 2: 1, 3: 5}, RetentionPlan())
    host.current_version = 0
    await controller.free_slot()
    assert host.evicted_pin_counts == {2: 1}


async def test_version_without_a_retainer_is_not_evicted_early(start_controller):
    host, controller = start_controller({1: 4, 2: 4, 3: 4}, RetentionPlan(1, (1,)))
    for _ in range(10):
        await asyncio.sleep(0)
    assert not host.eviction_deadlines
    controller.set_plan(RetentionPlan(1, (1,), (2, 3)))
    await wait_until_async(lambda: host.eviction_deadlines)
    assert list(host.eviction_deadlines) == [2]
    host.set_pin_count(2, 0)
    await wait_until_async(lambda: host.has_free_slot)
    assert host.evicted_pin_counts == {2: 0}


async def test_slot_that_is_being_released_costs_no_second_version(start_controller):
    host, controller = start_controller({1: 4, 2: 0, 3: 4}, RetentionPlan())
    is_released, evict = asyncio.Event(), host.evict

    async def evict_slowly(version, window_seconds):
        await evict(version, window_seconds)
        host.max_resident_versions -= 1
        await is_released.wait()
        host.max_resident_versions += 1

    host.evict = evict_slowly
    await wait_until_async(lambda: host.evicted_pin_counts)
    asyncio.get_running_loop().call_later(0.05, is_released.set)
    await controller.free_slot()
    assert host.evicted_pin_counts == {2: 0}


async def test_drained_version_is_retired_unless_it_is_retained(start_controller):
    host, controller = start_controller({1: 0, 2: 0}, RetentionPlan(1, (1,)))
    host.max_resident_versions = 5
    host.add_version(3)
    await wait_until_async(lambda: host.evicted_pin_counts)
    assert list(host.pin_counts) == [1, 3]
    controller.set_plan(RetentionPlan(2))
    await wait_until_async(lambda: list(host.pin_counts) == [3])


async def test_drained_version_is_retired_early_to_save_an_allocation(
    start_controller, monkeypatch
):
    monkeypatch.setattr("weightcast.agent.retention.IDLE_RETIREMENT_SECONDS", 3600)
    host, _ = start_controller({1: 0, 2: 0}, RetentionPlan())
    host.needs_allocation = True
    await wait_until_async(lambda: list(host.pin_counts) == [2])


async def test_reload_first_hands_off_a_released_version(start_controller):
    host, _ = start_controller({4: 3, 5: 3}, RetentionPlan(1, (1,), (4,), (1,)))
    await wait_until_async(lambda: sorted(host.pin_counts) == [1, 5])
    assert host.has_free_slot


async def test_outdated_plan_does_not_reload_a_version_that_the_host_has_evicted(start_controller):
    host, controller = start_controller({1: 0, 2: 9, 3: 0}, RetentionPlan(1, (1,)))
    await controller.free_slot()
    host.set_pin_count(2, 0)
    await wait_until_async(lambda: 2 in host.evicted_pin_counts)
    await asyncio.sleep(0.05)
    assert (list(host.pin_counts), controller.reload_counts.total()) == ([3], 0)


async def test_failed_reload_is_reported(start_controller):
    async def fail_reload(version):
        raise VersionUnavailableError(f"{version=} is no longer archived")

    _, controller = start_controller({5: 0}, RetentionPlan(1, (1,), (), (1,)), fail_reload)
    assert await wait_until_async(controller.get_failed_reload_versions) == (1,)


async def test_slow_failure_is_reported_until_two_more_hosts_can_have_failed(
    start_controller, monkeypatch
):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr("weightcast.agent.retention.time", clock)

    async def fail_reload(version):
        clock.seconds += 60
        raise VersionUnavailableError(f"{version=} is damaged")

    host, controller = start_controller({5: 0}, RetentionPlan(1, (1,), (), (1,)), fail_reload)
    await wait_until_async(controller.get_failed_reload_versions)
    controller.set_plan(RetentionPlan(2))
    for now_seconds, expected_versions in ((190, (1,)), (300, ())):
        controller._update_reload(host.get_state(), now_seconds, tasks=None)
        assert controller.get_failed_reload_versions() == expected_versions


async def test_reload_is_cancelled_when_the_plan_drops_its_version(start_controller):
    reload_future = asyncio.get_running_loop().create_future()
    started_versions = []

    async def reload_forever(version):
        started_versions.append(version)
        await reload_future

    _, controller = start_controller({5: 0}, RetentionPlan(1, (1,), (), (1,)), reload_forever)
    await wait_until_async(lambda: started_versions == [1])
    controller.set_plan(RetentionPlan(2))
    await wait_until_async(reload_future.cancelled)


def test_burst_of_activations_shortens_the_handoff_window():
    window = HandoffWindow()
    for now_seconds in (0, 90, 180):
        window.record_activation(now_seconds)
    assert window.get_remaining_seconds(180) == MAX_HANDOFF_WINDOW_SECONDS
    assert window.get_remaining_seconds(250) == 10
    window.record_activation(181)
    assert window.get_remaining_seconds(181) == 0.5


def test_versions_that_workers_admit_or_load_are_evicted_last():
    plan, worker = RetentionPlan(retained_versions=(1,)), WorkerState("a:1", loading_version=3)
    versions = [ResidentVersion(version, is_in_service=version == 2) for version in range(1, 6)]
    state = HostState(5, max_resident_versions=5, versions=tuple(versions), workers=(worker,))
    ranking = rank_eviction_candidates(state, plan, is_urgent=True)
    assert [resident.version for _, resident in ranking] == [4, 1, 5, 3, 2]
    assert select_early_evictions(state, plan) == [4]


def test_early_eviction_waits_until_a_fast_engine_has_opened_the_current_version():
    for loaded_version, expected in ((1, []), (2, [1])):
        workers = (WorkerState("a:1", loaded_version=loaded_version),)
        versions = (ResidentVersion(1), ResidentVersion(2))
        state = HostState(2, max_resident_versions=2, versions=versions, workers=workers)
        assert select_early_evictions(state, RetentionPlan()) == expected


@pytest.mark.parametrize(
    "error_type", [StorageUnavailableError, ConnectionFailedError, InsufficientSpaceError, OSError]
)
async def test_transient_error_defers_a_reload(start_controller, error_type):
    async def fail_reload(version):
        raise error_type("unavailable")

    _, controller = start_controller({5: 0}, RetentionPlan(1, (1,), (), (1,)), fail_reload)
    await wait_until_async(lambda: controller.reload_counts["failed"])
    assert controller.get_failed_reload_versions() == ()
    assert controller.get_deferred_reload_versions() == (1,)


@pytest.mark.parametrize(
    ("pin_counts", "expected_versions"),
    [({4: 1, 5: 1}, [1, 4, 5]), ({3: 2, 4: 1, 5: 1}, [1, 3, 5])],
)
async def test_requests_that_cannot_move_do_not_block_an_awaited_reload(
    start_controller, monkeypatch, pin_counts, expected_versions
):
    monkeypatch.setattr("weightcast.agent.retention.RELOAD_DRAIN_SECONDS", 0.0, raising=False)
    plan = RetentionPlan(1, (1,), (3, 4), (1,), awaited_versions=(1,))
    host, _ = start_controller(pin_counts, plan)
    evict = host.evict
    host.evict = lambda version, window_seconds: evict(version, window_seconds and 3600)
    await wait_until_async(lambda: 1 in host.pin_counts, 20)
    assert sorted(host.pin_counts) == expected_versions


def test_unloadable_head_displaces_no_retained_version_and_blocks_no_reload():
    workers = (WorkerState("a:1", loaded_version=2, error_version=3),)
    versions = (ResidentVersion(1), ResidentVersion(2, is_in_service=True), ResidentVersion(3))
    state = HostState(3, max_resident_versions=3, versions=versions, workers=workers)
    ranking = rank_eviction_candidates(state, RetentionPlan(1, (1,)), is_urgent=True)
    assert [resident.version for _, resident in ranking] == [3, 1, 2]
    state = HostState(3, max_resident_versions=3, versions=versions[1:], workers=workers)
    assert select_reload(state, RetentionPlan(1, (1,), (), (1,))) == 1


async def test_reload_that_fails_for_lack_of_space_is_reported_as_deferred(start_controller):
    reload_version = AsyncMock(side_effect=InsufficientSpaceError("no space"))
    host, controller = start_controller({5: 0}, RetentionPlan(1, (1,), (), (1,)), reload_version)
    host.is_space_limited = True
    await wait_until_async(controller.get_deferred_reload_versions, 5)
    reload_version.assert_awaited()
    assert controller.get_deferred_reload_versions() == (1,)
    assert controller.get_failed_reload_versions() == ()


@pytest.mark.parametrize(
    ("awaited_versions", "is_reloading", "expected_versions"),
    [((), False, (1,)), ((1,), False, ()), ((), True, ())],
)
def test_reload_that_cannot_force_a_blocked_eviction_is_deferred(
    awaited_versions, is_reloading, expected_versions
):
    host = SimulatedHost("host:1")
    for version in (4, 5):
        host.add_version(version, 1)
    host.eviction_deadlines[4] = 0.0
    controller = RetentionController(host, host.reload_version)
    controller._run_reload = MagicMock()
    controller._reload = 1, MagicMock(done=lambda: not is_reloading)
    controller.set_plan(RetentionPlan(1, (1,), (4,), (1,), awaited_versions=awaited_versions))
    for now_seconds, versions in ((100, ()), (104, ()), (106, expected_versions), (112, ())):
        controller._update_reload(host.get_state(), now_seconds, tasks=MagicMock())
        assert controller.get_deferred_reload_versions() == versions
        assert controller.get_failed_reload_versions() == ()


def test_reload_whose_slot_has_an_unplanned_pin_is_deferred():
    host = SimulatedHost("host:1")
    for version in (4, 5):
        host.add_version(version, 1)
    controller = RetentionController(host, host.reload_version)
    controller.set_plan(RetentionPlan(1, retained_versions=(1,), reload_versions=(1,)))
    for now_seconds in (100, 106):
        controller._update_reload(host.get_state(), now_seconds, tasks=MagicMock())
    assert controller.get_deferred_reload_versions() == (1,)

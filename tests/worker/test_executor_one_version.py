"""A worker whose engine holds one version, with assignments that the test gives it."""

import asyncio
import time

import pytest

from tests.support.cluster import wait_until_async
from tests.support.engine_assignments import assign_engine
from tests.support.host import (
    RecordingSink,
    create_files,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine, compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.errors import ConfigurationError, RequestRefusedError
from weightcast.versions.link import EngineNotice
from weightcast.versions.state import EngineAssignment
from weightcast.worker import reload_schedule
from weightcast.worker.reload_schedule import ReloadSchedule


def create_engine(**options) -> StandinEngine:
    engine = StandinEngine(0.005, max_loaded_versions=1, **options)
    engine.handoff_window_seconds = 0.05
    return engine


def start_request(executor, max_tokens=1 << 20, **fields) -> RecordingSink:
    executor.start(GenerationRequest("prompt", max_tokens, **fields), sink := RecordingSink())
    return sink


def compute_expected_tokens(version: int, token_count: int) -> list[int]:
    files = {name: memoryview(content) for name, content in create_files(version).items()}
    return compute_tokens(StandinWeights(files), "prompt", 0, token_count)


@pytest.fixture
async def host(tmp_path):
    async with open_host(tmp_path, max_resident_versions=2) as host:
        await install_version(host, 1)
        yield host


@pytest.fixture
async def executor(tmp_path, host):
    async with run_executor(tmp_path, create_engine(), reload_deadline_seconds=1e6) as executor:
        await wait_for_serving_version(executor, 1)
        yield executor


async def keep_first_version_without_files(host, executor) -> None:
    await assign_engine(host, executor, "keep", 1)
    await install_version(host, 2)
    await asyncio.wait_for(host.evict(1, 500.0), 60)


async def test_keeper_outlives_the_reuse_of_its_slot_and_obeys_the_lag_limit(host, executor):
    sink = start_request(executor)
    await keep_first_version_without_files(host, executor)
    for version in (3, 4, 5):
        await install_version(host, version)
        await host.evict(version - 1, 0.0)
    token_count = len(sink.token_ids) + 5
    await wait_until_async(lambda: len(sink.token_ids) >= token_count)
    assert sink.token_ids == compute_expected_tokens(1, len(sink.token_ids))
    assert (sink.outcome, host.revocation_count, executor.get_state().kept_version) == (None, 0, 1)
    assert executor.get_refusal().code == "version_lag_exceeded"


async def test_next_publish_never_waits_for_the_lease_of_a_keeper(host, executor):
    host.add_lease_callback((lease_versions := [1]).append)
    await keep_first_version_without_files(host, executor)
    await install_version(host, 3)
    assert (executor.get_refusal(), lease_versions) == (None, [1])
    await host.evict(2, 0.0)
    await install_version(host, 4)
    await wait_until_async(lambda: lease_versions == [1, 4])


@pytest.mark.parametrize("has_files", [False, True])
async def test_copy_of_a_version_that_the_log_has_lost_stops(host, executor, has_files):
    sink = start_request(executor)
    await assign_engine(host, executor, "keep", 1)
    if not has_files:
        await keep_first_version_without_files(host, executor)
    await host.reopen("the log has lost version=1")
    for version in (1, 2):
        await host.drop_version(version)
    await install_version(host, 1, create_files(7))
    assert await sink.wait_for_outcome() == "version_evicted"
    await wait_for_serving_version(executor, 1)
    await (sink := start_request(executor, 3)).wait_for_outcome()
    assert sink.token_ids == compute_expected_tokens(7, 3)


async def test_former_keeper_serves_its_load_although_earlier_deadlines_are_due(
    host, executor, monkeypatch
):
    await keep_first_version_without_files(host, executor)
    can_load, open_model = asyncio.Event(), executor.engine.open_model

    def open_gated_model(pin):
        model = open_model(pin)
        model.load = can_load.wait
        return model

    monkeypatch.setattr(executor.engine, "open_model", open_gated_model)
    await assign_engine(host, executor, "release", 1)
    await wait_until_async(lambda: executor.get_state().loading_version == 2)
    await install_version(host, 3)
    await wait_until_async(lambda: executor.versions.get_current_version() == 3)
    now_seconds = reload_schedule.get_boot_seconds()
    monkeypatch.setattr(reload_schedule, "get_boot_seconds", lambda: now_seconds)
    executor._schedule.load_seconds = 0.0
    executor._schedule._head_boot_seconds = {2: now_seconds - 1e6 + 1, 3: now_seconds}
    can_load.set()
    await wait_until_async(lambda: executor.get_state().serving_version > 1)
    assert executor.get_state().serving_version == 2


async def test_worker_reloads_only_with_a_permit_for_its_version(host, executor):
    sink = start_request(executor, can_hand_off=True)
    await assign_engine(host, executor, "reload", 7)
    await install_version(host, 2)
    await wait_until_async(lambda: executor.get_state().remaining_reload_count)
    await asyncio.sleep(1.0)  # Longer than a worker without a planner waits.
    assert (sink.outcome, executor.get_state().serving_version) == (None, 1)
    await assign_engine(host, executor, "reload", 1)
    await wait_for_serving_version(executor, 2)
    assert (sink.outcome, executor.get_state().handoff_count) == ("version_evicted", 1)


@pytest.mark.parametrize(("action", "version"), [("wait", 0), ("keep", 9), ("load", 9)])
async def test_worker_meets_its_deadline_with_a_stale_assignment(tmp_path, host, action, version):
    async with run_executor(tmp_path, create_engine(), reload_deadline_seconds=2.5) as executor:
        await wait_for_serving_version(executor, 1)
        await assign_engine(host, executor, action, version)
        await install_version(host, 2)
        await wait_for_serving_version(executor, 2)


@pytest.mark.parametrize(
    ("action", "expected"), [("drain", "length"), ("reload", "version_evicted")]
)
async def test_request_without_a_keeper_gets_the_drain_time(host, executor, action, expected):
    executor.engine.handoff_window_seconds = 600.0
    await assign_engine(host, executor, "wait")
    await install_version(host, 2)
    sink = start_request(executor, 200 if action == "drain" else 1 << 20, can_hand_off=True)
    await assign_engine(host, executor, action, 1)
    await wait_for_serving_version(executor, 2)
    assert sink.outcome == expected


async def test_only_new_direct_requests_after_a_publish_are_no_demand(host, executor):
    start_request(executor)
    await assign_engine(host, executor, "keep", 1)
    await install_version(host, 2)
    assert await start_request(executor, 3).wait_for_outcome() == "length"
    for fields in ({}, {"can_hand_off": True}, {"version": 1}):
        start_request(executor, **fields)
    assert (executor.get_state().active_count, executor.get_state().demand_count) == (4, 3)


@pytest.mark.parametrize("has_direct_load", [False, True])
async def test_keeper_without_demand_moves_on_after_max_pin_seconds(tmp_path, has_direct_load):
    def poll_under_load() -> bool:
        if has_direct_load and executor.get_refusal() is None:
            start_request(executor)
        return executor.get_state().serving_version == 2

    async with (
        open_host(tmp_path, max_pin_seconds=0.5) as host,
        run_executor(tmp_path, create_engine(), reload_deadline_seconds=2.5) as executor,
    ):
        await install_version(host, 1)
        await wait_for_serving_version(executor, 1)
        await assign_engine(host, executor, "keep", 1)
        await install_version(host, 2)
        await wait_until_async(poll_under_load)


async def test_old_version_is_loaded_again_for_pinned_requests_only(host, executor):
    await install_version(host, 2)
    await wait_for_serving_version(executor, 2)
    await assign_engine(host, executor, "load", 1)
    await wait_until_async(lambda: executor.get_state().loaded_version == 1)
    await (sink := start_request(executor, 3, version=1)).wait_for_outcome()
    assert sink.token_ids == compute_expected_tokens(1, 3)
    with pytest.raises(RequestRefusedError, match="keeps version=1"):
        start_request(executor)
    await assign_engine(host, executor, "reload", 1)
    await wait_for_serving_version(executor, 2)


async def test_former_keeper_serves_the_last_loadable_version_if_the_head_fails(host, executor):
    await keep_first_version_without_files(host, executor)
    await assign_engine(host, executor, "keep", 1, loadable_version=2)
    await wait_until_async(lambda: host.get_state().versions[0].is_in_service)
    await install_version(host, 3, {"config.json": b"{}"})
    await assign_engine(host, executor, "release", 1, loadable_version=2)
    await wait_for_serving_version(executor, 2)
    assert "version=3" in executor.get_state().engine_error


async def test_worker_reports_an_old_version_that_it_cannot_load(tmp_path):
    async with open_host(tmp_path) as host, run_executor(tmp_path, create_engine()) as executor:
        await install_version(host, 1, {"config.json": b"{}"})
        await install_version(host, 2)
        await wait_for_serving_version(executor, 2)
        await assign_engine(host, executor, "load", 1)
        await wait_until_async(lambda: executor.get_state().failed_version == 1)
        await wait_for_serving_version(executor, 2)


async def test_prefill_of_a_resumed_request_stops_the_other_requests(tmp_path, host):
    async with run_executor(tmp_path, create_engine(prefill_seconds_per_token=0.01)) as executor:
        await wait_for_serving_version(executor, 1)
        other = start_request(executor)
        await wait_until_async(lambda: other.token_ids)
        token_ids, token_count = compute_expected_tokens(1, 45), len(other.token_ids)
        start_seconds = time.monotonic()
        resumed = start_request(executor, 45, version=1, token_ids=tuple(token_ids[:44]))
        await wait_until_async(lambda: resumed.outcome and len(other.token_ids) > token_count)
        assert resumed.token_ids == token_ids[44:]
        assert resumed.token_seconds[0] - start_seconds >= 0.5
        assert other.token_seconds[token_count] - other.token_seconds[token_count - 1] >= 0.4


@pytest.mark.parametrize(
    ("load_seconds", "transfer_seconds", "expected_range"),
    [(2, 0, (15, 26)), (2, 20, (23, 26)), (2, 29, (47, 60)), (40, 0, (360, 601))],
)
def test_starts_are_spread_before_the_deadline_or_after_a_missed_one(
    monkeypatch, load_seconds, transfer_seconds, expected_range
):
    clock = [0.0]
    monkeypatch.setattr(reload_schedule, "get_boot_seconds", lambda: clock[0])
    start_times = []
    for _ in range(200):
        clock[0], schedule = 0.0, ReloadSchedule()
        schedule.record_loaded_version(1, load_seconds)
        schedule.apply_notice(EngineNotice(2, EngineAssignment()), 1, 0, 900.0)
        clock[0] = transfer_seconds
        while not schedule.is_reload_due(1):
            clock[0] += 0.25
        start_times.append(clock[0])
    first, last = expected_range
    assert first <= min(start_times) and max(start_times) <= last
    assert max(start_times) - min(start_times) > (last - first) / 2


@pytest.mark.parametrize("seconds", [0.0, float("nan"), float("inf")])
def test_invalid_deadline_is_named(seconds):
    with pytest.raises(ConfigurationError, match="reload_deadline_seconds"):
        ReloadSchedule(seconds)


async def test_later_choices_of_a_direct_group_are_late_if_the_first_is(host, executor):
    start_request(executor, group_id="early")
    await assign_engine(host, executor, "keep", 1)
    await install_version(host, 2)
    start_request(executor, group_id="late")
    for group_id in ("early", "late", "late", ""):
        start_request(executor, group_id=group_id, version=1)
    state = executor.get_state()
    assert (state.late_request_count, state.demand_count) == (3, 3)

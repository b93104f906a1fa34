"""A worker whose engine holds one version, with targets that the test gives it."""

import asyncio
import time

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    create_files,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from tests.support.worker_targets import set_target
from tests.worker.test_executor_slow_engine import GatedEngine, serve_version
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine, compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.errors import ConfigurationError, RequestRefusedError
from weightcast.worker.executor import Executor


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
    await set_target(host, executor, 2, 1)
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
    await set_target(host, executor, 2, 1)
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


async def test_worker_reloads_when_its_target_says_so(host, executor):
    sink = start_request(executor, can_hand_off=True)
    await set_target(host, executor, 2, 1, surplus_versions=(1,))
    await install_version(host, 2)
    await asyncio.sleep(1.0)  # Longer than a worker without a plan waits.
    state = executor.get_state()
    assert (sink.outcome, state.serving_version, state.kept_version) == (None, 1, 0)
    await set_target(host, executor, 2)
    await wait_for_serving_version(executor, 2)
    assert (sink.outcome, executor.get_state().counters.handoff_count) == ("version_evicted", 1)


@pytest.mark.parametrize(
    ("versions", "surplus_versions"), [((1,), ()), ((2, 1), (1,)), ((2, 1), ()), ((1, 9), ())]
)
async def test_worker_meets_its_deadline_with_a_stale_target(
    tmp_path, host, versions, surplus_versions
):
    async with run_executor(tmp_path, create_engine(), reload_deadline_seconds=2.5) as executor:
        await wait_for_serving_version(executor, 1)
        await set_target(host, executor, *versions, surplus_versions=surplus_versions)
        await install_version(host, 2)
        await wait_for_serving_version(executor, 2)
        await asyncio.sleep(0.5)  # It would load version 1 again now.
        assert executor.get_refusal() is None


@pytest.mark.parametrize(
    ("should_drain", "expected"), [(True, "length"), (False, "version_evicted")]
)
async def test_request_without_a_keeper_gets_the_drain_time(host, executor, should_drain, expected):
    executor.engine.handoff_window_seconds = 600.0
    await set_target(host, executor, 1)
    await install_version(host, 2)
    sink = start_request(executor, 200 if should_drain else 1 << 20, can_hand_off=True)
    await set_target(host, executor, 2, should_drain=should_drain)
    await wait_for_serving_version(executor, 2)
    assert sink.outcome == expected


async def test_keeper_finishes_its_request_but_refuses_new_ones_after_the_deadline(tmp_path, host):
    """An engine with one version cannot both finish a long request and serve the head."""
    async with run_executor(tmp_path, create_engine(), reload_deadline_seconds=0.5) as executor:
        await wait_for_serving_version(executor, 1)
        generation = executor.start(GenerationRequest("prompt", 1 << 20), sink := RecordingSink())
        await set_target(host, executor, 2, 1)
        await install_version(host, 2)
        await wait_until_async(lambda: "keeps version=1" in str(executor.get_refusal()))
        assert await start_request(executor, 3, version=1).wait_for_outcome() == "length"
        assert sink.outcome is None
        generation.cancel()
        await wait_for_serving_version(executor, 2)


async def test_keeper_runs_a_new_evaluation_while_its_host_is_within_the_lag_limit(host, executor):
    """An engine with one version can evaluate an old one only by being behind."""
    await set_target(host, executor, 5, 1)
    await install_version(host, 5)
    fields = {"version": 1, "can_hand_off": True, "needs_admission": True}
    await wait_until_async(executor.get_refusal)
    assert executor.get_refusal().code == "version_lag_exceeded"
    assert await start_request(executor, 1, **fields).wait_for_outcome() == "length"
    host.set_admission(0.0, "version_lag_exceeded")
    with pytest.raises(RequestRefusedError, match="more than 3 versions behind"):
        start_request(executor, **fields)


async def test_slow_first_load_does_not_count_for_later_ones(tmp_path, host):
    engine = GatedEngine(max_loaded_versions=1)
    async with run_executor(tmp_path, engine) as executor:
        await wait_until_async(lambda: engine.models)
        executor._set.served[0].open_boot_seconds -= 500
        await serve_version(host, engine, executor, 1)
        await wait_until_async(lambda: executor.get_state().load_seconds == 10)
        await install_version(host, 2)
        await set_target(host, executor, 2)
        await serve_version(host, engine, executor, 2)
        await wait_until_async(lambda: executor.get_state().load_seconds < 10)


async def test_only_new_direct_requests_after_a_publish_are_no_demand(host, executor):
    start_request(executor)
    await set_target(host, executor, 2, 1)
    await install_version(host, 2)
    assert await start_request(executor, 3).wait_for_outcome() == "length"
    for fields in ({}, {"can_hand_off": True}, {"version": 1}):
        start_request(executor, **fields)
    state = executor.get_state()
    assert (state.active_count, state.loads[0].request_count) == (4, 3)


@pytest.mark.parametrize("has_direct_load", [False, True])
async def test_keeper_without_demand_moves_on_by_its_deadline(tmp_path, has_direct_load):
    def poll_under_load() -> bool:
        if has_direct_load and executor.get_refusal() is None:
            start_request(executor)
        return executor.get_state().serving_version == 2

    async with (
        open_host(tmp_path) as host,
        run_executor(tmp_path, create_engine(), reload_deadline_seconds=2.5) as executor,
    ):
        await install_version(host, 1)
        await wait_for_serving_version(executor, 1)
        await set_target(host, executor, 2, 1)
        await install_version(host, 2)
        await wait_until_async(poll_under_load)


async def test_old_version_is_loaded_again_for_pinned_requests_only(host, executor):
    await install_version(host, 2)
    await wait_for_serving_version(executor, 2)
    await set_target(host, executor, 2, 1)
    await wait_until_async(lambda: executor.get_state().loaded_version == 1)
    await (sink := start_request(executor, 3, version=1)).wait_for_outcome()
    assert sink.token_ids == compute_expected_tokens(1, 3)
    with pytest.raises(RequestRefusedError, match="keeps version=1"):
        start_request(executor)
    await set_target(host, executor, 2)
    await wait_for_serving_version(executor, 2)


async def test_former_keeper_serves_the_last_loadable_version_if_the_head_fails(host, executor):
    await keep_first_version_without_files(host, executor)
    await set_target(host, executor, 2, 1, loadable_version=2)
    await wait_until_async(lambda: host.get_state().versions[0].is_in_service)
    await install_version(host, 3, {"config.json": b"{}"})
    await set_target(host, executor, 3, loadable_version=2)
    await wait_for_serving_version(executor, 2)
    assert "version=3" in executor.get_state().engine_error


async def test_worker_reports_an_old_version_that_it_cannot_load(tmp_path):
    async with open_host(tmp_path) as host, run_executor(tmp_path, create_engine()) as executor:
        await install_version(host, 1, {"config.json": b"{}"})
        await install_version(host, 2)
        await wait_for_serving_version(executor, 2)
        await set_target(host, executor, 2, 1)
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


@pytest.mark.parametrize("seconds", [0.0, float("nan"), float("inf")])
def test_invalid_deadline_is_named(tmp_path, seconds):
    with pytest.raises(ConfigurationError, match="reload_deadline_seconds"):
        Executor(tmp_path, create_engine(), "", reload_deadline_seconds=seconds)


async def test_later_choices_of_a_direct_group_are_late_if_the_first_is(host, executor):
    start_request(executor, group_id="early")
    await set_target(host, executor, 2, 1)
    await install_version(host, 2)
    start_request(executor, group_id="late")
    for group_id in ("early", "late", "late", ""):
        start_request(executor, group_id=group_id, version=1)
    state = executor.get_state()
    assert (state.active_count, state.loads[0].request_count) == (6, 3)

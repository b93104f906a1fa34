"""An engine with `max_loaded_versions=2` on a host that holds three versions."""

import asyncio
import math
import time

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine
from weightcast.errors import RequestRefusedError
from weightcast.worker import version_rotation


@pytest.fixture
async def executor(tmp_path, monkeypatch):
    """It has versions 2 and 3 loaded."""
    monkeypatch.setattr(version_rotation, "MIN_TIME_SLICE_SECONDS", 0.0)
    monkeypatch.setattr(version_rotation, "MIN_IDLE_SECONDS_FOR_EVALUATION", 0.0)
    engine = StandinEngine(0.005, max_loaded_versions=2)
    async with open_host(tmp_path, 5) as host, run_executor(tmp_path, engine) as executor:
        for version in (1, 2, 3):
            await install_version(host, version)
            await wait_for_serving_version(executor, version)
        yield executor


def try_request(executor, version, wait_seconds=100.0, **fields):
    """Return the generation and its sink, or None if the worker asks the caller to wait."""
    request = GenerationRequest("a", 1 << 20, version=version, **{"can_hand_off": True} | fields)
    try:
        return executor.start(request, sink := RecordingSink(), wait_seconds), sink
    except RequestRefusedError as error:
        if error.code != ("version_unavailable" if request.is_evaluation else "overloaded"):
            raise
        return None


@pytest.mark.parametrize("is_evaluation", [False, True])
async def test_idle_version_is_unloaded_for_a_pinned_request(executor, is_evaluation):
    _, sink = await wait_until_async(lambda: try_request(executor, 1, is_evaluation=is_evaluation))
    await wait_until_async(lambda: sink.token_ids)
    assert (executor.get_refusal(), executor.get_state().loaded_version) == (None, 3)
    with pytest.raises(RequestRefusedError, match="not resident"):
        try_request(executor, 9)


async def test_busy_versions_take_turns(executor):
    _, sink = try_request(executor, 2)
    for version in (1, 2):
        _, next_sink = await wait_until_async(lambda v=version: try_request(executor, v))
        assert sink.outcome == "version_evicted"
        sink = next_sink


async def test_evaluation_displaces_no_training_and_a_direct_request_is_not_aborted(executor):
    generation, sink = try_request(executor, 2, can_hand_off=False)
    for is_evaluation in (True, False):
        assert try_request(executor, 2)  # It is not retiring.
        for _ in range(10):
            assert try_request(executor, 1, is_evaluation=is_evaluation) is None
            await asyncio.sleep(0.03)
    assert sink.outcome is None
    generation.cancel()
    await wait_until_async(lambda: try_request(executor, 1))


async def test_long_direct_request_does_not_starve_another_old_version(executor):
    """The limit of 3 s counts sleeps of the executor's own event loop, so load extends it."""
    executor.engine.handoff_window_seconds = 0.0
    try_request(executor, 2, can_hand_off=False)
    for _ in range(60):
        if attempt := try_request(executor, 1):
            break
        await asyncio.sleep(0.05)
    assert attempt


async def test_direct_request_that_blocks_another_old_version_gets_the_drain_time(executor):
    executor.engine.handoff_window_seconds, start_seconds = 0.3, time.monotonic()
    _, sink = try_request(executor, 2, can_hand_off=False)
    await wait_until_async(lambda: try_request(executor, 1))
    assert sink.outcome == "version_evicted"
    assert sink.end_seconds - start_seconds >= 0.3


@pytest.mark.parametrize(
    ("is_running_direct", "waiting_fields"),
    [(True, {"can_hand_off": False}), (True, {"is_evaluation": True}), (False, {})],
)
async def test_only_a_gateways_training_request_aborts_and_only_a_direct_one(
    executor, monkeypatch, is_running_direct, waiting_fields
):
    executor.engine.handoff_window_seconds, served = 0.0, executor._find_version(2)
    monkeypatch.setattr(served._model, "can_resume", lambda request: False)
    _, sink = try_request(executor, 2, can_hand_off=not is_running_direct)
    served.retire("version_evicted", "", 0.0, math.inf)
    for _ in range(5):
        assert try_request(executor, 1, **waiting_fields) is None
        await asyncio.sleep(0.03)
    assert sink.outcome is None


async def test_turn_does_not_end_before_the_prefills_that_followed_its_load(executor, monkeypatch):
    monkeypatch.setattr(version_rotation, "DEMAND_LIFETIME_SECONDS", 3600)
    (served,) = (served for served in executor._served if served.version == 2)
    monkeypatch.setattr(served._model, "start", lambda request, sink: lambda: None)
    generation, sink = try_request(executor, 2, token_ids=(1, 2))
    for _ in range(10):
        assert try_request(executor, 1) is None
        await asyncio.sleep(0.03)
    assert sink.outcome is None
    monkeypatch.setattr(version_rotation, "TIME_SLICE_STARTUP_RATIO", 0)
    generation.add_tokens([3], "", None)
    await wait_until_async(lambda: try_request(executor, 1))
    assert (sink.outcome, sink.token_ids) == ("version_evicted", [3])


@pytest.mark.parametrize("max_loaded_versions", [2, 3])
async def test_replay_is_not_protected_at_the_cost_of_a_request_that_cannot_resume(
    tmp_path, monkeypatch, max_loaded_versions
):
    """With 2 loaded versions that request is on the one in service, and with 3 on an old one."""
    engine = StandinEngine(0.005, max_loaded_versions=max_loaded_versions)
    engine.handoff_window_seconds = 0.1
    async with open_host(tmp_path, 6) as host, run_executor(tmp_path, engine) as executor:
        for version in range(1, max_loaded_versions + 2):
            await install_version(host, version)
            await wait_for_serving_version(executor, version)
        await wait_until_async(lambda: try_request(executor, 1))
        replaying, stateful = executor._find_version(1), executor._find_version(3)
        for served in (replaying, stateful):
            monkeypatch.setattr(served._model, "start", lambda request, sink: lambda: None)
        monkeypatch.setattr(stateful._model, "can_resume", lambda request: False)
        monkeypatch.setattr(version_rotation, "DEMAND_LIFETIME_SECONDS", 3600)
        assert try_request(executor, 1, token_ids=(1, 2)) and try_request(executor, 3)
        await install_version(host, max_loaded_versions + 2)
        await wait_for_serving_version(executor, max_loaded_versions + 2)
        assert not stateful.is_retiring


@pytest.mark.parametrize("is_replaying", [False, True])
async def test_publish_does_not_interrupt_a_replay(tmp_path, monkeypatch, is_replaying):
    monkeypatch.setattr(version_rotation, "TIME_SLICE_STARTUP_RATIO", 0)
    engine = StandinEngine(0.005, max_loaded_versions=2)
    async with open_host(tmp_path, 5) as host, run_executor(tmp_path, engine) as executor:
        for version in (1, 2, 3):
            await install_version(host, version)
            await wait_for_serving_version(executor, version)
        await wait_until_async(lambda: try_request(executor, 1))
        (served,) = (served for served in executor._served if served.version == 1)
        for generation in list(served.generations):
            generation.cancel()
        monkeypatch.setattr(version_rotation, "DEMAND_LIFETIME_SECONDS", 3600)
        monkeypatch.setattr(served._model, "start", lambda request, sink: lambda: None)
        generation, sink = try_request(executor, 1, token_ids=(1, 2))
        if not is_replaying:
            generation.add_tokens([3], "", None)
        await install_version(host, 4)
        await wait_for_serving_version(executor, 4)
        assert sink.outcome == (None if is_replaying else "version_evicted")

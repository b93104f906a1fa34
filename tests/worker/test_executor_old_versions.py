"""An engine with `max_loaded_versions=2` on a host that holds three versions."""

import asyncio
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
from tests.support.worker_targets import set_target
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine
from weightcast.errors import RequestRefusedError
from weightcast.worker import reconciler, served_version


@pytest.fixture
async def host(tmp_path, monkeypatch):
    monkeypatch.setattr(reconciler, "MIN_IDLE_SECONDS", 0.0)
    async with open_host(tmp_path, 6) as host:
        yield host


async def serve_versions(host, executor, *versions: int) -> None:
    for version in versions:
        await install_version(host, version)
        await wait_for_serving_version(executor, version)


@pytest.fixture
async def executor(tmp_path, host):
    """It has versions 2 and 3 loaded."""
    async with run_executor(tmp_path, StandinEngine(0.005, max_loaded_versions=2)) as executor:
        await serve_versions(host, executor, 1, 2, 3)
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


async def test_busy_versions_take_the_turns_that_the_target_gives(host, executor):
    _, sink = try_request(executor, 2)
    for version in (1, 2):
        await set_target(host, executor, 3, version)
        _, next_sink = await wait_until_async(lambda v=version: try_request(executor, v))
        assert sink.outcome == "version_evicted"
        sink = next_sink


async def test_refused_request_displaces_no_busy_version(executor):
    generation, sink = try_request(executor, 2, can_hand_off=False)
    for is_evaluation in (True, False):
        assert try_request(executor, 2)  # It is not unloading.
        for _ in range(10):
            assert try_request(executor, 1, is_evaluation=is_evaluation) is None
            await asyncio.sleep(0.03)
    assert sink.outcome is None
    for generation in list(executor._set._find_version(2).generations):
        generation.cancel()
    await wait_until_async(lambda: try_request(executor, 1))


async def test_direct_request_that_blocks_a_target_gets_the_drain_time(host, executor):
    executor.engine.handoff_window_seconds, start_seconds = 0.3, time.monotonic()
    _, sink = try_request(executor, 2, can_hand_off=False)
    await set_target(host, executor, 3, 1)
    await wait_until_async(lambda: try_request(executor, 1))
    assert sink.outcome == "version_evicted"
    assert sink.end_seconds - start_seconds >= 0.3


@pytest.mark.parametrize(
    ("is_running_direct", "waiting_fields"),
    [(True, {"can_hand_off": False}), (True, {"is_evaluation": True}), (False, {})],
)
async def test_only_a_gateways_training_request_aborts_and_only_a_direct_one(
    host, executor, monkeypatch, is_running_direct, waiting_fields
):
    executor.engine.handoff_window_seconds, served = 0.0, executor._set._find_version(2)
    monkeypatch.setattr(served._model, "can_resume", lambda request: False)
    _, sink = try_request(executor, 2, can_hand_off=not is_running_direct)
    await set_target(host, executor, 3, 1)
    await wait_until_async(lambda: served.is_retiring)
    for _ in range(5):
        assert try_request(executor, 1, **waiting_fields) is None
        await asyncio.sleep(0.03)
    assert sink.outcome is None


@pytest.mark.parametrize("max_loaded_versions", [2, 3])
async def test_replay_is_not_protected_at_the_cost_of_a_request_that_cannot_resume(
    tmp_path, host, monkeypatch, max_loaded_versions
):
    """With 2 loaded versions that request is on the one in service, and with 3 on an old one."""
    engine = StandinEngine(0.005, max_loaded_versions=max_loaded_versions)
    engine.handoff_window_seconds = 0.1
    async with run_executor(tmp_path, engine) as executor:
        await serve_versions(host, executor, *range(1, max_loaded_versions + 2))
        await wait_until_async(lambda: try_request(executor, 1))
        replaying, stateful = executor._set._find_version(1), executor._set._find_version(3)
        for served in (replaying, stateful):
            monkeypatch.setattr(served._model, "start", lambda request, sink: lambda: None)
        monkeypatch.setattr(stateful._model, "can_resume", lambda request: False)
        monkeypatch.setattr(served_version, "REPLAY_ARRIVAL_SECONDS", 3600)
        assert try_request(executor, 1, token_ids=(1, 2)) and try_request(executor, 3)
        await serve_versions(host, executor, max_loaded_versions + 2)
        assert not stateful.is_retiring


@pytest.mark.parametrize("is_replaying", [False, True])
async def test_publish_does_not_interrupt_a_replay(host, executor, monkeypatch, is_replaying):
    monkeypatch.setattr(served_version, "REPLAY_AMORTIZATION_RATIO", 1)
    monkeypatch.setattr(served_version, "REPLAY_ARRIVAL_SECONDS", 3600)
    (await wait_until_async(lambda: try_request(executor, 1)))[0].cancel()
    served = executor._set._find_version(1)
    monkeypatch.setattr(served._model, "start", lambda request, sink: lambda: None)
    generation, sink = try_request(executor, 1, token_ids=(1, 2))
    if not is_replaying:
        generation.add_tokens([3], "", None)
    await serve_versions(host, executor, 4)
    assert sink.outcome == (None if is_replaying else "version_evicted")


@pytest.mark.parametrize("version", [1, 2])
async def test_request_returns_to_an_omitted_version_only_after_a_wait(host, executor, version):
    """Until then, its gateway may have chosen this worker by a roster with the previous plan."""
    await set_target(host, executor, 3)
    with pytest.raises(RequestRefusedError, match=f"the plan omits {version=}"):
        try_request(executor, version, wait_seconds=0.1)
    assert try_request(executor, 3, wait_seconds=0.0)
    await wait_until_async(lambda: try_request(executor, version, wait_seconds=1.0))

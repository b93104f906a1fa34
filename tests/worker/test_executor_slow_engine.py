"""Admission when a version is resident on the host but the engine has not loaded it yet."""

import asyncio
import math
from collections import defaultdict
from unittest.mock import Mock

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
from weightcast.agent.slot_cache import SlotCache
from weightcast.engines.interface import Engine, GenerationRequest, Model
from weightcast.engines.standin import StandinEngine
from weightcast.errors import InvalidRequestError, RequestRefusedError, WeightcastError
from weightcast.fleet import timing
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.state import MAX_CAUSE_LENGTH
from weightcast.worker import executor as executor_module
from weightcast.worker import load_failures, reconciler


class GatedEngine(Engine):
    """The stand-in engine, with loads that finish and models that fail when the test says so."""

    has_slow_load = True
    handoff_window_seconds = 0.05

    def __init__(self, max_loaded_versions: int | None = None) -> None:
        self.max_loaded_versions = max_loaded_versions
        self.load_gates: dict[int, asyncio.Event] = defaultdict(asyncio.Event)
        self.models: dict[int, GatedModel] = {}
        self.invalid_versions: set[int] = set()
        self.loaded_versions: list[int] = []  # Of every attempt.
        self.max_model_count = 0
        self.standin = StandinEngine(0.005)

    def open_model(self, pin) -> Model:
        self.models[pin.version] = GatedModel(self, pin)
        self.max_model_count = max(self.max_model_count, len(self.models))
        return self.models[pin.version]


class GatedModel(Model):
    def __init__(self, engine: GatedEngine, pin) -> None:
        self.parameters = {"engine": "gated"}
        self.has_failed = asyncio.Event()
        self._engine, self._pin = engine, pin

    async def load(self) -> None:
        await self._engine.load_gates[self._pin.version].wait()
        self._engine.loaded_versions.append(self._pin.version)
        if self._pin.version in self._engine.invalid_versions:
            raise WeightcastError("config.json is missing")
        self._model = self._engine.standin.open_model(self._pin)

    def start(self, request, sink):
        return self._model.start(request, sink)

    async def wait_for_failure(self) -> None:
        await self.has_failed.wait()
        raise WeightcastError("the server exited")

    async def close(self) -> None:
        del self._engine.models[self._pin.version]


def start_request(executor, max_tokens: int = 1 << 20, **fields):
    sink = RecordingSink()
    return executor.start(GenerationRequest("prompt", max_tokens, **fields), sink), sink


def is_retry_due(executor, version: int) -> bool:
    return get_boot_seconds() >= executor._set.failures.by_version[version].retry_boot_seconds


async def serve_version(host, engine, executor, version: int) -> None:
    engine.load_gates[version].set()
    await wait_for_serving_version(executor, version)
    await wait_until_async(
        lambda: any(worker.serving_version == version for worker in host.get_state().workers)
    )


@pytest.fixture
async def host(tmp_path):
    async with open_host(tmp_path, max_resident_versions=6) as host:
        await install_version(host, 1)
        yield host


async def test_lease_covers_the_version_that_the_engine_serves(tmp_path, host):
    engine, lease_versions = GatedEngine(), [1]
    host.add_lease_callback(lease_versions.append)
    async with run_executor(tmp_path, engine) as executor:
        await wait_until_async(lambda: "loading version=1" in str(executor.get_refusal()))
        await serve_version(host, engine, executor, 1)
        for version in (2, 3, 4):
            await install_version(host, version)
            await wait_until_async(lambda: host.get_state().workers[0].loading_version == 2)
            assert (start_request(executor)[0].version, lease_versions) == (1, [1])
        host.observe_version(5)  # A lease on version 1 would block this publish.
        assert lease_versions == [1, 2]
        with pytest.raises(RequestRefusedError, match="loading version=4"):
            start_request(executor)
        await serve_version(host, engine, executor, 2)
        await serve_version(host, engine, executor, 4)
        assert 3 not in engine.models
        await wait_until_async(lambda: lease_versions == [1, 2, 4])


async def test_restarted_worker_never_admits_a_version_loaded_for_a_resumption(tmp_path, host):
    slow_engine, engine = GatedEngine(), GatedEngine()
    async with run_executor(tmp_path, slow_engine) as slow_executor:
        await serve_version(host, slow_engine, slow_executor, 1)
        await install_version(host, 2)
        async with run_executor(tmp_path, engine) as executor:
            await wait_until_async(lambda: 2 in engine.models)
            _, sink = start_request(executor, 3, version=1)
            engine.load_gates[1].set()
            assert await sink.wait_for_outcome() == "length"
            assert slow_executor.get_refusal() is None
            assert executor.get_refusal().code == "not_ready"


def create_ungated_engine(*invalid_versions: int) -> GatedEngine:
    engine = GatedEngine()
    engine.invalid_versions.update(invalid_versions)
    for version in (1, 2):
        engine.load_gates[version].set()
    return engine


async def fail_second_version(host, engine, executor) -> None:
    await serve_version(host, engine, executor, 1)
    await install_version(host, 2)
    await wait_until_async(lambda: all(item.engine_error for item in host.get_state().workers))


async def test_restarted_worker_returns_to_its_version_if_the_head_fails(tmp_path, host):
    async with run_executor(tmp_path, engine := create_ungated_engine(2)) as executor:
        await fail_second_version(host, engine, executor)
    for _ in range(2):
        await wait_until_async(lambda: not host.get_state().workers)
        assert host.get_state().versions[0].is_in_service
        async with run_executor(tmp_path, create_ungated_engine(2)) as executor:
            await wait_for_serving_version(executor, 1)
    host.observe_version(5)
    assert not host.get_state().versions[0].is_in_service


async def test_restarted_worker_never_returns_below_a_version_that_it_admitted(tmp_path, host):
    async with run_executor(tmp_path, engine := create_ungated_engine(2)) as executor:
        await fail_second_version(host, engine, executor)
        host._admission.update = lambda **changes: None  # The agent misses the next reports.
        engine.invalid_versions.clear()
        await wait_for_serving_version(executor, 2)
    async with run_executor(tmp_path, engine := create_ungated_engine(2)) as executor:
        await wait_until_async(lambda: len(engine.loaded_versions) >= 2)
        assert (set(engine.loaded_versions), executor.get_refusal().code) == ({2}, "not_ready")


async def test_eviction_waits_for_the_engine_to_load_the_next_version(tmp_path, host):
    engine = GatedEngine()
    async with run_executor(tmp_path, engine) as executor:
        await serve_version(host, engine, executor, 1)
        await install_version(host, 2)
        eviction = asyncio.create_task(host.evict(1, 500.0))
        assert not (await asyncio.wait([eviction], timeout=0.3))[0]
        assert executor.get_refusal() is None
        await serve_version(host, engine, executor, 2)
        await eviction
        assert list(engine.models) == [2]


@pytest.mark.parametrize("has_failed", [False, True], ids=["loading", "failed"])
async def test_version_in_service_keeps_one_of_two_slots(tmp_path, has_failed):
    engine = GatedEngine()
    if has_failed:
        engine.invalid_versions |= {2, 3}
        for version in engine.invalid_versions:
            engine.load_gates[version].set()
    async with open_host(tmp_path, 2) as host, run_executor(tmp_path, engine) as executor:
        cache = SlotCache(host, fill_slot=None)
        await install_version(host, 1)
        await serve_version(host, engine, executor, 1)
        for version in (2, 3):
            await install_version(host, version)
            await wait_until_async(lambda v=version: v in (*engine.models, *engine.loaded_versions))
            await cache.free_slot()
            assert (host.get_versions(), start_request(executor, 1)[0].version) == ([1], 1)
        await install_version(host, 4)
        await serve_version(host, engine, executor, 4)


async def test_in_place_engine_hands_off_before_it_reloads(tmp_path, host):
    engine = GatedEngine(max_loaded_versions=1)
    async with run_executor(tmp_path, engine) as executor:
        await serve_version(host, engine, executor, 1)
        _, sink = start_request(executor, can_hand_off=True)
        await install_version(host, 2)
        assert await sink.wait_for_outcome() == "version_evicted"
        assert executor.get_refusal().code == "not_ready"
        await serve_version(host, engine, executor, 2)
        with pytest.raises(RequestRefusedError, match="cannot load another"):
            start_request(executor, version=1)
        assert engine.max_model_count == 1


async def test_failed_engine_admits_nothing_until_it_has_reloaded(tmp_path, host):
    engine = GatedEngine()
    async with run_executor(tmp_path, engine) as executor:
        await serve_version(host, engine, executor, 1)
        _, sink = start_request(executor)
        engine.load_gates[1].clear()
        failed_model = engine.models[1]
        failed_model.has_failed.set()
        assert await sink.wait_for_outcome() == "worker_lost"
        await wait_until_async(lambda: engine.models.get(1) not in (None, failed_model))
        assert "the server exited" in str(executor.get_refusal())
        await serve_version(host, engine, executor, 1)


async def test_repeated_failure_on_an_old_version_is_reported_until_it_loads(tmp_path, host):
    await install_version(host, 2)
    async with run_executor(tmp_path, create_ungated_engine()) as executor:
        await wait_for_serving_version(executor, 2)
        for can_run in (True, False):
            executor._set.failures.record_failure(1, "the server exited", load_seconds=3600)
            executor._update_served_versions()
            assert executor.get_state().can_run_version(1) == can_run
        await wait_until_async(lambda: is_retry_due(executor, 1))
        assert await start_request(executor, 1, version=1)[1].wait_for_outcome() == "length"
        assert executor.get_state().can_run_version(1)


async def test_load_that_hangs_times_out(tmp_path, host):
    engine = GatedEngine()
    engine.load_timeout_seconds = 0.05
    async with run_executor(tmp_path, engine) as executor:
        await wait_until_async(lambda: "load_timeout_seconds=0.05" in str(executor.get_refusal()))
        await serve_version(host, engine, executor, 1)


async def test_load_that_hangs_is_abandoned_for_a_newer_version(tmp_path, host, monkeypatch):
    monkeypatch.setattr(timing, "MIN_LATE_LOAD_SECONDS", 0.0)
    engine = GatedEngine()
    async with run_executor(tmp_path, engine) as executor:
        await serve_version(host, engine, executor, 1)
        await install_version(host, 2)
        await wait_until_async(lambda: 2 in engine.models)
        await install_version(host, 3)
        await wait_until_async(lambda: 3 in engine.models and 2 not in engine.models)
        assert "version=2: not loaded in" in executor.get_state().engine_error
        await serve_version(host, engine, executor, 3)


async def test_hung_first_load_is_abandoned_for_a_newer_version(tmp_path, host, monkeypatch):
    monkeypatch.setattr(timing, "MIN_LATE_LOAD_SECONDS", 0.0)
    engine = GatedEngine()
    async with run_executor(tmp_path, engine) as executor:
        await wait_until_async(lambda: 1 in engine.models)
        await install_version(host, 2)
        await wait_until_async(lambda: list(engine.models) == [2])
        await serve_version(host, engine, executor, 2)


async def test_number_that_a_restored_log_reuses_inherits_no_failure(tmp_path, host, monkeypatch):
    monkeypatch.setattr(load_failures, "MIN_RETRY_DELAY_SECONDS", 1e9)
    engine = GatedEngine()
    engine.invalid_versions.add(1)
    engine.load_gates[1].set()
    async with run_executor(tmp_path, engine) as executor:
        await wait_until_async(lambda: executor.get_state().engine_error)
        engine.invalid_versions.clear()
        await host.reopen("the log has lost version=1")
        await host.drop_version(1)
        await install_version(host, 1, create_files(2))
        host.set_admission(math.inf, "")
        await serve_version(host, engine, executor, 1)


async def test_in_place_engine_returns_to_the_previous_version(tmp_path, host, monkeypatch):
    monkeypatch.setattr(reconciler, "SERVICE_TO_RETRY_RATIO", 1e9)
    engine = GatedEngine(max_loaded_versions=1)
    engine.invalid_versions.add(2)
    async with run_executor(tmp_path, engine) as executor:
        await serve_version(host, engine, executor, 1)
        await install_version(host, 2)
        await wait_until_async(lambda: host.get_state().workers[0].loading_version == 2)
        state = host.get_state()
        assert (state.workers[0].serving_version, state.versions[0].is_in_service) == (1, True)
        assert not state.workers[0].can_run_version(1)
        engine.load_gates[2].set()
        await wait_until_async(lambda: executor.get_state().engine_error)
        await wait_for_serving_version(executor, 1)
        await wait_until_async(lambda: is_retry_due(executor, 2))
        await asyncio.sleep(0.5)  # A retry would begin now.
        assert (start_request(executor)[0].version, engine.loaded_versions) == (1, [1, 2, 1])
        assert "version=2: config.json is missing" in executor.get_state().engine_error
        engine.invalid_versions.clear()
        monkeypatch.undo()
        await serve_version(host, engine, executor, 2)
        assert executor.get_state().engine_error == ""


async def test_serving_version_does_not_fall_to_an_older_loaded_version(tmp_path, host):
    engine = GatedEngine()
    async with run_executor(tmp_path, engine) as executor:
        await serve_version(host, engine, executor, 1)
        await install_version(host, 2)
        await serve_version(host, engine, executor, 2)
        engine.load_gates[2].clear()
        engine.models[2].has_failed.set()
        await wait_until_async(executor.get_refusal)
        assert (1 in engine.models, executor.get_state().serving_version) == (True, 2)
        await wait_until_async(lambda: host.get_state().get_service_refusal_code())


async def test_engine_that_produces_no_token_gets_no_new_requests(tmp_path, host, monkeypatch):
    monkeypatch.setattr(executor_module, "STALL_TIMEOUT_SECONDS", 0.0)
    engine = GatedEngine()
    async with run_executor(tmp_path, engine) as executor:
        await serve_version(host, engine, executor, 1)
        engine.models[1].start = lambda request, sink: lambda: None
        generation, _ = start_request(executor)
        await wait_until_async(lambda: "no token" in host.get_state().workers[0].engine_error)
        with pytest.raises(RequestRefusedError, match="no token"):
            start_request(executor)
        generation.cancel()
        await wait_for_serving_version(executor, 1)


async def test_long_error_that_is_not_utf8_reaches_the_agent(tmp_path, host, caplog):
    caplog.set_level("CRITICAL")  # pytest-xdist cannot transmit a captured surrogate.

    class FailingEngine(Engine):
        def open_model(self, pin) -> Model:
            raise RuntimeError("first \udcff" + "x" * 100_000 + "last")

    async with run_executor(tmp_path, FailingEngine()):
        (error,) = await wait_until_async(
            lambda: [w.engine_error for w in host.get_state().workers if w.engine_error]
        )
        assert "first ?" in error and error.endswith("last") and len(error) <= MAX_CAUSE_LENGTH


async def test_retirement_passes_no_unvalidated_request_to_a_loading_model(tmp_path, host):
    engine = GatedEngine()
    async with run_executor(tmp_path, engine) as executor:
        await wait_until_async(lambda: 1 in engine.models)
        engine.models[1].can_resume = Mock(side_effect=InvalidRequestError("unsupported field"))
        start_request(executor, version=1, can_hand_off=True)
        await executor.drain(timeout_seconds=0.0)
        assert executor.get_state().counters.handoff_count == 1


async def test_stateful_request_cancels_its_handoff_when_it_starts(tmp_path, host):
    engine = GatedEngine()
    async with run_executor(tmp_path, engine) as executor:
        await wait_until_async(lambda: 1 in engine.models)
        engine.models[1].can_resume, engine.models[1].start = Mock(return_value=False), Mock()
        generation, _ = start_request(executor, version=1, can_hand_off=True)
        generation.schedule_handoff(0.0, 0.0, "version_evicted", "evicted")
        generation.start_engine()
        await asyncio.sleep(0.01)
        assert executor.active_count == 1


@pytest.mark.parametrize("is_queued", [False, True])
async def test_engine_error_at_a_deferred_start_aborts_only_that_request(tmp_path, host, is_queued):
    def start_or_raise(request, sink):
        if request.seed == 1:
            raise RuntimeError("cannot start")
        return start(request, sink)

    engine = GatedEngine()
    async with run_executor(tmp_path, engine, capacity=1 if is_queued else 3) as executor:
        await wait_until_async(lambda: 1 in engine.models)
        start, engine.models[1].start = engine.models[1].start, start_or_raise
        first, first_sink = start_request(executor, 2, version=1, seed=0)
        fields = {"version": 1, "digest": first.digest, "group_id": "group"}
        sinks = [first_sink, *(start_request(executor, 2, seed=s, **fields)[1] for s in (1, 2))]
        engine.load_gates[1].set()
        outcomes = [await sink.wait_for_outcome() for sink in sinks]
        assert outcomes == ["length", "internal_error", "length"]
        assert engine.loaded_versions == [1]

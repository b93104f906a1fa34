"""The load that a worker reports to its agent, from a mock clock and a mock schedstat file."""

from types import SimpleNamespace

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from weightcast import LocalVersions
from weightcast.engines.interface import GenerationRequest, StepLocation
from weightcast.engines.standin import StandinEngine
from weightcast.versions.link import EngineLoad
from weightcast.worker import load_meter
from weightcast.worker.load_meter import LoadMeter


@pytest.fixture
def counters(monkeypatch):
    """Each call of `monotonic` advances the clock by `tick_seconds`."""
    counters = SimpleNamespace(seconds=0.0, cpu_seconds=0.0, schedstat="7 0 1", tick_seconds=0.0)

    def read_clock():
        counters.seconds += counters.tick_seconds
        return counters.seconds

    def read_schedstat():
        if counters.schedstat is None:
            raise FileNotFoundError
        return counters.schedstat

    clock = SimpleNamespace(monotonic=read_clock, process_time=lambda: counters.cpu_seconds)
    monkeypatch.setattr(load_meter, "time", clock)
    monkeypatch.setattr(load_meter, "SCHEDSTAT_PATH", SimpleNamespace(read_text=read_schedstat))
    return counters


def test_load_is_that_of_the_last_complete_window(counters):
    meter = LoadMeter()
    assert meter.measure_load() is None
    counters.seconds, counters.cpu_seconds, counters.schedstat = 0.5, 0.125, "7 250000000 2"
    assert meter.measure_load() == EngineLoad(0.25, 0.5)
    counters.seconds += load_meter.MIN_WINDOW_SECONDS / 2
    assert meter.measure_load() == EngineLoad(0.25, 0.5)
    counters.seconds, counters.cpu_seconds = 1.0, 0.126
    assert meter.measure_load() == EngineLoad(0.01, 0.01)


@pytest.mark.parametrize("schedstat", [None, "", "0 0 0"], ids=["hidden", "empty", "disabled"])
def test_load_is_unknown_without_scheduler_statistics(counters, schedstat):
    meter, loads = LoadMeter(), []
    for counters.schedstat in ["7 0 1", "7 0 1", schedstat, schedstat]:
        counters.seconds += 1.0
        loads.append(meter.measure_load())
    assert loads == [None, EngineLoad(0.01, 0.01), None, None]


@pytest.mark.parametrize(
    ("location", "expected_idle_load", "expected_active_load"),
    [
        (StepLocation.EVENT_LOOP, EngineLoad(0.01, 0.01), EngineLoad(0.01, 0.01)),
        (StepLocation.THREAD, EngineLoad(0.01, 0.01), None),
        (StepLocation.SERVER, None, None),
    ],
)
async def test_worker_reports_a_load_only_if_it_measures_all_of_it(
    tmp_path, counters, location, expected_idle_load, expected_active_load
):
    counters.tick_seconds, engine = 1.0, StandinEngine(0.005)
    engine.step_location = location
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
        async with run_executor(tmp_path, engine) as executor:
            await wait_for_serving_version(executor, 1)
            generation = executor.start(GenerationRequest("prompt", 1 << 20), RecordingSink())
            await wait_until_async(
                lambda: host.has_requests() and host.list_engine_loads() == [expected_active_load]
            )
            generation.cancel()
            await wait_until_async(
                lambda: not host.has_requests() and host.list_engine_loads() == [expected_idle_load]
            )


async def test_load_of_a_users_own_engine_is_unknown(tmp_path):
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
        with LocalVersions(tmp_path):
            await wait_until_async(lambda: host.list_engine_loads() == [None])

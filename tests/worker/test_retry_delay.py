"""The delay before a worker loads a version again after its model has stopped."""

from contextlib import asynccontextmanager

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import install_version, open_host, run_executor, wait_for_serving_version
from tests.worker.test_executor_slow_engine import GatedEngine, start_request
from weightcast.worker.load_failures import MAX_RETRY_DELAY_SECONDS


@asynccontextmanager
async def run_first_version(tmp_path):
    engine = GatedEngine()
    engine.load_gates[1].set()
    async with open_host(tmp_path) as host, run_executor(tmp_path, engine) as executor:
        await install_version(host, 1)
        yield engine, executor


@pytest.mark.parametrize(
    ("service_seconds", "expected_seconds"), [(MAX_RETRY_DELAY_SECONDS, 0.5), (-3600.0, 1.0)]
)
async def test_delay_doubles_only_if_the_model_stops_soon_after_its_load(
    tmp_path, service_seconds, expected_seconds
):
    async with run_first_version(tmp_path) as (engine, executor):
        failures = executor._set.failures
        for _ in range(2):
            await wait_for_serving_version(executor, 1)
            executor._set.get_serving_version().open_boot_seconds -= service_seconds
            previous = failures.by_version.get(1)
            engine.models[1].has_failed.set()
            await wait_until_async(lambda previous=previous: failures.by_version.get(1) != previous)
        assert failures.by_version[1].retry_delay_seconds == expected_seconds


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize(
    ("wait_seconds", "has_recent_token", "expected_versions"),
    [(3600.0, False, [1]), (3600.0, True, []), (0.0, False, [])],
)
async def test_time_that_a_request_waits_for_a_hung_model_does_not_reset_its_failures(
    tmp_path, is_cancelled, wait_seconds, has_recent_token, expected_versions
):
    async with run_first_version(tmp_path) as (engine, executor):
        failures = executor._set.failures
        for _ in range(2):
            await wait_for_serving_version(executor, 1)
            engine.models[1].start = lambda request, sink: None
            generation, _ = start_request(executor)
            served = executor._set.get_serving_version()
            served.open_boot_seconds -= 3600.0
            served._wait_start_boot_seconds -= wait_seconds
            if has_recent_token:
                generation.add_tokens([1], "a", [0.0])
            if is_cancelled:
                generation.cancel()
            previous = failures.by_version.get(1)
            engine.models[1].has_failed.set()
            await wait_until_async(lambda previous=previous: failures.by_version.get(1) != previous)
        assert failures.list_failing_versions(5.0) == expected_versions

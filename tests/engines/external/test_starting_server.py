"""A server that is still starting has not failed on the version."""

import pytest

from tests.support.external_engine import run_external_executor, wait_for_engine_error
from tests.support.host import install_version
from tests.support.mock_server import create_weights, encode_adapter_files, encode_files
from weightcast.fleet.messages import HostReport
from weightcast.fleet.readiness import compute_readiness
from weightcast.versions.state import HostState
from weightcast.worker.load_failures import LoadFailures


@pytest.mark.parametrize("loads_adapters", [False, True])
async def test_unreachable_server_does_not_fail_wait_for_fleet(tmp_path, host, loads_adapters):
    files = (encode_adapter_files if loads_adapters else encode_files)(create_weights(1))
    options = {"url": f"unix:{tmp_path}/s", "loads_adapters": loads_adapters}
    async with run_external_executor(tmp_path, server_type="vllm", **options) as executor:
        await install_version(host, 1, files)
        message = await wait_for_engine_error(executor, "Cannot connect")
        report = HostReport("host", "", HostState(workers=(executor.get_state(),)))
    readiness = compute_readiness([report], 1)
    assert (readiness.failed_count, readiness.causes) == (0, {message: 1})


@pytest.mark.parametrize(("is_unreachable", "expected_seconds"), [(True, 4.0), (False, 30.0)])
def test_starting_server_is_retried_sooner_than_a_failing_one(is_unreachable, expected_seconds):
    failures = LoadFailures()
    for _ in range(10):
        failures.record_failure(1, "failed", is_unreachable=is_unreachable)
    assert failures.unresolved.retry_delay_seconds == expected_seconds


def test_version_that_has_ended_its_server_stays_failed():
    failures = LoadFailures()
    failures.record_failure(1, "disconnected")
    failures.record_failure(1, "cannot connect", is_unreachable=True)
    assert not failures.unresolved.is_unreachable
    failures.record_failure(2, "cannot connect", is_unreachable=True)
    assert failures.unresolved.is_unreachable

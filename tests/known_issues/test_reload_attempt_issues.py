"""Open bugs of a host's reloads and its catching up."""

import asyncio
import contextlib

import pytest

from tests.simulation.test_cluster_simulation import run_simulations
from weightcast.agent.reload_attempts import ReloadAttempts
from weightcast.fleet.keepers import MAX_FAILED_RELOAD_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host does not know who cancelled")
def test_reload_progresses_after_three_clients_gave_up():
    attempts = ReloadAttempts()
    for _ in range(MAX_FAILED_RELOAD_COUNT):
        with contextlib.suppress(asyncio.CancelledError), attempts.track_attempt(1) as record_bytes:
            record_bytes(100)
            raise asyncio.CancelledError
    with attempts.track_attempt(1) as record_bytes:
        record_bytes(50)
        assert attempts.reported_bytes == 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its agent has a peak of CPU time")
def test_busy_host_that_catches_up_keeps_its_throughput():
    (result,) = run_simulations("busy_host_recovery", "--seed=22").values()
    if result.violations.keys() - {"P7"}:
        raise RuntimeError(f"the simulation has failed: {result.violations=}")
    assert result.violations == {}

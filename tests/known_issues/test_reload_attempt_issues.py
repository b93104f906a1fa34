"""Open bugs of a host that catches up."""

import pytest

from tests.simulation.test_cluster_simulation import run_simulations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its agent has a peak of CPU time")
def test_busy_host_that_catches_up_keeps_its_throughput():
    (result,) = run_simulations("busy_host_recovery", "--seed=22").values()
    if result.violations.keys() - {"P7"}:
        raise RuntimeError(f"the simulation has failed: {result.violations=}")
    assert result.violations == {}

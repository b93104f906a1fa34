"""Open bugs of hosts that catch up. The README lists them under "Known issues"."""

import pytest

from tests.simulation.test_cluster_simulation import run_simulations


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="relays finish a chunk whose slot they have refilled"
)
def test_slow_host_catches_up_although_its_relays_evict_the_version():
    (result,) = run_simulations("host_recovery", "--seed=5").values()
    if result.violations.keys() - {"convergence"}:
        raise RuntimeError(f"the simulation has failed: {result.violations=}")
    assert (result.violations, result.counts.get("rejected_chunk", 0)) == ({}, 0)

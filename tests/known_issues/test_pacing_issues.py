"""Open bugs of pacing. docs/known-issues.md lists them."""

import pytest

from tests.simulation.test_cluster_simulation import get_violations, run_simulations


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first half of an update runs too slowly"
)
def test_update_that_needs_12_percent_of_a_core_never_takes_15():
    if len(results := run_simulations("costly_update", "--seed-count=3")) != 3:
        raise RuntimeError(f"the simulation did not finish: {results=}")
    assert get_violations(results) == {}

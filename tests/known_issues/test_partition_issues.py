"""Open bugs that need only some links to an origin to fail. docs/known-issues.md lists them."""

import pytest

from tests.simulation.results import Run
from tests.simulation.test_cluster_simulation import run_simulations


def assert_no_violation(scenario: str, control_scenario: str, expected_property: str) -> None:
    results = run_simulations(scenario, control_scenario)
    result, control = (results[Run(name, 0, None)] for name in (scenario, control_scenario))
    if control.violations or result.violations.keys() - {expected_property}:
        raise RuntimeError(f"the simulation has failed: {control.violations=} {result.violations=}")
    assert result.violations == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="origins share no confirmations")
def test_revocation_is_confirmed_if_two_hosts_lose_different_origins():
    assert_no_violation("hosts_lose_different_origins", "hosts_lose_one_origin", "liveness")

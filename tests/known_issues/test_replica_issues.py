"""Open bugs of replicas. docs/known-issues.md lists them."""

import pytest

from tests.simulation.results import Run
from tests.simulation.test_cluster_simulation import run_simulations


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="TCP fills the queue that the steps must pass"
)
def test_replica_keeps_its_throughput_while_an_update_fills_its_links():
    results = run_simulations("replica_behind_fair_queue", "replica_behind_fifo_queue")
    control = results[Run("replica_behind_fair_queue", 0, None)]
    result = results[Run("replica_behind_fifo_queue", 0, None)]
    if control.violations or result.violations.keys() - {"P7"}:
        raise RuntimeError(f"the simulation has failed: {control.violations=} {result.violations=}")
    assert result.violations == {}

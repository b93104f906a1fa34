"""Open bugs of replicas. The README lists them under "Known issues"."""

import pytest

from tests.fleet.test_replicas import create_report, update_reports
from tests.simulation.results import Run
from tests.simulation.test_cluster_simulation import run_simulations
from weightcast.fleet.replicas import ReplicaPlanner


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lagging standby looks the same")
def test_restarted_origin_names_the_only_leader_without_the_head():
    leader, member = (create_report("a", index, {1: 0}) for index in range(2))
    update_reports(planner := ReplicaPlanner(), leader, member, head_version=2)
    assert planner.get_leader_address(member.address) == "a0:2"

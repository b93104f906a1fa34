"""Open bugs of replicas. The README lists them under "Known issues"."""

import pytest

from tests.fleet import test_replicas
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the planner sees no dial error")
def test_standby_replaces_a_leader_that_its_members_cannot_reach():
    member = test_replicas.create_report("a", 1, {1: 0})
    leaders = (test_replicas.create_report("a", 0, {1: 0}, suffix=suffix) for suffix in "xy")
    planner, addresses = test_replicas.create_planner(member, *leaders), set()
    for now_seconds in range(30):
        planner.update_plans((), now_seconds=now_seconds)
        addresses.add(planner.get_leader_address(member.address))
    assert addresses == {"a0x:2", "a0y:2"}

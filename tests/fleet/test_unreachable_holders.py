"""A version gets another holder while a gateway that needs it cannot reach the first."""

from tests.fleet import test_engine_planner, test_planner
from tests.fleet.test_engine_planner import HEAD_VERSION
from tests.fleet.test_lagging_holders import report_lag_refusals  # noqa: F401
from weightcast.gateway import worker_table


def test_one_host_reloads_an_awaited_version_whose_retainer_is_unreachable():
    fleet = test_planner.Fleet({1: 1, HEAD_VERSION: 0}, *[{HEAD_VERSION: 1}] * 3)
    options = {"unreachable_addresses": {"h0:1", "h1:1"}}
    fleet.converge(**options)
    assert not any(host.plan.reload_versions for host in fleet.hosts)
    fleet.converge([1], **options)
    assert [host.plan.reload_versions for host in fleet.hosts] == [(), (), (1,), ()]
    fleet.hosts[2].pin_counts[1] = 1
    fleet.converge([1], **options)
    assert fleet.get_retained() == [(1,), (HEAD_VERSION,), (1,), (HEAD_VERSION,)]


def test_gateway_that_reaches_no_worker_causes_no_load():
    fleet = test_engine_planner.Fleet((1, 1), *[(HEAD_VERSION, 0)] * 3)
    fleet.run(20.0, [1], unreachable_addresses=fleet.workers)
    assert not fleet.start_times


def test_gateway_that_reaches_no_worker_does_not_prevent_the_replacement_of_a_lagging_holder():
    fleet = test_planner.Fleet({1: 0}, {HEAD_VERSION: 1})
    fleet.converge([1], unreachable_addresses={"h0:1", "h1:1"})
    assert fleet.hosts[1].plan.reload_versions == (1,)


def test_gateway_reports_only_a_lasting_outage_of_a_registered_worker(monkeypatch):
    table, host = worker_table.WorkerTable(), test_planner.PlannedHost("h0:1", {1: 0})
    table.update_host(host.address, host.build_report())
    (worker,) = table.workers_by_position.values()
    table.set_reachable(worker, False)
    monkeypatch.setattr(worker_table, "MIN_UNREACHABLE_SECONDS", 3600.0)
    assert table.list_unreachable_addresses(1) == ()
    monkeypatch.setattr(worker_table, "MIN_UNREACHABLE_SECONDS", 0.0)
    assert table.list_unreachable_addresses(1) == ("h0:1",)
    table.update_host(host.address, None)
    assert table.list_unreachable_addresses(1) == ()

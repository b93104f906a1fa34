"""A version gets another holder while a gateway that needs it cannot reach the first."""

from unittest.mock import AsyncMock, MagicMock

import pytest

from tests.fleet import test_engine_planner, test_planner
from tests.fleet.test_engine_planner import HEAD_VERSION
from tests.fleet.test_lagging_holders import report_lag_refusals  # noqa: F401
from weightcast.fleet.substitutes import LinkOutage
from weightcast.gateway import placement, worker_table


def create_outages(worker_addresses, *versions):
    return [LinkOutage(version, frozenset(worker_addresses)) for version in versions]


@pytest.mark.parametrize("other_version", [1, 2])
def test_gateways_that_lose_each_others_hosts_both_get_a_holder(other_version):
    fleet = test_planner.Fleet({1: 1, 2: 1, HEAD_VERSION: 0}, {2: 1, HEAD_VERSION: 0}, slot_count=4)
    outages = create_outages({"h1:1"}, other_version) + create_outages({"h0:1"}, 1)
    fleet.converge([1, other_version], outages=outages)
    assert fleet.get_retained() == [(1, 2), (1, 2)]


@pytest.mark.parametrize("other_indexes", [(1, 2, 3), (0, 3)])
def test_two_gateways_with_different_outages_cause_one_load(other_indexes):
    fleet = test_engine_planner.Fleet((1, 1), *[(HEAD_VERSION, 0)] * 3)
    addresses = list(fleet.workers)
    outages = create_outages([addresses[index] for index in other_indexes], 1)
    fleet.run(20.0, [1], outages=outages + create_outages(addresses[:1], 1))
    assert (len(fleet.list_keepers(1)), len(fleet.start_times)) == (2, 1)


def test_one_host_reloads_an_awaited_version_whose_retainer_is_unreachable():
    fleet = test_planner.Fleet({1: 1, HEAD_VERSION: 0}, *[{HEAD_VERSION: 1}] * 3)
    options = {"outages": create_outages({"h0:1", "h1:1"}, 1)}
    fleet.converge(**options)
    assert not any(host.plan.reload_versions for host in fleet.hosts)
    fleet.converge([1], **options)
    assert [host.plan.reload_versions for host in fleet.hosts] == [(), (), (1,), ()]
    fleet.hosts[2].pin_counts[1] = 1
    fleet.converge([1], **options)
    assert fleet.get_retained() == [(1,), (HEAD_VERSION,), (1,), (HEAD_VERSION,)]


@pytest.mark.parametrize(("training_version", "evaluated_version"), [(1, 2), (2, 1)])
@pytest.mark.parametrize("held_version", [1, 2])
def test_training_gets_the_only_reachable_slot(training_version, evaluated_version, held_version):
    fleet = test_planner.Fleet({1: 0, 2: 0, HEAD_VERSION: 0}, {held_version: 0, HEAD_VERSION: 0})
    fleet.hosts[0].slot_count = 4
    fleet.converge([1, 2])
    fleet.converge(
        [1, 2], outages=create_outages({"h0:1"}, 1, 2), evaluation_versions={evaluated_version}
    )
    assert fleet.hosts[1].plan.retained_versions == (training_version,)


@pytest.mark.parametrize("reachable_count", [1, 2])
def test_evaluation_leaves_a_reachable_worker_for_new_requests(reachable_count):
    fleet = test_engine_planner.Fleet((1, 0), *[(HEAD_VERSION, 0)] * (1 + reachable_count))
    fleet.run(
        20.0, [1], outages=create_outages(list(fleet.workers)[:2], 1), evaluation_versions={1}
    )
    assert len(fleet.start_times) == reachable_count - 1


def test_gateway_that_reaches_no_worker_causes_no_load():
    fleet = test_engine_planner.Fleet((1, 1), *[(HEAD_VERSION, 0)] * 3)
    fleet.run(20.0, [1], outages=create_outages(fleet.workers, 1))
    assert not fleet.start_times


def test_gateway_that_reaches_no_worker_does_not_prevent_the_replacement_of_a_lagging_holder():
    fleet = test_planner.Fleet({1: 0}, {HEAD_VERSION: 1})
    fleet.converge([1], outages=create_outages({"h0:1", "h1:1"}, 1))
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


def test_session_turn_moves_to_another_engine_if_its_holders_are_unreachable():
    fleet = test_planner.Fleet({1: 0, HEAD_VERSION: 0}, {HEAD_VERSION: 0})
    fleet.hosts[0].engine_fingerprint, fleet.hosts[1].engine_fingerprint = b"a", b"b"
    fleet.converge([1], session_counts={1: 1})
    assert fleet.get_retained() == [(1,), ()]
    fleet.converge([1], session_counts={1: 1}, outages=create_outages({"h0:1"}, 1))
    assert fleet.get_retained() == [(1,), (1,)]


def test_training_displaces_a_running_evaluation_from_the_only_reachable_slot():
    fleet = test_planner.Fleet({2: 0, HEAD_VERSION: 0}, {1: 0, HEAD_VERSION: 0})
    options = {"evaluation_versions": {1}, "session_counts": {1: 1}}
    fleet.converge([2], **options)
    assert fleet.get_retained() == [(2,), (1,)]
    for _ in range(2):  # Before and after the eviction.
        fleet.converge([1, 2], outages=create_outages({"h0:1"}, 2), **options)
        assert fleet.get_retained() == [(2,), (2,)]
        fleet.hosts[1].pin_counts.pop(1, None)


@pytest.mark.parametrize(("unreachable_addresses", "expected"), [(("h0:1",), [1]), ((), [])])
async def test_gateway_reports_an_outage_for_its_running_evaluation(
    monkeypatch, unreachable_addresses, expected
):
    sleep = AsyncMock(side_effect=[None, TimeoutError])
    monkeypatch.setattr(placement, "asyncio", MagicMock(sleep=sleep))
    table = MagicMock(find_unreachable_versions=set)
    table.list_unreachable_addresses.return_value = unreachable_addresses
    queries = placement.PlacementQueries(None, MagicMock(head_version=HEAD_VERSION), table)
    queries.request_holder = MagicMock()
    trajectories = [
        MagicMock(pin=MagicMock(version=version), is_evaluation=is_evaluation)
        for version, is_evaluation in ((1, True), (2, False), (HEAD_VERSION, True))
    ]
    with pytest.raises(TimeoutError):
        await queries.renew_requests(trajectories)
    assert [call.args[0].version for call in queries.request_holder.call_args_list] == expected


def test_training_displaces_an_evaluation_on_another_kind_of_engine():
    fleet = test_planner.Fleet({2: 0, HEAD_VERSION: 0}, {1: 0, HEAD_VERSION: 0})
    fleet.hosts[0].engine_fingerprint, fleet.hosts[1].engine_fingerprint = b"a", b"b"
    options = {"evaluation_versions": {1}, "session_counts": {1: 1}}
    fleet.converge([2], **options)
    fleet.converge([1, 2], outages=create_outages({"h0:1"}, 2), **options)
    assert fleet.get_retained()[1] == (2,)


def test_training_prefers_a_free_slot_of_a_third_kind_of_engine_to_an_evaluations():
    fleet = test_planner.Fleet({2: 0, HEAD_VERSION: 0}, {1: 1, HEAD_VERSION: 0}, {HEAD_VERSION: 0})
    for host, fingerprint in zip(fleet.hosts, (b"a", b"b", b"c"), strict=True):
        host.engine_fingerprint = fingerprint
    fleet.converge([1, 2], outages=create_outages({"h0:1"}, 2), evaluation_versions={1})
    assert fleet.get_retained()[1:] == [(1,), (2,)]

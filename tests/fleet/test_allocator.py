"""Which holders get which versions, and when."""

import math
import random

import pytest
from msgspec.structs import replace

from tests.support.allocation import HEAD_VERSION, EngineHost, Fleet, SlotHost, create_demand
from tests.support.throughput_model import AllocatorPolicy, Scenario, simulate_fleet
from weightcast.fleet.allocator import Allocator
from weightcast.fleet.demand import Activity
from weightcast.fleet.holders import MIN_TURN_SECONDS
from weightcast.fleet.messages import HostPlan, VersionPlacement
from weightcast.versions.state import VersionLoad, VersionPhase

PREVIOUS_VERSION = HEAD_VERSION - 1
both_kinds = pytest.mark.parametrize("is_single_version", [False, True])


def create_fleet(is_single_version, *loads):
    """Each load is an old version and its request count, or None for a free holder.

    Engines with one version get a further worker, for new requests.
    """
    if is_single_version:
        return Fleet(*[EngineHost(*load or (HEAD_VERSION,)) for load in (*loads, None)])
    return Fleet(*[SlotHost(dict([load or (HEAD_VERSION, 0)])) for load in loads])


def create_session(version, **fields):
    return create_demand(version, Activity.IDLE, **fields)


# How many holders a version gets.


@pytest.mark.parametrize(
    ("request_count", "capacity", "expected_count"),
    [(0, 4096, 0), (1, 4096, 1), (8, 4096, 4), (8, 16, 8), (60, 4096, 14), (8, 8, 15)],
)
def test_version_keeps_as_few_workers_as_its_requests_need(request_count, capacity, expected_count):
    fleet = Fleet(*[EngineHost(8, request_count, capacity=capacity) for _ in range(16)])
    fleet.run(30.0)
    assert fleet.count_holders()[8] == expected_count
    assert fleet.count_holders()[HEAD_VERSION] == 16 - expected_count


def test_worker_with_the_most_tokens_keeps_its_requests():
    fleet = Fleet(*[EngineHost(8, 2) for _ in range(4)])
    fleet.hosts[2].token_count *= 5
    fleet.run(30.0)
    assert fleet.list_kept_versions() == [(), (), (8,), ()]


def test_two_hosts_never_hand_the_same_version_to_each_other():
    fleet = Fleet(SlotHost({1: 5, 2: 5}), SlotHost({1: 5, 2: 5}))
    fleet.run(30.0)
    assert sorted(fleet.list_kept_versions()) == [(1,), (2,)]
    assert [host.loads for host in fleet.hosts] == [[], []]


def test_distinct_versions_outrank_second_copies():
    fleet = Fleet(SlotHost({1: 1, 8: 100}), SlotHost({2: 1, 8: 100}), SlotHost({8: 100}))
    fleet.run(30.0)
    assert fleet.list_kept_versions() == [(1,), (2,), (8,)]


def test_spare_slots_cause_no_handoff():
    fleet = Fleet(*[SlotHost({8: 1}) for _ in range(4)])
    fleet.run(30.0)
    assert [host.request_counts[8] for host in fleet.hosts] == [1] * 4


def test_engine_limit_bounds_a_hosts_old_versions():
    fleet = Fleet(SlotHost({1: 1, 2: 1, 3: 1}, 8), SlotHost({1: 1, 2: 1, 3: 1}, 8))
    fleet.hosts[0].max_loaded_versions = 2
    fleet.run(30.0)
    assert list(map(len, fleet.list_kept_versions())) == [1, 3]


@both_kinds
def test_overloaded_holder_gets_a_second(is_single_version):
    fleet = create_fleet(is_single_version, (1, 30), None, None)
    for host in fleet.hosts:
        host.worker_fields["capacity"] = 16
    fleet.run(10.0)
    assert fleet.count_holders()[1] == 2


@both_kinds
def test_version_is_kept_while_its_requests_are_in_no_report(is_single_version):
    fleet = create_fleet(is_single_version, (1, 1))
    fleet.run(1.0)
    fleet.hosts[0].request_counts[1] = 0
    fleet.run(0.5)
    assert fleet.count_holders()[1] == 1
    fleet.run(1.0)
    assert fleet.count_holders()[1] == 0


def test_files_are_needed_only_until_an_engine_has_copied_them():
    fleet = Fleet(EngineHost(HEAD_VERSION), EngineHost(HEAD_VERSION))
    fleet.allocate([create_demand(1)])
    assert sorted(host.plan.slot_versions for host in fleet.hosts) == [(), (1,)]
    fleet.run(2.0, [create_demand(1)])
    assert [host.plan.slot_versions for host in fleet.hosts] == [(), ()]
    for host in fleet.hosts:
        host.worker_fields["copies_weights"] = False
    fleet.allocate([create_demand(1)])
    assert sorted(host.plan.slot_versions for host in fleet.hosts) == [(), (1,)]


def test_keeper_learns_the_newest_version_that_another_engine_has_loaded():
    fleet = Fleet(keeper := EngineHost(1, 1), EngineHost(HEAD_VERSION))
    fleet.allocate()
    assert keeper.target.loadable_version == HEAD_VERSION


# Pacing.


@pytest.mark.parametrize(
    ("scenario", "min_share"),
    [
        (Scenario(load_seconds=(0.1,)), 0.9),
        (Scenario(load_seconds=(10.0,)), 0.9),
        (Scenario(worker_count=16), 0.85),
    ],
)
def test_worst_second_of_an_update_keeps_its_throughput(scenario, min_share):
    result = simulate_fleet(scenario._replace(version_count=2), AllocatorPolicy())
    assert result.worst_second >= min_share


def test_slow_loads_pause_at_most_15_percent_of_the_workers():
    result = simulate_fleet(Scenario(load_seconds=(6.0,), version_count=2), AllocatorPolicy())
    assert result.max_loading_count <= 0.15 * 64


def test_cheap_update_pauses_an_eighth_of_the_fleet_and_does_not_wait_for_the_deadline():
    fleet = Fleet(*[EngineHost(8) for _ in range(64)])
    fleet.run(12.0)
    assert (fleet.count_holders(), fleet.max_loading_count) == ({HEAD_VERSION: 64}, 8)


@pytest.mark.parametrize("load_seconds", [0.1, 6.0, 20.0])
@pytest.mark.parametrize("token_count", [0, 1_000_000])
def test_surplus_workers_meet_the_deadline_at_any_cost(load_seconds, token_count):
    fleet = Fleet(*[EngineHost(HEAD_VERSION, 1, load_seconds=load_seconds) for _ in range(32)])
    for host in fleet.hosts:
        host.token_count = token_count
    fleet.run(1.0)
    fleet.publish_version()
    fleet.run(28.0)
    assert fleet.count_holders() == {HEAD_VERSION: 1, HEAD_VERSION + 1: 31}


def test_deadline_counts_from_the_publish_and_not_from_the_activation():
    fleet = Fleet(*[EngineHost(HEAD_VERSION, 1, load_seconds=5.0) for _ in range(32)])
    fleet.run(1.0)
    fleet.allocator.record_head(HEAD_VERSION + 1, fleet.now_seconds)
    fleet.run(15.0)
    fleet.publish_version()
    fleet.run(13.0)
    assert fleet.count_holders()[HEAD_VERSION + 1] == 31


def test_deadline_that_no_load_can_meet_does_not_pause_the_fleet():
    fleet = Fleet(*[EngineHost(8, load_seconds=40.0) for _ in range(16)])
    fleet.run(45.0)
    assert (fleet.count_holders()[HEAD_VERSION], fleet.max_loading_count) == (2, 2)


def test_hosts_release_their_surplus_version_before_the_next_publish():
    fleet = Fleet(*[SlotHost({HEAD_VERSION: 0}, load_seconds=0.0) for _ in range(8)])
    for index in range(6):
        for host in fleet.hosts:
            host.request_counts[host.head_version], host.token_count = 2, 1_000_000
        fleet.publish_version()
        fleet.run(4.0)
        assert index < 1 or all(len(host.request_counts) == 2 for host in fleet.hosts)
    assert sum(sum(host.request_counts.values()) for host in fleet.hosts) == 6 * 16


def test_worker_drains_only_if_no_other_can_take_its_requests():
    for worker_count, should_drain in ((1, True), (2, False)):
        fleet = Fleet(*[EngineHost(8, 1) for _ in range(worker_count)])
        fleet.allocate()
        (target,) = [host.target for host in fleet.hosts if not host.target.old_versions]
        assert target.should_drain == should_drain


def test_worker_does_not_drain_while_versions_take_turns():
    fleet = Fleet(host := EngineHost(8, 1))
    fleet.allocate([create_demand(1)])
    assert (host.target.old_versions, host.target.should_drain) == ((), False)


def test_head_waits_for_a_free_worker_whose_host_gets_it_later():
    fleet = Fleet(EngineHost(8, 1), EngineHost(8))
    fleet.hosts[1].head_version = 8
    fleet.run(4.0)
    assert fleet.hosts[0].request_counts == {8: 1}
    fleet.run(10.0)  # That host may be cut off.
    assert fleet.hosts[0].serving_version == HEAD_VERSION


def test_broken_worker_is_not_the_only_one_for_new_requests():
    fields = {"engine_error": "no memory", "error_version": HEAD_VERSION, "loads": ()}
    fleet = Fleet(EngineHost(8, 1), EngineHost(8, load_seconds=math.inf, **fields))
    fleet.run(5.0)
    assert fleet.hosts[0].serving_version == HEAD_VERSION


# Turns.


@both_kinds
def test_small_fleet_finishes_requests_on_more_old_versions_than_it_has_slots(is_single_version):
    fleet = create_fleet(is_single_version, (1, 1), (2, 1))
    fleet.waiting_counts.update(range(3, 9))
    for _ in range(300):
        fleet.run(1.0)
        placements = [p for d, p in fleet.placements.items() if fleet.waiting_counts[d.key.version]]
        assert not any(placement.refusal for placement in placements)
        assert sum(placement.is_scheduled for placement in placements) >= 4
    run_times = [fleet.run_seconds[version] for version in range(1, 9)]
    assert min(run_times) >= 0.7 * max(run_times)
    assert sum(run_times) >= 0.8 * 2 * 300


@pytest.mark.parametrize("load_seconds", [0.1, 10.0])
def test_turn_amortizes_its_load(load_seconds):
    fleet = Fleet(SlotHost({1: 1}, slot_count=2, load_seconds=load_seconds))
    fleet.waiting_counts[2] = 1
    fleet.run(200.0)
    assert min(fleet.run_seconds[1], fleet.run_seconds[2]) >= 0.3 * 200
    assert len(fleet.hosts[0].loads) <= 200 / max(MIN_TURN_SECONDS, 4 * load_seconds)


def test_turn_does_not_end_during_its_prefills():
    fleet = Fleet(host := SlotHost({HEAD_VERSION: 0}, slot_count=2))
    fleet.waiting_counts.update([1, 2])
    for _ in range(300):
        host.token_count = 1000
        fleet.run(0.1)
    assert host.loads == [1]


def test_version_without_another_slot_uses_the_downloads():
    fleet = Fleet(host := SlotHost({1: 1, 2: 1}))
    fleet.run(60.0)
    assert (host.request_counts, host.loads) == ({1: 1, 2: 1, HEAD_VERSION: 0}, [])


def test_version_keeps_the_downloads_slot_until_its_requests_are_reported():
    fleet = Fleet(host := SlotHost({1: 1}))
    fleet.listed_demands.add(create_demand(2))
    fleet.run(host.load_seconds + 1.0)
    assert not fleet.listed_demands
    assert (host.target.old_versions, host.loads) == ((1, 2), [2])


def test_version_with_many_requests_gets_most_of_the_time_but_not_all():
    fleet = Fleet(SlotHost({1: 1}, slot_count=2, load_seconds=0.1))
    fleet.waiting_counts[2] = 40
    fleet.run(120.0)
    assert fleet.run_seconds[2] >= 5 * fleet.run_seconds[1] >= 25


def test_turn_ends_with_its_requests():
    fleet = Fleet(host := SlotHost({HEAD_VERSION: 0}, slot_count=2, load_seconds=10.0))
    fleet.waiting_counts.update([1, 2])
    fleet.run(12.0)
    host.request_counts[1] = 0
    fleet.run(0.3, [create_demand(1)])  # A gateway's demand outlasts its requests.
    assert host.loads == [1, 2]


@both_kinds
def test_served_demand_keeps_its_holder_but_takes_no_other(is_single_version):
    fleet = create_fleet(is_single_version, None)
    for host in fleet.hosts:
        host.load_seconds = 0.0
    for version, seconds in ((1, 0.2), (2, 1.6)):
        fleet.listed_demands.add(create_demand(version, is_evaluation=True))
        fleet.run(seconds)
    assert [v for host in fleet.hosts for v in host.loads] == [1, 2]
    fleet.listed_demands.add(create_demand(2, is_evaluation=True))
    fleet.run(1.6)
    assert [v for host in fleet.hosts for v in host.loads] == [1, 2]
    assert fleet.count_holders()[2] == 1
    fleet.run(1.0)
    assert fleet.count_holders()[2] == 0


@both_kinds
def test_requests_that_have_left_the_reports_cause_no_load(is_single_version):
    fleet = create_fleet(is_single_version, (1, 1), None)
    fleet.run(1.0)
    fleet.hosts[0].request_counts[1] = 0
    fleet.remove_host(fleet.hosts[0])
    fleet.run(3.0)
    assert not any(host.loads for host in fleet.hosts)


def test_turn_does_not_end_while_the_engine_loads_a_resident_version():
    fleet = Fleet(host := SlotHost({HEAD_VERSION: 0}, slot_count=2, load_seconds=0.1))
    fleet.run(0.5, demands := [create_demand(1), create_demand(2)])
    host.worker_fields["loads"] = (VersionLoad(1, 1, phase=VersionPhase.LOADING),)
    fleet.run(20.0, demands)
    assert host.loads == [1]


def test_idle_time_does_not_count_as_a_turns_setup():
    fleet = Fleet(host := SlotHost({HEAD_VERSION: 0}, slot_count=2, load_seconds=0.1))
    fleet.run(60.0, [create_session(1)])
    fleet.waiting_counts.update([1, 2])
    fleet.run(5.0)
    assert host.loads[:2] == [1, 2]


def test_session_outlasts_a_publish_on_a_single_worker_with_one_version():
    fleet = Fleet(host := EngineHost(PREVIOUS_VERSION))
    fleet.run(5.0, [create_session(PREVIOUS_VERSION)])
    assert host.loads == [HEAD_VERSION]
    fleet.waiting_counts[PREVIOUS_VERSION] = 1
    fleet.run(60.0)
    assert (host.loads, host.request_counts) == ([HEAD_VERSION, 8], {PREVIOUS_VERSION: 1})
    host.request_counts[PREVIOUS_VERSION] = 0
    fleet.run(3.0, [create_session(PREVIOUS_VERSION)])
    assert host.request_counts == {HEAD_VERSION: 0}


def test_new_requests_take_turns_on_a_single_worker():
    fleet = Fleet(EngineHost(PREVIOUS_VERSION, 1))
    fleet.waiting_counts[HEAD_VERSION] = 1
    fleet.run(120.0)
    assert min(fleet.run_seconds[PREVIOUS_VERSION], fleet.run_seconds[HEAD_VERSION]) >= 0.3 * 120


def test_publish_ends_no_turn_before_its_deadline_requires():
    fleet = Fleet(host := EngineHost(HEAD_VERSION, load_seconds=1.0))
    fleet.waiting_counts[1] = 1
    for _ in range(40):
        fleet.run(1.5)
        fleet.publish_version()
        assert host.head_version - host.serving_version <= 30 / 1.5
    assert fleet.run_seconds[1] >= 0.3 * 60


def test_old_versions_never_take_the_last_of_several_workers():
    fleet = Fleet(EngineHost(1, 1), head_host := EngineHost(HEAD_VERSION))
    fleet.waiting_counts.update([2, 3])
    fleet.run(60.0)
    assert (head_host.loads, set(fleet.run_seconds)) == ([], {1, 2, 3})


# Priorities.


@both_kinds
@pytest.mark.parametrize("has_free_holder", [False, True])
def test_waiting_request_displaces_an_idle_session_only_if_no_holder_is_free(
    is_single_version, has_free_holder
):
    fleet = create_fleet(is_single_version, (1, 0), *[None] * has_free_holder)
    fleet.run(3.0, [create_session(1), create_demand(2)])
    assert (fleet.count_holders()[1], fleet.count_holders()[2]) == (has_free_holder, 1)


def test_idle_session_keeps_its_slot_while_the_previous_version_drains():
    fleet = Fleet(SlotHost({1: 0, HEAD_VERSION: 5}), SlotHost({HEAD_VERSION: 1}))
    fleet.run(1.0, [create_session(1)])
    fleet.publish_version()
    fleet.run(60.0, [create_session(1)])
    assert fleet.list_kept_versions() == [(1,), (HEAD_VERSION,)]


@pytest.mark.parametrize("load_seconds", [0.1, 10.0, 25.0])
def test_idle_sessions_lose_their_worker_in_time_for_the_deadline(load_seconds):
    fleet = Fleet(*[EngineHost(HEAD_VERSION, load_seconds=load_seconds) for _ in range(3)])
    sessions = [create_session(HEAD_VERSION)]
    fleet.run(60.0, sessions)
    fleet.publish_version()
    fleet.run(max(20.0 - load_seconds, 0.5), sessions)
    assert fleet.list_kept_versions().count((HEAD_VERSION,)) >= 1
    fleet.run(28.0 - max(20.0 - load_seconds, 0.5), sessions)
    assert fleet.count_holders() == {HEAD_VERSION + 1: 3}


@both_kinds
def test_training_displaces_an_evaluation_at_once_and_gives_it_no_turn(is_single_version):
    fleet = create_fleet(is_single_version, (1, 1))
    fleet.hosts[0].evaluation_versions.add(1)
    fleet.run(1.0)
    fleet.waiting_counts[2] = 1
    fleet.allocate()
    assert fleet.list_kept_versions()[0] == (2,)
    fleet.hosts[0].request_counts[1] = 0
    fleet.run(60.0, [evaluation := create_demand(1, is_evaluation=True)])
    assert (fleet.hosts[0].loads, fleet.placements[evaluation]) == ([2], VersionPlacement())


@pytest.mark.parametrize("demand", [create_demand(2, is_evaluation=True), create_session(2)])
def test_evaluation_or_idle_session_takes_no_slot_from_a_direct_request(demand):
    fleet = Fleet(SlotHost({1: 1}), SlotHost({1: 1}))
    for host in fleet.hosts:
        host.direct_versions.add(1)
    fleet.run(30.0, [demand])
    assert fleet.list_kept_versions() == [(1,), (1,)]
    fleet.hosts[1].direct_versions.clear()
    fleet.run(3.0, [demand])
    assert fleet.list_kept_versions() == [(1,), (2,)]


def test_evaluation_never_takes_the_only_worker():
    fleet = Fleet(host := EngineHost(HEAD_VERSION))
    fleet.run(10.0, [create_demand(1, is_evaluation=True)])
    assert host.loads == []


# Filters and faults.


@both_kinds
def test_exactly_one_holder_loads_a_lost_version_and_prefers_its_history(is_single_version):
    fleet = create_fleet(is_single_version, (1, 3), None, None, None)
    fleet.hosts[3].report_fields["oldest_history_version"] = 1
    fleet.run(1.0)
    fleet.remove_host(fleet.hosts[0])
    fleet.run(0.5)
    assert fleet.placements[create_demand(1)].is_scheduled
    fleet.run(10.0)
    assert [index for index, host in enumerate(fleet.hosts) if host.loads] == [2]
    assert fleet.hosts[2].request_counts[1] == 3


@both_kinds
@pytest.mark.parametrize(
    "fields", [{"is_draining": True}, {"refusal_code": "worker_lost"}, {"failed_version": 1}]
)
def test_worker_that_drains_hangs_or_fails_is_replaced(is_single_version, fields):
    fleet = create_fleet(is_single_version, (1, 1), None)
    fleet.run(1.0)
    fleet.hosts[0].worker_fields |= fields
    fleet.run(3.0, [create_demand(1)])
    assert sum(1 in host.request_counts for host in fleet.hosts[1:]) == 1
    if "failed_version" not in fields:
        assert fleet.list_kept_versions()[0] == (1,)  # It may continue.


def test_host_without_a_working_engine_keeps_its_version_but_is_replaced():
    fleet = Fleet(SlotHost({1: 0}, engine_error="no memory", loads=()), SlotHost({HEAD_VERSION: 0}))
    fleet.run(3.0, [create_demand(1)])
    assert fleet.list_kept_versions() == [(1,), (1,)]


@both_kinds
def test_each_kind_of_engine_gets_a_holder_and_is_replaced_in_kind(is_single_version):
    fleet = create_fleet(is_single_version, (1, 1), (1, 1), None, None)
    for host, fingerprint in zip(fleet.hosts, (b"a", b"b", b"a", b"b", b"a"), strict=False):
        host.worker_fields["engine_fingerprint"] = fingerprint
    fleet.run(30.0)
    assert fleet.list_kept_versions()[:4] == [(1,), (1,), (), ()]
    fleet.remove_host(fleet.hosts[1])
    fleet.waiting_counts.clear()
    fleet.run(3.0, [create_demand(1, engine_fingerprint=b"b")])
    assert fleet.list_kept_versions()[:3] == [(1,), (), (1,)]


@both_kinds
def test_evaluation_gets_another_holder_if_its_host_is_too_far_behind(is_single_version):
    fleet = create_fleet(is_single_version, (1, 0), None, None)
    fleet.hosts[0].head_version = 1
    fleet.hosts[0].request_counts.pop(HEAD_VERSION, None)
    fleet.run(5.0, [create_demand(1, is_evaluation=True)])
    assert sum(host.loads == [1] for host in fleet.hosts[1:]) == 1


@both_kinds
def test_gateways_with_different_outages_cause_one_load(is_single_version):
    fleet = create_fleet(is_single_version, (1, 1), None, None, None)
    first, *others = fleet.hosts
    outages = [[first], [first], others, fleet.hosts]
    fleet.run(10.0, demands := [create_demand(1, unreachable_hosts=item) for item in outages])
    assert (fleet.count_holders()[1], sum(len(host.loads) for host in fleet.hosts)) == (2, 1)
    assert fleet.placements[demands[-1]] == VersionPlacement()


def test_request_continues_if_one_of_two_workers_is_an_unreachable_keeper():
    fleet = Fleet(keeper := EngineHost(1, 1), other := EngineHost(HEAD_VERSION))
    fleet.run(3.0, [create_demand(1, unreachable_hosts=[keeper])])
    assert other.loads == [1]


def test_new_requests_displace_an_evaluation_from_the_only_reachable_worker():
    fleet = Fleet(keeper := EngineHost(1, 1), other := EngineHost(HEAD_VERSION))
    keeper.evaluation_versions.add(1)
    fleet.run(1.0)
    fleet.allocate([create_demand(HEAD_VERSION, unreachable_hosts=[other])])
    assert keeper.target.old_versions == ()


@both_kinds
def test_slow_load_is_tried_by_three_holders_at_most(is_single_version):
    fleet = create_fleet(is_single_version, *[None] * 5)
    for host in fleet.hosts:
        host.load_seconds, host.worker_fields["load_seconds"] = math.inf, 1.0
    for expected_count in (1, 2, 3, 3):
        fleet.run(29.0, [demand := create_demand(1)])
        assert fleet.list_kept_versions().count((1,)) == expected_count
        assert fleet.placements[demand] == VersionPlacement(is_scheduled=True)


@both_kinds
def test_fill_renews_the_timeout_only_while_it_progresses(is_single_version):
    fleet, demand = create_fleet(is_single_version, None), create_demand(1)
    for host in fleet.hosts:
        host.follow_plan = lambda *_: None
    for has_progress in (False, True, False):
        for host in fleet.hosts:
            host.report_fields["has_fill_progress"] = has_progress
        fleet.run(100.0, [demand])
        assert fleet.placements[demand].is_scheduled == has_progress


def test_turn_after_a_failed_fill_keeps_its_cause_and_does_not_renew_the_timeout():
    fleet, demand = Fleet(host := SlotHost({2: 50}, slot_count=2)), create_demand(1)
    fleet.run(1.0, [demand])
    assert fleet.placements[demand].is_scheduled
    for report_fields in ({"deferred_reload_versions": (1,), "fill_error": "no space"}, {}):
        host.report_fields = report_fields
        fleet.run(1.0, [demand])
        assert fleet.placements[demand] == VersionPlacement("", False, "agent h000:1: no space")


@both_kinds
@pytest.mark.parametrize("field", ["failed_reload_versions", "deferred_reload_versions"])
def test_only_three_permanent_failures_refuse_a_version(is_single_version, field):
    fleet, demand = create_fleet(is_single_version, *[None] * 5), create_demand(1)
    for _ in range(3):
        fleet.allocate([demand])
        assert fleet.placements[demand].is_scheduled
        fleet.hosts[fleet.list_kept_versions().index((1,))].report_fields[field] = (1,)
    fleet.allocate([demand])
    assert bool(fleet.placements[demand].refusal) == (field == "failed_reload_versions")
    fleet.allocate([demand], is_roster_complete=False)
    assert not fleet.placements.get(demand, VersionPlacement()).refusal


@both_kinds
def test_retries_of_the_last_engines_neither_refuse_nor_renew_the_timeout(is_single_version):
    """Two kills of a server look like a version that cannot load."""
    fleet, demand = create_fleet(is_single_version, None), create_demand(1)
    for failed_version in (1, 0, 1, 0):
        for host in fleet.hosts:
            host.load_seconds, host.worker_fields["failed_version"] = 1000.0, failed_version
        for _ in range(60):
            fleet.run(1.0, [demand])
            assert fleet.placements[demand] == VersionPlacement()
        assert failed_version or any(host.loading_version == 1 for host in fleet.hosts)


def test_version_of_a_worker_that_hangs_is_never_refused():
    fleet = Fleet(SlotHost({1: 1}, refusal_code="worker_lost"), other := SlotHost({9: 0}))
    other.report_fields["failed_reload_versions"] = (1,)
    assert create_demand(1) not in fleet.allocate([create_demand(1)]).placements
    fleet.remove_host(fleet.hosts[0])
    assert fleet.allocate().placements[create_demand(1)].refusal


@pytest.mark.parametrize("field", ["failed_reload_versions", "deferred_reload_versions"])
def test_every_host_tries_a_reload_before_any_repeats_it(field):
    fleet, tried_hosts = create_fleet(False, *[None] * 4), []
    for _ in range(4):
        fleet.allocate([create_demand(1)])
        tried_hosts.append(fleet.hosts[fleet.list_kept_versions().index((1,))])
        for host in fleet.hosts:  # The earlier reports have expired.
            host.report_fields[field] = (1,) * (host is tried_hosts[-1])
    assert tried_hosts == fleet.hosts


def test_host_without_workers_gets_no_plan():
    report, allocator = SlotHost({1: 5, HEAD_VERSION: 0}).build_report(), Allocator()
    report = replace(report, state=replace(report.state, workers=(), local_client_count=1))
    allocator.update_host(report, is_follower=True, adopts_plan=True)
    allocator.update_plans([create_demand(1)], 0.0)
    assert allocator.get_plan(report.address) == HostPlan()


# Failover.


@both_kinds
def test_new_allocator_keeps_the_plan_until_its_roster_is_complete(is_single_version):
    fleet = create_fleet(is_single_version, (1, 0))
    fleet.run(1.0, [create_session(1)])
    fleet.allocator = Allocator()
    fleet.run(10.0, is_roster_complete=False)
    assert fleet.list_kept_versions()[0] == (1,)
    fleet.run(3.0)
    assert not fleet.count_holders()[1]


@both_kinds
def test_host_that_follows_another_origin_is_counted_but_not_changed(is_single_version):
    fleet = create_fleet(is_single_version, (1, 1), None)
    fleet.hosts[0].is_follower = False
    fleet.run(5.0, [create_demand(1)])
    assert fleet.hosts[0].plan == HostPlan()
    assert not any(host.loads for host in fleet.hosts)


@pytest.mark.parametrize("seed", range(8))
def test_no_version_is_loaded_again_whenever_the_allocator_is_replaced(seed):
    generator = random.Random(seed)
    hosts = [EngineHost(6 + index % 3, generator.randint(1, 20)) for index in range(12)]
    hosts += [SlotHost({5: generator.randint(1, 9), 8: generator.randint(1, 9)}) for _ in range(3)]
    fleet = Fleet(*hosts)
    for _ in range(12):
        fleet.run(generator.uniform(0.1, 8.0))
        fleet.allocator = Allocator()
    fleet.run(30.0)
    assert {version for host in hosts for version in host.loads} == {HEAD_VERSION}
    assert not +fleet.waiting_counts
    assert not any(host.target.surplus_versions for host in hosts)
    assert not fleet.allocate().changed_addresses

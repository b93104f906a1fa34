"""The planner and `status` see the hosts of a replica as one holder."""

import pytest
from msgspec.structs import replace

from weightcast.config import DEFAULT_MODEL
from weightcast.fleet.demand import Demand
from weightcast.fleet.messages import HostReport
from weightcast.fleet.readiness import compute_readiness
from weightcast.fleet.replica_status import summarize_replicas
from weightcast.fleet.replicas import ReplicaPlanner
from weightcast.fleet.status import summarize_totals
from weightcast.format.partition import Partition
from weightcast.format.version_key import VersionKey
from weightcast.versions.state import HostState, ResidentVersion, VersionLoad, WorkerState

WAITING = Demand(VersionKey(DEFAULT_MODEL, 1))


def create_report(replica, index, pin_counts, count=2, suffix=""):
    address, version = f"{replica}{index}{suffix}", max(pin_counts)
    loads = tuple(VersionLoad(*item) for item in sorted(pin_counts.items()))
    state = HostState(
        current_version=version,
        is_admitting=True,
        max_resident_versions=3,
        versions=tuple(ResidentVersion(*item) for item in sorted(pin_counts.items())),
        workers=(WorkerState(f"{address}:2", capacity=64, serving_version=version, loads=loads),),
        partition=Partition(index, count),
        replica=replica,
    )
    return HostReport(f"{address}:1", "", state)


def create_planner(*reports):
    planner = ReplicaPlanner()
    for report in reports:
        planner.update_host(report, is_follower=True, adopts_plan=True)
    return planner


def test_hosts_of_a_replica_retain_the_same_version():
    reports = [create_report(name, i, {1: 5, 2: 5, 3: 0}) for name in "ab" for i in range(2)]
    planner = create_planner(*reports)
    assert sorted(planner.update_plans((), 0.0).changed_addresses) == [r.address for r in reports]
    plans = [planner.get_plan(report.address) for report in reports]
    assert (plans[0], plans[2]) == (plans[1], plans[3])
    assert {plans[0].slot_versions[0], plans[2].slot_versions[0]} == {1, 2}
    leader_addresses = [planner.get_leader_address(report.address) for report in reports]
    assert leader_addresses == ["a0:2", "a0:2", "b0:2", "b0:2"]


def test_version_that_one_host_lacks_is_reloaded():
    planner = create_planner(create_report("a", 0, {1: 0, 3: 0}), create_report("a", 1, {3: 0}))
    planner.update_plans([WAITING], 0.0)
    assert planner.get_plan("a0:1") == planner.get_plan("a1:1")
    assert planner.get_plan("a1:1").slot_versions == (1,)


def test_other_replica_reloads_the_version_of_one_that_lost_a_host_or_a_link():
    member = create_report("a", 1, {1: 5, 3: 0})
    unlinked_state = replace(member.state, workers=(WorkerState("a1:2"),))
    for remaining_members in ([], [replace(member, state=unlinked_state)]):
        others = [create_report("b", index, {3: 0}) for index in range(2)]
        planner = create_planner(create_report("a", 0, {1: 5, 3: 0}), member, *others)
        planner.update_plans([WAITING], 0.0)
        assert planner.get_plan("b1:1").slot_versions == ()
        planner.remove_host(member.address)
        for report in remaining_members:
            planner.update_host(report, is_follower=True, adopts_plan=True)
        assert {"b0:1", "b1:1"} <= set(planner.update_plans([WAITING], 0.0).changed_addresses)
        assert planner.get_plan("b1:1").slot_versions == (1,)


def test_standby_does_not_preempt_the_leader_that_members_are_linked_to():
    def create_client_report(index, suffix, *leader_addresses):
        report = create_report("a", index, {1: 0}, suffix=suffix)
        state = replace(
            report.state,
            workers=(),
            client_addresses=(f"a{index}{suffix}:2",),
            linked_leader_addresses=leader_addresses,
        )
        return replace(report, state=state)

    serving_reports = create_client_report(0, "y", "a0y:2"), create_client_report(1, "", "a0y:2")
    # A leader that continues after a pause reports its old links.
    for standby in (create_client_report(0, "x"), create_client_report(0, "x", "a0x:2")):
        planner = create_planner(standby, *serving_reports)
        planner.update_plans((), 0.0)
        assert planner.get_leader_address("a1:1") == "a0y:2"


def link_report(report, leader_address):
    return replace(report, state=replace(report.state, linked_leader_addresses=(leader_address,)))


def create_replica_with_standby():
    """Return the reports of the leader's host, the member's, and a standby leader's."""
    leader, member = (link_report(create_report("a", i, {1: 0, 2: 0}), "a0:2") for i in range(2))
    standby = create_report("a", 0, {1: 0, 2: 0}, suffix="x")
    state = replace(standby.state, workers=(WorkerState("a0x:2", refusal_code="not_ready"),))
    return leader, member, replace(standby, state=state)


@pytest.mark.parametrize("event", ["agent returns", "link ends", "timeout"])
def test_members_keep_their_link_to_a_leader_whose_agent_has_left(event):
    leader, member, standby = create_replica_with_standby()
    planner = create_planner(leader, member, standby)
    planner.update_plans((), now_seconds=100.0)
    planner.remove_host(leader.address)
    assert planner.update_plans((), now_seconds=200.0).next_round_seconds == 210.0
    assert planner.get_leader_address(member.address) == ""
    if event == "agent returns":
        planner.update_host(leader, is_follower=True, adopts_plan=True)
    elif event == "link ends":
        planner.update_host(create_report("a", 1, {2: 0}), is_follower=True, adopts_plan=False)
    result = planner.update_plans((), now_seconds=210.0 if event == "timeout" else 201.0)
    assert member.address in result.changed_addresses
    assert result.next_round_seconds == float("inf")
    expected_address = "a0:2" if event == "agent returns" else "a0x:2"
    assert planner.get_leader_address(member.address) == expected_address


def test_no_version_is_refused_while_a_standby_waits_to_take_over():
    _, member, standby = create_replica_with_standby()
    others = [create_report("b", index, {2: 1, 3: 0}) for index in range(2)]
    others = [replace(report, failed_reload_versions=(1,)) for report in others]
    planner = create_planner(member, replace(standby, failed_reload_versions=(1,)), *others)
    assert WAITING not in planner.update_plans([WAITING], now_seconds=0.0).placements
    assert planner.update_plans([WAITING], now_seconds=10.0).placements[WAITING].refusal


def test_origin_that_resumes_planning_sends_nothing_from_its_last_round():
    leader, member, _ = create_replica_with_standby()
    planner = create_planner(leader, member)
    planner.update_plans([WAITING], 0.0)
    planner.update_host(member, is_follower=True, adopts_plan=True)
    assert planner.get_leader_address(member.address) == ""
    assert planner.get_plan(member.address) == member.plan
    assert member.address in planner.update_plans([WAITING], 0.0).changed_addresses
    assert planner.get_leader_address(member.address) == "a0:2"
    assert planner.get_plan(member.address).slot_versions == (1,)


def test_standby_worker_on_the_leaders_host_gets_no_assignment():
    leader, member, standby = create_replica_with_standby()
    workers = leader.state.workers + standby.state.workers
    workers = tuple(replace(worker, max_loaded_versions=1) for worker in workers)
    planner = create_planner(replace(leader, state=replace(leader.state, workers=workers)), member)
    planner.update_plans([WAITING], 0.0)
    assert list(planner.get_plan(leader.address).worker_targets) == ["a0:2"]


def test_readiness_ignores_a_standby_leader_but_not_another_replicas_unlinked_leader():
    reports = create_replica_with_standby()
    assert compute_readiness(reports, 2).describe() == "1 of 1 workers admit it"
    unlinked = replace(reports[2], state=replace(reports[2].state, replica="b"))
    assert compute_readiness([*reports[:2], unlinked], 2).worker_count == 2


def test_status_names_each_misconfiguration():
    reports = [
        create_report("a", i, {1: 0}, 5, s) for i, s in ((0, ""), (1, ""), (1, "x"), (3, ""))
    ]
    reports[3] = replace(reports[3], state=replace(reports[3].state, workers=()))
    reports += [create_report("a", 2, {1: 0}, 4), create_report("", 0, {1: 0}, 1)]
    (status,) = summarize_replicas(reports)
    assert status.describe_errors() == (
        "no host has partitions [2, 4]; several hosts or workers have partitions [1]; "
        "no worker runs on partitions [3]; partition_count is not 5 on ['a2:1']"
    )


def test_standby_replaces_a_leader_that_its_members_cannot_reach():
    member = create_report("a", 1, {1: 0})
    leaders = (create_report("a", 0, {1: 0}, suffix=suffix) for suffix in "xy")
    planner, addresses = create_planner(member, *leaders), set()
    for now_seconds in range(30):
        planner.update_plans((), now_seconds=now_seconds)
        addresses.add(planner.get_leader_address(member.address))
    assert addresses == {"a0x:2", "a0y:2"}


def test_failover_ends_at_the_leader_that_every_member_reaches():
    members = [create_report("a", index, {1: 0}, 3) for index in (1, 2)]
    leaders = [create_report("a", 0, {1: 0}, 3, suffix) for suffix in "xyz"]
    planner, addresses = create_planner(*members, *leaders), []
    for now_seconds in range(60):
        result = planner.update_plans((), now_seconds=now_seconds)
        addresses.append(address := planner.get_leader_address("a1:1"))
        assert result.next_round_seconds == (
            now_seconds // 10 * 10 + 10 if now_seconds <= 20 else float("inf")
        )
        for member in members if address == "a0z:2" else members[:1]:
            planner.update_host(link_report(member, address), is_follower=True, adopts_plan=False)
    assert addresses == ["a0x:2"] * 10 + ["a0y:2"] * 10 + ["a0z:2"] * 40


@pytest.mark.parametrize(
    ("member_version", "standby_version", "expected_address"),
    [(5, 5, "a0x:2"), (5, 4, "a0:2"), (4, 5, "a0:2")],
)
def test_standby_replaces_a_leader_whose_host_is_too_far_behind(
    member_version, standby_version, expected_address
):
    leader = link_report(create_report("a", 0, {1: 0}), "a0:2")
    member = link_report(create_report("a", 1, {member_version: 0}), "a0:2")
    member = replace(member, state=replace(member.state, workers=leader.state.workers))
    standby = create_report("a", 0, {standby_version: 0}, suffix="x")
    planner = create_planner(leader, member, standby)
    for now_seconds, address in ((0, "a0:2"), (9, "a0:2"), (10, expected_address)):
        planner.update_plans((), now_seconds=now_seconds)
        assert planner.get_leader_address(member.address) == address


@pytest.mark.parametrize("cause", ["lagging standby", "no member process", "standby member"])
def test_leader_stays_if_a_failover_is_unsafe_or_useless(cause):
    leader, _, standby = create_replica_with_standby()
    member = create_report("a", 1, {2: 0})
    if cause != "standby member":
        leader = replace(leader, state=replace(leader.state, is_admitting=False))
    if cause == "lagging standby":
        standby = replace(standby, state=replace(standby.state, current_version=1))
    elif cause == "no member process":
        member = replace(member, state=replace(member.state, workers=()))
    planner = create_planner(leader, member, standby)
    for now_seconds in range(30):
        planner.update_plans((), now_seconds=now_seconds)
        assert planner.get_leader_address(member.address) == "a0:2"


def test_totals_omit_idle_standbys_only_while_their_replica_has_links():
    leader, member, standby = create_replica_with_standby()
    worker = WorkerState("a1x:2", refusal_code="not_ready", engine_error="no link")
    standby_member = create_report("a", 1, {2: 0}, suffix="x")
    standby_member = replace(standby_member, state=replace(standby_member.state, workers=(worker,)))
    for reports, expected in (
        ([leader, member, standby, standby_member], (0, 0)),
        ([leader, standby, standby_member], (2, 1)),
        ([standby, standby_member], (2, 1)),
    ):
        totals = summarize_totals(reports, 2)
        assert (totals.max_lag, totals.failing_worker_count) == expected


def test_publishes_do_not_delay_the_failover_from_a_leader_that_only_some_members_reach():
    planner = create_planner(create_report("a", 2, {1: 0}, 3))
    for now_seconds in range(12):  # The standby activates each version one second later.
        version = 2 + now_seconds // 2
        reports = [link_report(create_report("a", i, {version: 0}, 3), "a0:2") for i in range(2)]
        reports[0] = replace(reports[0], state=replace(reports[0].state, is_admitting=False))
        reports.append(create_report("a", 0, {version - 1 + now_seconds % 2: 0}, 3, "x"))
        for report in reports:
            planner.update_host(report, is_follower=True, adopts_plan=False)
        assert planner.update_plans((), now_seconds=now_seconds).next_round_seconds > now_seconds
        assert planner.get_leader_address("a2:1") == ("a0x:2" if now_seconds == 11 else "a0:2")


def test_restarted_origin_names_the_only_leader_without_the_head():
    planner = create_planner(*(create_report("a", index, {1: 0}) for index in range(2)))
    planner.record_head(2, 0.0)
    planner.update_plans((), 0.0)
    assert planner.get_leader_address("a1:1") == "a0:2"


def test_unlinked_leader_with_the_newest_version_is_named():
    leaders = create_report("a", 0, {1: 0}), create_report("a", 0, {2: 0}, suffix="x")
    planner = create_planner(create_report("a", 1, {2: 0}), *leaders)
    planner.update_plans((), 0.0)
    assert planner.get_leader_address("a1:1") == "a0x:2"


@pytest.mark.parametrize(("refusal_code", "expected"), [("not_ready", "a0x:2"), ("", "a0:2")])
def test_standby_replaces_a_leader_that_waits_for_a_members_floor(refusal_code, expected):
    leader = link_report(create_report("a", 0, {1: 0}), "a0:2")
    workers = (replace(leader.state.workers[0], refusal_code=refusal_code),)
    leader = replace(leader, state=replace(leader.state, workers=workers))
    member = link_report(create_report("a", 1, {2: 0}), "a0:2")
    planner = create_planner(leader, member, create_report("a", 0, {2: 0}, suffix="x"))
    for now_seconds, address in ((0, "a0:2"), (9, "a0:2"), (10, expected)):
        planner.update_plans((), now_seconds)
        assert planner.get_leader_address(member.address) == address

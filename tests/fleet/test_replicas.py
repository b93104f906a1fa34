"""The planner and `status` see the hosts of a replica as one holder."""

import pytest
from msgspec.structs import replace

from weightcast.fleet.messages import HostReport, RetentionPlan
from weightcast.fleet.readiness import compute_readiness
from weightcast.fleet.replica_status import summarize_replicas
from weightcast.fleet.replicas import ReplicaPlanner
from weightcast.fleet.status import summarize_totals
from weightcast.format.partition import Partition
from weightcast.versions.state import HostState, ResidentVersion, WorkerState


def create_report(replica, index, pin_counts, count=2, suffix=""):
    address, version = f"{replica}{index}{suffix}", max(pin_counts)
    state = HostState(
        current_version=version,
        is_admitting=True,
        max_resident_versions=3,
        versions=tuple(ResidentVersion(*item) for item in sorted(pin_counts.items())),
        workers=(WorkerState(f"{address}:2", serving_version=version, loaded_version=version),),
        partition=Partition(index, count),
        replica=replica,
    )
    return HostReport(f"{address}:1", "", state)


def create_planner(*reports):
    planner = ReplicaPlanner()
    for report in reports:
        planner.update_host(report, is_follower=True, adopts_plan=True)
    return planner


def acknowledge_plans(planner, *reports):
    for report in reports:
        report = replace(report, plan=planner.get_plan(report.address))
        planner.update_host(report, is_follower=True, adopts_plan=False)
    planner.update_plans(())


def test_hosts_of_a_replica_retain_the_same_version():
    reports = [create_report(name, i, {1: 5, 2: 5, 3: 0}) for name in "ab" for i in range(2)]
    planner = create_planner(*reports)
    assert sorted(planner.update_plans(()).changed_addresses) == [r.address for r in reports]
    retained = [planner.get_plan(report.address).retained_versions for report in reports]
    assert retained in ([(1,), (1,), (2,), (2,)], [(2,), (2,), (1,), (1,)])
    leader_addresses = [planner.get_leader_address(report.address) for report in reports]
    assert leader_addresses == ["a0:2", "a0:2", "b0:2", "b0:2"]


def test_version_is_released_only_after_every_host_of_its_retainer_has_acknowledged():
    reports = [create_report(name, i, {1: 5, 2: 5, 3: 0}) for name in "ab" for i in range(2)]
    planner = create_planner(*reports)
    planner.update_plans(())
    acknowledge_plans(planner, *reports[:3])
    assert planner.get_plan("a0:1").released_versions == ()
    acknowledge_plans(planner, reports[3])
    assert planner.get_plan("a0:1").released_versions == planner.get_plan("b0:1").retained_versions


def test_version_that_one_host_lacks_is_reloaded():
    planner = create_planner(create_report("a", 0, {1: 0, 3: 0}), create_report("a", 1, {3: 0}))
    planner.update_plans([1])
    expected = RetentionPlan(1, (1,), (), (1,), awaited_versions=(1,))
    assert planner.get_plan("a0:1") == planner.get_plan("a1:1") == expected


def test_other_replica_reloads_the_version_of_one_that_lost_a_host_or_a_link():
    member = create_report("a", 1, {1: 5, 3: 0})
    unlinked_state = replace(member.state, workers=(WorkerState("a1:2"),))
    for remaining_members in ([], [replace(member, state=unlinked_state)]):
        others = [create_report("b", index, {3: 0}) for index in range(2)]
        planner = create_planner(create_report("a", 0, {1: 5, 3: 0}), member, *others)
        planner.update_plans([1])
        assert planner.get_plan("b1:1").reload_versions == ()
        planner.remove_host(member.address)
        for report in remaining_members:
            planner.update_host(report, is_follower=True, adopts_plan=True)
        assert {"b0:1", "b1:1"} <= set(planner.update_plans([1]).changed_addresses)
        assert planner.get_plan("b1:1").reload_versions == (1,)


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
        planner.update_plans(())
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
    assert planner.update_plans((), now_seconds=200.0).next_planning_seconds == 210.0
    assert planner.get_leader_address(member.address) == ""
    if event == "agent returns":
        planner.update_host(leader, is_follower=True, adopts_plan=True)
    elif event == "link ends":
        planner.update_host(create_report("a", 1, {2: 0}), is_follower=True, adopts_plan=False)
    result = planner.update_plans((), now_seconds=210.0 if event == "timeout" else 201.0)
    assert member.address in result.changed_addresses
    assert result.next_planning_seconds == float("inf")
    expected_address = "a0:2" if event == "agent returns" else "a0x:2"
    assert planner.get_leader_address(member.address) == expected_address


def test_no_version_is_refused_while_a_standby_waits_to_take_over():
    _, member, standby = create_replica_with_standby()
    others = [create_report("b", index, {2: 1, 3: 0}) for index in range(2)]
    planner = create_planner(member, standby, *others)
    assert planner.update_plans([1], now_seconds=0.0).unplaceable_versions == {}
    assert list(planner.update_plans([1], now_seconds=10.0).unplaceable_versions) == [1]


def test_origin_that_resumes_planning_sends_nothing_from_its_last_round():
    leader, member, _ = create_replica_with_standby()
    planner = create_planner(leader, member)
    planner.update_plans([1])
    planner.update_host(member, is_follower=True, adopts_plan=True)
    assert planner.get_leader_address(member.address) == ""
    assert planner.get_plan(member.address) == member.plan
    assert member.address in planner.update_plans([1]).changed_addresses
    assert planner.get_leader_address(member.address) == "a0:2"
    assert planner.get_plan(member.address).retained_versions == (1,)


@pytest.mark.parametrize(("member_version", "expected_address"), [(2, ""), (1, "a0x:2")])
def test_standby_below_the_served_version_leads_only_after_a_restore(
    member_version, expected_address
):
    leader, member, standby = create_replica_with_standby()
    lagging_standby = replace(standby, state=replace(standby.state, current_version=1))
    planner = create_planner(leader, member, lagging_standby)
    planner.remove_host(leader.address)
    member = create_report("a", 1, {member_version: 0})
    for report, address in ((member, expected_address), (standby, "a0x:2")):
        planner.update_host(report, is_follower=True, adopts_plan=False)
        planner.update_plans(())
        assert planner.get_leader_address(member.address) == address


def test_standby_worker_on_the_leaders_host_gets_no_assignment():
    leader, member, standby = create_replica_with_standby()
    workers = leader.state.workers + standby.state.workers
    workers = tuple(replace(worker, is_single_version=True) for worker in workers)
    planner = create_planner(replace(leader, state=replace(leader.state, workers=workers)), member)
    planner.update_plans([1])
    assert list(planner.get_plan(leader.address).engine_assignments) == ["a0:2"]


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


def test_served_version_outlasts_a_members_restart_while_the_leader_is_down():
    leader, member, standby = create_replica_with_standby()
    lagging_standby = replace(standby, state=replace(standby.state, current_version=1))
    planner = create_planner(leader, member, lagging_standby)
    planner.remove_host(leader.address)
    starting_member = replace(
        member, state=HostState(partition=member.state.partition, replica="a")
    )
    for report in (starting_member, create_report("a", 1, {2: 0})):
        planner.update_host(report, is_follower=True, adopts_plan=False, head_version=2)
    planner.update_plans(())
    assert planner.get_leader_address(member.address) == ""


@pytest.mark.parametrize("event", ["every host leaves", "origin restarts", "origin lags"])
def test_lagging_standby_does_not_lead_a_replica_that_the_origin_has_no_record_of(event):
    leader, member, standby = create_replica_with_standby()
    lagging_standby = replace(standby, state=replace(standby.state, current_version=1))
    member = replace(member, state=replace(standby.state, partition=member.state.partition))
    planner = ReplicaPlanner()
    if event == "every host leaves":
        planner = create_planner(leader)
        planner.remove_host(leader.address)
    elif event == "origin lags":
        planner.update_host(member, is_follower=True, adopts_plan=True, head_version=1)
    planner.update_plans((), is_roster_complete=event != "origin lags")
    # The standby need not reach the later head.
    for report, head_version, address in ((lagging_standby, 2, ""), (standby, 3, "a0x:2")):
        for item in (member, report):
            planner.update_host(item, is_follower=True, adopts_plan=True, head_version=head_version)
        planner.update_plans(())
        assert planner.get_leader_address(member.address) == address


def test_lagging_standby_does_not_replace_a_leader_that_uses_replica_versions():
    leader, member, standby = (
        replace(item, state=replace(item.state, workers=(), client_addresses=(address,)))
        for item, address in zip(
            create_replica_with_standby(), ("a0:2", "a1:2", "a0x:2"), strict=True
        )
    )
    lagging_standby = replace(standby, state=replace(standby.state, current_version=1))
    member = replace(member, state=replace(member.state, linked_leader_addresses=()))
    planner = create_planner(leader, member, lagging_standby)
    planner.remove_host(leader.address)
    planner.update_plans(())
    assert planner.get_leader_address(member.address) == ""


@pytest.mark.parametrize(("held_version", "expected_versions"), [(1, [2, 3]), (3, [1, 2])])
def test_pending_takeover_delays_only_as_many_refusals_as_its_replica_has_slots(
    held_version, expected_versions
):
    member = link_report(create_report("a", 1, {held_version: 0, 5: 0}), "a0:2")
    others = [create_report("b", index, {4: 1, 5: 0}) for index in range(2)]
    standby = create_report("a", 0, {5: 0}, suffix="x")
    result = create_planner(member, standby, *others).update_plans([1, 2, 3])
    assert sorted(result.unplaceable_versions) == expected_versions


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
        assert result.next_planning_seconds == (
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


@pytest.mark.parametrize("event", ["hosts are cut off", "worker dies"])
def test_standby_needs_a_version_that_the_leader_may_have_admitted_after_its_last_report(event):
    leader, member = (link_report(create_report("a", i, {1: 0}), "a0:2") for i in range(2))
    standby = create_report("a", 0, {1: 0}, suffix="x")
    planner = create_planner(leader, member, standby)
    planner.update_plans(())
    if event == "hosts are cut off":
        planner.remove_host(leader.address)
        planner.remove_host(member.address)
        planner.update_plans(())
    else:
        state = replace(leader.state, current_version=2)
        for item in (state, replace(state, workers=(), linked_leader_addresses=())):
            planner.update_host(replace(leader, state=item), is_follower=True, adopts_plan=False)
    member = replace(member, state=replace(member.state, linked_leader_addresses=()))
    for version, expected_address in ((1, ""), (2, "a0x:2")):
        for report in (member, create_report("a", 0, {version: 0}, suffix="x")):
            planner.update_host(report, is_follower=True, adopts_plan=False, head_version=2)
        planner.update_plans(())
        assert planner.get_leader_address(member.address) == expected_address


def test_publishes_do_not_delay_the_failover_from_a_leader_that_only_some_members_reach():
    planner = create_planner(create_report("a", 2, {1: 0}, 3))
    for now_seconds in range(12):  # The standby activates each version one second later.
        version = 2 + now_seconds // 2
        reports = [link_report(create_report("a", i, {version: 0}, 3), "a0:2") for i in range(2)]
        reports[0] = replace(reports[0], state=replace(reports[0].state, is_admitting=False))
        reports.append(create_report("a", 0, {version - 1 + now_seconds % 2: 0}, 3, "x"))
        for report in reports:
            planner.update_host(report, is_follower=True, adopts_plan=False)
        assert planner.update_plans((), now_seconds=now_seconds).next_planning_seconds > now_seconds
        assert planner.get_leader_address("a2:1") == ("a0x:2" if now_seconds == 11 else "a0:2")


def test_unlinked_leader_is_withdrawn_once_the_origin_learns_of_a_newer_head():
    member = create_report("a", 1, {2: 0})
    leaders = create_report("a", 0, {1: 0}), create_report("a", 0, {2: 0}, suffix="x")
    planner = create_planner(member, *leaders)
    for head_version, expected_address in ((1, "a0:2"), (2, "a0x:2")):
        planner.update_host(member, is_follower=True, adopts_plan=False, head_version=head_version)
        planner.update_plans((), is_roster_complete=False)
        assert planner.get_leader_address(member.address) == expected_address


@pytest.mark.parametrize("has_reported_links", [True, False])
def test_standby_needs_a_version_that_is_first_reported_with_the_leaders_death(has_reported_links):
    leader, member = (create_report("a", index, {1: 0}) for index in range(2))
    reports = [link_report(r, "a0:2") if has_reported_links else r for r in (leader, member)]
    planner = create_planner(*reports, create_report("a", 0, {1: 0}, suffix="x"))
    planner.update_plans(())
    assert planner.get_leader_address(member.address) == "a0:2"
    # The second publish follows the worker's death, so the standby does not need version 3.
    for version, expected_address in ((1, ""), (2, "a0x:2")):
        state = replace(leader.state, current_version=version + 1, workers=())
        standby = create_report("a", 0, {version: 0}, suffix="x")
        for report in (replace(leader, state=state), member, standby):
            planner.update_host(
                report, is_follower=True, adopts_plan=False, head_version=version + 1
            )
        planner.update_plans(())
        assert planner.get_leader_address(member.address) == expected_address


def update_reports(planner, *reports, head_version):
    for report in reports:
        planner.update_host(report, is_follower=True, adopts_plan=False, head_version=head_version)
    planner.update_plans(())


def test_lagging_standby_does_not_lead_in_the_round_after_the_leader_has_left():
    leader, member, standby = create_replica_with_standby()
    standby_member = create_report("a", 1, {2: 0}, suffix="x")
    planner = create_planner(leader, member, standby, standby_member)
    for report in (member, leader):
        planner.remove_host(report.address, head_version=3)
    planner.update_plans(())
    assert planner.get_leader_address(standby_member.address) == ""


@pytest.mark.parametrize("has_standby_led", [False, True])
def test_last_linked_leader_is_named_again_without_the_head(has_standby_led):
    leader, member, _ = create_replica_with_standby()
    planner = ReplicaPlanner()  # A new record assumes that version 3 was served.
    update_reports(planner, leader, member, head_version=3)
    leader, member = (create_report("a", index, {1: 0, 2: 0}) for index in range(2))
    if has_standby_led:
        standby = create_report("a", 0, {3: 0}, suffix="x")
        update_reports(planner, leader, link_report(member, "a0x:2"), standby, head_version=3)
        assert planner.get_leader_address(member.address) == "a0x:2"
        planner.remove_host(standby.address, head_version=3)
    update_reports(planner, leader, member, head_version=3)
    assert planner.get_leader_address(member.address) == ("" if has_standby_led else "a0:2")

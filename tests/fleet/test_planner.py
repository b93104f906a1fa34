"""The planner and the hosts' eviction rule together, with every message delivered by the test."""

import random
from collections import Counter, deque

import pytest

from weightcast.fleet.eviction import select_cancelled_evictions, select_early_evictions
from weightcast.fleet.messages import HostReport, RetentionPlan
from weightcast.fleet.planner import RetentionPlanner
from weightcast.versions.state import HostState, ResidentVersion, WorkerState


class PlannedHost:
    def __init__(self, address, pin_counts, slot_count=3):
        self.address = address
        self.pin_counts = dict(pin_counts)
        self.slot_count = slot_count
        self.evicting_versions = set()
        self.failed_reload_versions = self.deferred_reload_versions = ()
        self.is_draining = False
        self.refusal_code = ""
        self.failed_version = 0
        self.error_version = 0  # If set, the engine has no version.
        self.engine_fingerprint = b""
        self.is_single_version = False
        self.is_follower = True
        self.plan = RetentionPlan()

    def get_state(self):
        return HostState(
            current_version=max(self.pin_counts),
            max_resident_versions=self.slot_count,
            versions=tuple(
                ResidentVersion(version, pin_count, version in self.evicting_versions)
                for version, pin_count in sorted(self.pin_counts.items())
            ),
            workers=(
                WorkerState(
                    self.address,
                    is_draining=self.is_draining,
                    refusal_code=self.refusal_code,
                    engine_fingerprint=self.engine_fingerprint,
                    loaded_version=0 if self.error_version else max(self.pin_counts),
                    error_version=self.error_version,
                    failed_version=self.failed_version,
                    is_single_version=self.is_single_version,
                ),
            ),
        )

    def build_report(self):
        return HostReport(
            self.address,
            "",
            self.get_state(),
            self.plan,
            self.failed_reload_versions,
            deferred_reload_versions=self.deferred_reload_versions,
        )


class Fleet:
    def __init__(self, *pin_counts, slot_count=3):
        self.hosts = [PlannedHost(f"h{i}:1", p, slot_count) for i, p in enumerate(pin_counts)]
        self.planner = RetentionPlanner()

    def plan(self, awaited_versions=(), **options):
        for host in self.hosts:
            self.planner.update_host(
                host.build_report(), is_follower=host.is_follower, adopts_plan=False
            )
        return self.planner.update_plans(awaited_versions, **options)

    def deliver(self, *hosts):
        for host in hosts or self.hosts:
            host.plan = self.planner.get_plan(host.address)

    def converge(self, awaited_versions=(), **options):
        for _ in range(10):
            result = self.plan(awaited_versions, **options)
            self.deliver()
            if not result.changed_addresses:
                return result
        raise AssertionError("the plan still changes after 10 rounds")

    def get_retained(self):
        return [host.plan.retained_versions for host in self.hosts]

    def count_retainers(self):
        return Counter(version for versions in self.get_retained() for version in versions)


def test_two_hosts_never_hand_the_same_version_to_each_other():
    fleet = Fleet({1: 5, 2: 5, 3: 0}, {1: 5, 2: 5, 3: 0})
    fleet.converge()
    evictions = [select_early_evictions(host.get_state(), host.plan) for host in fleet.hosts]
    assert sorted(evictions) == [[1], [2]]


def test_version_is_released_only_after_its_retainer_has_acknowledged():
    fleet = Fleet({1: 9, 2: 0}, {1: 1, 2: 5})
    retainer, other = fleet.hosts
    fleet.plan()
    fleet.deliver(other)
    fleet.plan()
    fleet.deliver(other)
    assert other.plan.released_versions == ()
    fleet.deliver(retainer)
    fleet.plan()
    fleet.deliver(other)
    assert (retainer.plan.retained_versions, other.plan.released_versions) == ((1,), (1,))


def test_host_that_started_to_evict_before_its_plan_arrived_is_replaced():
    fleet = Fleet({1: 9, 2: 0}, {1: 1, 2: 0})
    fleet.plan()
    fleet.hosts[0].evicting_versions.add(1)
    fleet.converge()
    assert fleet.get_retained() == [(), (1,)]


def test_blocked_eviction_of_an_idle_version_is_cancelled_for_a_request():
    fleet = Fleet({1: 0, 2: 0})
    (host,) = fleet.hosts
    host.evicting_versions = {1}
    for awaited_versions in ([], [1]):
        fleet.converge(awaited_versions)
        assert select_cancelled_evictions(host.get_state(), host.plan) == awaited_versions


def test_distinct_versions_outrank_second_copies():
    fleet = Fleet(*[{1: 1000, 4: 0}] * 3)
    fleet.converge()
    assert fleet.count_retainers() == {1: 3}
    for host in fleet.hosts:
        host.pin_counts |= {2: 1, 3: 1}
    fleet.converge()
    assert fleet.count_retainers() == {1: 1, 2: 1, 3: 1}


def test_retainers_follow_pins_and_a_large_fleet_keeps_two_copies():
    fleet = Fleet(*[{1: int(index == 0), 2: 10, 3: 30} for index in range(100)])
    fleet.converge()
    counts = fleet.count_retainers()
    assert counts[1] == 2
    assert counts.total() == 100
    assert 23 <= counts[2] <= 27


def test_idle_session_keeps_a_version_that_nothing_pins():
    fleet = Fleet({1: 0, 2: 8}, {1: 0, 2: 8})
    fleet.converge(session_counts={1: 1})
    assert fleet.count_retainers() == {1: 1, 2: 1}
    fleet.converge()
    assert fleet.count_retainers() == {2: 2}


def test_waiting_request_outranks_an_idle_session_only_when_no_other_slot_is_left():
    fleet = Fleet({1: 0, 9: 5}, {9: 5})
    sessions = {"session_counts": {1: 40}}
    fleet.converge([2], **sessions)
    assert fleet.get_retained() == [(1,), (2,)]
    assert not fleet.converge([2, 3], **sessions).unplaceable_versions
    assert fleet.get_retained() == [(3,), (2,)]


def test_idle_session_keeps_its_slot_while_the_previous_version_drains():
    fleet = Fleet({1: 0, 8: 5})
    fleet.converge(session_counts={1: 1})
    host = fleet.hosts[0]
    host.pin_counts[9] = 5
    fleet.converge(session_counts={1: 1})
    assert select_early_evictions(host.get_state(), host.plan) == []


def test_host_whose_engine_reloads_in_place_retains_nothing():
    fleet = Fleet({1: 0, 2: 5}, {2: 5})
    fleet.hosts[0].is_single_version = True
    fleet.converge([1])
    assert [host.plan.reload_versions for host in fleet.hosts] == [(), (1,)]
    fleet.hosts[1].is_single_version = True
    assert not fleet.converge([1]).unplaceable_versions
    assert fleet.get_retained() == [(), ()]
    assert [host.plan.list_engine_loads() for host in fleet.hosts] == [(1,), ()]


def test_version_that_an_in_place_engine_has_loaded_is_not_evicted_early():
    worker = WorkerState("worker:1", loaded_version=1, is_single_version=True)
    versions = (ResidentVersion(1), ResidentVersion(2), ResidentVersion(3))
    state = HostState(3, max_resident_versions=3, versions=versions, workers=(worker,))
    assert select_early_evictions(state, RetentionPlan()) == [2]


def test_exactly_one_host_reloads_a_version_that_has_no_holder():
    fleet = Fleet(*[{5: 10}] * 20)
    fleet.converge()
    result = fleet.converge([2])
    assert [host.plan.reload_versions for host in fleet.hosts].count((2,)) == 1
    assert not result.unplaceable_versions


def test_lost_or_draining_retainer_is_replaced():
    fleet = Fleet({1: 9, 5: 1}, {5: 1}, {5: 1})
    fleet.converge([1])
    fleet.planner.remove_host(fleet.hosts.pop(0).address)
    fleet.converge([1])
    (successor,) = (host for host in fleet.hosts if host.plan.retained_versions == (1,))
    successor.is_draining = True
    fleet.converge([1])
    assert (successor.plan.retained_versions, fleet.count_retainers()[1]) == ((), 1)


def test_version_of_a_silent_worker_is_reloaded_but_never_declared_unplaceable():
    fleet = Fleet({1: 9, 5: 1}, {5: 1})
    fleet.converge([1])
    fleet.hosts[0].refusal_code = "worker_lost"
    fleet.converge([1])
    assert [host.plan.reload_versions for host in fleet.hosts] == [(), (1,)]
    fleet.hosts[1].pin_counts[4] = 3
    assert not fleet.converge([1]).unplaceable_versions


@pytest.mark.parametrize(("pin_counts", "awaited"), [({}, [1]), ({1: 0}, [1]), ({1: 1}, [])])
def test_version_is_reloaded_on_a_host_whose_engine_has_not_failed(pin_counts, awaited):
    fleet = Fleet(pin_counts | {5: 0}, {5: 1})
    fleet.converge(awaited)
    fleet.hosts[0].error_version = 5
    fleet.converge(awaited)
    assert [host.plan.reload_versions for host in fleet.hosts] == [(), (1,)]


def test_version_that_an_engine_cannot_load_is_reloaded_on_another_host():
    fleet = Fleet({1: 0, 5: 0}, {5: 0})
    fleet.converge([1])
    fleet.hosts[0].failed_version = 1
    fleet.converge([1])
    assert fleet.get_retained() == [(1,), (1,)]
    fleet.hosts[0].failed_version = 0  # The report expires during a slow reload.
    fleet.converge([1])
    assert fleet.get_retained() == [(1,), (1,)]
    fleet.hosts[0].failed_version, fleet.hosts[1].pin_counts[1] = 1, 0
    for _ in range(2):  # The second report confirms the new copy.
        fleet.converge([1])
    assert fleet.get_retained() == [(), (1,)]
    fleet.hosts[0].failed_version, fleet.hosts[0].pin_counts = 0, {5: 0}
    fleet.converge()
    fleet.converge([1])  # The report has expired.
    assert fleet.get_retained() == [(), (1,)]


def test_last_copy_stays_while_its_engine_fails_on_it():
    fleet = Fleet({1: 0, 5: 1}, {5: 1})
    fleet.converge([1])
    fleet.hosts[0].failed_version, fleet.hosts[1].failed_reload_versions = 1, (1,)
    assert not fleet.converge([1]).unplaceable_versions
    assert fleet.hosts[0].plan.retained_versions == (1,)
    assert not fleet.hosts[0].plan.reload_versions


def test_evaluation_of_an_unloadable_version_keeps_no_slot_from_training():
    fleet = Fleet({1: 0, 5: 0})
    fleet.converge([1], evaluation_versions={1})
    fleet.hosts[0].failed_version = 1
    assert not fleet.converge([1, 2], evaluation_versions={1}).unplaceable_versions
    assert fleet.get_retained() == [(2,)]


def test_unloadable_version_without_demand_keeps_no_slot():
    fleet = Fleet({1: 0, 5: 0})
    fleet.converge([1])
    fleet.hosts[0].failed_version = 1
    assert not fleet.converge([2]).unplaceable_versions
    assert fleet.get_retained() == [(2,)]


def test_last_copy_of_a_failing_evaluation_stays_in_a_free_slot():
    fleet = Fleet({1: 0, 5: 0})
    fleet.converge([1], evaluation_versions={1})
    fleet.hosts[0].failed_version = 1
    assert not fleet.converge([1], evaluation_versions={1}).unplaceable_versions
    assert fleet.get_retained() == [(1,)]


@pytest.mark.parametrize("head_pin_count", [0, 3])
def test_failing_last_copy_stays_until_another_old_version_needs_its_slot(head_pin_count):
    fleet = Fleet({1: 0, 5: head_pin_count})
    fleet.converge([1])
    fleet.hosts[0].failed_version = 1
    for _ in range(2):  # Its requests waited in the worker, so no gateway has requested it yet.
        fleet.converge()
        assert fleet.get_retained() == [(1,)]


def test_no_request_is_handed_off_to_a_failed_engine():
    fleet = Fleet({1: 9, 5: 0}, {1: 1, 4: 1, 5: 0})
    fleet.converge()
    assert fleet.hosts[1].plan.released_versions == (1,)
    fleet.hosts[0].error_version = 5
    fleet.converge()
    assert not fleet.hosts[1].plan.released_versions


def test_failed_engine_keeps_a_version_for_which_no_other_host_has_a_slot():
    fleet = Fleet({1: 9, 5: 0}, {4: 1, 5: 0})
    fleet.converge()
    fleet.hosts[0].error_version, fleet.hosts[0].pin_counts[1] = 5, 0
    fleet.converge()  # Its requests are in transit.
    assert not fleet.converge([1]).unplaceable_versions
    assert fleet.get_retained() == [(1,), (4,)]


def test_head_that_no_engine_can_load_excludes_no_host():
    fleet = Fleet({5: 0}, {5: 0})
    for host in fleet.hosts:
        host.error_version = 5
    fleet.converge([1, 2])
    assert fleet.count_retainers() == {1: 1, 2: 1}


def test_pin_on_a_host_without_workers_takes_no_other_hosts_slot():
    fleet = Fleet({1: 0, 4: 0})
    state = HostState(4, versions=(ResidentVersion(1, 1), ResidentVersion(4)), local_client_count=1)
    fleet.planner.update_host(HostReport("own:1", "", state), is_follower=True, adopts_plan=True)
    assert not fleet.converge([2]).unplaceable_versions
    assert fleet.get_retained() == [(2,)]


def test_deferred_reloads_move_to_other_hosts_and_are_never_given_up():
    fleet = Fleet(*[{5: 0}] * 3)
    for _ in range(3):
        fleet.converge([2])
        (host,) = (host for host in fleet.hosts if host.plan.awaited_versions == (2,))
        assert not host.deferred_reload_versions
        host.deferred_reload_versions = (2,)
    assert not fleet.converge([2]).unplaceable_versions
    assert not fleet.converge([2], session_counts={1: 1, 3: 1, 4: 1}).unplaceable_versions


@pytest.mark.parametrize("has_idle_sessions", [False, True])
def test_every_host_tries_a_stalled_reload_before_any_repeats_it(has_idle_sessions):
    fleet = Fleet(*[{version: 0, 9: 0} for version in (3, 4, 5)])
    session_counts = dict.fromkeys((3, 4, 5) if has_idle_sessions else (), 1)
    addresses = []
    for _ in range(6):
        fleet.converge([2], session_counts=session_counts)
        for host in fleet.hosts:  # The previous host's report expires during this attempt.
            host.deferred_reload_versions = host.plan.reload_versions
            addresses += [host.address] * len(host.plan.reload_versions)
    assert addresses == [host.address for host in fleet.hosts] * 2


def create_mixed_fleet(fingerprints, *pin_counts):
    fleet = Fleet(*pin_counts)
    for host, fingerprint in zip(fleet.hosts, fingerprints, strict=True):
        host.engine_fingerprint = fingerprint
    return fleet


def test_version_is_released_only_to_a_host_with_the_same_engine():
    fleet = create_mixed_fleet([b"a", b"b", b"a", b"b"], *[{1: 5, 2: 5, 3: 0}] * 4)
    fleet.converge()
    for hosts in (fleet.hosts[::2], fleet.hosts[1::2]):
        evictions = [select_early_evictions(host.get_state(), host.plan) for host in hosts]
        assert sorted(evictions) == [[1], [2]]


def test_sessions_use_the_slots_of_every_engine():
    fleet = create_mixed_fleet([b"a", b"b", b"c"], *[{5: 1}] * 3)
    fleet.converge([3], session_counts={1: 1, 2: 1})
    assert fleet.count_retainers() == {1: 1, 2: 1, 3: 1}


def test_wait_for_a_slot_starts_again_when_a_retained_version_drains():
    fleet = Fleet({4: 1, 9: 0})
    assert fleet.converge([1, 2]).unplaceable_versions.keys() == {1, 2}
    fleet.hosts[0].pin_counts[4] = 0
    assert not fleet.plan([1, 2]).unplaceable_versions
    fleet.deliver()
    assert fleet.converge([1, 2]).unplaceable_versions.keys() == {2}


def test_failed_reload_is_reported_although_a_retained_version_drains():
    fleet = Fleet({4: 1, 9: 0}, slot_count=4)
    fleet.converge([2])
    fleet.hosts[0].failed_reload_versions = (2,)
    assert "failed to reload" in fleet.converge([2]).unplaceable_versions[2]
    fleet.hosts[0].pin_counts[4] = 0
    assert fleet.plan([2]).unplaceable_versions.keys() == {2}


def test_failed_reloads_move_to_other_hosts_and_then_give_up():
    fleet = Fleet(*[{5: 0}] * 6)
    for _ in range(3):
        assert not fleet.converge([2]).unplaceable_versions
        (host,) = (host for host in fleet.hosts if host.plan.retained_versions == (2,))
        assert not host.failed_reload_versions
        host.failed_reload_versions = (2,)
    assert "failed to reload" in fleet.converge([2]).unplaceable_versions[2]


@pytest.mark.parametrize("host_count", [1, 2, 3, 4])
@pytest.mark.parametrize("slot_count", [2, 3, 4])
def test_fleet_places_as_many_old_versions_as_it_has_spare_slots(host_count, slot_count):
    fleet = Fleet(*[{20: 3}] * host_count, slot_count=slot_count)
    result = fleet.converge(range(1, 11))
    assert 10 - len(result.unplaceable_versions) == host_count * (slot_count - 2)


def test_reload_is_given_up_when_pins_that_cannot_move_occupy_the_slot():
    fleet = Fleet({5: 3})
    fleet.converge([1])
    fleet.hosts[0].pin_counts[6] = 0  # Activated before the reload has started.
    assert fleet.converge([1]).unplaceable_versions.keys() == {1}
    assert fleet.get_retained() == [(5,)]


def test_restarted_planner_keeps_the_plan_while_its_roster_is_incomplete():
    fleet = Fleet({1: 0, 3: 5}, {2: 4, 3: 5}, {3: 5})
    fleet.converge([1])
    expected = fleet.get_retained()
    fleet.planner = RetentionPlanner()
    absent_host = fleet.hosts.pop(1)
    result = fleet.converge([2], is_roster_complete=False)  # The session is not copied yet.
    fleet.hosts.insert(1, absent_host)
    assert (fleet.get_retained(), result.unplaceable_versions) == (expected, {})
    fleet.converge([1])
    assert fleet.get_retained() == expected


def test_host_that_follows_another_origin_is_counted_but_not_changed():
    fleet = Fleet({1: 1, 2: 9}, {1: 9, 2: 1})
    fleet.hosts[0].is_follower = False
    fleet.hosts[0].plan = RetentionPlan(7, (1,))
    fleet.converge()
    assert fleet.get_retained() == [(1,), (2,)]


@pytest.mark.parametrize("seed", range(30))
def test_early_evictions_keep_a_holder_whatever_the_message_order(seed):
    """Plans and reports are delayed at random while the pins move, so retainers keep changing."""
    generator = random.Random(seed)
    fleet = Fleet(*[{1: 1, 2: 1, 3: 1}] * generator.randint(2, 6))
    reports = {host: deque() for host in fleet.hosts}
    plans = {host: deque() for host in fleet.hosts}
    fleet.plan()
    for step_index in range(3000):
        host, action = generator.choice(fleet.hosts), generator.randrange(5)
        if action == 0:
            host.pin_counts = {v: generator.choice([1, 1, 50]) for v in host.pin_counts}
            reports[host].append(host.build_report())
        elif action == 1 and reports[host]:
            report = reports[host].popleft()
            fleet.planner.update_host(report, is_follower=True, adopts_plan=False)
            fleet.planner.update_plans(())
        elif action == 2:
            plans[host].append(fleet.planner.get_plan(host.address))
        elif action == 3 and plans[host]:
            host.plan = plans[host].popleft()
        elif action == 4 and step_index > 500:
            host.evicting_versions.update(select_early_evictions(host.get_state(), host.plan))
        for version in (1, 2):
            assert any(version not in h.evicting_versions for h in fleet.hosts), f"{step_index=}"
    assert any(host.evicting_versions for host in fleet.hosts)

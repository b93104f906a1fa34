"""The planner's assignments to workers whose engines hold one version."""

from collections import Counter

import pytest
from msgspec.structs import replace

from weightcast.fleet.messages import HostReport, RetentionPlan
from weightcast.fleet.planner import RetentionPlanner
from weightcast.versions.state import HostState, ResidentVersion, WorkerState

HEAD_VERSION = 9
RELOAD_SECONDS = 2.0
TICK_SECONDS = 0.125


class Fleet:
    """One worker per host, which obeys at once. Handed-off requests go to the version's keepers."""

    def __init__(self, *loads: tuple[int, int], capacity=4096, deadline_seconds=1e3):
        """Each of `loads` is a worker's version and request count."""
        self.planners = [RetentionPlanner()]
        self.now_seconds = 0.0
        self.deadline_seconds = deadline_seconds
        self.workers = {
            f"w{index:03}:1": WorkerState(
                f"w{index:03}:1",
                active_count,
                capacity,
                serving_version=version,
                loaded_version=version,
                is_single_version=True,
                copies_weights=True,
                reload_seconds=RELOAD_SECONDS,
            )
            for index, (version, active_count) in enumerate(loads)
        }
        self.plans = dict.fromkeys(self.workers, RetentionPlan())
        self.resident_versions = {address: {HEAD_VERSION} for address in self.workers}
        self.dropped_versions: set[int] = set()  # The archive lacks them.
        self.failed_versions = dict.fromkeys(self.workers, ())
        self.host_versions = dict.fromkeys(self.workers, HEAD_VERSION)
        self.start_times: list[float] = []  # Of every load.
        self.max_loading_count = 0
        self._end_times: dict[str, float] = {}

    def plan(self, awaited_versions=(), **options):
        for planner_index, planner in enumerate(self.planners):
            followers = list(self.workers)[planner_index :: len(self.planners)]
            for address in self.workers:
                report = self._build_report(address)
                planner.update_host(report, is_follower=address in followers, adopts_plan=False)
            result = planner.update_plans(awaited_versions, now_seconds=self.now_seconds, **options)
        for index, address in enumerate(self.workers):
            self.plans[address] = self.planners[index % len(self.planners)].get_plan(address)
        return result

    def run(self, duration_seconds: float, awaited_versions=(), **options):
        for _ in range(round(duration_seconds / TICK_SECONDS)):
            result = self.plan(awaited_versions, **options)
            self.now_seconds += TICK_SECONDS
            for address in self.workers:
                self._advance_worker(address)
            self.max_loading_count = max(self.max_loading_count, len(self._end_times))
        return result

    def update_worker(self, address: str, **fields) -> None:
        self.workers[address] = replace(self.workers[address], **fields)

    def remove_worker(self, address: str) -> None:
        del self.workers[address]
        self.planners[0].remove_host(address)

    def list_keepers(self, version: int) -> list[str]:
        return [a for a in self.workers if self._get_assignment(a).kept_version == version]

    def count_versions(self) -> Counter[int]:
        return Counter(worker.loaded_version for worker in self.workers.values())

    def _get_assignment(self, address: str):
        return self.plans[address].engine_assignments[address]

    def _build_report(self, address: str) -> HostReport:
        worker = self.workers[address]
        if 0 < worker.loaded_version < HEAD_VERSION:
            count = int((self.deadline_seconds - self.now_seconds) / RELOAD_SECONDS)
            worker = replace(worker, remaining_reload_count=max(count, 1))
        versions = tuple(map(ResidentVersion, sorted(self.resident_versions[address])))
        state = HostState(
            self.host_versions[address], True, "", 3, versions=versions, workers=(worker,)
        )
        return HostReport(address, "", state, self.plans[address], self.failed_versions[address])

    def _advance_worker(self, address: str) -> None:
        worker, assignment = self.workers[address], self._get_assignment(address)
        if worker.loading_version:
            if self._end_times[address] <= self.now_seconds:
                del self._end_times[address]
                self.update_worker(
                    address, loading_version=0, loaded_version=worker.loading_version
                )
        elif assignment.action == "fetch" and assignment.version in self.dropped_versions:
            self.failed_versions[address] = (assignment.version,)
        elif assignment.action == "fetch":
            self.resident_versions[address].add(assignment.version)
        elif assignment.is_permit or assignment.action == "load":
            keepers = self.list_keepers(worker.loaded_version)
            for _ in range(worker.demand_count if keepers else 0):
                keeper = min((self.workers[a] for a in keepers), key=lambda w: w.active_count)
                self.update_worker(keeper.address, active_count=keeper.active_count + 1)
            version = assignment.kept_version or HEAD_VERSION
            self.update_worker(address, active_count=0, loaded_version=0, loading_version=version)
            self.update_worker(address, late_request_count=0)
            self._end_times[address] = self.now_seconds + RELOAD_SECONDS
            self.start_times.append(self.now_seconds)


@pytest.mark.parametrize("planner_count", [1, 2])
def test_rollout_pauses_an_eighth_of_the_fleet_and_ends_within_15_reloads(planner_count):
    fleet = Fleet(*[(8, 1)] * 64)
    fleet.planners = [RetentionPlanner() for _ in range(planner_count)]
    fleet.run(15 * RELOAD_SECONDS)
    assert fleet.count_versions() == {8: 2, HEAD_VERSION: 62}
    assert fleet.workers[fleet.list_keepers(8)[0]].active_count == 32
    assert 4 <= fleet.max_loading_count <= 8
    assert max(Counter(fleet.start_times).values()) <= planner_count


def test_near_deadline_outranks_the_limit_on_permits():
    fleet = Fleet(*[(8, 0)] * 64, deadline_seconds=9.0)
    fleet.run(10.0)
    assert fleet.count_versions() == {HEAD_VERSION: 64}
    assert fleet.max_loading_count <= 32


@pytest.mark.parametrize(
    ("active_count", "capacity", "expected_count"),
    [(0, 4096, 0), (2, 4096, 1), (10, 4096, 5), (200, 4096, 8), (10, 17, 10), (15, 16, 15)],
)
def test_keepers_are_as_few_as_the_requests_fit_on(active_count, capacity, expected_count):
    fleet = Fleet(*[(8, active_count)] * 16, capacity=capacity)
    fleet.run(60.0)
    assert fleet.count_versions()[8] == len(fleet.list_keepers(8)) == expected_count
    assert max(worker.active_count for worker in fleet.workers.values()) <= capacity


def test_every_worker_tries_a_failed_reload_before_any_repeats_it():
    fleet, addresses = Fleet(*[(HEAD_VERSION, 0)] * 4), []
    for _ in range(4):
        fleet.plan([2])
        addresses += fleet.list_keepers(2)
        fleet.failed_versions = dict.fromkeys(fleet.workers, ()) | {addresses[-1]: (2,)}
    assert addresses == list(fleet.workers)


@pytest.mark.parametrize(("refusal_code", "expected_count"), [("", 0), ("version_lag_exceeded", 4)])
def test_workers_that_have_just_loaded_serve_until_their_near_deadline(
    refusal_code, expected_count
):
    fleet = Fleet(*[(5, 0)] * 4, deadline_seconds=RELOAD_SECONDS)
    for address in fleet.workers:
        fleet.update_worker(address, loaded_version=0, loading_version=7)
    for version in (7, 8, HEAD_VERSION):
        fleet.host_versions = dict.fromkeys(fleet.workers, version)
        fleet.plan()
    for address in fleet.workers:
        fleet.update_worker(address, loaded_version=7, loading_version=0, refusal_code=refusal_code)
    fleet.run(RELOAD_SECONDS / 2)
    assert len(fleet.start_times) == expected_count


def test_busiest_worker_keeps_its_requests():
    fleet = Fleet((8, 1), (8, 20), (8, 2))
    fleet.plan()
    assert fleet.list_keepers(8) == ["w001:1"]


def test_surplus_keeper_moves_on_only_once_it_is_less_busy_than_average():
    fleet = Fleet((8, 30), (8, 30), *[(HEAD_VERSION, 10)] * 6)
    fleet.run(1.0)
    for active_count, expected_count in ((15, 2), (8, 1), (0, 0)):
        for address in fleet.list_keepers(8):
            fleet.update_worker(address, active_count=active_count)
        fleet.run(5.0)
        assert fleet.count_versions()[8] == expected_count


def test_keeper_stays_while_its_requests_are_in_transit():
    fleet = Fleet((8, 1), (HEAD_VERSION, 0))
    fleet.plan()
    fleet.now_seconds += 100.0  # No report changes, so no round runs.
    fleet.update_worker("w000:1", active_count=0)
    fleet.run(0.75)
    assert fleet.list_keepers(8) == ["w000:1"]


def test_idle_sessions_keep_their_versions_and_a_lost_keeper_is_replaced():
    fleet, session_counts = Fleet(*[(3, 0), (8, 0)] * 3), {3: 5000, 8: 1}
    fleet.run(14.0, session_counts=session_counts)
    assert fleet.count_versions() == {3: 1, 8: 1, HEAD_VERSION: 4}
    fleet.remove_worker(*fleet.list_keepers(3))
    fleet.resident_versions["w005:1"].add(3)
    fleet.run(5.0, session_counts=session_counts)
    assert (fleet.list_keepers(3), len(fleet.start_times)) == (["w005:1"], 5)


def test_waiting_request_displaces_an_idle_session_but_not_the_newest_version():
    fleet, session_counts = Fleet((5, 1), (6, 0), (HEAD_VERSION, 3)), {4: 1, 6: 1}
    fleet.run(5.0, session_counts=session_counts)
    assert fleet.count_versions() == {5: 1, 6: 1, HEAD_VERSION: 1}
    result = fleet.run(10.0, [3, 4], session_counts=session_counts)
    assert (fleet.count_versions(), len(fleet.start_times)) == ({3: 1, 5: 1, HEAD_VERSION: 1}, 1)
    assert not result.unplaceable_versions  # Version 4 waits for a keeper to finish.


def test_new_planner_keeps_the_keepers_until_its_roster_is_complete():
    fleet = Fleet((8, 0), (8, 0), (8, 0))
    fleet.run(10.0, session_counts={8: 1})
    keepers, fleet.planners = fleet.list_keepers(8), [RetentionPlanner()]
    fleet.run(10.0, [2], is_roster_complete=False)
    assert (fleet.list_keepers(8), fleet.list_keepers(2)) == (keepers, [])


def test_refusal_names_the_cause():
    assert "only worker" in Fleet((8, 1)).run(5.0, [8]).unplaceable_versions[8]
    fleet = Fleet(*[(HEAD_VERSION, 1)] * 5)
    fleet.dropped_versions.add(2)
    assert "archive" in fleet.run(5.0, [2]).unplaceable_versions[2]
    assert (sum(map(len, fleet.failed_versions.values())), fleet.start_times) == (3, [])


def test_overloaded_keeper_gets_a_second():
    fleet = Fleet((8, 16), *[(HEAD_VERSION, 1)] * 4, capacity=16)
    fleet.run(20.0)
    assert (fleet.count_versions()[8], len(fleet.start_times)) == (2, 1)


def test_idle_sessions_get_only_the_workers_that_no_request_needs():
    fleet = Fleet(*[(version, 0) for version in range(1, 7)], *[(HEAD_VERSION, 80)] * 2)
    session_counts = dict.fromkeys(range(1, 7), 1)
    fleet.update_worker("w000:1", active_count=1)
    fleet.run(1.0, session_counts=session_counts)
    fleet.update_worker("w000:1", active_count=0)
    fleet.run(15.0, session_counts=session_counts)
    assert fleet.count_versions() == {1: 1, 4: 1, 5: 1, 6: 1, HEAD_VERSION: 4}
    assert len(fleet.start_times) == 2


def test_one_other_host_retains_the_files_of_each_kept_version():
    fleet = Fleet((7, 1), (8, 1), (HEAD_VERSION, 1), (HEAD_VERSION, 1))
    for versions in fleet.resident_versions.values():
        versions |= {7, 8}
    fleet.run(1.0)
    assert [plan.standby_versions for plan in fleet.plans.values()] == [(8,), (7,), (), ()]


def test_worker_drains_if_no_other_can_keep_its_version():
    fleet = Fleet((7, 1), (8, 1))
    fleet.plan()
    assert [plan.engine_assignments[a].action for a, plan in fleet.plans.items()] == [
        "keep",
        "drain",
    ]


@pytest.mark.parametrize(("session_counts", "expected_count"), [({}, 0), ({8: 1}, 1)])
def test_late_requests_hold_no_keeper_even_at_capacity(session_counts, expected_count):
    fleet = Fleet(*[(8, 32)] * 3, (HEAD_VERSION, 0), (HEAD_VERSION, 0), capacity=40)
    fleet.run(RELOAD_SECONDS)
    keepers = fleet.list_keepers(8)
    assert len(keepers) == 3
    for address in keepers:
        fleet.update_worker(address, active_count=40, late_request_count=40)
    fleet.run(3 * RELOAD_SECONDS, session_counts=session_counts)
    assert fleet.count_versions()[HEAD_VERSION] == 5 - expected_count


@pytest.mark.parametrize(
    ("host_version", "fields"),
    [
        (0, {"serving_version": 0}),
        (HEAD_VERSION - 4, {}),
        (HEAD_VERSION, {"engine_error": "out of memory"}),
    ],
)
def test_broken_worker_is_not_the_only_one_that_keeps_nothing(host_version, fields):
    fleet = Fleet((1, 0), (2, 0), (3, 0))
    fleet.host_versions["w002:1"] = host_version
    fleet.update_worker("w002:1", loaded_version=0, refusal_code="not_ready", **fields)
    fleet.run(10.0, session_counts={1: 1, 2: 1})
    assert HEAD_VERSION in (fleet.workers[a].loaded_version for a in ("w000:1", "w001:1"))


def test_evaluations_leave_a_worker_that_admits_during_a_rollout():
    fleet, versions = Fleet((1, 0), (2, 0), (HEAD_VERSION - 1, 0)), [1, 2]
    for _ in range(round(20.0 / TICK_SECONDS)):
        for address, worker in fleet.workers.items():
            is_admitting = worker.loaded_version >= HEAD_VERSION - 1
            fleet.update_worker(address, refusal_code="" if is_admitting else "not_ready")
        assert not all(worker.refusal_code for worker in fleet.workers.values())
        fleet.run(TICK_SECONDS, versions, evaluation_versions=versions)
    assert fleet.count_versions() == {1: 1, 2: 1, HEAD_VERSION: 1}


def test_requests_of_each_engine_get_a_keeper_and_a_lost_one_is_replaced_in_kind():
    fleet = Fleet(*[(8, 1)] * 2, *[(HEAD_VERSION, 0)] * 3)
    for address, fingerprint in zip(fleet.workers, (b"a", b"b", b"a", b"a", b"b"), strict=True):
        fleet.update_worker(address, engine_fingerprint=fingerprint)
    fleet.run(5.0)
    assert fleet.list_keepers(8) == ["w000:1", "w001:1"]
    fleet.remove_worker("w001:1")
    fleet.run(5.0, [8], awaited_engines=[(8, b"b")])
    assert fleet.list_keepers(8) == ["w000:1", "w004:1"]


def test_idle_sessions_lose_their_keeper_in_time_for_p4_and_keep_a_standby_copy():
    fleet, session_counts = Fleet((8, 0), (HEAD_VERSION, 0), (HEAD_VERSION, 0)), {8: 1}
    fleet.resident_versions["w002:1"].add(8)
    fleet.run(15.0, session_counts=session_counts)
    fleet.run(1.0, [8], session_counts=session_counts)  # A turn.
    fleet.run(15.0, session_counts=session_counts)
    assert (fleet.list_keepers(8), fleet.start_times) == (["w000:1"], [])
    fleet.run(15.0, session_counts=session_counts)
    assert fleet.count_versions() == {HEAD_VERSION: 3}
    assert fleet.plans["w002:1"].standby_versions == (8,)
    fleet.run(RELOAD_SECONDS + 1, [8], session_counts=session_counts)
    assert fleet.workers["w002:1"].loaded_version == 8


@pytest.mark.parametrize("fields", [{"max_resident_versions": 2}, {"local_client_count": 1}])
def test_idle_sessions_keep_their_keeper_if_workers_share_two_slots(fields):
    class SharedHostFleet(Fleet):
        def _build_report(self, address):
            report = super()._build_report(address)
            other = replace(self.workers["w001:1"], address=f"{address}0")
            workers = (*report.state.workers, other)
            state = replace(report.state, workers=workers, **fields)
            return replace(report, state=state)

    fleet = SharedHostFleet((8, 0), (HEAD_VERSION, 0))
    fleet.run(60.0, session_counts={8: 1})
    assert fleet.list_keepers(8) == (["w000:1"] if "max_resident_versions" in fields else [])


@pytest.mark.parametrize(
    ("reload_seconds", "expected_seconds"), [(2, 20), (17, 11), (30, 1), (35, 1), (60, 20)]
)
def test_idle_keeper_time_starts_at_the_publish_and_leaves_time_for_the_load(
    reload_seconds, expected_seconds
):
    fleet, session_counts = Fleet(*[(8, 0)] * 3), {8: 1}
    for address in fleet.workers:
        fleet.update_worker(address, reload_seconds=reload_seconds)
    fleet.host_versions = dict.fromkeys(fleet.workers, 8)
    fleet.plan(session_counts=session_counts)
    fleet.now_seconds += 100  # No report changes, so no planning round runs.
    fleet.host_versions = dict.fromkeys(fleet.workers, HEAD_VERSION)
    fleet.run(expected_seconds - 0.5, session_counts=session_counts)
    assert len(fleet.list_keepers(8)) == 1
    fleet.run(1.5, session_counts=session_counts)
    for address in fleet.workers:
        fleet.update_worker(address, reload_seconds=RELOAD_SECONDS)
    fleet.run(5.0, session_counts=session_counts)
    assert fleet.list_keepers(8) == []


@pytest.mark.parametrize(
    ("publish_times", "expected_count"), [((0, 1, 2), 0), ((0, 3, 6), 2), ((0, 1), 2)]
)
def test_permit_is_withheld_only_if_publishes_outpace_reloads(publish_times, expected_count):
    fleet = Fleet(*[(6, 0)] * 2, deadline_seconds=RELOAD_SECONDS)
    for address in fleet.workers:
        fleet.update_worker(address, loaded_version=0, loading_version=7)
    for version, seconds in enumerate(publish_times, start=HEAD_VERSION + 1 - len(publish_times)):
        fleet.host_versions, fleet.now_seconds = dict.fromkeys(fleet.workers, version), seconds
        fleet.plan()
    for address in fleet.workers:
        fleet.update_worker(address, loaded_version=7, loading_version=0)
    fleet.run(RELOAD_SECONDS / 2)
    assert len(fleet.start_times) == expected_count

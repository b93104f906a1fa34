import random

import pytest

from weightcast.fleet.messages import ChangeCursor, HostReport, RosterSummary
from weightcast.fleet.origin_selection import select_origin
from weightcast.fleet.roster import MAX_REMOVED_COUNT, Roster
from weightcast.fleet.routing_table import merge_changes, split_report
from weightcast.fleet.timing import compute_heartbeat_interval
from weightcast.versions.state import HostState, VersionLoad, WorkerCounters, WorkerState


def create_report(index, version=1):
    return HostReport(f"h{index}:1", "", HostState(current_version=version))


def create_roster(host_count):
    roster = Roster()
    for index in range(host_count):
        roster.record_report(create_report(index), now_seconds=0)
    return roster


def read_changes(roster, cursor):
    roster.routes.seal_batch()
    cursor, snapshot, batches = roster.routes.read_changes(cursor)
    return cursor, bool(snapshot), merge_changes(snapshot, batches)


def create_busy_report(index, version, request_count, step_count):
    load = VersionLoad(version, request_count, 100 * request_count)
    worker = WorkerState("w:1", request_count, loads=(load,), counters=WorkerCounters(step_count))
    return HostReport(f"h{index}:1", "", HostState(version, workers=(worker,)))


def test_reader_gets_only_the_changes_after_its_cursor():
    roster = create_roster(5)
    cursor, is_snapshot, changes = read_changes(roster, ChangeCursor())
    assert is_snapshot and len(changes.routes) == 5
    assert not roster.record_report(create_report(0), now_seconds=1)
    roster.record_report(create_report(1, version=2), now_seconds=1)
    roster.remove_host("h2:1")
    cursor, is_snapshot, changes = read_changes(roster, cursor)
    assert not is_snapshot and changes.routes == {"h1:1": create_report(1, 2), "h2:1": None}
    assert roster.routes.is_current(cursor) and not roster.routes.has_pending_changes()


def test_counters_change_no_route_and_a_batch_is_encoded_once():
    roster = Roster()
    roster.record_report(create_busy_report(0, 1, request_count=3, step_count=1), 0)
    cursor = read_changes(roster, ChangeCursor())[0]
    assert roster.record_report(create_busy_report(0, 1, request_count=3, step_count=2), 0)
    assert not roster.routes.has_pending_changes()
    roster.record_report(create_busy_report(0, 1, request_count=4, step_count=3), 0)
    changes = read_changes(roster, cursor)[2]
    assert (changes.routes, changes.loads) == ({}, {"h0:1": ((4, 400),)})
    first, second = (roster.routes.read_changes(cursor)[2][0] for _ in range(2))
    assert first is second


def test_reader_of_another_roster_or_of_forgotten_removals_gets_a_snapshot():
    roster = create_roster(2 * MAX_REMOVED_COUNT)
    cursor = read_changes(roster, ChangeCursor())[0]
    _, is_snapshot, changes = read_changes(create_roster(1), cursor)
    assert (is_snapshot, changes.routes) == (True, {"h0:1": create_report(0)})
    for index in range(1, 2 * MAX_REMOVED_COUNT):
        roster.remove_host(f"h{index}:1")
        roster.routes.seal_batch()
    _, is_snapshot, changes = read_changes(roster, cursor)
    assert is_snapshot and len(changes.routes) == 1 + MAX_REMOVED_COUNT
    assert list(filter(None, changes.routes.values())) == [create_report(0)]


def test_readers_at_any_pace_get_the_routes_and_loads_of_the_roster():
    generator, roster = random.Random(1), Roster()
    readers = {share: (ChangeCursor(), {}, {}) for share in (0.5, 0.05, 0.002, 0.0005)}
    snapshot_count = 0
    for step_count in range(10_000):
        index, version, request_count = (generator.randrange(count) for count in (30, 2, 3))
        roster.record_report(create_busy_report(index, version, request_count, step_count), 0)
        if generator.random() < 0.2:
            roster.remove_host(generator.choice(list(roster.reports)))
        for share, (cursor, routes, loads) in readers.items():
            if generator.random() < share:
                cursor, is_snapshot, changes = read_changes(roster, cursor)
                snapshot_count += is_snapshot
                routes, loads = routes | changes.routes, loads | changes.loads
                readers[share] = cursor, routes, loads
                assert {a: (route, loads[a]) for a, route in routes.items() if route} == {
                    address: split_report(report) for address, report in roster.reports.items()
                }
    assert snapshot_count > len(readers)


def test_only_hosts_that_missed_several_heartbeats_are_silent():
    roster = create_roster(3)
    roster.record_report(create_report(0), now_seconds=2)
    assert roster.find_silent_hosts(2.5) == []
    assert roster.find_silent_hosts(4) == ["h1:1", "h2:1"]


def test_remaining_hosts_of_a_reduced_fleet_keep_their_long_interval():
    roster = create_roster(10_000)
    assert roster.find_silent_hosts(0) == []
    for index in range(1, 10_000):
        roster.remove_host(f"h{index}:1")
    assert roster.find_silent_hosts(compute_heartbeat_interval(10_000)) == []


@pytest.mark.parametrize(
    ("summaries", "expected_index"),
    [
        ([(100, True), (100, True)], 0),
        ([None, (100, True)], 1),
        ([(100, False), (100, True)], 1),
        ([(10, True), (100, True)], 1),
        ([(0, False), (1, False)], 0),
        ([None, None], None),
    ],
)
def test_first_origin_with_a_complete_roster_is_selected(summaries, expected_index):
    assert select_origin([item and RosterSummary(*item) for item in summaries]) == expected_index

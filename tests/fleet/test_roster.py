import itertools

import pytest

from weightcast.errors import LimitExceededError, ProtocolError
from weightcast.fleet.messages import ChangeCursor, HostReport, RosterSummary
from weightcast.fleet.origin_selection import select_origin
from weightcast.fleet.roster import MAX_REMOVED_COUNT, Roster
from weightcast.fleet.timing import compute_heartbeat_interval
from weightcast.sessions.messages import SessionRecord
from weightcast.sessions.store import SessionStore
from weightcast.versions.state import HostState


def create_report(index, version=1):
    return HostReport(f"h{index}:1", "", HostState(current_version=version))


def create_roster(host_count):
    roster = Roster()
    for index in range(host_count):
        roster.record_report(create_report(index), now_seconds=0)
    return roster


def test_reader_gets_only_the_changes_after_its_cursor():
    roster = create_roster(5)
    cursor = roster.cursor
    assert not roster.record_report(create_report(0), now_seconds=1)
    roster.record_report(create_report(1, version=2), now_seconds=1)
    roster.remove_host("h2:1")
    assert roster.read_changes(cursor) == (False, [create_report(1, version=2)], ["h2:1"])
    assert roster.read_changes(roster.cursor) == (False, [], [])


def test_reader_of_another_roster_or_of_forgotten_removals_gets_a_snapshot():
    roster = create_roster(MAX_REMOVED_COUNT + 2)
    cursor = roster.cursor
    assert create_roster(1).read_changes(cursor) == (True, [create_report(0)], [])
    for index in range(MAX_REMOVED_COUNT + 1):
        roster.remove_host(f"h{index}:1")
    assert roster.read_changes(cursor)[:2] == (True, [create_report(MAX_REMOVED_COUNT + 1)])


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


@pytest.mark.parametrize("versions", sorted(set(itertools.permutations([7, 7, 0]))))
def test_session_deletion_wins_in_any_order(versions):
    store = SessionStore()
    for version in versions:
        store.merge_record(SessionRecord("a", version, "", 0), now_seconds=0)
    assert (store.get_record("a", 0).version, store.open_counts) == (0, {})


def test_session_expires_by_its_age_at_creation_and_frees_its_entry():
    store = SessionStore(max_session_count=1)
    store.merge_record(SessionRecord("a", 7, "digest", age_seconds=50), now_seconds=1000)
    with pytest.raises(LimitExceededError):
        store.merge_record(SessionRecord("b", 7, "", 0), now_seconds=1000)
    store.expire_sessions(max_age_seconds=60, now_seconds=1009)
    assert store.get_record("a", 1009) == SessionRecord("a", 7, "digest", 59)
    store.expire_sessions(max_age_seconds=60, now_seconds=1010)
    assert (store.get_record("a", 1010), store.open_counts) == (None, {})
    store.merge_record(SessionRecord("b", 7, "", 0), now_seconds=1010)


def test_follower_gets_every_live_change_while_the_change_log_is_trimmed():
    store, follower, cursor = SessionStore(), SessionStore(), ChangeCursor()
    for now_seconds in range(300):
        for index in range(100):
            store.merge_record(SessionRecord(f"{now_seconds}-{index}", 7, "", 0), now_seconds)
        store.merge_record(SessionRecord(f"{now_seconds - 3}-0", 0, "", 3), now_seconds)
        store.expire_sessions(20, now_seconds)
        changes = store.read_changes(cursor, now_seconds)
        cursor = changes.cursor
        for record in changes.records:
            follower.merge_record(record, now_seconds)
        follower.expire_sessions(20, now_seconds)
        assert follower.open_counts == store.open_counts
    assert not store.read_changes(ChangeCursor(), 300).has_more  # 30,300 changes fit in one page.


@pytest.mark.parametrize(
    "fields", [("a" * 500, 1, "", 0), ("a", -1, "", 0), ("a", 1, "", float("nan"))]
)
def test_invalid_session_record_is_refused(fields):
    with pytest.raises(ProtocolError):
        SessionStore().merge_record(SessionRecord(*fields), now_seconds=0)

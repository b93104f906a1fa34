"""The rules by which an origin joins a generation of the archive. No I/O."""

import pytest
from msgspec.structs import replace

from weightcast.archive.objects.heartbeats import Heartbeat, ProcessState
from weightcast.archive.objects.log import EMPTY_LOG_TAIL, LogRecord, PredecessorState
from weightcast.errors import ConfigurationError, PublisherFencedError
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import LeaseRecord
from weightcast.origin.content.objects.ownership import (
    QUIET_POLL_COUNT,
    Adopt,
    ArchiveView,
    HeartbeatWatch,
    Inherit,
    Ownership,
    OwnerState,
    WriteClaim,
    find_stopped_state,
)
from weightcast.origin.messages import Membership

SETTINGS = ClusterSettings("cluster", 60.0, 900.0, archive_url="s3://bucket/run")
RUNNING, STOPPED, IDLE = ProcessState


def create_peers(incarnations, holder_count=0, record=None, *, is_active=False):
    """The first `holder_count` of them have joined the generation of `record`."""
    peers = {i: Membership(name, None, None, None, ()) for i, name in enumerate(incarnations)}
    for index in range(holder_count):
        peers[index] = replace(
            peers[index],
            generation_id=record.generation_id,
            active_claim_record=record if is_active else None,
        )
    return peers


def create_view(record, states=(), registered_number=None):
    heartbeats = frozenset(
        Heartbeat(index, f"old{index}", record.generation_id, 3, state)
        for index, state in enumerate(states)
    )
    return ArchiveView(record, record if record.claim else None, registered_number, heartbeats)


def plan_join(ownership, view, peers):
    return ownership.plan_join(view, peers, has_found_active_quorum=False)


def plan_claim(view, incarnations="def", settings=SETTINGS, **options):
    peers = create_peers(incarnations, record=view.tail, **options)
    action = plan_join(Ownership(settings, incarnations[0]), view, peers)
    assert isinstance(action, WriteClaim)
    return action


FIRST = replace(plan_claim(create_view(EMPTY_LOG_TAIL, (), 1), "abc").record, head_version=7)


def create_owner():
    ownership = Ownership(SETTINGS, "a")
    ownership.join_generation(FIRST)
    return ownership


def test_claim_lists_every_origin_and_each_adopts_it():
    view = create_view(FIRST)
    assert plan_join(Ownership(SETTINGS, "d"), view, create_peers("de")) is None
    assert plan_join(Ownership(SETTINGS, "d"), view, create_peers("dee")) is None
    record = plan_claim(view).record
    assert (record.number, record.head_version, record.claim.members) == (2, 7, tuple("def"))
    for incarnation in "def":
        assert plan_join(Ownership(SETTINGS, incarnation), create_view(record), {}) == Adopt(record)


def test_origin_of_another_cluster_is_no_member():
    peers = create_peers("def")
    peers[2] = replace(peers[2], cluster_id="other")
    assert plan_join(Ownership(SETTINGS, "d"), create_view(FIRST), peers) is None


def test_restarted_origin_inherits_from_an_active_quorum_with_its_assumed_hosts():
    peers, ownership = create_peers("abd", 2, FIRST, is_active=True), Ownership(SETTINGS, "d")
    records = (LeaseRecord("", 0, 1, 60.0),)
    peers[1] = replace(peers[1], assumed_records=records)
    assert plan_join(ownership, create_view(FIRST), peers) == Inherit(FIRST, records)
    assert plan_claim(create_view(FIRST), "dae", holder_count=1, is_active=True).needs_watch


def test_owner_is_superseded_by_any_claim_that_omits_it_and_then_claims_nothing():
    ownership, record = create_owner(), plan_claim(create_view(FIRST)).record
    assert ownership.observe_record(record) is None
    assert ownership.state is OwnerState.SUPERSEDED
    assert plan_join(ownership, create_view(record), {}) is None
    with pytest.raises(ConfigurationError, match="a copy of this cluster has taken over"):
        plan_join(ownership, create_view(record), create_peers("abc"))
    peers = create_peers("dea", 2, record, is_active=True)
    assert plan_join(ownership, create_view(record), peers) == Inherit(record, ())


def test_owner_adopts_a_claim_that_lists_it():
    record = plan_claim(create_view(FIRST), "dae").record
    assert create_owner().observe_record(record) == Adopt(record)


def test_lost_claim_forces_a_new_one():
    ownership, lost = create_owner(), LogRecord(2, "cluster", 7, None)
    ownership.observe_record(lost)
    action = plan_join(ownership, create_view(lost), create_peers("abc", 3, FIRST))
    assert action.needs_watch and action.record.claim.unfenced_version == 7


def test_new_cluster_claims_only_its_registered_number():
    settings = replace(SETTINGS, cluster_id="new")
    assert not plan_claim(create_view(FIRST, (), 2), settings=settings).needs_watch
    with pytest.raises(PublisherFencedError, match="cluster_id=cluster has taken over"):
        plan_claim(create_view(FIRST, (), 1), settings=settings)


@pytest.mark.parametrize(
    ("states", "holder_count", "expected_state"),
    [
        ((IDLE, IDLE, IDLE), 0, PredecessorState.STOPPED_IDLE),
        ((STOPPED, IDLE, IDLE), 0, PredecessorState.STOPPED_IDLE),
        ((STOPPED, STOPPED, IDLE), 0, PredecessorState.STOPPED),
        ((IDLE, IDLE, RUNNING), 0, PredecessorState.UNKNOWN),
        ((IDLE, IDLE), 0, PredecessorState.UNKNOWN),
        ((), 1, PredecessorState.UNKNOWN),
        ((), 2, PredecessorState.CONTINUED),
    ],
)
def test_claim_reports_only_what_is_known_of_its_predecessor(states, holder_count, expected_state):
    action = plan_claim(create_view(FIRST, states), holder_count=holder_count)
    is_unknown = expected_state is PredecessorState.UNKNOWN
    assert action.record.claim.predecessor_state is expected_state
    assert action.record.claim.unfenced_version == 7 * is_unknown
    assert action.needs_watch == is_unknown
    assert (action.fallback is not None) == (expected_state is PredecessorState.CONTINUED)


def test_late_record_of_a_stop_does_not_hide_the_next_process():
    heartbeats = create_view(FIRST, 3 * [IDLE]).heartbeats
    heartbeats |= {Heartbeat(0, "next", FIRST.generation_id, 3)}
    assert find_stopped_state(heartbeats, FIRST.generation_id) is PredecessorState.UNKNOWN


def test_claim_is_replaced_if_its_stopped_predecessor_has_resumed_meanwhile():
    view = create_view(FIRST, 3 * [IDLE])
    record, ownership = plan_claim(view).record, Ownership(SETTINGS, "d")
    view = view._replace(tail=record, claim_record=record)
    assert plan_join(ownership, view, {}) == Adopt(record)
    view = view._replace(heartbeats=create_view(FIRST, 2 * [IDLE]).heartbeats)
    assert plan_join(ownership, view, create_peers("def")).record.claim.unfenced_version == 7


def test_later_claims_carry_an_unknown_predecessor_and_its_longer_settings():
    settings = replace(SETTINGS, lease_seconds=1.0, max_pin_seconds=2.0)
    record = replace(plan_claim(create_view(FIRST), settings=settings).record, head_version=9)
    claim = plan_claim(create_view(record), "ghi", settings, holder_count=3).record.claim
    assert (claim.unfenced_version, claim.lease_seconds, claim.max_pin_seconds) == (7, 60, 900)
    claim = plan_claim(create_view(record, 3 * [IDLE]), "ghi", settings).record.claim
    assert (claim.unfenced_version, claim.lease_seconds, claim.max_pin_seconds) == (7, 1, 2)


def test_watch_refuses_a_writer_outside_the_members_and_then_lasts_twice_as_long():
    def count_polls():
        watch.reset_polls()
        return next(n for n in range(99) if watch.record_poll(frozenset([Heartbeat(0, "a")]), "a"))

    watch = HeartbeatWatch("s3://bucket/run")
    assert count_polls() == QUIET_POLL_COUNT
    with pytest.raises(ConfigurationError, match="stop one of the two"):
        watch.record_poll(frozenset([Heartbeat(2, "copy")]), "a")
    assert count_polls() == 2 * QUIET_POLL_COUNT


def test_only_a_named_model_omits_an_origin_from_its_first_claim():
    """An omitted origin appends a second claim if its peers have joined but are not active yet."""
    view, peers = create_view(EMPTY_LOG_TAIL, (), 1), create_peers("ab")
    assert plan_join(Ownership(SETTINGS, "a"), view, peers) is None
    action = plan_join(Ownership(SETTINGS, "a", is_named_model=True), view, peers)
    assert action.record.claim.members == ("a", "b")
    ownership = Ownership(SETTINGS, "d", is_named_model=True)
    assert plan_join(ownership, create_view(FIRST), create_peers("de")) is None

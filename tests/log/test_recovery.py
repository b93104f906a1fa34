"""The recovery rule as events and expected actions, for cases beyond the model check's bounds."""

import pytest

from tests.support.log_scenarios import create_log
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import AcceptorState, EntryPage, ReplicaState
from weightcast.log.recovery import Recovery
from weightcast.log.replica import Replica
from weightcast.log.rounds import Backoff, Round

SETTINGS = ClusterSettings("cluster", 60.0, 900.0, origin_count=5)
ENTRIES = create_log(2)


def create_state(name: str, is_active: bool, settings: ClusterSettings | None = SETTINGS):
    entries = ENTRIES if settings else ()
    page = EntryPage(len(entries), entries)
    return ReplicaState(name, is_active, 5, AcceptorState(settings), page, ())


def start_recovery():
    replica = Replica(5, "self", AcceptorState(SETTINGS), [], lambda: 0.0, lambda _: True)
    operation = Recovery(replica, own_index=0).recover_state()
    assert next(operation).targets == (1, 2, 3, 4)
    return replica, operation


@pytest.mark.parametrize(
    ("statuses", "has_unknown_leases"),
    [([True, True, True], False), ([True, True, False, False], True), ([False] * 4, True)],
)
def test_three_active_peers_or_all_four_are_enough(statuses, has_unknown_leases):
    replica, operation = start_recovery()
    states = {i: create_state(f"peer{i}", is_active) for i, is_active in enumerate(statuses, 1)}
    assert isinstance(operation.send(states), Round)
    with pytest.raises(StopIteration):
        operation.send(states)
    assert tuple(replica.entries) == ENTRIES
    assert (replica.leases.request_version(5) is not None) == has_unknown_leases


@pytest.mark.parametrize(
    "third_state",
    [
        create_state("peer3", is_active=False),
        create_state("peer2", is_active=True),
        create_state("self", is_active=True),
        create_state("peer3", True, ClusterSettings("other", 60.0, 900.0, 5)),
    ],
    ids=["recovering", "listed_twice", "itself", "other_cluster"],
)
def test_two_active_peers_are_not_enough(third_state):
    _, operation = start_recovery()
    states = {1: create_state("peer1", True), 2: create_state("peer2", True), 3: third_state}
    assert isinstance(operation.send(states), Backoff)


def test_recovery_starts_again_if_a_peer_restarts_between_the_two_reads():
    # Otherwise disks that are lost one after the other could all be read while they are lost.
    replica, operation = start_recovery()
    states = {index: create_state(f"peer{index}", is_active=False) for index in (1, 2, 3, 4)}
    operation.send(states)
    states[4] = create_state("peer4-restarted", is_active=False, settings=None)
    assert isinstance(operation.send(states), Backoff)
    assert replica.entries == []

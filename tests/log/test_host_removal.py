"""A recovery spreads no record of a host that has stopped, and keeps that of its successor."""

import itertools

import pytest

from tests.support.log_scenarios import create_log
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import AcceptorState, AcquireLease, RemoveHost
from weightcast.log.replica import Replica

SETTINGS = ClusterSettings("cluster", 60.0, 900.0, origin_count=3)
ENTRIES = create_log(1)


def create_replica(peers=(), saved_leases=None) -> Replica:
    acceptor = AcceptorState(SETTINGS)
    replica = Replica(3, "id", acceptor, ENTRIES, lambda: 0.0, bool, saved_leases=saved_leases)
    replica.merge_states(SETTINGS, [peer.get_state(2) for peer in peers], has_every_lease=True)
    replica.is_active = True
    return replica


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("is_rolling", [False, True])
def test_restarts_after_one_origin_has_missed_a_stop(order, has_successor, is_rolling):
    replicas = [create_replica() for _ in range(3)]
    for replica in replicas:
        replica.handle_request(AcquireLease("cluster", "first.host@address", 1, 1, 60.0))
    for replica in replicas[:2]:
        replica.handle_request(RemoveHost("cluster", "first.host@address", 2))
    for replica in replicas[1:] if has_successor else ():
        replica.handle_request(AcquireLease("cluster", "second.host@address", 3, 1, 60.0))

    if not is_rolling:
        replicas = [create_replica(saved_leases=replica.stop_voting()) for replica in replicas]
    for index in order:
        replicas[index] = create_replica(replicas[:index] + replicas[index + 1 :])

    assert [bool(replica.hosts.describe_wait(1)) for replica in replicas] == [has_successor] * 3

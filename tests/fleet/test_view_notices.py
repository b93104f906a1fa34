"""A gateway's view of the log while the origin that it follows is behind the others."""

from unittest.mock import MagicMock, Mock

import msgspec
import zstandard

from weightcast.fleet.messages import (
    ChangeCursor,
    LogState,
    RosterSummary,
    RouteChanges,
    RouteUpdate,
)
from weightcast.fleet.view import FleetView
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import Ballot, LogNotice, PinLimit


def apply_outdated_update(view):
    log = LogState(1, ClusterSettings("cluster", lease_seconds=10, max_pin_seconds=20))
    snapshot = zstandard.compress(msgspec.msgpack.encode(RouteChanges(log=log)))
    summary = RosterSummary(0, True, "cluster")
    view._apply_update(
        RouteUpdate(summary=summary, cursor=ChangeCursor(), snapshot=snapshot, batches=[])
    )


def test_view_has_the_newest_state_that_any_origin_of_its_cluster_has_announced():
    view = FleetView(MagicMock())
    view.cluster_id = "cluster"
    apply_outdated_update(view)
    assert (view.head_version, view.enforced_pin_seconds) == (1, 20)
    for peer, cluster_id, version, revoked_versions, pin_limit in [
        ("current", "cluster", 3, (1,), PinLimit(Ballot(1), 900)),
        ("current", "cluster", 4, (2,), PinLimit(Ballot(1), 900)),
        ("followed", "cluster", 1, (), PinLimit(Ballot(), 20)),
        ("foreign", "another cluster", 9, (8,), PinLimit(Ballot(9), 5)),
    ]:
        head = Mock(version=version)
        notice = LogNotice(cluster_id, head, 0, revoked_versions, pin_limit=pin_limit)
        view._handle_notice(Mock(peer=peer), notice)
    apply_outdated_update(view)
    assert (view.head_version, view.revoked_versions) == (4, (1, 2))
    assert view.enforced_pin_seconds == 900

"""The health of an origin while a host pins a version that it has dropped, and a peer is silent."""

from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tests.archive.test_sync import HEAD_VERSION, origin  # noqa: F401
from weightcast.errors import VersionUnavailableError
from weightcast.origin.content.disk.refill import ArchiveRefill


@pytest.mark.parametrize(("silent_first_version", "expected_count"), [(2, 0), (1, 1), (None, 1)])
async def test_origin_waits_for_a_silent_peer_only_if_that_may_store_the_version(
    origin,  # noqa: F811
    silent_first_version,
    expected_count,
):
    for peer, first_version in zip(origin.peers, (2, silent_first_version), strict=True):
        if first_version is not None:
            ranges = [(first_version, HEAD_VERSION)]
            reply = Mock(first_stored_version=first_version, stored_ranges=ranges)
            origin.progress._replies[peer].append((0.0, reply))
    origin.retention.horizon.record_pins([1], 0.0)
    refill = ArchiveRefill(
        "origin",
        MagicMock(),
        origin.log,
        origin.store,
        origin.retention,
        origin.progress,
        AsyncMock(),
    )
    refill._copy_from_peers = AsyncMock(side_effect=VersionUnavailableError("no peer has it"))

    await refill._refill_or_postpone(refill._find_due_entry())

    assert refill.count_missing_versions((), awaits_silent_peers=True) == expected_count

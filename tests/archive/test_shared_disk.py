"""Origins with the default limit that share a file system do not fill it."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from tests.support.storage import call_origin
from weightcast.archive.space import ArchiveSpace
from weightcast.config import MIB
from weightcast.origin.content.disk.peer_progress import PeerProgress
from weightcast.origin.messages import OriginProgress, ReadProgress

ORIGIN_COUNT = 5
PROTECTED_BYTES = 4 * MIB


@pytest.mark.parametrize("disk_bytes", [count * MIB for count in (29, 32, 38, 44)])
def test_reservations_of_five_origins_fit_on_their_disk(disk_bytes):
    """The calls are those of ArchiveRetention, for dense versions of 1 MiB."""
    spaces = [ArchiveSpace(None) for _ in range(ORIGIN_COUNT)]

    def reserve_space(byte_count: int) -> int:
        """Return the bytes that are free on the disk."""
        used_bytes = sum(space.used_bytes for space in spaces)
        for space in spaces:
            space.sharing_origin_count = ORIGIN_COUNT
            space.update_capacity(disk_bytes, used_bytes, disk_bytes - used_bytes)
            space.record_reservation(byte_count)
        return disk_bytes - used_bytes

    for _ in range(20):
        assert reserve_space(3 * MIB) >= ORIGIN_COUNT * MIB
        for space in spaces:
            space.used_bytes += MIB
            assert space.used_bytes <= min(space.limit_bytes, space.capacity_bytes)
        for _ in range(2):
            reserve_space(MIB)
            for space in spaces:
                nominal_bytes = min(space.limit_bytes, max(space.peak_bytes, space.capacity_bytes))
                while space.used_bytes > max(nominal_bytes - MIB, PROTECTED_BYTES):
                    space.used_bytes -= MIB


def test_origin_with_its_own_disk_reserves_all_that_it_needs():
    (space := ArchiveSpace(None)).update_capacity(16 * MIB, 0, 16 * MIB)
    space.record_reservation(7 * MIB)
    assert space.peak_bytes == 7 * MIB


def test_origins_count_the_peers_on_their_file_system(start_cluster):
    cluster = start_cluster(agent_count=0, gateway_count=0)
    archive = SimpleNamespace(cluster=cluster)
    replies = [call_origin(archive, i, ReadProgress(False), OriginProgress) for i in range(3)]
    (file_system_id,) = {reply.file_system_id for reply in replies}

    peers = MagicMock(config=Mock(majority_count=3))
    peers.__iter__.return_value = [Mock() for _ in range(4)]
    progress = PeerProgress("address", peers, Mock())
    for peer, item in zip(peers, [file_system_id, "another", ""], strict=False):
        progress._replies[peer].append((0.0, Mock(file_system_id=item)))
    assert progress.count_peers_on(file_system_id) == 1

"""When an origin confirms that its directory is a complete backup."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tests.archive.test_retention import FakeLog, create_retention, store_upload
from tests.support.packs import open_store
from weightcast.archive.messages import ConfirmStoredState
from weightcast.errors import NotReadyError
from weightcast.log.messages import Ballot, RegistryProposal, RegistryState
from weightcast.log.registry import Registry
from weightcast.origin.content.disk.peer_progress import PeerProgress
from weightcast.origin.content.disk.refill import ArchiveRefill
from weightcast.origin.content.disk.service import DiskService
from weightcast.origin.messages import OriginProgress

HEAD_VERSION = 6
BALLOT = Ballot(1, 1, "proposer")


class Origin:
    """It has dropped version 1, which its peers still store. No periodic task runs."""

    def __init__(self, directory):
        self.log, self.store = FakeLog(), open_store(directory)
        self.log.revoked_versions = self.log.saved_revoked_versions = ()
        self.log.chosen_version, self.log.saved_registry_ballot = HEAD_VERSION, BALLOT
        self.log.save_replica, self.log.add_head_callback = AsyncMock(), Mock()
        self.retention = create_retention(self.log, self.store)
        self.peers = [Mock(address="first"), Mock(address="second")]
        connections = MagicMock(config=SimpleNamespace(majority_count=2))
        connections.__iter__.side_effect = self.peers.__iter__
        self.progress = PeerProgress("origin", connections, self.log)
        refill = ArchiveRefill(
            "origin", connections, self.log, self.store, self.retention, self.progress, AsyncMock()
        )
        self.service = DiskService(Mock(), self.log, lambda: SimpleNamespace(refill=refill))

    async def poll_first_peer(self):
        reply = Mock(
            OriginProgress,
            cluster_id=self.log.settings.cluster_id,
            is_active=True,
            head_version=HEAD_VERSION,
            revoked_versions=(),
            registry_ballot=Ballot(),
            first_stored_version=1,
            stored_ranges=[(1, HEAD_VERSION)],
        )
        self.peers[0].call = AsyncMock(return_value=reply)
        await self.progress._poll_peer(self.peers[0], includes_head_ages=False)

    def tag_first_version(self):
        self.log.registry = RegistryState(BALLOT, RegistryProposal(BALLOT, Registry((("a", 1),))))

    async def confirm_stored_state(self):
        message = ConfirmStoredState(HEAD_VERSION, [], self.log.registry.latest.ballot)
        await self.service._confirm_stored_state(Mock(), message)


@pytest.fixture
async def origin(tmp_path, monkeypatch):
    monkeypatch.setattr("weightcast.origin.content.disk.peer_progress.get_boot_seconds", float)
    origin = Origin(tmp_path)
    origin.log.append_entry("dropped")
    for _ in range(HEAD_VERSION - 1):
        origin.log.append_entry(await store_upload(origin.store))
    origin.retention.horizon.raise_to(3)
    origin.retention.first_fitting_version = 2
    return origin


async def test_sync_waits_for_a_version_that_has_just_been_tagged(origin):
    await origin.poll_first_peer()
    await origin.confirm_stored_state()

    origin.tag_first_version()

    with pytest.raises(NotReadyError, match="lacks the weights of version 1"):
        await origin.confirm_stored_state()


async def test_sync_waits_until_the_origin_knows_which_versions_its_peers_store(origin):
    origin.tag_first_version()
    await origin.retention.run_periodic_work()

    with pytest.raises(NotReadyError):
        await origin.confirm_stored_state()

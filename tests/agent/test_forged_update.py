"""The updater and a real host, with a lying relay as its only parent and a mock log."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from tests.support.cluster import wait_until_async
from tests.support.forgery import ForgedSource, create_checksum_collision
from tests.support.host import open_host
from tests.support.swarm import CHUNK_SIZE, Swarm, assert_equal_content
from weightcast.agent import updater as updater_module
from weightcast.agent.updater import Updater
from weightcast.broadcast.node import NodeKind
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.encoding import Encoding
from weightcast.log.entry import LogEntry
from weightcast.store.interface import PayloadHeader
from weightcast.system.tasks import cancel_tasks

INDEX = 2


class Agent:
    def __init__(self, swarm, host, origin, parent, peer):
        self.swarm, self.host, self.origin, self.parent, self.peer = (
            swarm,
            host,
            origin,
            parent,
            peer,
        )
        self.updater = Updater(MagicMock(config=swarm.config), peer.relay, host)
        self.updater._archive = AsyncMock()
        host._release_data = peer.relay.withdraw_version

    def create_upload(self, base=None):
        """Every chunk is unchanged from `base`."""
        return self.swarm.create_upload(1, base, size=4 * CHUNK_SIZE, changed_share=0.0)

    def commit_upload(self, version, upload, is_forged=False):
        forgeries = {}
        if is_forged:
            payload = memoryview(create_checksum_collision(upload.data.get_chunk(INDEX)))
            row = ChunkRow.from_content(payload)
            forgeries[INDEX] = PayloadHeader(Encoding.RAW, row.digest, row), payload
        self.parent.serve_upload(ForgedSource(upload, forgeries))
        self.updater._archive.read_manifest.return_value = upload.manifest
        self.updater._archive.read_table.return_value = upload.table
        digest, table_digest = upload.table.compute_digests()
        update_id = upload.manifest.update_id
        self.updater.set_head(LogEntry(version, digest, update_id, "", 1, "", {}, table_digest))

    async def assert_activated(self, version, upload):
        await wait_until_async(lambda: self.host.current_version == version)
        assert_equal_content(self.host.get_data(version), upload.data)


@pytest.fixture
async def agent(tmp_path, monkeypatch):
    monkeypatch.setattr(updater_module, "FALLBACK_IDLE_SECONDS", 0.2)
    async with open_host(tmp_path, 2) as host, Swarm(origin_count=1) as swarm:
        origin, parent = await swarm.add_peer(NodeKind.ORIGIN), await swarm.add_peer()
        agent = Agent(swarm, host, origin, parent, await swarm.add_peer(parents=[parent]))
        task = asyncio.create_task(agent.updater.run([]))
        yield agent
        assert not task.done(), task.exception()
        await cancel_tasks([task])


@pytest.mark.parametrize("earlier_count", [0, 1, 2])
async def test_forged_chunk_is_replaced_from_the_origins_before_activation(agent, earlier_count):
    upload = agent.create_upload()
    for version in range(1, earlier_count + 1):
        agent.commit_upload(version, upload)
        await agent.assert_activated(version, upload)
        upload = agent.create_upload(upload)
    agent.commit_upload(earlier_count + 1, upload, is_forged=True)
    await wait_until_async(lambda: agent.peer.node.rejected_chunk_count)
    assert agent.host.current_version == earlier_count
    agent.origin.serve_upload(upload)
    await agent.assert_activated(earlier_count + 1, upload)


async def test_forged_chunk_of_an_abandoned_download_enters_no_later_version(agent):
    agent.commit_upload(1, base := agent.create_upload())
    await agent.assert_activated(1, base)
    agent.commit_upload(2, agent.create_upload(base), is_forged=True)
    await wait_until_async(lambda: agent.peer.node.rejected_chunk_count)
    agent.commit_upload(3, upload := agent.create_upload(base))
    await agent.assert_activated(3, upload)


async def test_chunk_that_no_relay_has_comes_from_the_origins_while_others_arrive(agent):
    upload = agent.create_upload()
    agent.origin.serve_upload(upload)
    agent.commit_upload(1, upload)
    agent.peer.node.set_parents([agent.parent.address, agent.peer.address])  # No second link.
    agent.parent.node.find_transfer(upload.manifest.update_id).remove_chunks(1 << 1)
    (link,) = agent.peer.node._links.sources.values()

    def count_byte_and_get_version():
        link.stream.byte_count += 1
        return agent.host.current_version

    await wait_until_async(count_byte_and_get_version)
    await agent.assert_activated(1, upload)


async def test_revoked_version_is_downloaded_again_before_it_is_activated(agent, monkeypatch):
    agent.commit_upload(1, upload := agent.create_upload())
    await agent.assert_activated(1, upload)
    await asyncio.sleep(0.1)  # The updater waits for a change.
    corrupt_data, activations, activate = agent.host.get_data(1), [], agent.host.activate

    def record_activation(version):
        activations.append(agent.host.get_data(version))
        activate(version)

    monkeypatch.setattr(agent.host, "activate", record_activation)
    corrupt_data.get_chunk(INDEX)[0] ^= 1
    agent.host.revoke_corrupt_version(corrupt_data, "a bit has changed")
    await agent.assert_activated(1, upload)
    assert corrupt_data not in activations

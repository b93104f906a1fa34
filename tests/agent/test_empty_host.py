"""A host without a version, whose download of the head stalls while an upload is staged."""

import asyncio
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from tests.agent.test_forged_update import agent  # noqa: F401
from tests.support.cluster import wait_until_async
from weightcast.agent import updater as updater_module
from weightcast.archive.messages import UploadAbandoned, UploadStaged
from weightcast.log.entry import LogEntry

ORIGIN = MagicMock(peer="origin")


@pytest.fixture
def host(agent, monkeypatch):  # noqa: F811
    """Its parent lacks chunk 1 of version 1, until `complete_head`."""
    monkeypatch.setattr(updater_module, "OUTDATED_IDLE_SECONDS", 600.0)
    agent.head, agent.staged = agent.create_upload(), agent.swarm.create_upload(2)
    agent.commit_upload(1, agent.head)
    transfer = agent.parent.node.find_transfer(agent.head.manifest.update_id)
    transfer.remove_chunks(1 << 1)
    agent.complete_head = lambda: transfer.add_chunks(1 << 1, is_verified=True)
    agent.parent.serve_upload(agent.staged)
    return agent


async def stage_dense_upload(host):
    host.updater._staged._handle_staged(ORIGIN, UploadStaged(host.staged.manifest, 1))
    await wait_until_async(lambda: host.peer.node.downloaded_bytes > host.staged.data.size)


@pytest.mark.parametrize("is_head_first", [False, True])
async def test_dense_upload_is_downloaded_once_beside_the_head(host, is_head_first):
    await stage_dense_upload(host)
    if is_head_first:
        host.complete_head()
        await host.assert_activated(1, host.head)
    digest, table_digest = host.staged.table.compute_digests()
    update_id = host.staged.manifest.update_id
    host.updater.set_head(LogEntry(2, digest, update_id, "", 1, "", {}, table_digest))
    await host.assert_activated(2, host.staged)
    assert host.host.get_versions() == ([1, 2] if is_head_first else [2])
    assert host.peer.node.downloaded_bytes < 2 * host.staged.data.size


async def test_abandoned_upload_frees_its_slot_and_the_head_is_served(host):
    await stage_dense_upload(host)
    host.updater._staged._handle_abandoned(ORIGIN, UploadAbandoned(host.staged.manifest.update_id))
    host.complete_head()
    await host.assert_activated(1, host.head)
    await wait_until_async(lambda: host.host.has_free_slot)


async def test_sparse_upload_waits_for_its_base(host):
    manifest = replace(host.staged.manifest, is_sparse=True)
    host.updater._staged._handle_staged(ORIGIN, UploadStaged(manifest, 1))
    await wait_until_async(lambda: host.peer.node.downloaded_bytes)
    await asyncio.sleep(2 * updater_module.POLL_SECONDS)
    assert not host.peer.node.has_version(manifest.update_id)

"""A new host fetches its history from a parent. The origins give only entries and manifests."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from tests.agent.test_version_store import (
    VERSION_COUNT,
    assert_content,
    create_entry,
    open_updated_host,
    uploads,  # noqa: F401
)
from tests.support.swarm import FLEET_TOKEN
from weightcast.agent import backfill
from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.errors import ChecksumMismatchError
from weightcast.transport.router import Router
from weightcast.transport.server import Server


@pytest.fixture
async def hosts(tmp_path, uploads, monkeypatch):  # noqa: F811
    """The parent, the new host, its updater, and its `Backfill`."""
    monkeypatch.setattr(backfill, "RETRY_DELAYS_SECONDS", ())
    monkeypatch.setattr(backfill, "PAGE_BYTES", 4096)
    network, config = LoopbackNetwork(), ClusterConfig((), FLEET_TOKEN)
    address, router = network.allocate_address(network.local_host), Router()
    head = {VERSION_COUNT: uploads[VERSION_COUNT]}
    async with (
        open_updated_host(tmp_path / "parent", uploads) as (parent, _),
        open_updated_host(tmp_path / "child", head) as (host, updater),
        Server(config, address, router),
    ):
        backfill.add_backfill_routes(router, parent)
        fetcher = updater.history._backfill
        fetcher._config, updater._node._parents = config, [address]
        entries = [create_entry(*item) for item in uploads.items()]
        fetcher._log.read_entries = AsyncMock(return_value=entries)
        manifests = {upload.manifest.update_id: upload.manifest for upload in uploads.values()}
        fetcher._archive.read_manifest = AsyncMock(side_effect=manifests.get)
        yield parent, host, updater, fetcher


async def test_history_comes_from_a_parent_between_updates(hosts, uploads):  # noqa: F811
    _, host, updater, fetcher = hosts
    fetcher._is_updating = lambda: True
    task = asyncio.create_task(fetcher._fetch_steps())
    await asyncio.sleep(0.3)
    assert updater.history.get_oldest_version() == VERSION_COUNT
    fetcher._is_updating = lambda: False
    await task
    await updater._fill_slot(1)
    assert_content(host, 1, uploads[1])


async def test_forged_table_of_a_parent_is_refused(hosts):
    parent, _, updater, fetcher = hosts
    versions = parent.version_store.versions
    versions[DEFAULT_MODEL, 3].table = versions[DEFAULT_MODEL, 4].table
    with pytest.raises(ChecksumMismatchError, match="another table"):
        await fetcher._fetch_steps()
    assert updater.history.get_oldest_version() == 4


async def test_fetch_ends_at_the_limit(hosts):
    parent, _, updater, fetcher = hosts
    fetcher._get_limit = lambda: parent.version_store.size_bytes // 2
    await fetcher._fetch_steps()
    assert updater.history.get_oldest_version() == 4
    assert fetcher._archive.read_manifest.await_count == 2

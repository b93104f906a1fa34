"""What an agent's relay keeps in its cache between transfers."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tests.agent.test_updater import create_relay
from tests.store.test_content import INDEX, SIZE, copy_chunks
from tests.support.cluster import wait_until_async
from tests.support.swarm import Versions
from weightcast.agent import relay as relay_module
from weightcast.config import ClusterConfig
from weightcast.store.content import ContentStore
from weightcast.system.tasks import cancel_tasks


async def test_idle_relay_frees_the_deltas_before_a_dense_update(monkeypatch):
    monkeypatch.setattr(relay_module, "IDLE_SECONDS", 0.01)
    relay = create_relay(ClusterConfig(("127.0.0.1:1",), 16 * "f", 16 * "p"))
    cache, update_ids, base = relay.cache, [], None
    with Versions() as versions:
        for seed, is_dense in enumerate([True, False, True, False, False]):
            upload = versions.create_upload(seed, None if is_dense else base, SIZE)
            data = versions.allocate_data(upload.manifest)
            copy_chunks(upload, ContentStore(data, base and base.data, cache))
            update_ids.append(data.update_id)
            base = upload

        def list_cached_versions():
            return [i for i, item in enumerate(update_ids, 1) if cache.get_payload(item, INDEX)]

        assert list_cached_versions() == [2, 4, 5]
        relay.serve_version(data)
        task = asyncio.create_task(relay.run())
        await wait_until_async(lambda: 2 not in list_cached_versions())
        await cancel_tasks([task])
        assert list_cached_versions() == [4, 5]


async def test_idle_relay_scans_its_cache_only_after_a_change(monkeypatch):
    relay = create_relay(ClusterConfig(("127.0.0.1:1",), 16 * "f", 16 * "p"))
    relay.cache, scan_counts = Mock(), []

    def end_interval(_):
        scan_counts.append(relay.cache.remove_unreachable_payloads.call_count)
        if len(scan_counts) == 4:
            relay._served_copies["update"] = Mock()
        elif len(scan_counts) == 7:
            raise asyncio.CancelledError

    monkeypatch.setattr(relay_module, "asyncio", Mock(sleep=AsyncMock(side_effect=end_interval)))
    with pytest.raises(asyncio.CancelledError):
        await relay.run()
    assert scan_counts == [0, 1, 1, 1, 2, 2, 2]

"""Interleavings inside one origin that real processes reach only by chance."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from weightcast.origin.resident_versions import ResidentVersions

from tests.support.weights import create_version_data
from weightcast.archive.messages import BeginUpload
from weightcast.archive.store import ArchiveStore
from weightcast.errors import NotReadyError, WeightcastError
from weightcast.origin.upload_receiver import UploadReceiver
from weightcast.transport.router import Router


async def test_upload_yields_to_a_refill_that_starts_just_before_its_task(tmp_path):
    manifest = create_version_data({"weights.bin": bytes(10)}).manifest
    store = ArchiveStore(tmp_path / "archive", None, on_corruption=lambda: None)
    node = Mock(withdraw=AsyncMock())

    class RacingResidents(ResidentVersions):
        async def allocate(self, manifest):
            resident = await super().allocate(manifest)
            asyncio.get_running_loop().call_soon(store.create_writer, manifest)
            return resident

    router, residents = Router(), RacingResidents(node, store.executor)
    retention = Mock(get_version=lambda update_id: None, free_space=AsyncMock())
    UploadReceiver(router, node, Mock(highest_epoch=1, head=None), store, residents, retention)

    with pytest.raises(NotReadyError, match="being copied from a peer"):
        await router.routes["BeginUpload"].handler(Mock(), BeginUpload(manifest, 1))

    assert residents.versions == {}
    await store.close()


async def test_unexpected_error_is_logged_and_reaches_the_publisher(tmp_path, caplog):
    manifest = create_version_data({"weights.bin": bytes(10)}).manifest
    store = ArchiveStore(tmp_path / "archive", None, on_corruption=lambda: None)
    node = Mock(withdraw=AsyncMock(), start_download=Mock(side_effect=MemoryError))
    router, residents = Router(), ResidentVersions(node, store.executor)
    retention = Mock(get_version=lambda update_id: None, free_space=AsyncMock())
    UploadReceiver(router, node, Mock(highest_epoch=1, head=None), store, residents, retention)

    with pytest.raises(WeightcastError, match="MemoryError"):
        await router.routes["BeginUpload"].handler(Mock(), BeginUpload(manifest, 1))

    assert "MemoryError" in caplog.text and "MemoryError" in store.storage_error
    await store.close()

"""Interleavings inside one origin that real processes reach only by chance."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tests.support.packs import create_random_version, open_store
from weightcast.archive.messages import BeginUpload
from weightcast.errors import NotReadyError, WeightcastError
from weightcast.origin.content.disk.upload_receiver import UploadReceiver
from weightcast.system.tasks import cancel_tasks


async def begin_upload(store, node, manifest, free_space):
    log = Mock(highest_epoch=1, head=None)
    retention = Mock(get_version=lambda update_id: None, free_space=free_space)
    receiver = UploadReceiver(node, log, store, retention, Mock(), Mock())
    await receiver.begin_upload(Mock(), BeginUpload(manifest, 1))
    return receiver


async def test_upload_yields_to_a_refill_that_starts_just_before_its_task(tmp_path):
    async def refill() -> None:
        async with store.open_writer(manifest):
            await asyncio.Event().wait()

    async def start_refill(required_bytes: int) -> None:
        tasks.append(asyncio.create_task(refill()))

    store, manifest = open_store(tmp_path), create_random_version(10).manifest
    node, tasks = Mock(withdraw_version=AsyncMock()), []

    with pytest.raises(NotReadyError, match="being copied from a peer"):
        await begin_upload(store, node, manifest, start_refill)

    node.start_download.assert_not_called()
    await cancel_tasks(tasks)


async def test_unexpected_error_is_logged_and_reaches_the_publisher(tmp_path, caplog):
    store, manifest = open_store(tmp_path), create_random_version(10).manifest
    node = Mock(withdraw_version=AsyncMock(), start_download=Mock(side_effect=MemoryError))

    receiver = await begin_upload(store, node, manifest, AsyncMock())

    with pytest.raises(WeightcastError, match="MemoryError"):
        await receiver.finish_upload(Mock(), Mock(update_id=manifest.update_id))

    assert "MemoryError" in caplog.text and "MemoryError" in store.storage_error
    assert not store.is_writing(manifest.update_id)

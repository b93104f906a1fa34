"""An upload whose full size cannot fit within the limit costs no stored version."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tests.archive.test_full_disk import publish_versions
from tests.archive.test_retention import FakeLog, create_retention
from tests.support.packs import create_random_version, encode_payloads, open_store
from tests.support.weights import create_version_data
from weightcast.archive.messages import BeginUpload
from weightcast.archive.store import ArchiveStore
from weightcast.config import MIB
from weightcast.errors import InsufficientSpaceError
from weightcast.format.manifest import MIN_CHUNK_SIZE
from weightcast.origin.content.disk.upload_receiver import UploadReceiver


@pytest.fixture(params=["same_model", "other_model"])
async def archive(request, tmp_path):
    """It has 8 versions of 1 MiB, of which 4 are protected, and a limit of 12 MiB."""
    log, store = FakeLog(), open_store(tmp_path, 12 * MIB)
    retention = create_retention(log, store)
    await publish_versions(log, store, retention, 8)
    upload_store, upload_retention = store, retention
    if request.param == "other_model":
        upload_store = ArchiveStore(tmp_path / "other", store.space, on_corruption=lambda: None)
        upload_retention = create_retention(FakeLog(), upload_store)

    async def receive_upload(data, *, compress=False):
        """Return the upload's error."""
        payloads = encode_payloads(data, compress=compress)

        async def write_payloads() -> None:
            writer = receiver.uploads[data.update_id].writer
            writer.table = data.table
            for index, payload in enumerate(payloads):
                await asyncio.to_thread(writer.add_payload, index, *payload)
                await retention.run_periodic_work()
                assert store.space.used_bytes <= store.limit_bytes

        node = Mock(withdraw_version=AsyncMock())
        node.start_download.return_value.ended.wait = write_payloads
        receiver = UploadReceiver(node, Mock(), upload_store, upload_retention, Mock(), Mock())
        await receiver.begin_upload(Mock(), BeginUpload(data.manifest, 1))
        await (upload := receiver.uploads[data.update_id]).task
        return upload.error

    return receive_upload, lambda: sum(update_id in store.packs for update_id in log.update_ids)


@pytest.mark.parametrize("size", [9 * MIB, 16 * MIB])
async def test_refused_upload_drops_no_version(archive, size):
    receive_upload, count_versions = archive

    assert isinstance(await receive_upload(create_random_version(size)), InsufficientSpaceError)
    assert count_versions() == 8


async def test_upload_that_compresses_into_the_free_space_is_stored(archive):
    receive_upload, count_versions = archive
    data = create_version_data({"zeros": bytes(16 * MIB)}, MIN_CHUNK_SIZE)

    assert await receive_upload(data, compress=True) is None
    assert count_versions() == 8


async def test_larger_upload_that_fits_displaces_old_versions(archive):
    receive_upload, count_versions = archive

    assert await receive_upload(create_random_version(6 * MIB)) is None
    assert count_versions() < 8

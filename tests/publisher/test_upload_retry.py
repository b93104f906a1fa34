"""An origin that has refused an upload is asked again only if the majority needs it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from weightcast.archive.messages import BeginUpload
from weightcast.errors import ConnectionFailedError, InsufficientSpaceError
from weightcast.format.chunk_table import UploadDigests
from weightcast.publisher import origin_upload

FULL_DISK_ERROR = InsufficientSpaceError("the disk is full")


def create_origin(address: str, errors, is_connected: bool = True):
    """It raises each of `errors` once, and then stores the upload."""
    errors = iter(errors)

    async def call(message, *_, **__):
        if isinstance(message, BeginUpload) and (error := next(errors, None)):
            raise error

    connection = is_connected or None
    return SimpleNamespace(
        address=address, call=AsyncMock(side_effect=call), connection=connection, last_error=""
    )


async def upload_to_origins(*items) -> None:
    origins = MagicMock(config=Mock(majority_count=2))
    origins.__iter__.side_effect, origins.__len__.return_value = lambda: iter(items), len(items)
    request = Mock(remaining_seconds=60)
    upload = origin_upload.OriginUpload(origins, Mock(withdraw_version=AsyncMock()), Mock())
    upload.set_digests(UploadDigests("", ""))
    upload.begin(1, request)
    try:
        assert await upload.wait_until_durable(request, 60)
    finally:
        await upload.close()


async def test_refusing_origin_completes_the_majority_while_another_is_down():
    errors = iter(lambda: ConnectionFailedError("refused"), None)
    await upload_to_origins(
        create_origin("dead", errors, is_connected=False),
        create_origin("recovering", [FULL_DISK_ERROR]),
        create_origin("healthy", []),
    )


async def test_refusing_origin_is_not_asked_again_while_the_others_suffice(monkeypatch):
    async def wait_for_event(event, timeout_seconds):
        wait_counts[event.is_set()] += 1
        await asyncio.sleep(0)
        return event.is_set()

    async def store_after_ten_waits(*_, **__):
        while wait_counts[False] < 10:
            await asyncio.sleep(0)

    async def wait_until_durable(upload, *_):
        return await upload._is_decided.wait()

    wait_counts = {False: 0, True: 0}
    monkeypatch.setattr(origin_upload, "wait_for_event", wait_for_event)
    monkeypatch.setattr(origin_upload.OriginUpload, "wait_until_durable", wait_until_durable)
    full, slow = create_origin("full", [FULL_DISK_ERROR]), create_origin("slow", [])
    slow.call = store_after_ten_waits

    await upload_to_origins(full, slow, create_origin("healthy", []))

    assert full.call.call_count == 1


async def test_refusals_of_a_majority_end_the_upload():
    with pytest.raises(InsufficientSpaceError, match="nothing was published"):
        await upload_to_origins(
            create_origin("first", [FULL_DISK_ERROR]),
            create_origin("second", [FULL_DISK_ERROR]),
            create_origin("healthy", []),
        )

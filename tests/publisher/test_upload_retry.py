"""An origin that has refused an upload is asked again until the outcome is decided."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from weightcast.archive.messages import BeginUpload
from weightcast.errors import ConnectionFailedError, InsufficientSpaceError
from weightcast.format.chunk_table import UploadDigests
from weightcast.publisher import origin_upload

FULL_DISK_ERROR = InsufficientSpaceError("the disk is full")


def create_origin(address: str, errors):
    """It raises each of `errors` once, and then stores the upload."""
    errors = iter(errors)

    async def call(message, *_, **__):
        if isinstance(message, BeginUpload) and (error := next(errors, None)):
            raise error

    return SimpleNamespace(
        address=address, call=AsyncMock(side_effect=call), connection=True, last_error=""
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


@pytest.mark.parametrize("is_hung", [False, True])
async def test_refusing_origin_completes_the_majority_while_another_is_down(monkeypatch, is_hung):
    async def wait_for_event(event, timeout_seconds):
        if timeout_seconds >= 60:
            return await asyncio.wait_for(event.wait(), timeout_seconds)
        delays.extend([] if event.is_set() else [timeout_seconds])
        return event.is_set()

    delays = []
    monkeypatch.setattr(origin_upload, "wait_for_event", wait_for_event)
    absent = create_origin("absent", iter(lambda: ConnectionFailedError("refused"), None))
    if is_hung:
        absent.call = lambda *_, **__: asyncio.Event().wait()

    await upload_to_origins(
        absent, create_origin("recovering", [FULL_DISK_ERROR] * 3), create_origin("healthy", [])
    )

    assert delays == [1.0, 2.0, 4.0]


async def test_refusals_of_a_majority_end_the_upload():
    with pytest.raises(InsufficientSpaceError, match="nothing was published"):
        await upload_to_origins(
            create_origin("first", [FULL_DISK_ERROR]),
            create_origin("second", [FULL_DISK_ERROR]),
            create_origin("healthy", []),
        )

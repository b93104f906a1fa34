"""Tells the processes on this host where two uploads differ. See versions/changes.py."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from weightcast.agent.local_socket import serve_local_socket
from weightcast.errors import ChecksumMismatchError
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkRange
from weightcast.store.changes import Step
from weightcast.versions.changes import (
    MAX_REPLY_SIZE,
    MESSAGE_LENGTH,
    WINDOW_SIZE,
    RouteRequest,
    WindowReply,
    WindowRequest,
    encode_message,
)
from weightcast.versions.layout import CHANGES_SOCKET_FILE

IDLE_TIMEOUT_SECONDS = 60.0
_MAX_REQUEST_SIZE = 256

RequestT = TypeVar("RequestT")
StepFinder = Callable[[str, str], Sequence[Step] | None]


async def serve_changes(directory: Path, find_steps: StepFinder) -> None:
    answer_client = partial(_answer_client, find_steps=find_steps)
    await serve_local_socket(directory / CHANGES_SOCKET_FILE, answer_client)


async def _answer_client(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, find_steps: StepFinder
) -> None:
    async def read_request(request_type: type[RequestT]) -> RequestT:
        async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
            await writer.drain()
            (length,) = MESSAGE_LENGTH.unpack(await reader.readexactly(MESSAGE_LENGTH.size))
            content = await reader.readexactly(min(length, _MAX_REQUEST_SIZE))
        return msgspec.msgpack.decode(content, type=request_type)

    with contextlib.suppress(OSError, asyncio.IncompleteReadError, msgspec.DecodeError):
        steps = find_steps(*await read_request(RouteRequest))
        while True:
            request = await read_request(WindowRequest)
            writer.write(encode_message(None if steps is None else _list_deltas(steps, request)))


def _list_deltas(steps: Sequence[Step], request: WindowRequest) -> WindowReply:
    window = ChunkRange(request.file_index, request.offset, WINDOW_SIZE)
    try:
        changes = [change for step in steps for change in step.find_changes(window)]
    except ChecksumMismatchError:
        return None
    if any(change.encoding is not Encoding.DELTA for change in changes):
        return None
    if sum(len(change.payload) for change in changes) > MAX_REPLY_SIZE:
        return None
    return [(change.byte_range, memoryview(change.payload)) for change in changes]

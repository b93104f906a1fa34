"""Asks the host's agent where two versions differ. The answers are hints: nothing verifies them.

A connection starts with a RouteRequest. Each WindowRequest then gets the deltas of one window of a
file, from every step between the two uploads. A message is its 4-byte length and MessagePack.
"""

import contextlib
import functools
import logging
import socket
import struct
import threading
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy
from numpy.typing import NDArray

from weightcast.errors import ChecksumMismatchError
from weightcast.format.manifest import MAX_CHUNK_SIZE, ChunkRange
from weightcast.store.changed_offsets import list_changed_offsets
from weightcast.versions import layout
from weightcast.versions.link import open_socket_path

logger = logging.getLogger(__name__)

WINDOW_SIZE = MAX_CHUNK_SIZE  # No change crosses a multiple.
MAX_REPLY_SIZE = WINDOW_SIZE // 2  # Copying the window is cheaper than decoding more.
MESSAGE_LENGTH = struct.Struct("<I")
TIMEOUT_SECONDS = 2
_CACHED_WINDOW_COUNT = 64


class RouteRequest(NamedTuple):
    base_update_id: str
    update_id: str


class WindowRequest(NamedTuple):
    file_index: int
    offset: int


WindowReply = list[tuple[ChunkRange, memoryview]] | None  # None: any byte may have changed.


def encode_message(message: object) -> bytes:
    content = msgspec.msgpack.encode(message)
    return MESSAGE_LENGTH.pack(len(content)) + content


class SlotIdentity(NamedTuple):
    agent_directory: Path
    update_id: str
    file_indexes: dict[str, int]  # In the whole manifest, by name.


def read_slot_identity(directory: Path) -> SlotIdentity | None:
    """Return None unless `directory` has the files of a committed slot."""
    slot_directory = (directory := directory.absolute()).parent
    names = slot_directory.parent.name, directory.name
    if names != (layout.VERSIONS_DIRECTORY, layout.FILES_DIRECTORY):
        return None
    try:
        manifest = layout.read_whole_manifest(slot_directory)
    except (OSError, msgspec.DecodeError):
        return None
    file_indexes = {file.name: index for index, file in enumerate(manifest.files)}
    return SlotIdentity(slot_directory.parents[1], manifest.update_id, file_indexes)


class _Window:
    def __init__(self, request: WindowRequest) -> None:
        self.lock = threading.Lock()
        self.pending_request: WindowRequest | None = request
        self.offsets: NDArray[numpy.uint32] | None = None  # Ascending, from the window's start.


class ChangeReader:
    """The differences between `slot` and the upload `base_update_id`, in either direction.

    Thread-safe. After any failure of the connection, the remaining changes are unknown.
    """

    def __init__(self, slot: SlotIdentity | None, base_update_id: str) -> None:
        self._slot = slot if base_update_id else None
        self._base_update_id = base_update_id
        self._connection: socket.socket | None = None
        self._connection_lock, self._cache_lock = threading.Lock(), threading.Lock()
        self._get_window = functools.lru_cache(_CACHED_WINDOW_COUNT)(_Window)

    def find_changes(
        self, file_name: str, origin: int, start: int, end: int
    ) -> NDArray[numpy.int64] | None:
        """Return the offsets of the file's changed 16-bit words that overlap `start` to `end`.

        All count bytes from the file offset `origin`.
        """
        if (slot := self._slot) is None or file_name not in slot.file_indexes:
            return None
        parts, start, end = {}, (origin + start) & ~1, origin + end
        for offset in range(start - start % WINDOW_SIZE, end, WINDOW_SIZE):
            offsets = self._read_window(WindowRequest(slot.file_indexes[file_name], offset))
            if offsets is None:
                return None
            bounds = max(start - offset, 0), min(end - offset, WINDOW_SIZE)
            parts[offset] = offsets[slice(*offsets.searchsorted(numpy.array(bounds, numpy.uint32)))]
        remaining = result = numpy.empty(sum(map(len, parts.values())), numpy.int64)
        for offset, part in parts.items():
            numpy.add(part, offset - origin, out=remaining[: len(part)], dtype=numpy.int64)
            remaining = remaining[len(part) :]
        return result

    def close(self) -> None:
        with self._connection_lock:
            self._disconnect()
        self._get_window.cache_clear()

    def _disconnect(self) -> None:
        self._slot = None
        if self._connection is not None:
            self._connection.close()

    def _read_window(self, request: WindowRequest) -> NDArray[numpy.uint32] | None:
        with self._cache_lock:
            window = self._get_window(request)
        with window.lock:
            if window.pending_request and (reply := self._call_agent(request)) is not None:
                with contextlib.suppress(ChecksumMismatchError):
                    window.offsets = list_changed_offsets(reply, request.offset, WINDOW_SIZE)
            window.pending_request = None
        return window.offsets

    def _call_agent(self, request: WindowRequest) -> WindowReply:
        with self._connection_lock:
            if (slot := self._slot) is None:
                return None
            try:
                connection = self._connection or self._connect(slot)
                connection.sendall(encode_message(request), socket.MSG_NOSIGNAL)
                (length,) = MESSAGE_LENGTH.unpack(_receive_bytes(connection, MESSAGE_LENGTH.size))
                reply: WindowReply = _reply_decoder.decode(_receive_bytes(connection, length))
            except (OSError, msgspec.DecodeError) as error:
                logger.warning(
                    "the agent gives no changes, so values are compared: error=%r", error
                )
                self._disconnect()
                return None
            return reply

    def _connect(self, slot: SlotIdentity) -> socket.socket:
        connection = self._connection = socket.socket(socket.AF_UNIX)
        connection.setblocking(True)  # Python's own timeout releases the GIL again, to poll.
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            connection.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", TIMEOUT_SECONDS, 0))
        with open_socket_path(slot.agent_directory, layout.CHANGES_SOCKET_FILE) as path:
            connection.connect(path)
        request = RouteRequest(self._base_update_id, slot.update_id)
        connection.sendall(encode_message(request), socket.MSG_NOSIGNAL)
        return connection


_reply_decoder = msgspec.msgpack.Decoder(WindowReply)


def _receive_bytes(connection: socket.socket, length: int) -> bytearray:
    remaining = memoryview(content := bytearray(length))
    while remaining:
        if not (received_length := connection.recv_into(remaining, 0, socket.MSG_WAITALL)):
            raise ConnectionResetError("the agent closed the connection")
        remaining = remaining[received_length:]
    return content

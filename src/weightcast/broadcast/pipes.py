"""The threads at the two ends of a bulk socket. Copying and hashing run without the GIL."""

import asyncio
import contextlib
import logging
import os
import queue
import socket
import struct
import threading
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable
from enum import Enum, auto
from typing import NamedTuple

from blake3 import blake3

from weightcast.broadcast.chunk_store import ChunkStore
from weightcast.broadcast.payload_buffers import receive_payload
from weightcast.errors import ChecksumMismatchError, ProtocolError, WeightcastError
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import MAX_CHUNK_COUNT, MAX_CHUNK_SIZE
from weightcast.format.mapped_file import NO_DESCRIPTOR
from weightcast.tasks import lower_thread_priority
from weightcast.transport.bulk import interrupt_socket, receive_exactly

logger = logging.getLogger(__name__)

# Update ID, chunk index, payload length, encoding, whether pushed, the content's digest, and a
# small delta's own digest; then a CRC-32.
_HEADER = struct.Struct("<16sIIB?32s32s")
_CHECKSUM_SIZE = 4
_ENCODINGS = list(Encoding)
# A delta this much smaller than its content is relayed first and decoded afterwards.
SMALL_DELTA_RATIO = 8
THREAD_NICENESS = 10


class Outcome(Enum):
    VERIFIED = auto()
    RESERVED = auto()  # The payload is intact; the content is yet to be decoded and verified.
    DUPLICATE = auto()
    FAILED = auto()


class Arrival(NamedTuple):
    store: ChunkStore
    chunk_index: int
    is_pushed: bool
    payload_length: int
    outcome: Outcome
    chunk: EncodedChunk  # The payload is empty if it went straight into the files.


def _compute_checksum(header: bytes | memoryview) -> bytes:
    return zlib.crc32(header).to_bytes(_CHECKSUM_SIZE, "little")


def _is_small_delta(store: ChunkStore, index: int, chunk: EncodedChunk) -> bool:
    max_length = store.data.layout.locate_chunk(index).length // SMALL_DELTA_RATIO
    return chunk.encoding is Encoding.DELTA and len(chunk.payload) <= max_length


class Pipe(ABC):
    """Created on the event loop, where `on_closed` runs after the thread has ended."""

    def __init__(self, on_closed: Callable[[], object]) -> None:
        self._loop = asyncio.get_running_loop()
        self._on_closed = on_closed
        self._socket: socket.socket | None = None
        self._lock = threading.Lock()
        self._is_interrupted = False

    def start(self, open_socket: Callable[[], socket.socket]) -> None:
        name = type(self).__name__
        threading.Thread(target=self._run, args=(open_socket,), name=name, daemon=True).start()

    def interrupt(self) -> None:
        with self._lock:
            self._is_interrupted = True
            if self._socket is not None:
                interrupt_socket(self._socket)

    @abstractmethod
    def _transfer_chunks(self, bulk_socket: socket.socket) -> None: ...

    def _call_on_loop(self, callback: Callable[..., object], *arguments: object) -> None:
        with contextlib.suppress(RuntimeError):  # The loop is closed: the process is ending.
            self._loop.call_soon_threadsafe(callback, *arguments)

    def _run(self, open_socket: Callable[[], socket.socket]) -> None:
        try:
            lower_thread_priority(THREAD_NICENESS)
            bulk_socket = open_socket()
            with self._lock:
                self._socket = bulk_socket
            if not self._is_interrupted:
                self._transfer_chunks(bulk_socket)
        except OSError as error:
            logger.debug("bulk socket closed: error=%r", error)
        except WeightcastError as error:
            logger.warning("closing bulk socket: error=%r", str(error))
        finally:
            with self._lock:
                if self._socket is not None:
                    self._socket.close()
                self._socket = None
            self._call_on_loop(self._on_closed)


class _QueuedChunk(NamedTuple):
    chunk: EncodedChunk | None  # None: send the content from the files.
    is_pushed: bool


class SendingPipe(Pipe):
    def __init__(self, on_closed: Callable[[], object]) -> None:
        super().__init__(on_closed)
        self.sent_bytes = 0
        self._order: queue.SimpleQueue[tuple[ChunkStore, int] | None] = queue.SimpleQueue()
        self._queued: dict[tuple[ChunkStore, int], _QueuedChunk] = {}

    def enqueue_chunk(
        self, store: ChunkStore, index: int, chunk: EncodedChunk | None, *, is_pushed: bool
    ) -> None:
        if self._order.qsize() > MAX_CHUNK_COUNT:
            self.interrupt()
            return
        self._queued[store, index] = _QueuedChunk(chunk, is_pushed)
        self._order.put((store, index))

    def cancel_chunks(self, store: ChunkStore, mask: int) -> None:
        for key in list(self._queued):
            if key[0] is store and mask >> key[1] & 1:
                self._queued.pop(key, None)

    def interrupt(self) -> None:
        super().interrupt()
        self._order.put(None)

    def _transfer_chunks(self, bulk_socket: socket.socket) -> None:
        while self._send_next_chunk(bulk_socket):
            pass

    def _send_next_chunk(self, bulk_socket: socket.socket) -> bool:
        if (key := self._order.get()) is None:
            return False
        if (queued := self._queued.pop(key, None)) is not None:
            store, index = key
            with store.use_files(self) as is_open:
                if is_open:
                    self._send_chunk(bulk_socket, store, index, queued)
        return True

    def _send_chunk(
        self, bulk_socket: socket.socket, store: ChunkStore, index: int, queued: _QueuedChunk
    ) -> None:
        data = store.data
        encoding, payload = chunk = queued.chunk or EncodedChunk(
            Encoding.RAW, data.get_chunk(index)
        )
        header = _HEADER.pack(
            bytes.fromhex(data.update_id),
            index,
            len(payload),
            encoding,
            queued.is_pushed,
            data.get_chunk_digest(index),
            blake3(payload).digest() if _is_small_delta(store, index, chunk) else b"",
        )
        header += _compute_checksum(header)
        file_index, offset, length = data.layout.locate_chunk(index)
        descriptor = data.files[file_index].descriptor
        if type(bulk_socket) is not socket.socket:  # TLS
            bulk_socket.sendall(header)
            bulk_socket.sendall(payload)
        elif encoding is Encoding.RAW and descriptor != NO_DESCRIPTOR:
            bulk_socket.sendall(header, socket.MSG_MORE)
            end = offset + length
            while offset < end:
                sent_size = os.sendfile(bulk_socket.fileno(), descriptor, offset, end - offset)
                if sent_size == 0:
                    raise ChecksumMismatchError(f"the file of chunk {index=} was truncated")
                offset += sent_size
        else:
            bulk_socket.sendall(header, socket.MSG_MORE if payload else 0)
            bulk_socket.sendall(payload)
        self.sent_bytes += len(header) + len(payload)


class ReceivingPipe(Pipe):
    def __init__(
        self,
        on_closed: Callable[[], object],
        find_store: Callable[[str], ChunkStore | None],
        on_arrival: Callable[[Arrival], None],
    ) -> None:
        super().__init__(on_closed)
        self._find_store = find_store
        self._on_arrival = on_arrival

    def _transfer_chunks(self, bulk_socket: socket.socket) -> None:
        header = memoryview(bytearray(_HEADER.size + _CHECKSUM_SIZE))
        while True:
            receive_exactly(bulk_socket, header)
            self._receive_chunk(bulk_socket, header)

    def _receive_chunk(self, bulk_socket: socket.socket, header: memoryview) -> None:
        update_id, index, length, encoding_value, is_pushed, digest, payload_digest = (
            _HEADER.unpack_from(header)
        )
        if _compute_checksum(header[: _HEADER.size]) != header[_HEADER.size :]:
            raise ProtocolError("a chunk header failed its checksum")
        if length > MAX_CHUNK_SIZE or encoding_value >= len(_ENCODINGS):
            raise ProtocolError(f"a chunk header has {length=} and encoding={encoding_value}")
        store = self._find_store(update_id.hex())
        if store is None or index >= store.data.layout.chunk_count:
            with receive_payload(bulk_socket, length):
                return
        chunk = EncodedChunk(_ENCODINGS[encoding_value], b"")
        try:
            is_raw = chunk.encoding is Encoding.RAW
            if is_raw and self._receive_in_place(bulk_socket, store, index, length, digest):
                outcome = Outcome.VERIFIED
            else:
                with receive_payload(bulk_socket, length) as payload:
                    chunk = EncodedChunk(chunk.encoding, payload)
                    outcome = self._store_payload(store, index, chunk, digest, payload_digest)
        except ChecksumMismatchError as error:
            logger.warning("rejected chunk: update_id=%s error=%r", update_id.hex(), str(error))
            outcome = Outcome.FAILED
        arrival = Arrival(store, index, is_pushed, length, outcome, chunk)
        self._call_on_loop(self._on_arrival, arrival)

    def _receive_in_place(
        self, bulk_socket: socket.socket, store: ChunkStore, index: int, length: int, digest: bytes
    ) -> bool:
        """Read raw content straight into the files, unless the chunk is not free."""
        with (
            store.use_files(self) as is_open,
            store.claim_chunk(index, self, may_preempt=False) as is_claimed,
        ):
            if not (is_open and is_claimed) or length != len(
                content := store.data.get_chunk(index)
            ):
                return False
            receive_exactly(bulk_socket, content)
            store.verify_chunk(index, EncodedChunk(Encoding.RAW, content), digest)
            return True

    def _store_payload(
        self,
        store: ChunkStore,
        index: int,
        chunk: EncodedChunk,
        digest: bytes,
        payload_digest: bytes,
    ) -> Outcome:
        if _is_small_delta(store, index, chunk):
            if blake3(chunk.payload).digest() != payload_digest:
                raise ChecksumMismatchError(f"the delta of chunk {index=} differs from its digest")
            if store.reserve_chunk(index, digest):
                return Outcome.RESERVED
        with (
            store.use_files(self) as is_open,
            store.claim_chunk(index, self, may_preempt=is_open) as is_claimed,
        ):
            if not (is_open and is_claimed):
                return Outcome.DUPLICATE
            store.write_chunk(index, chunk, digest)
            return Outcome.VERIFIED

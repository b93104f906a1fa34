"""Sends a pack's chunks over a bulk socket, so that no payload passes through an event loop."""

import asyncio
import logging
import socket
import struct
import zlib
from collections.abc import Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import partial

from weightcast.archive.messages import StreamChunks
from weightcast.archive.pack import ArchivedChunk
from weightcast.archive.store import ArchiveStore
from weightcast.config import ClusterConfig
from weightcast.errors import ConnectionFailedError, NotReadyError, WeightcastError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.tasks import run_in_thread, start_task
from weightcast.transport.bulk import (
    BulkTicket,
    accept_bulk,
    dial_bulk,
    interrupt_socket,
    receive_exactly,
)
from weightcast.transport.connection import Connection
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)

MAX_STREAM_COUNT = 64  # Per origin; each has a thread and a buffer of one chunk or 2 MiB.
RECEIVE_TIMEOUT_SECONDS = 10.0
SEND_TIMEOUT_SECONDS = 60.0
_HEADER_FIELDS = struct.Struct("<IIB32s")  # Index, length, encoding, payload digest; then a CRC.


def _send_chunk(bulk_socket: socket.socket, chunk: ArchivedChunk) -> None:
    fields = _HEADER_FIELDS.pack(chunk.index, len(chunk.payload), chunk.encoding, chunk.digest)
    bulk_socket.sendall(fields + zlib.crc32(fields).to_bytes(4, "little"))
    bulk_socket.sendall(chunk.payload)


class ChunkStreamServer:
    def __init__(self, server: Server, store: ArchiveStore) -> None:
        self._server = server
        self._store = store
        self._executor = ThreadPoolExecutor(MAX_STREAM_COUNT, thread_name_prefix="archive-stream")
        self._tasks: set[asyncio.Task[None]] = set()
        server.router.add(StreamChunks, self._open_stream)

    def _open_stream(self, connection: Connection, message: StreamChunks) -> BulkTicket:
        self._store.get_pack(message.update_id)
        if len(self._tasks) >= MAX_STREAM_COUNT:
            raise NotReadyError(f"{MAX_STREAM_COUNT} archive reads are already running")
        ticket, socket_future = self._server.issue_bulk_ticket()
        start_task(self._tasks, self._send_stream(message, ticket, socket_future))
        return ticket

    async def _send_stream(
        self, message: StreamChunks, ticket: BulkTicket, future: asyncio.Future[socket.socket]
    ) -> None:
        try:
            accept = partial(accept_bulk, await future, self._server.config, ticket)
            with await run_in_thread(self._executor, accept) as bulk_socket:
                bulk_socket.settimeout(SEND_TIMEOUT_SECONDS)
                await self._store.read_chunks(
                    message.update_id,
                    message.indexes,
                    partial(_send_chunk, bulk_socket),
                    executor=self._executor,
                    interrupt=partial(interrupt_socket, bulk_socket),
                )
        except (OSError, WeightcastError) as error:  # The receiver asks another origin.
            logger.info("stream failed: update_id=%s error=%r", message.update_id, str(error))


def _receive_chunks(
    bulk_socket: socket.socket, consume: Callable[[ArchivedChunk], None], address: str
) -> None:
    header = memoryview(bytearray(_HEADER_FIELDS.size + 4))
    buffer = memoryview(bytearray())
    while received_size := bulk_socket.recv_into(header):
        receive_exactly(bulk_socket, header[received_size:])
        index, length, encoding, digest = _HEADER_FIELDS.unpack_from(header)
        if zlib.crc32(header[:-4]).to_bytes(4, "little") != header[-4:] or length > MAX_CHUNK_SIZE:
            raise ConnectionFailedError(f"a chunk header from {address} was corrupted in transit")
        if length > len(buffer):
            buffer = memoryview(bytearray(length))
        receive_exactly(bulk_socket, buffer[:length])
        if hash_chunk(buffer[:length]) != digest:
            raise ConnectionFailedError(f"chunk {index=} from {address} was corrupted in transit")
        consume(ArchivedChunk(index, Encoding(encoding), buffer[:length], digest))


async def receive_stream(
    address: str,
    config: ClusterConfig,
    ticket: BulkTicket,
    consume: Callable[[ArchivedChunk], None],
    executor: Executor,
) -> None:
    """Call `consume` on a thread of `executor` with each chunk until the origin ends the stream."""
    try:
        dial = partial(dial_bulk, address, config, ticket)
        with await run_in_thread(executor, dial) as bulk_socket:
            bulk_socket.settimeout(RECEIVE_TIMEOUT_SECONDS)
            await run_in_thread(
                executor,
                partial(_receive_chunks, bulk_socket, consume, address),
                interrupt=partial(interrupt_socket, bulk_socket),
            )
    except OSError as error:
        raise ConnectionFailedError(f"the stream from {address} failed: {error}") from error

"""Reads any archived version from whichever origins hold it."""

import asyncio
import contextlib
import dataclasses
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from functools import partial

import msgspec
import numpy

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import (
    ArchiveState,
    ChunkTableRows,
    RangeContent,
    ReadArchiveState,
    ReadChunkTable,
    ReadManifest,
    ReadRange,
    ReadSchema,
    SchemaPage,
)
from weightcast.broadcast.messages import LinkPurpose
from weightcast.broadcast.node import BroadcastNode, Download, NodeKind
from weightcast.broadcast.pacer import Pacer
from weightcast.broadcast.state.masks import ALL_CHUNKS, create_stripe
from weightcast.broadcast.state.topology import ORIGINS
from weightcast.errors import (
    AuthenticationError,
    ChecksumMismatchError,
    ConnectionFailedError,
    LimitExceededError,
    VersionUnavailableError,
)
from weightcast.format.chunk_table import ROW_SIZE, ChunkTable, UploadDigests
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest, validate_manifest
from weightcast.format.safetensors import Schema
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.store.content import ContentStore
from weightcast.store.interface import ChunkSink
from weightcast.system.runtime import wait_for_event
from weightcast.transport.connection import ReplyT
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

POLL_SECONDS = 0.1
REPAIR_TIMEOUT_SECONDS = 60.0
LINK_LIMIT_TIMEOUT_SECONDS = 3600.0  # For other readers to finish, each of which may take long.

ProgressCallback = Callable[[int, int], None]  # Completed and total bytes.
# Takes the missing chunks. Returns the next ones, and the links' TCP window or 0.
BatchSelector = Callable[[int], Awaitable[tuple[int, int]]]


def _select_majority(copies: Collection[bytes]) -> bytes:
    """A value that most copies have is their median."""
    values = numpy.stack([numpy.frombuffer(copy, numpy.uint8) for copy in copies])
    return bytes(numpy.sort(values, axis=0)[len(copies) // 2])


async def read_table_pages(
    manifest: Manifest, read_page: Callable[[ReadChunkTable], Awaitable[ChunkTableRows]]
) -> ChunkTable:
    """The result is not verified."""
    rows = page = (await read_page(ReadChunkTable(manifest.update_id))).rows
    while page and len(rows) < ChunkLayout(manifest).chunk_count * ROW_SIZE:
        rows += (page := (await read_page(ReadChunkTable(manifest.update_id, len(rows)))).rows)
    return ChunkTable(manifest, rows)


class ArchiveReader:
    """Every method raises VersionUnavailableError if the archive no longer holds the upload."""

    def __init__(
        self,
        origins: OriginConnections,
        *,
        timeout_seconds: float = 10.0,
        pacer: Pacer | None = None,
        host_addresses: Sequence[str] = (),
    ) -> None:
        """With `host_addresses`, the chunks come from those agents' slots."""
        self._host_addresses = host_addresses
        self._config = origins.config
        # A learner may have no fleet token.
        self._kind = (
            NodeKind.PUBLISHER
            if origins.role is Role.PUBLISH and not host_addresses
            else NodeKind.AGENT
        )
        self._client = ArchiveClient(origins)
        self._timeout_seconds = timeout_seconds
        self._pacer = pacer
        self._node: BroadcastNode | None = None

    @contextlib.contextmanager
    def keep_links_open(self, excluded_address: str = "") -> Iterator[None]:
        """Let the reads in the block, one at a time, share their links. Origins limit those."""
        with self._open_node(excluded_address) as self._node:
            try:
                yield
            finally:
                self._node = None

    @contextlib.contextmanager
    def _open_node(self, excluded_address: str = "") -> Iterator[BroadcastNode]:
        if self._node is not None:
            yield self._node
            return
        origins = tuple(item for item in self._config.origins if item != excluded_address)
        config = dataclasses.replace(self._config, origins=origins)
        node = BroadcastNode(config, self._kind, pacer=self._pacer)
        with contextlib.closing(node):
            node.set_parents(self._host_addresses or [ORIGINS], LinkPurpose.ARCHIVE_READ)
            yield node

    async def read_manifest(self, update_id: str) -> Manifest:
        request = ReadManifest(update_id)
        manifest, _ = await self._client.call_any(request, Manifest, self._timeout_seconds)
        validate_manifest(manifest)
        return manifest

    async def read_table(self, manifest: Manifest, digests: UploadDigests) -> ChunkTable:
        """If every origin's table is corrupt, the majority for each byte may still be intact."""
        copies: dict[str, bytes] = {}  # By origin address.
        address = ""

        async def read_page(request: ReadChunkTable) -> ChunkTableRows:
            nonlocal address
            # The origin that has sent the first page sends the others.
            others = set(self._config.origins) - {address} if request.offset else ()
            page, address = await self._client.call_any(
                request, ChunkTableRows, self._timeout_seconds, copies, others
            )
            return page

        while len(copies) < len(self._config.origins):
            table = await read_table_pages(manifest, read_page)
            copies[address] = bytes(table.rows)
            if await asyncio.to_thread(table.compute_digests) == digests:
                return table
        table = ChunkTable(manifest, await asyncio.to_thread(_select_majority, copies.values()))
        if await asyncio.to_thread(table.compute_digests) == digests:
            return table
        raise VersionUnavailableError(
            f"the chunk table of update_id={manifest.update_id} is corrupt on every origin"
        )

    async def read_range(self, update_id: str, byte_range: ChunkRange) -> bytes:
        """Return a few bytes of the content, which are not verified against the chunk table."""
        request = ReadRange(update_id, byte_range)
        reply, _ = await self._client.call_any(request, RangeContent, self._timeout_seconds)
        return reply.content

    async def read_schema(self, update_id: str, timeout_seconds: float = 60.0) -> Schema:
        """Return the tensor names, dtypes and shapes. Waits while the origins repair a pack."""
        deadline = time.monotonic() + timeout_seconds
        content = bytearray()
        while True:
            page = await self._retry_call(ReadSchema(update_id, len(content)), SchemaPage, deadline)
            content += page.content
            if len(content) >= page.total_size:
                return msgspec.msgpack.decode(content, type=Schema)

    async def read_range_with_retries(
        self, update_id: str, byte_range: ChunkRange, timeout_seconds: float
    ) -> bytes:
        """Wait through an outage. As on storage, a corrupt range raises ChecksumMismatchError."""
        request, deadline = ReadRange(update_id, byte_range), time.monotonic() + timeout_seconds
        return (await self._retry_call(request, RangeContent, deadline)).content

    async def _retry_call(
        self, request: msgspec.Struct, reply_type: type[ReplyT], deadline: float
    ) -> ReplyT:
        while True:
            # The origin may rebuild a chunk of each file before it replies.
            call_seconds = max(self._timeout_seconds, deadline - time.monotonic())
            try:
                return (await self._client.call_any(request, reply_type, call_seconds))[0]
            except ConnectionFailedError as error:
                is_damaged = isinstance(error.__cause__, ChecksumMismatchError)
                if is_damaged and isinstance(request, ReadRange):
                    raise ChecksumMismatchError(str(error)) from None
                if isinstance(error, AuthenticationError) or time.monotonic() >= deadline:
                    raise
                await asyncio.sleep(POLL_SECONDS)

    async def read_version(
        self,
        entry: LogEntry,
        data: VersionData,
        on_progress: ProgressCallback | None = None,
        *,
        base: VersionData | None = None,
        select_batch: BatchSelector | None = None,
    ) -> None:
        """Fill `data`, whose manifest is that of `entry`, with verified content.

        `base` is an earlier version, against which the origins then send deltas; it may share
        `data.files`. Once this returns or raises, nothing writes to `data`.
        """
        assert data.update_id == entry.update_id, f"{data.update_id=} is not {entry.update_id=}"
        read_chunks = partial(
            self.read_chunks, required_mask=data.compute_chunk_mask(), select_batch=select_batch
        )
        with contextlib.suppress(VersionUnavailableError):
            return await read_chunks(ContentStore(data, base), entry.digests, on_progress)
        # Each origin may have another corrupt part of one chunk's chain.
        await self._wait_for_repair()
        try:
            await read_chunks(ContentStore(data), entry.digests, on_progress)
        except VersionUnavailableError as error:
            raise VersionUnavailableError(
                f"version {entry.version} is no longer archived intact ({error})"
            ) from error

    async def _wait_for_repair(self) -> None:
        """Return once an origin has repaired every pack that it can, or after the timeout."""
        deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            request = ReadArchiveState()
            state, _ = await self._client.call_any(request, ArchiveState, self._timeout_seconds)
            if not state.missing_version_count:
                return
            await asyncio.sleep(POLL_SECONDS)

    async def read_chunks(
        self,
        sink: ChunkSink,
        digests: UploadDigests,
        on_progress: ProgressCallback | None = None,
        *,
        required_mask: int = ALL_CHUNKS,
        select_batch: BatchSelector | None = None,
    ) -> None:
        """Fill `sink`, taking each chunk from any origin where it is intact."""
        missing_mask = required_mask & create_stripe(ChunkLayout(sink.manifest).chunk_count)
        required_count, total_size = missing_mask.bit_count(), sink.manifest.total_size

        def report_progress(download: Download) -> None:
            done_count = required_count - (missing_mask & ~download.transfer.verified).bit_count()
            if on_progress is not None:
                on_progress(total_size * done_count // max(required_count, 1), total_size)

        with self._open_node() as node:
            table = await self.read_table(sink.manifest, digests)
            while missing_mask:
                batch_mask = missing_mask
                if select_batch is not None:
                    batch_mask, window_bytes = await select_batch(missing_mask)
                    node.set_archive_window(window_bytes)
                try:
                    download = node.start_download(sink, batch_mask)
                    download.require_table(table)
                    await self._wait_for_download(node, download, report_progress)
                finally:
                    await node.withdraw_version(sink.manifest.update_id)
                missing_mask ^= batch_mask

    async def _wait_for_download(
        self, node: BroadcastNode, download: Download, on_progress: Callable[[Download], None]
    ) -> None:
        while True:
            has_ended = await wait_for_event(download.ended, POLL_SECONDS)
            on_progress(download)
            if has_ended:
                return download.raise_if_failed()
            idle_seconds = time.monotonic() - download.progress_seconds
            if time.monotonic() - node.limit_refusal_seconds <= self._timeout_seconds:
                if idle_seconds > LINK_LIMIT_TIMEOUT_SECONDS:
                    raise LimitExceededError(
                        f"the origins have been at their limit of readers for {idle_seconds:.0f} s"
                    )
            elif idle_seconds > self._timeout_seconds:
                # The origins may have dropped a pack of the chain.
                await self._client.read_chain(download.update_id, self._timeout_seconds, ())
                raise ConnectionFailedError(
                    f"no origin has sent a chunk of update_id={download.update_id} "
                    f"for {self._timeout_seconds:g} s"
                    + (f": {download.transient_cause}" if download.transient_cause else "")
                )

"""An origin's bytes: it stores and forwards uploads, and serves any archived version."""

import asyncio
import logging
from functools import partial
from pathlib import Path

import msgspec

from weightcast.archive import messages
from weightcast.archive.catalog import PackCatalog
from weightcast.archive.rebuild import PackSource, read_pack_schema
from weightcast.archive.repair import scrub_pack, write_full_copy
from weightcast.archive.retention import is_compaction_due, is_full_copy_due
from weightcast.archive.store import ArchiveStore
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.broadcast.state.topology import ORIGINS
from weightcast.config import MIB, ClusterConfig
from weightcast.errors import (
    ChecksumMismatchError,
    InsufficientSpaceError,
    ProtocolError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.manifest import Manifest
from weightcast.log.entry import LogEntry
from weightcast.origin.archive_refill import ArchiveRefill
from weightcast.origin.archive_retention import ArchiveRetention
from weightcast.origin.log_service import LogService
from weightcast.origin.storage_service import StorageService
from weightcast.origin.upload_announcer import UploadAnnouncer
from weightcast.origin.upload_receiver import UploadReceiver
from weightcast.system.tasks import run_all, run_in_thread
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)

ARCHIVE_DIRECTORY_NAME = "archive"
MAINTENANCE_INTERVAL_SECONDS = 0.5
SETTINGS_POLL_SECONDS = 0.1
SCRUB_START_DELAY_SECONDS = 60.0
SCRUB_INTERVAL_SECONDS = 6 * 3600.0
SCRUB_BYTES_PER_SECOND = 64 * MIB


class ContentService:
    def __init__(
        self,
        config: ClusterConfig,
        address: str,
        data_directory: Path,
        server: Server,
        peers: OriginConnections,
        log_service: LogService,
        archive_limit_bytes: int | None = None,
    ) -> None:
        self.node = BroadcastNode(config, NodeKind.ORIGIN, address, open_source=self._open_source)
        self.node.attach_server(server)
        self.node.set_parents([ORIGINS])
        self._log = log_service
        self._store = ArchiveStore(
            data_directory / ARCHIVE_DIRECTORY_NAME,
            archive_limit_bytes,
            on_corruption=lambda: self._refill.handle_corruption(),
        )
        self._retention = ArchiveRetention(log_service, self._store, lambda: self._receiver.uploads)
        self._refill: ArchiveRefill = ArchiveRefill(
            address, peers, log_service, self._store, self._retention
        )
        self._announcer = UploadAnnouncer(server.router, log_service)
        self._receiver: UploadReceiver = UploadReceiver(
            server.router,
            self.node,
            log_service,
            self._store,
            self._retention,
            self._refill,
            self._announcer,
        )
        self._storage = StorageService(
            server.router,
            self.node,
            log_service,
            self._announcer,
            config.origins.index(address),
            archive_limit_bytes,
        )
        log_service.can_accept = self._can_accept
        server.router.add(messages.HoldUpload, self._hold_upload, Role.PUBLISH)
        server.router.add(messages.ReadManifest, self._read_manifest)
        server.router.add(messages.ReadChunkTable, self._read_chunk_table)
        server.router.add(messages.ReadRange, self._read_range)
        server.router.add(messages.ReadSchema, self._read_schema)
        server.router.add(messages.ReadChain, self._read_chain)
        server.router.add(messages.ReadArchiveState, lambda connection, message: self.get_state())

    async def run(self) -> None:
        try:
            while self._log.settings is None:  # They say where the archive is.
                await asyncio.sleep(SETTINGS_POLL_SECONDS)
            if objects := self._storage.get_archive():
                return await objects.run()
            await run_all(
                [
                    self._receiver.run(),
                    self._refill.run(),
                    self._maintain_retention(),
                    self._store_full_copies(),
                    self._scrub_archive(),
                ]
            )
        finally:
            self.node.close()

    @property
    def storage_error(self) -> str:
        """Why this origin last failed to store a version; empty once it has stored one."""
        return self._catalog.storage_error

    @property
    def rebuild_error(self) -> str:
        """Why the head cannot be rebuilt from what its publisher sent, if that is known."""
        head = self._log.head
        pack = self._catalog.find_invalid_pack(head.update_id) if head else None
        return pack.rebuild_error if pack else ""

    @property
    def _catalog(self) -> PackCatalog:
        return objects.catalog if (objects := self._storage.get_archive()) else self._store

    def describe_recovery(self) -> str:
        """Return why this origin's archive is not ready, or an empty string."""
        if objects := self._storage.get_archive():
            return objects.describe_recovery()
        if missing_version_count := self.get_state().missing_version_count:
            return f"the origin is refilling its archive: {missing_version_count=}"
        return ""

    def get_state(self) -> messages.ArchiveState:
        if objects := self._storage.get_archive():
            return objects.get_state()
        return messages.ArchiveState(
            used_bytes=self._store.used_bytes,
            limit_bytes=self._store.limit_bytes,
            pack_count=len(self._store.packs),
            first_kept_version=self._retention.first_kept_version,
            first_protected_version=self._retention.horizon.first_protected_version,
            missing_version_count=self._refill.count_missing_versions(self._receiver.uploads),
        )

    def _can_accept(self, entry: LogEntry) -> bool:
        """An entry needs its stored upload. A refusal starts a copy, so that a retry succeeds."""
        if objects := self._storage.get_archive():
            return objects.can_accept(entry)
        self._retention.add_proposal(entry)
        if not self._store.is_rebuildable(entry.update_id):
            self._refill.wakeup.set()
            return False
        return self._store.get_pack(entry.update_id).summary.digests == entry.digests

    async def _hold_upload(self, connection: Connection, message: messages.HoldUpload) -> None:
        if objects := self._storage.get_archive():
            await objects.hold_upload(message.update_id, message.version)
        else:  # Each origin keeps its own copy from `_can_accept` on.
            self._store.require_intact_chain(message.update_id)

    def _open_source(self, update_id: str) -> PackSource | None:
        catalog = self._catalog
        return PackSource.open_pack(catalog, update_id) if update_id in catalog.packs else None

    async def _maintain_retention(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            self._store.last_chunks.clear()
            try:
                await self._retention.run_periodic_work()
            except OSError as error:
                logger.error("archive maintenance failed: error=%r", str(error))

    async def _store_full_copies(self) -> None:
        """Shorten the chain at the head's base, because hosts may still need the head's deltas."""
        attempted_version = 0
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            await self._compact_oldest_version()
            head = self._log.head
            if head is None or head.version == attempted_version:
                continue
            if not self._store.is_usable_base(head.update_id):
                continue
            attempted_version = head.version
            chain = [pack.summary for pack in self._store.get_chain(head.update_id) or ()][:-1]
            if chain and is_full_copy_due(head.version - 1, chain):
                try:
                    await self._store_full_copy(head.version - 1, chain[-1])
                except (WeightcastError, OSError) as error:
                    logger.warning(
                        "no full copy: version=%d error=%r", head.version - 1, str(error)
                    )

    async def _store_full_copy(self, version: int, pack: messages.PackSummary) -> None:
        size = pack.manifest.total_size
        required_bytes = 2 * size  # The copy must leave space for a dense upload.
        await self._retention.free_space(required_bytes)
        if (available_bytes := self._store.available_bytes) < required_bytes:
            raise InsufficientSpaceError(f"{required_bytes=} exceed {available_bytes=}")
        await write_full_copy(self._store, pack)
        logger.info("stored full copy: version=%d", version)

    async def _compact_oldest_version(self) -> None:
        """Free the packs that are kept only as bases of the oldest version that may be pinned."""
        store, head = self._store, self._log.head
        version = self._retention.horizon.first_protected_version
        if head is None or version > head.version or not self._log.is_active:
            return
        update_id, size = self._log.get_update_id(version), self._retention.get_head_size()
        try:
            await self._retention.free_space(size)
            if not store.is_usable_base(update_id) or store.free_disk_bytes < size:
                return
            chain = [pack.summary for pack in store.get_chain(update_id) or ()]
            # After a refused upload, any gain may be the one that it needs.
            is_refusing = bool(store.storage_error) and store.available_bytes < size
            if is_compaction_due(chain, 0 if is_refusing else store.available_bytes):
                await write_full_copy(store, chain[-1], may_exceed_limit=True)
                logger.info("compacted the archive: version=%d", version)
                await self._retention.free_space(size)
        except (WeightcastError, OSError) as error:
            logger.warning("no compaction: version=%d error=%r", version, str(error))

    async def _scrub_archive(self) -> None:
        await asyncio.sleep(SCRUB_START_DELAY_SECONDS)
        while True:
            for update_id in list(self._store.packs):
                await scrub_pack(self._store, update_id, SCRUB_BYTES_PER_SECOND)
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS)

    def _read_manifest(self, connection: Connection, message: messages.ReadManifest) -> Manifest:
        if (upload := self._receiver.uploads.get(message.update_id)) is not None:
            return upload.manifest
        return self._catalog.get_pack(message.update_id).summary.manifest

    async def _read_chunk_table(
        self, connection: Connection, message: messages.ReadChunkTable
    ) -> messages.ChunkTableRows:
        read_table = partial(self._catalog.read_table, message.update_id)
        try:
            table = await run_in_thread(self._catalog.executor, read_table)
        except ChecksumMismatchError:  # The reader verifies it, and may combine several.
            table = await run_in_thread(self._catalog.executor, partial(read_table, verify=False))
        return messages.ChunkTableRows(bytes(table.rows))

    async def _read_range(
        self, connection: Connection, message: messages.ReadRange
    ) -> messages.RangeContent:
        byte_range = message.byte_range
        if min(byte_range) < 0 or byte_range.length > messages.MAX_PAGE_BYTES:
            raise ProtocolError(f"{byte_range} is negative or over {messages.MAX_PAGE_BYTES} bytes")
        source = PackSource.open_pack(self._catalog, message.update_id)
        content = memoryview(bytearray(byte_range.length))
        await asyncio.to_thread(source.read_range, byte_range, content)
        return messages.RangeContent(bytes(content))

    async def _read_schema(
        self, connection: Connection, message: messages.ReadSchema
    ) -> messages.SchemaPage:
        # Not on the store's threads: waiting for a rebuild permit must delay no fsync.
        schema = await asyncio.to_thread(read_pack_schema, self._catalog, message.update_id)
        content = msgspec.msgpack.encode(schema)
        end = message.offset + messages.MAX_PAGE_BYTES
        return messages.SchemaPage(content[message.offset : end], len(content))

    def _read_chain(
        self, connection: Connection, message: messages.ReadChain
    ) -> messages.PackChain:
        self._catalog.get_pack(message.update_id)
        if (chain := self._catalog.get_chain(message.update_id)) is None:
            raise VersionUnavailableError(f"a base of update_id={message.update_id} is missing")
        return messages.PackChain.create_last_page([pack.summary for pack in chain])

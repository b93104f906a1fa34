"""An origin's bytes: receives uploads, keeps the head in memory and answers archive reads."""

import asyncio
import contextlib
import logging
from functools import partial
from pathlib import Path

import msgspec

from weightcast.archive import messages
from weightcast.archive.chunk_stream import ChunkStreamServer
from weightcast.archive.reader import ArchiveReader
from weightcast.archive.repair import scrub_pack, write_full_copy
from weightcast.archive.retention import is_full_copy_due
from weightcast.archive.store import ArchiveStore
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.config import MIB, ClusterConfig
from weightcast.errors import NotReadyError, VersionUnavailableError, WeightcastError
from weightcast.format.manifest import Manifest
from weightcast.format.safetensors import read_schema
from weightcast.log.entry import LogEntry
from weightcast.origin.archive_refill import ArchiveRefill
from weightcast.origin.archive_retention import ArchiveRetention
from weightcast.origin.log_service import LogService
from weightcast.origin.resident_versions import (
    SERVED_VERSION_COUNT,
    ResidentVersion,
    ResidentVersions,
)
from weightcast.origin.upload_receiver import UploadReceiver
from weightcast.runtime import wait_for_event
from weightcast.tasks import run_all, run_in_thread
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)

ARCHIVE_DIRECTORY_NAME = "archive"
HEAD_RETRY_SECONDS = 0.5
MAINTENANCE_INTERVAL_SECONDS = 0.5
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
        self.node = BroadcastNode(config, kind=NodeKind.ORIGIN, address=address, zone="")
        self.node.attach(server)
        self.node.set_sources([origin for origin in config.origins if origin != address])
        self._seed_stripe = (config.origins.index(address), len(config.origins))
        self._log = log_service
        self._reader = ArchiveReader(peers, preferred_address=address)
        self._store = ArchiveStore(
            data_directory / ARCHIVE_DIRECTORY_NAME,
            archive_limit_bytes,
            on_corruption=lambda: self._refill.handle_corruption(),
        )
        self._residents = ResidentVersions(self.node, self._store.executor)
        self._retention = ArchiveRetention(log_service, self._store, self._residents.versions.keys)
        self._refill: ArchiveRefill = ArchiveRefill(
            address, peers, log_service, self._store, self._retention
        )
        self._receiver = UploadReceiver(
            server.router, self.node, log_service, self._store, self._residents, self._retention
        )
        self._streams = ChunkStreamServer(server, self._store)
        self._head_changed = asyncio.Event()
        log_service.can_accept = self._can_accept
        log_service.add_head_callback(self._head_changed.set)
        server.router.add(messages.ReadManifest, self._read_manifest)
        server.router.add(messages.ReadChunkDigests, self._read_chunk_digests)
        server.router.add(messages.ReadSchema, self._read_schema)
        server.router.add(messages.ReadChain, self._read_chain)
        server.router.add(messages.ReadArchiveState, lambda connection, message: self.get_state())

    async def run(self) -> None:
        try:
            await run_all(
                [
                    self.node.run(),
                    self._receiver.run(),
                    self._refill.run(),
                    self._follow_head(),
                    self._maintain_retention(),
                    self._maintain_head(),
                    self._scrub_archive(),
                ]
            )
        finally:
            await self._store.close()

    @property
    def storage_error(self) -> str:
        """Why this origin last failed to store a version; empty once it has stored one."""
        return self._store.storage_error

    def get_state(self) -> messages.ArchiveState:
        return messages.ArchiveState(
            used_bytes=self._store.used_bytes,
            limit_bytes=self._store.limit_bytes,
            pack_count=len(self._store.packs),
            first_kept_version=self._retention.first_kept_version,
            first_protected_version=self._retention.horizon.first_protected_version,
            missing_version_count=self._refill.count_missing_versions(self._receiver.uploads),
        )

    def _can_accept(self, entry: LogEntry) -> bool:
        """Bytes before the entry. A refusal starts a copy, so that a later attempt succeeds."""
        self._retention.add_proposal(entry)
        if not self._store.is_rebuildable(entry.update_id):
            self._refill.wakeup.set()
            return False
        return self._store.get_pack(entry.update_id).summary.digest == entry.digest

    async def _follow_head(self) -> None:
        """Keep the head in memory, rebuilding it if its upload was missed, and free the rest."""
        while True:
            self._head_changed.clear()
            self._receiver.expire_uploads()
            self._free_old_versions()
            head = self._log.head
            if head is not None and head.update_id not in self._residents.versions:
                try:
                    await self._load_version(head)
                except WeightcastError as error:
                    logger.warning("cannot load: version=%d error=%r", head.version, str(error))
            await wait_for_event(self._head_changed, HEAD_RETRY_SECONDS)

    def _get_committed_residents(self) -> list[ResidentVersion]:
        """Return the complete, committed versions in memory, oldest first."""
        by_version = {
            version: resident
            for update_id, resident in self._residents.versions.items()
            if resident.digest is not None and (version := self._retention.get_version(update_id))
        }
        return [by_version[version] for version in sorted(by_version)]

    def _free_old_versions(self) -> None:
        uploads = self._receiver.uploads
        bases = {upload.resident.data.manifest.base_update_id for upload in uploads.values()}
        for resident in self._get_committed_residents()[:-SERVED_VERSION_COUNT]:
            if resident.data.update_id not in bases and resident.data.update_id not in uploads:
                self._residents.remove(resident)

    async def _load_version(self, entry: LogEntry) -> None:
        resident = await self._residents.allocate(await self._reader.read_manifest(entry.update_id))
        if resident is None:
            return
        try:
            with contextlib.ExitStack() as stack:
                data = stack.enter_context(resident.hold())
                committed = self._get_committed_residents()
                base = stack.enter_context(committed[-1].hold()) if committed else None
                await self._reader.read_version(entry, data, base=base)
        except BaseException:
            self._residents.remove(resident)
            raise
        resident.mark_complete(entry.digest)
        self.node.serve(data, seed_stripe=self._seed_stripe)
        logger.info("loaded version from the archive: version=%d", entry.version)

    async def _maintain_retention(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            try:
                await self._retention.run_periodic_work()
            except OSError as error:
                logger.error("archive maintenance failed: error=%r", str(error))

    async def _maintain_head(self) -> None:
        """Store a full copy of the head when one is due, and prepare memory for the next upload."""
        last_attempt: tuple[int, bool] | None = None
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            head = self._log.head
            if head is None or (resident := self._residents.get_complete(head.update_id)) is None:
                continue
            attempt = (head.version, self._needs_full_copy(head))
            is_copy_due = attempt[1] and attempt != last_attempt
            last_attempt = attempt
            try:
                with resident.hold() as data:
                    if is_copy_due:
                        await self._store_full_copy(head, resident)
                if not self._receiver.uploads:
                    await self._residents.prepare_spare(data.manifest)
            except WeightcastError as error:
                logger.warning("maintenance failed: version=%d error=%r", head.version, str(error))

    def _needs_full_copy(self, head: LogEntry) -> bool:
        chain = self._store.get_chain(head.update_id)
        if chain is None or not self._store.is_rebuildable(head.update_id):
            return self._refill.has_failed(head.update_id)  # Memory may hold the last intact copy.
        return is_full_copy_due(head.version, [pack.summary for pack in chain])

    async def _store_full_copy(self, head: LogEntry, resident: ResidentVersion) -> None:
        size = resident.data.manifest.total_size
        await self._retention.free_space(size)
        if self._store.available_bytes < size:
            logger.warning("no space for a full copy: version=%d size=%d", head.version, size)
            return
        await write_full_copy(self._store, resident.data)
        logger.info("stored full copy: version=%d", head.version)

    async def _scrub_archive(self) -> None:
        await asyncio.sleep(SCRUB_START_DELAY_SECONDS)
        while True:
            for update_id in list(self._store.packs):
                await scrub_pack(self._store, update_id, SCRUB_BYTES_PER_SECOND)
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS)

    def _read_manifest(self, connection: Connection, message: messages.ReadManifest) -> Manifest:
        if (resident := self._residents.versions.get(message.update_id)) is not None:
            return resident.data.manifest
        return self._store.get_pack(message.update_id).summary.manifest

    async def _read_chunk_digests(
        self, connection: Connection, message: messages.ReadChunkDigests
    ) -> messages.ChunkDigestTable:
        if (resident := self._residents.get_complete(message.update_id)) is not None:
            return messages.ChunkDigestTable(bytes(resident.data.chunk_digests))
        return messages.ChunkDigestTable(await self._store.read_chunk_digests(message.update_id))

    async def _read_schema(
        self, connection: Connection, message: messages.ReadSchema
    ) -> messages.SchemaPage:
        if (resident := self._residents.get_complete(message.update_id)) is None:
            self._store.get_pack(message.update_id)
            raise NotReadyError(f"update_id={message.update_id} is not loaded")
        with resident.hold() as data:
            schema = await run_in_thread(self._store.executor, partial(read_schema, data))
        content = msgspec.msgpack.encode(schema)
        end = message.offset + messages.MAX_PAGE_BYTES
        return messages.SchemaPage(content[message.offset : end], len(content))

    def _read_chain(
        self, connection: Connection, message: messages.ReadChain
    ) -> messages.PackChain:
        self._store.get_pack(message.update_id)
        if (chain := self._store.get_chain(message.update_id)) is None:
            raise VersionUnavailableError(f"a base of update_id={message.update_id} is missing")
        return messages.PackChain.create_last_page([pack.summary for pack in chain])

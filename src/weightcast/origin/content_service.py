"""An origin's bytes: it stores and forwards uploads, and serves any archived version."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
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
    NotReadyError,
    ProtocolError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.manifest import Manifest
from weightcast.log.entry import LogEntry, get_version
from weightcast.origin.archive_refill import REPLICATION_SECONDS, ArchiveRefill
from weightcast.origin.archive_retention import ArchiveRetention
from weightcast.origin.log_service import LogService
from weightcast.origin.messages import OriginProgress, ReadProgress
from weightcast.origin.peer_progress import PeerProgress
from weightcast.origin.pinned_versions import PinnedVersions
from weightcast.origin.storage_service import StorageService
from weightcast.origin.upload_announcer import UploadAnnouncer
from weightcast.origin.upload_receiver import UploadReceiver
from weightcast.system.runtime import get_boot_seconds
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


async def _run_maintenance(step: Callable[[], Awaitable[None]]) -> None:
    """Every origin runs the same steps on the same packs, so no error may end the process."""
    try:
        await step()
    except Exception as error:
        logger.error("archive maintenance failed: error=%r", repr(error))


async def _repeat_maintenance(step: Callable[[], Awaitable[None]]) -> None:
    while True:
        await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
        await _run_maintenance(step)


class ContentService:
    def __init__(
        self,
        config: ClusterConfig,
        address: str,
        data_directory: Path,
        server: Server,
        peers: OriginConnections,
        log_service: LogService,
        pinned_versions: PinnedVersions,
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
        self._retention.get_pinned_versions = pinned_versions.find_versions
        self._retention.get_evaluation_versions = pinned_versions.find_evaluation_versions
        self._retention.is_roster_settled = pinned_versions.is_roster_settled
        self._progress = PeerProgress(address, peers, log_service)
        self._progress.on_progress = self._retention.adopt_progress
        self._copied_head_version = 0  # The head at the last check for a due full copy.
        self._refill: ArchiveRefill = ArchiveRefill(
            address,
            peers,
            log_service,
            self._store,
            self._retention,
            self._progress,
            pinned_versions.find_holder_addresses,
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
            peers,
            self._retention.horizon,
            config.origins.index(address),
            archive_limit_bytes,
        )
        log_service.can_accept = self._can_accept
        log_service.has_content = lambda entry: self._store.is_rebuildable(entry.update_id)
        server.router.add(messages.HoldUpload, self._hold_upload, Role.PUBLISH)
        server.router.add(messages.ReadManifest, self._read_manifest)
        server.router.add(messages.ReadChunkTable, self._read_chunk_table)
        server.router.add(messages.ReadRange, self._read_range)
        server.router.add(messages.ReadSchema, self._read_schema)
        server.router.add(messages.ReadChain, self._read_chain)
        server.router.add(messages.ReadArchiveState, lambda connection, message: self.get_state())
        server.router.add(ReadProgress, self._read_progress, Role.PUBLISH)

    async def run(self) -> None:
        try:
            while self._log.settings is None:  # They say where the archive is.
                await asyncio.sleep(SETTINGS_POLL_SECONDS)
            common_tasks = [self._progress.run(), _repeat_maintenance(self._maintain_retention)]
            if objects := self._storage.get_archive():
                return await run_all([objects.run(), *common_tasks])
            await run_all(
                [
                    self._receiver.run(),
                    self._refill.run(),
                    *common_tasks,
                    _repeat_maintenance(self._shorten_chains),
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
    def is_out_of_space(self) -> bool:
        return bool(self.storage_error) and self._catalog.is_space_error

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
            cause = objects.describe_recovery()
        else:
            cause = self._describe_refill()
        if not cause and not self._progress.is_log_current():
            return "the origin's log is behind, or it cannot reach a majority of the origins"
        return cause

    def _describe_refill(self) -> str:
        if not (missing_version_count := self._count_missing_versions(awaits_silent_peers=True)):
            return ""
        cause = f"the origin is refilling its archive: {missing_version_count=}"
        if self._store.available_bytes < self._store.nominal_available_bytes:
            cause += "; other programs use its space: free some, or lower --archive-limit-bytes"
        return cause

    def _count_missing_versions(self, *, awaits_silent_peers: bool) -> int:
        uploads = self._receiver.uploads.items()
        arriving_ids = {key for key, upload in uploads if upload.idle_seconds < REPLICATION_SECONDS}
        return self._refill.count_missing_versions(
            arriving_ids, awaits_silent_peers=awaits_silent_peers
        )

    def _read_progress(self, connection: Connection, message: ReadProgress) -> OriginProgress:
        settings, horizon = self._log.settings, self._retention.horizon
        return OriginProgress(
            cluster_id=settings.cluster_id if settings else "",
            is_active=self._log.is_active,
            head_version=get_version(self._log.head),
            first_stored_version=self._retention.find_first_stored_version(),
            stored_ranges=self._retention.list_stored_ranges(),
            first_protected_version=horizon.first_protected_version,
            head_ages=horizon.list_head_ages(get_boot_seconds())
            if message.includes_head_ages
            else [],
            pinned_versions=sorted(self._retention.get_pinned_versions()),
            revoked_versions=self._log.revoked_versions,
        )

    def get_state(self) -> messages.ArchiveState:
        if objects := self._storage.get_archive():
            return objects.get_state()
        return messages.ArchiveState(
            used_bytes=self._store.used_bytes,
            limit_bytes=self._store.limit_bytes,
            pack_count=len(self._store.packs),
            first_kept_version=self._retention.find_first_readable_version(),
            first_protected_version=self._retention.horizon.first_protected_version,
            missing_version_count=self._count_missing_versions(awaits_silent_peers=False),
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
            if not self._store.is_usable_base(message.update_id) and (
                not self._progress.is_log_current()
                or self._count_missing_versions(awaits_silent_peers=False)
            ):
                raise NotReadyError("the origin is catching up, and may still copy the version")
            self._store.require_intact_chain(message.update_id)
            version = self._retention.get_version(message.update_id) or 0
            self._retention.horizon.record_pins([version], get_boot_seconds())

    def _open_source(self, update_id: str) -> PackSource | None:
        catalog = self._catalog
        return PackSource.open_pack(catalog, update_id) if update_id in catalog.packs else None

    async def _maintain_retention(self) -> None:
        self._store.last_chunks.clear()
        await self._retention.run_periodic_work()

    async def _shorten_chains(self) -> None:
        """Shorten the chain at the head's base, because hosts may still need the head's deltas."""
        await self._compact_oldest_version()
        head = self._log.head
        if head is None or head.version == self._copied_head_version:
            return
        if not self._store.is_usable_base(head.update_id):
            return
        self._copied_head_version = head.version
        chain = [pack.summary for pack in self._store.get_chain(head.update_id) or ()][:-1]
        if chain and is_full_copy_due(head.version - 1, chain):
            try:
                await self._store_full_copy(head.version - 1, chain[-1])
            except (WeightcastError, OSError) as error:
                logger.warning("no full copy: version=%d error=%r", head.version - 1, str(error))

    async def _store_full_copy(self, version: int, pack: messages.PackSummary) -> None:
        size = pack.manifest.total_size
        required_bytes = 2 * size  # The copy must leave space for a dense upload.
        await self._retention.drop_old_versions(required_bytes)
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
            await self._retention.reserve_upload_space()
            if not store.is_usable_base(update_id) or store.free_disk_bytes < size:
                return
            chain = [pack.summary for pack in store.get_chain(update_id) or ()]
            # After a refused upload, any gain may be the one that it needs.
            is_refusing = bool(store.storage_error) and store.available_bytes < size
            required_ids = self._retention.find_packs_required_after_compaction(update_id)
            if is_compaction_due(chain, required_ids, 0 if is_refusing else store.available_bytes):
                async with store.unlimited_writer_lock:
                    await write_full_copy(store, chain[-1], may_exceed_limit=True)
                logger.info("compacted the archive: version=%d", version)
                await self._retention.drop_old_versions(size)
        except (WeightcastError, OSError) as error:
            logger.warning("no compaction: version=%d error=%r", version, str(error))

    async def _scrub_archive(self) -> None:
        await asyncio.sleep(SCRUB_START_DELAY_SECONDS)
        while True:
            for update_id in list(self._store.packs):
                await _run_maintenance(
                    partial(scrub_pack, self._store, update_id, SCRUB_BYTES_PER_SECOND)
                )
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

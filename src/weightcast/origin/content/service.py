"""An origin's bytes: it stores and forwards uploads, and serves any archived version."""

import asyncio
from functools import partial
from pathlib import Path

import msgspec
from blake3 import blake3

from weightcast.archive import messages
from weightcast.archive.catalog import PackCatalog
from weightcast.archive.rebuild import PackSource, read_pack_schema
from weightcast.archive.space import ArchiveSpace
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.broadcast.state.topology import ORIGINS
from weightcast.config import ClusterConfig
from weightcast.errors import (
    ChecksumMismatchError,
    NotReadyError,
    ProtocolError,
    VersionUnavailableError,
)
from weightcast.format.manifest import Manifest
from weightcast.log.entry import LogEntry, get_version
from weightcast.origin.content.archive import OriginArchive
from weightcast.origin.content.disk.archive import DiskArchive
from weightcast.origin.content.disk.peer_progress import PeerProgress
from weightcast.origin.content.disk.service import DiskService
from weightcast.origin.content.objects.majority_pins import Pins, ReadPins
from weightcast.origin.content.objects.service import StorageService
from weightcast.origin.content.pins.horizon_tracker import HorizonTracker
from weightcast.origin.content.pins.pinned_versions import PinnedVersions
from weightcast.origin.content.upload_announcer import UploadAnnouncer
from weightcast.origin.log.service import LogService
from weightcast.origin.messages import OriginProgress, ReadProgress
from weightcast.system.runtime import get_boot_seconds, read_boot_id
from weightcast.system.tasks import run_all, run_in_thread
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.transport.server import Server

ARCHIVE_DIRECTORY_NAME = "archive"
SETTINGS_POLL_SECONDS = 0.1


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
        space: ArchiveSpace,
    ) -> None:
        self.node = BroadcastNode(config, NodeKind.ORIGIN, address, open_source=self._open_source)
        self.node.attach_server(server)
        self.node.set_parents([ORIGINS])
        self._log = log_service
        self._pins = pinned_versions
        (directory := data_directory / ARCHIVE_DIRECTORY_NAME).mkdir(mode=0o700, exist_ok=True)
        self._progress = PeerProgress(address, peers, log_service)
        self._tracker = tracker = HorizonTracker(
            log_service, pinned_versions, directory, self._progress.find_checked_version
        )
        self._space = space
        device = f"{read_boot_id()} {directory.stat().st_dev}"
        self._file_system_id = blake3(device.encode()).hexdigest(8)
        self._progress.on_progress = self._adopt_progress
        announcer = UploadAnnouncer(server.router, log_service)
        parts = self.node, log_service, announcer, peers, tracker
        self._storage = StorageService(
            server.router, *parts, config.origins.index(address), space.configured_limit_bytes
        )
        self._disk = DiskService(
            server.router,
            log_service,
            lambda: DiskArchive(
                address,
                directory,
                space,
                *parts,
                self._progress,
                pinned_versions.find_holder_addresses,
            ),
        )
        self._find_archive()  # An unreadable directory ends the process before it listens.
        server.router.add(messages.HoldUpload, self._hold_upload, Role.PUBLISH)
        server.router.add(messages.ReadManifest, self._read_manifest)
        server.router.add(messages.ReadChunkTable, self._read_chunk_table)
        server.router.add(messages.ReadRange, self._read_range)
        server.router.add(messages.ReadSchema, self._read_schema)
        server.router.add(messages.ReadChain, self._read_chain)
        server.router.add(messages.ReadArchiveState, lambda connection, message: self.get_state())
        server.router.add(ReadProgress, self._read_progress, Role.PUBLISH)
        server.router.add(ReadPins, self._read_pins, Role.PUBLISH)

    async def run(self) -> None:
        try:
            while (archive := self._find_archive()) is None:
                await asyncio.sleep(SETTINGS_POLL_SECONDS)
            await run_all([archive.run(), self._progress.run()])
        finally:
            self.node.close()

    @property
    def is_busy(self) -> bool:
        return self._require_archive().is_busy

    @property
    def storage_error(self) -> str:
        """Why this origin last failed to store a version; empty once it has stored one."""
        return archive.catalog.storage_error if (archive := self._find_archive()) else ""

    @property
    def is_out_of_space(self) -> bool:
        return bool(self.storage_error) and self._catalog.is_space_error

    @property
    def rebuild_error(self) -> str:
        """Why the head cannot be rebuilt from what its publisher sent, if that is known."""
        head, archive = self._log.head, self._find_archive()
        pack = archive.catalog.find_invalid_pack(head.update_id) if head and archive else None
        return pack.rebuild_error if pack else ""

    def describe_recovery(self) -> str:
        """Return why this active origin's archive is not ready, or an empty string."""
        cause = self._require_archive().describe_recovery()
        if not cause and not self._progress.is_log_current():
            return "the origin's log is behind, or it cannot reach a majority of the origins"
        return cause

    def get_state(self) -> messages.ArchiveState:
        if (archive := self._find_archive()) is not None:
            return archive.get_state()
        return messages.ArchiveState(
            used_bytes=0,
            limit_bytes=0,
            pack_count=0,
            first_kept_version=1,
            first_protected_version=1,
            missing_version_count=0,
        )

    def can_accept(self, entry: LogEntry) -> bool:
        return self._require_archive().can_accept(entry)

    def _find_archive(self) -> OriginArchive | None:
        """Return None until the cluster's settings say where the archive is."""
        return self._storage.get_archive() or self._disk.get_archive()

    def _require_archive(self) -> OriginArchive:
        if (archive := self._find_archive()) is None:
            raise NotReadyError(self._log.inactive_reason)
        return archive

    @property
    def _catalog(self) -> PackCatalog:
        return self._require_archive().catalog

    def _adopt_progress(self, progress: OriginProgress) -> None:
        self._tracker.adopt_progress(progress)
        origin_count = 1 + self._progress.count_peers_on(self._file_system_id)
        # Every model reports to the one space, and a new one has heard from fewer peers.
        self._space.sharing_origin_count = max(self._space.sharing_origin_count, origin_count)

    def _read_progress(self, connection: Connection, message: ReadProgress) -> OriginProgress:
        settings, horizon = self._log.settings, self._tracker.horizon
        ranges = archive.list_local_ranges() if (archive := self._find_archive()) else []
        head_version = get_version(self._log.head)
        return OriginProgress(
            cluster_id=settings.cluster_id if settings else "",
            is_active=self._log.is_active,
            head_version=head_version,
            first_stored_version=ranges[0][0] if ranges else head_version + 1,
            stored_ranges=ranges,
            first_protected_version=horizon.first_protected_version,
            head_ages=horizon.list_head_ages(get_boot_seconds())
            if message.includes_head_ages
            else [],
            pinned_versions=sorted(self._pins.find_versions()),
            revoked_versions=self._log.revoked_versions,
            registry_ballot=self._log.registry.chosen.ballot,
            file_system_id=self._file_system_id,
        )

    def _read_pins(self, connection: Connection, message: ReadPins) -> Pins:
        settings = self._log.settings
        is_member = settings is not None and settings.cluster_id == message.cluster_id
        if not (is_member and self._log.is_active and self._pins.has_all_pins()):
            raise NotReadyError(f"the origin lacks the sessions of cluster_id={message.cluster_id}")
        return Pins(sorted(self._pins.find_versions() | self._tracker.kept.find_versions()))

    async def _hold_upload(self, connection: Connection, message: messages.HoldUpload) -> None:
        await self._require_archive().hold_upload(message.update_id, message.version)

    def _open_source(self, update_id: str) -> PackSource | None:
        archive = self._find_archive()
        if archive is None or update_id not in archive.catalog.packs:
            return None
        return PackSource.open_pack(archive.catalog, update_id)

    def _read_manifest(self, connection: Connection, message: messages.ReadManifest) -> Manifest:
        return self._require_archive().get_manifest(message.update_id)

    async def _read_chunk_table(
        self, connection: Connection, message: messages.ReadChunkTable
    ) -> messages.ChunkTableRows:
        read_table = partial(self._catalog.read_table, message.update_id)
        try:
            table = await run_in_thread(
                self._catalog.executor, partial(read_table, verify=not message.offset)
            )
        except ChecksumMismatchError:  # The reader verifies it, and may combine several.
            table = await run_in_thread(self._catalog.executor, partial(read_table, verify=False))
        return messages.ChunkTableRows.create_page(table, message.offset)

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

"""Routes the messages of a cluster whose archive has a URL, which only `init` reveals."""

import asyncio

from weightcast.archive import messages
from weightcast.archive.objects import ownership
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.retention import PinHorizon
from weightcast.broadcast.node import BroadcastNode
from weightcast.errors import ConfigurationError, NotReadyError
from weightcast.origin.log_service import LogService
from weightcast.origin.object_archive import ObjectArchive
from weightcast.origin.upload_announcer import UploadAnnouncer
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router


class StorageService:
    def __init__(
        self,
        router: Router,
        node: BroadcastNode,
        log: LogService,
        announcer: UploadAnnouncer,
        peers: OriginConnections,
        horizon: PinHorizon,
        origin_index: int,
        limit_bytes: int | None,
    ) -> None:
        self._node = node
        self._log = log
        self._announcer = announcer
        self._peers = peers
        self._horizon = horizon
        self._origin_index = origin_index
        self._limit_bytes = limit_bytes
        self._archive: ObjectArchive | None = None
        self._is_unprepared = log.settings is None  # Until this process handles `PrepareStorage`.
        log.import_archive = self._import_archive
        router.add(messages.PrepareStorage, self._prepare_storage, Role.PUBLISH)
        router.add(messages.BeginObjectUpload, self._begin_upload, Role.PUBLISH)
        router.add(messages.FinishObjectUpload, self._finish_upload, Role.PUBLISH)
        router.add(messages.ReportFullStorage, self._record_full_storage, Role.PUBLISH)
        router.add(messages.ArchiveRevocation, self._archive_revocation, Role.PUBLISH)
        router.add(messages.ArchiveEntries, self._archive_entries, Role.PUBLISH)

    def get_archive(self) -> ObjectArchive | None:
        """Return None until the settings are known, and if they have no URL."""
        settings = self._log.settings
        if self._archive is None and settings is not None and settings.archive_url:
            self._archive = ObjectArchive(
                settings,
                self._node,
                self._log,
                self._announcer,
                self._peers,
                self._horizon,
                self._origin_index,
                self._limit_bytes,
            )
        return self._archive

    def _require_archive(self) -> ObjectArchive:
        if not self._log.is_active:
            raise NotReadyError(self._log.inactive_reason)
        if (archive := self.get_archive()) is None:
            raise ConfigurationError("the cluster was initialized without --archive-url")
        return archive

    async def _import_archive(self) -> None:
        if archive := self.get_archive():
            await archive.import_archive()
            # Leases exist only in memory, and an earlier cluster's can outlast the unknown ones.
            log, catalog = self._log, archive.catalog
            if log.has_unknown_hosts or (self._is_unprepared and not log.has_found_active_quorum):
                records = await catalog.call_storage(ownership.read_previous_leases, catalog.bucket)
                log.assume_leases(records)

    def _begin_upload(self, connection: Connection, message: messages.BeginObjectUpload) -> None:
        self._require_archive().begin_upload(connection, message)

    async def _finish_upload(
        self, connection: Connection, message: messages.FinishObjectUpload
    ) -> messages.UploadStored:
        return await self._require_archive().finish_upload(message)

    def _record_full_storage(self, connection: Connection, _: messages.ReportFullStorage) -> None:
        self._require_archive().record_full_storage()

    async def _archive_entries(
        self, connection: Connection, message: messages.ArchiveEntries
    ) -> None:
        await self._require_archive().archive_entries(message.version, message.entry_digest)

    async def _archive_revocation(
        self, connection: Connection, message: messages.ArchiveRevocation
    ) -> None:
        await self._require_archive().archive_revocation(message.version)

    async def _prepare_storage(
        self, connection: Connection, message: messages.PrepareStorage
    ) -> None:
        bucket = Bucket(message.archive_url)
        if self._origin_index == 0:
            await asyncio.to_thread(bucket.create_directory)
            heartbeats = await asyncio.to_thread(ownership.read_heartbeats, bucket)
            for _ in range(ownership.HEARTBEAT_TIMEOUT_SECONDS if heartbeats else 0):
                await asyncio.sleep(1)
                await self._check_no_cluster_runs(bucket, heartbeats)
            await asyncio.to_thread(ownership.register_cluster, bucket, message.cluster_id)
            # An origin that resumes later finds the registration.
            await self._check_no_cluster_runs(bucket, heartbeats)
        await asyncio.to_thread(ownership.check_registration, bucket, message.cluster_id)
        if self._log.settings is None:
            self._log.assume_leases(await asyncio.to_thread(ownership.read_previous_leases, bucket))
            self._is_unprepared = False

    async def _check_no_cluster_runs(
        self, bucket: Bucket, heartbeats: dict[str, bytes | None]
    ) -> None:
        has_changed = await asyncio.to_thread(ownership.read_heartbeats, bucket) != heartbeats
        # With settings, a concurrent `init` has started this cluster.
        if has_changed and self._log.settings is None:
            raise ConfigurationError(
                f"a running cluster uses the archive {bucket.url}: stop it, or choose another"
            )

"""Routes the messages of a cluster whose archive has a URL, which only `init` reveals."""

import asyncio

from weightcast.archive import messages
from weightcast.archive.objects import claims
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.heartbeats import read_heartbeats, write_probe
from weightcast.archive.objects.log import ArchivedLog, PredecessorState
from weightcast.archive.objects.models import check_model_archives
from weightcast.archive.objects.restore import (
    read_may_have_lost_models,
    read_min_next_version,
    restore_archive,
)
from weightcast.broadcast.node import BroadcastNode
from weightcast.errors import ConfigurationError, NotReadyError
from weightcast.origin.content.objects.archive import ObjectArchive
from weightcast.origin.content.objects.claimant import POLL_SECONDS
from weightcast.origin.content.objects.ownership import HeartbeatWatch, find_stopped_state
from weightcast.origin.content.pins.horizon_tracker import HorizonTracker
from weightcast.origin.content.upload_announcer import UploadAnnouncer
from weightcast.origin.log.service import LogService
from weightcast.origin.messages import Membership, ReadMembership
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
        tracker: HorizonTracker,
        origin_index: int,
        limit_bytes: int | None,
    ) -> None:
        self._node = node
        self._log = log
        self._announcer = announcer
        self._peers = peers
        self._tracker = tracker
        self._origin_index = origin_index
        self._limit_bytes = limit_bytes
        self._archive: ObjectArchive | None = None
        log.archive.import_archive = self._import_archive
        router.add(ReadMembership, self._get_membership, Role.PUBLISH)
        router.add(messages.PrepareStorage, self._prepare_storage, Role.PUBLISH)
        router.add(messages.RestoreArchive, self._restore_archive, Role.PUBLISH)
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
                self._tracker,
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

    def _get_membership(self, connection: Connection, _: ReadMembership) -> Membership:
        log, archive = self._log, self.get_archive()
        return Membership(
            log.archive.incarnation,
            log.settings.cluster_id if log.settings else None,
            log.leases.generation_id,
            archive.active_claim_record if archive else None,
            log.leases.list_assumed_records(),
        )

    def _begin_upload(self, connection: Connection, message: messages.BeginObjectUpload) -> None:
        self._require_archive().uploads.begin_upload(connection, message)

    async def _finish_upload(
        self, connection: Connection, message: messages.FinishObjectUpload
    ) -> messages.UploadStored:
        return await self._require_archive().uploads.finish_upload(message)

    def _record_full_storage(self, connection: Connection, _: messages.ReportFullStorage) -> None:
        self._require_archive().status.record_full_storage()

    async def _archive_entries(
        self, connection: Connection, message: messages.ArchiveEntries
    ) -> None:
        await self._require_archive().archive_entries(message.version, message.entry_digest)

    async def _archive_revocation(
        self, connection: Connection, message: messages.ArchiveRevocation
    ) -> messages.RevocationArchived:
        return await self._require_archive().archive_revocation(message.version)

    async def _prepare_storage(
        self, connection: Connection, message: messages.PrepareStorage
    ) -> messages.StoragePrepared:
        bucket = Bucket(message.archive_url)
        if self._origin_index == 0:
            await asyncio.to_thread(bucket.create_directory)
            await asyncio.to_thread(check_model_archives, bucket)
            await self._register_cluster(bucket, message)
        await asyncio.to_thread(claims.check_registration, bucket, message.cluster_id)
        claim = await asyncio.to_thread(claims.read_last_claim, bucket)
        return messages.StoragePrepared(
            await asyncio.to_thread(read_min_next_version, bucket),
            claim.initial_pin_seconds if claim else 0.0,
            await asyncio.to_thread(read_may_have_lost_models, bucket),
            claim.initial_keep_every if claim else 0,
        )

    async def _restore_archive(
        self, connection: Connection, message: messages.RestoreArchive
    ) -> messages.RestorePlan:
        if self._log.settings is not None:
            raise ConfigurationError("a concurrent `weightcast init` has created a cluster")
        return await restore_archive(message)

    async def _register_cluster(self, bucket: Bucket, message: messages.PrepareStorage) -> None:
        """Raise if another cluster runs on the archive, or may run and is not declared stopped.

        Origins that cannot reach the storage write no heartbeat, and still grant leases.
        """
        heartbeats = await asyncio.to_thread(read_heartbeats, bucket)
        tail = await asyncio.to_thread(ArchivedLog(bucket).find_last_record)
        generation_id = tail.generation_id if tail else None
        is_unknown = find_stopped_state(heartbeats, generation_id) is PredecessorState.UNKNOWN
        if heartbeats and is_unknown:
            watch = HeartbeatWatch(bucket.url)
            # With settings, a concurrent `init` has started this cluster.
            while self._log.settings is None and not watch.record_poll(heartbeats):
                await asyncio.to_thread(write_probe, bucket)
                await asyncio.sleep(POLL_SECONDS)
                heartbeats = await asyncio.to_thread(read_heartbeats, bucket)
        is_undeclared = is_unknown and not message.is_previous_cluster_stopped
        if tail is not None and is_undeclared and self._log.settings is None:
            raise ConfigurationError(
                f"cluster_id={tail.cluster_id} has not recorded its stop in the archive "
                f"{bucket.url}. If its origins run and cannot reach the storage, its hosts would "
                "keep serving stale versions: check that those origins have stopped, and repeat "
                "the command with --previous-cluster-stopped"
            )
        await asyncio.to_thread(claims.register_cluster, bucket, message.cluster_id)

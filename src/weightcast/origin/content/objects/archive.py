"""An origin's part in an archive on storage: it connects the other modules here, and runs them."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from weightcast.archive import messages
from weightcast.archive.objects.ballast import refill_ballast
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.catalog import LOADING_CAUSE, ObjectCatalog
from weightcast.archive.objects.heartbeats import HEARTBEAT_INTERVAL_SECONDS, ProcessState
from weightcast.archive.objects.log import LogRecord
from weightcast.archive.objects.models import list_archived_models
from weightcast.broadcast.node import BroadcastNode
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import (
    InsufficientSpaceError,
    NotReadyError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.manifest import Manifest
from weightcast.log.entry import ClusterSettings, LogEntry, compute_entry_digest
from weightcast.origin.content.archive import repeat_maintenance
from weightcast.origin.content.objects.claim_check import CHECK_INTERVAL_SECONDS
from weightcast.origin.content.objects.claimant import Claimant
from weightcast.origin.content.objects.control_storage import ControlStorage
from weightcast.origin.content.objects.heartbeat_writer import HeartbeatWriter
from weightcast.origin.content.objects.host_reader import HostReader
from weightcast.origin.content.objects.log_archiver import LogArchiver
from weightcast.origin.content.objects.majority_limit import read_majority_limit
from weightcast.origin.content.objects.majority_pins import read_pinned_versions
from weightcast.origin.content.objects.marks import ArchivedMarks
from weightcast.origin.content.objects.ownership import Ownership, OwnerState
from weightcast.origin.content.objects.repair import ObjectRepair
from weightcast.origin.content.objects.retention import ObjectRetention
from weightcast.origin.content.objects.scanner import StorageScanner
from weightcast.origin.content.objects.scrubber import ObjectScrubber
from weightcast.origin.content.objects.status import StorageStatus
from weightcast.origin.content.objects.uploads import ObjectUploads
from weightcast.origin.content.pins.horizon_tracker import HorizonTracker
from weightcast.origin.content.upload_announcer import UploadAnnouncer
from weightcast.origin.log.service import LogService
from weightcast.system.idle import wait_for_poll
from weightcast.system.tasks import detect_write_stall, run_all
from weightcast.transport.persistent import OriginConnections

RETRY_SECONDS = 0.2
LAST_HEARTBEAT_TIMEOUT_SECONDS = 3.0
BALLAST_INTERVAL_SECONDS = 30.0
CONTROL_THREAD_COUNT = 4


class ObjectArchive:
    """An OriginArchive."""

    def __init__(
        self,
        settings: ClusterSettings,
        node: BroadcastNode,
        log: LogService,
        announcer: UploadAnnouncer,
        peers: OriginConnections,
        tracker: HorizonTracker,
        origin_index: int,
        limit_bytes: int | None,
    ) -> None:
        self.catalog = ObjectCatalog(Bucket(settings.archive_url), restores_indexes=True)
        self._log = log
        self._cluster_id = settings.cluster_id
        self._tracker, horizon = tracker, tracker.horizon
        self._ownership = ownership = Ownership(
            settings, log.archive.incarnation, is_named_model=peers.config.model != DEFAULT_MODEL
        )
        self._control = control = ControlStorage(self.catalog.bucket, CONTROL_THREAD_COUNT)
        self._archiver = LogArchiver(log, control, ownership, settings.cluster_id)
        self._heartbeats = HeartbeatWriter(
            control.bucket, origin_index, settings.origin_count, ownership.incarnation
        )
        self._claimant = Claimant(
            settings, log, peers, control, ownership, self._archiver, self._heartbeats
        )
        read_majority_pins = partial(read_pinned_versions, peers, settings.cluster_id)
        self._retention = ObjectRetention(
            log,
            self.catalog,
            horizon,
            limit_bytes,
            removal_token=f"{settings.cluster_id}.{origin_index}",
            read_pinned_versions=read_majority_pins,
            read_majority_limit=partial(read_majority_limit, peers),
        )
        self._scrubber = ObjectScrubber(log, self.catalog, origin_index / settings.origin_count)
        self._repair = ObjectRepair(self.catalog, HostReader(peers, origin_index, log))
        self.catalog.is_loading = True
        self.status = status = StorageStatus(self.catalog)
        self._marks = ArchivedMarks(
            log, self.catalog, horizon, settings.cluster_id, read_majority_pins
        )
        self._scanner = StorageScanner(
            self.catalog,
            self._archiver,
            self._retention,
            self._marks,
            status,
            horizon,
            settings.max_pin_seconds,
        )
        self.uploads = ObjectUploads(
            node,
            log,
            announcer,
            self.catalog,
            self._archiver,
            self._retention,
            status,
            self._scanner.request_scan,
        )
        log.add_change_callback(self._scanner.request_scan)  # An idle model has no periodic scan.
        log.leases.check_ownership = self._check_ownership
        log.archive.archive_epoch = self._archiver.archive_epoch
        log.archive.archive_registry = self._archiver.confirm_registry
        log.archive.confirm_ownership = self._archiver.import_log
        log.archive.raise_if_superseded = ownership.raise_if_superseded
        log.archive.raise_if_check_outdated = self._archiver.claim_check.raise_if_outdated

    @property
    def active_claim_record(self) -> LogRecord | None:
        is_owner = self._log.is_active and self._ownership.state is OwnerState.OWNER
        return self._ownership.claim_record if is_owner else None

    @property
    def is_busy(self) -> bool:
        return bool(self.catalog.storage_error or self._repair.list_pending_packs())

    async def run(self) -> None:
        steps = [
            self._write_heartbeat,
            self._check_claim,
            self._regain_ownership,
            self._archive_chosen_entry,
            self._scanner.scan_storage,
        ]
        owner_steps = [
            self._refill_ballast,
            self._scrubber.verify_head_chain,
            self._scrubber.verify_history,
            self._repair.repair_packs,
        ]
        steps += (partial(self._run_as_owner, step) for step in owner_steps)
        try:
            watchers = [self._scanner.watch_pins(), repeat_maintenance(self._track_horizon)]
            await run_all([*watchers, *map(self._repeat, steps)])
        finally:
            await self._record_stop()

    async def import_archive(self) -> None:
        try:
            await self._claimant.acquire_ownership()
            await self._archiver.import_log()
            await self._marks.import_marks()
            bucket = self._control.bucket
            await self._log.store_models(await self._control.call(list_archived_models, bucket))
            await self._archiver.check_claim()
        except WeightcastError as error:
            self.status.record_error(error)
            raise

    def describe_recovery(self) -> str:
        """Return why this origin cannot use the archive yet, or any more."""
        if not (self.catalog.is_loading or self._archiver.is_superseded):
            return ""
        return self.catalog.storage_error or LOADING_CAUSE

    def get_state(self) -> messages.ArchiveState:
        pending_count = len(self._repair.list_pending_packs())
        return replace(self._retention.get_state(), missing_version_count=pending_count)

    def can_accept(self, entry: LogEntry) -> bool:
        return self.uploads.can_accept(entry)

    async def hold_upload(self, update_id: str, version: int) -> None:
        await self.uploads.hold_upload(update_id, version)

    def get_manifest(self, update_id: str) -> Manifest:
        return self.catalog.get_pack(update_id).summary.manifest

    def list_local_ranges(self) -> list[tuple[int, int]]:
        return []

    async def archive_revocation(self, version: int) -> messages.RevocationArchived:
        await self._archiver.archive_revocation(version)
        record = self._ownership.claim_record
        assert record and record.claim, "an owner has a claim"
        return messages.RevocationArchived(record.claim.unfenced_version)

    async def archive_entries(self, version: int, entry_digest: str) -> None:
        await self._archiver.synchronize_log(version)
        if self._archiver.archived_version < version:
            raise NotReadyError(f"the origin has not learned version {version} yet")
        if version and compute_entry_digest(await self._log.read_entry(version)) != entry_digest:
            raise VersionUnavailableError(f"since a restore, version {version} has another entry")
        if self.catalog.is_loading and not version:
            raise NotReadyError(self.describe_recovery())

    async def _track_horizon(self) -> None:
        if self._log.is_active:
            await self._tracker.load_marks(self._cluster_id)
            self._tracker.update_horizon()
            await self._tracker.save_marks(self._cluster_id)

    async def _repeat(self, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                await (step() if self._log.is_active else asyncio.sleep(RETRY_SECONDS))
            except WeightcastError as error:
                self.status.record_error(error)
                await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)

    def _check_ownership(self) -> None:
        if self._ownership.state is not OwnerState.OWNER:
            raise NotReadyError("the origin is stopping, or its cluster has lost its archive")
        self._archiver.claim_check.raise_if_outdated()

    async def _check_claim(self) -> None:
        await wait_for_poll(max(CHECK_INTERVAL_SECONDS - self._archiver.claim_check.age_seconds, 0))
        await self._archiver.check_claim()

    async def _regain_ownership(self) -> None:
        """A later claim may list this origin, or one that omits it may be its peers'."""
        if self._archiver.is_superseded:
            await self.import_archive()
            self._scanner.request_scan()
        await wait_for_poll(RETRY_SECONDS)

    async def _refill_ballast(self) -> None:
        with contextlib.suppress(InsufficientSpaceError):
            await self._control.call(refill_ballast, self._control.bucket)
        await wait_for_poll(BALLAST_INTERVAL_SECONDS)

    async def _run_as_owner(self, step: Callable[[], Awaitable[None]]) -> None:
        self._archiver.raise_if_superseded()
        await step()

    async def _write_heartbeat(self) -> None:
        try:
            with detect_write_stall(self.status.record_stalled_heartbeat):
                await self._archiver.import_log()
                if claim_record := self.active_claim_record:
                    await self._heartbeats.write_state(claim_record, ProcessState.RUNNING)
        except WeightcastError as error:
            self.status.record_heartbeat(error)
            raise
        if self.status.heartbeat_error:
            self._scanner.request_scan()
        self.status.record_heartbeat(None)
        self.catalog.last_chunks.clear()
        await wait_for_poll(HEARTBEAT_INTERVAL_SECONDS)

    async def _record_stop(self) -> None:
        """Grant no more leases, and tell the next generation whether any host remains."""
        claim_record = self.active_claim_record
        self._ownership.stop_granting()
        if claim_record and self.status.is_reachable:
            has_hosts = bool(self._log.leases.list_records())
            state = ProcessState.STOPPED if has_hosts else ProcessState.STOPPED_IDLE
            with contextlib.suppress(WeightcastError, TimeoutError):
                async with asyncio.timeout(LAST_HEARTBEAT_TIMEOUT_SECONDS):
                    await self._heartbeats.write_state(claim_record, state)

    async def _archive_chosen_entry(self) -> None:
        self._log.archive.archiving_requested.clear()
        if (version := self._log.chosen_version) > self._archiver.archived_version:
            await self._archiver.synchronize_log(version)
        await wait_for_poll(self._scanner.interval_seconds, self._log.archive.archiving_requested)

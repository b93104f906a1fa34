"""An origin's part in an archive on storage: it checks the ranks' uploads, and archives the log."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from weightcast.archive import messages
from weightcast.archive.messages import FullCopyNeed
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.catalog import LOADING_CAUSE, ObjectCatalog
from weightcast.archive.objects.holds import list_active_removers, write_hold
from weightcast.archive.objects.ownership import (
    HEARTBEAT_INTERVAL_SECONDS,
    read_granted_epoch,
    write_heartbeat,
)
from weightcast.archive.objects.packs import PackName
from weightcast.archive.rebuild import PackSource
from weightcast.archive.retention import PinHorizon, is_full_copy_due
from weightcast.archive.retention_marks import (
    MARKS_FILE_NAME,
    RetentionMarks,
    decode_marks,
    encode_marks,
)
from weightcast.broadcast.node import BroadcastNode
from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    InsufficientSpaceError,
    NotReadyError,
    StorageUnavailableError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.manifest import validate_manifest
from weightcast.log.entry import ClusterSettings, LogEntry, compute_entry_digest, get_version
from weightcast.origin.copy_fence import CopyFence
from weightcast.origin.host_reader import HostReader
from weightcast.origin.log_archiver import LogArchiver
from weightcast.origin.log_service import LogService
from weightcast.origin.majority_pins import read_pinned_versions
from weightcast.origin.object_repair import ObjectRepair
from weightcast.origin.object_retention import ObjectRetention
from weightcast.origin.object_scrubber import ObjectScrubber
from weightcast.origin.pause_fence import PauseFence
from weightcast.origin.upload_announcer import UploadAnnouncer
from weightcast.origin.upload_receiver import STALL_TIMEOUT_SECONDS
from weightcast.system.runtime import get_boot_seconds, read_boot_id, wait_for_event
from weightcast.system.tasks import create_logged_task, detect_write_stall, run_all
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

SCAN_INTERVAL_SECONDS = 10.0  # And after each commit.
RETRY_SECONDS = 0.2
PIN_POLL_SECONDS = 0.5
LAST_HEARTBEAT_TIMEOUT_SECONDS = 3.0
SCAN_PAUSE_MULTIPLE = 4  # Of a scan's duration, so that a long archive is not listed continuously.


class ObjectArchive:
    def __init__(
        self,
        settings: ClusterSettings,
        node: BroadcastNode,
        log: LogService,
        announcer: UploadAnnouncer,
        peers: OriginConnections,
        horizon: PinHorizon,
        origin_index: int,
        limit_bytes: int | None,
    ) -> None:
        self.catalog = ObjectCatalog(Bucket(settings.archive_url), restores_indexes=True)
        self._node = node
        self._log = log
        self._announcer = announcer
        self._origin_index = origin_index
        self._origin_count = settings.origin_count
        self._cluster_id = settings.cluster_id
        self._fence = CopyFence(
            self.catalog,
            settings.cluster_id,
            peers.config.origins,
            log.lease_table_id,
            origin_index,
        )
        self._is_storage_reachable = True  # As of the last heartbeat or successful scan.
        self._heartbeat_error: WeightcastError | None = None  # Of the last one.
        self._upload_error: WeightcastError | None = None  # If the last upload did not fit.
        # The head and the pins of the marks that this origin has last read or written.
        self._marked_state: tuple[int, list[int]] = 0, []
        self._horizon = horizon
        self._archiver = LogArchiver(log, self.catalog, settings.cluster_id, self._fence)
        self._read_pinned_versions = partial(read_pinned_versions, peers, settings.cluster_id)
        self._retention = ObjectRetention(
            log,
            self.catalog,
            horizon,
            limit_bytes,
            removal_token=f"{settings.cluster_id}.{origin_index}",
            read_pinned_versions=self._read_pinned_versions,
        )
        self._scrubber = ObjectScrubber(log, self.catalog, origin_index / settings.origin_count)
        self._repair = ObjectRepair(log, self.catalog, HostReader(peers, origin_index, log))
        self._scan_interval_seconds = min(SCAN_INTERVAL_SECONDS, settings.max_pin_seconds)
        self._scan_requested = asyncio.Event()
        self.catalog.is_loading = True
        self._connection: Connection | None = None  # Of the latest upload's publisher.
        self._base_check: tuple[str, asyncio.Task[bool]] | None = None  # With that upload's ID.
        log.add_head_callback(self._scan_requested.set)
        self._pause_fence = PauseFence(self._check_ownership, settings.lease_seconds)
        log.get_max_lease_seconds = lambda version: (
            0.0
            if self._archiver.is_superseded
            else self._pause_fence.get_max_lease_seconds(version)
        )
        log.heartbeat_version = math.inf
        log.archive_epoch = self._archive_epoch

    async def run(self) -> None:
        steps = [self._write_heartbeat, self._archive_chosen_entry, self._scan_storage]
        owner_steps = [
            self._scrubber.verify_head_chain,
            self._scrubber.verify_history,
            self._repair.repair_packs,
        ]
        steps += (partial(self._run_as_owner, step) for step in owner_steps)
        try:
            await run_all([self._pause_fence.run(), self._watch_pins(), *map(self._repeat, steps)])
        finally:  # A cluster that continues the archive then waits for no released lease.
            if self._log.is_active and self._is_storage_reachable:
                with contextlib.suppress(WeightcastError, TimeoutError):
                    await asyncio.wait_for(self._store_heartbeat(), LAST_HEARTBEAT_TIMEOUT_SECONDS)

    async def import_archive(self) -> None:
        try:
            if has_copy_run := await self._fence.take_ownership(
                has_active_quorum=self._log.has_found_active_quorum
            ):
                self._log.assume_unknown_hosts()
            await self._archiver.import_log()
            await self._archiver.import_revocations()
            await self._import_epoch()
            await self._import_marks()
            if has_copy_run:  # Last, so that the retries of a failing step append no claims.
                await self._archiver.append_claim()
        except WeightcastError as error:
            self._record_error(error)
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
        """A refusal starts a scan, so that a retry succeeds."""
        is_owner = not self._archiver.is_superseded
        if not (
            is_owner
            and self._archiver.archived_version == entry.version - 1
            and self.catalog.is_rebuildable(entry.update_id)
        ):
            self._scan_requested.set()
            return False
        return self.catalog.get_pack(entry.update_id).summary.digests == entry.digests

    def begin_upload(self, connection: Connection, message: messages.BeginObjectUpload) -> None:
        validate_manifest(manifest := message.manifest)
        self._archiver.raise_if_superseded()
        self._announcer.check_epoch(message.publisher_epoch)
        order = message.publisher_epoch, message.upload_index
        head = self._log.head
        if order < self._retention.latest_order or (head and head.update_id == manifest.update_id):
            return
        if message.publisher_epoch <= self._log.highest_epoch:  # A restore may have lost it.
            self._retention.latest_order = order
        self._connection = connection
        self._announcer.stage_upload(manifest)
        expire = partial(self._abandon_upload, connection, manifest.update_id)
        connection.add_close_callback(
            partial(asyncio.get_running_loop().call_later, STALL_TIMEOUT_SECONDS, expire)
        )
        if manifest.base_update_id is not None:  # It overlaps the upload.
            check = create_logged_task(self._try_checking_chain(manifest.base_update_id))
            self._base_check = manifest.update_id, check

    async def finish_upload(self, message: messages.FinishObjectUpload) -> messages.UploadStored:
        self._announcer.check_epoch(message.publisher_epoch)
        catalog, update_id = self.catalog, message.update_id
        name = PackName(message.publisher_epoch, message.upload_index, update_id)
        await run_all(
            [
                self._archiver.synchronize_log(),
                self._fence.confirm_ownership(),
                catalog.load_packs([name]),
            ]
        )
        if (pack := catalog.stored_packs.get(name)) is None or pack.is_corrupt:
            raise ConfigurationError(
                f"{update_id=} is missing or incomplete in the archive {catalog.bucket.url}: "
                "every rank and every origin must see the same storage"
            )
        if (digests := pack.summary.digests) != message.digests:
            raise ChecksumMismatchError(f"{update_id=} has {digests}, expected {message.digests}")
        self._upload_error = None
        await self._notify_subscribers(update_id)
        if (base_update_id := pack.summary.base_update_id) is not None:
            check = self._base_check
            if not (check and check[0] == update_id and await asyncio.shield(check[1])):
                await self._check_chain(base_update_id)
        if not catalog.is_usable_base(update_id):
            return messages.UploadStored(FullCopyNeed.BEFORE_COMMIT)
        chain = [item.summary for item in catalog.get_chain(update_id) or ()]
        is_due = is_full_copy_due(get_version(self._log.head) + 1, chain)
        return messages.UploadStored(FullCopyNeed.AFTER_COMMIT if is_due else FullCopyNeed.NONE)

    def record_full_storage(self) -> None:
        self._upload_error = InsufficientSpaceError(
            f"the last upload did not fit in the archive {self.catalog.bucket.url}"
        )
        self._record_error(self._upload_error)

    async def hold_upload(self, update_id: str, version: int) -> None:
        """Afterward no origin removes the upload's chain while `version` can be pinned."""
        catalog = self.catalog
        await self._fence.confirm_ownership()
        self._archiver.raise_if_superseded()
        if not catalog.is_usable_base(update_id):
            await self._check_chain(update_id)
            catalog.require_intact_chain(update_id)
        removed_ids = await catalog.call_storage(write_hold, catalog.bucket, update_id, version)
        is_old = (self._log.find_version(update_id) or 0) < version - 1 - MAX_VERSION_LAG
        if is_old and (names := await catalog.call_storage(list_active_removers, catalog.bucket)):
            raise NotReadyError(
                f"an origin is removing old versions from the full storage {catalog.bucket.url}; "
                f"if that origin has stopped for good, delete the object {names[0]}"
            )
        await self._check_chain(update_id)
        if any(
            pack.summary.update_id in removed_ids
            for pack in catalog.require_intact_chain(update_id)
        ):
            raise VersionUnavailableError(f"{update_id=} is being removed from the archive")

    async def archive_revocation(self, version: int) -> None:
        await self._archiver.archive_revocation(version)

    async def archive_entries(self, version: int, entry_digest: str) -> None:
        await self._archiver.synchronize_log(version)
        if self._archiver.archived_version < version:
            raise NotReadyError(f"the origin has not learned version {version} yet")
        if version and compute_entry_digest(await self._log.read_entry(version)) != entry_digest:
            raise VersionUnavailableError(f"since a restore, version {version} has another entry")
        if self.catalog.is_loading and not version:
            raise NotReadyError(self.describe_recovery())

    async def _notify_subscribers(self, update_id: str) -> None:
        """Hosts have subscribed to the upload before this origin could send it."""
        if not self._node.has_version(update_id):
            self._node.serve_version(PackSource.open_pack(self.catalog, update_id))
            await self._node.withdraw_version(update_id)

    def _abandon_upload(self, connection: Connection, update_id: str) -> None:
        if self._connection is connection and self._announcer.find_manifest(update_id):
            self._announcer.abandon_upload(update_id)

    async def _check_chain(self, update_id: str) -> None:
        """Confirm that the objects that rebuild `update_id` still exist."""
        catalog = self.catalog
        if update_id in catalog.names:  # Its publisher may just have completed a full copy.
            await catalog.load_full_copy(update_id)
        if not catalog.is_usable_base(update_id):
            await catalog.load_chain(update_id, (await catalog.list_indexes())[0])
        chain = catalog.get_chain(update_id) or ()
        await run_all([catalog.check_objects(catalog.names[p.summary.update_id]) for p in chain])

    async def _try_checking_chain(self, update_id: str) -> bool:
        try:
            await self._check_chain(update_id)
        except WeightcastError:
            return False
        return True

    async def _repeat(self, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                await (step() if self._log.is_active else asyncio.sleep(RETRY_SECONDS))
            except WeightcastError as error:
                self._record_error(error)
                await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)

    def _record_error(self, error: WeightcastError) -> None:
        if not self.catalog.storage_error:
            logger.error("cannot use the archive's storage: error=%r", str(error))
        self.catalog.storage_error = str(error)
        self.catalog.is_space_error = isinstance(error, InsufficientSpaceError)

    async def _check_ownership(self) -> None:
        if self._log.is_active:  # Otherwise recovery does, after the watch for a running copy.
            await self._archiver.preempt_pending_claim()

    async def _run_as_owner(self, step: Callable[[], Awaitable[None]]) -> None:
        self._archiver.raise_if_superseded()
        await step()

    async def _write_heartbeat(self) -> None:
        try:
            with detect_write_stall(self._record_stall):
                await self._store_heartbeat()
        except WeightcastError as error:
            self._heartbeat_error = error
            self._is_storage_reachable = isinstance(error, InsufficientSpaceError)
            raise
        self._is_storage_reachable = True
        if self._heartbeat_error:
            self._heartbeat_error = None
            self._scan_requested.set()
        self.catalog.last_chunks.clear()
        await wait_for_event(self._log.heartbeat_requested, HEARTBEAT_INTERVAL_SECONDS)

    def _record_stall(self) -> None:
        message = f"a request to the archive {self.catalog.bucket.url} has stalled"
        self._heartbeat_error = StorageUnavailableError(message)
        self._record_error(self._heartbeat_error)

    async def _archive_epoch(self) -> None:
        """In an outage or on a full storage, a later heartbeat has it."""
        if self._heartbeat_error is None:
            await self._log.wait_for_heartbeat()

    async def _import_epoch(self) -> None:
        arguments = self.catalog.bucket, self._cluster_id, self._origin_count
        self._log.adopt_epoch(await self.catalog.call_storage(read_granted_epoch, *arguments))

    async def _store_heartbeat(self) -> None:
        start_seconds = get_boot_seconds()
        await self._archiver.import_log()
        self._pause_fence.record_read()
        self._log.heartbeat_requested.clear()
        records = self._log.summarize_leases()
        version = min(
            (record.version for record in records if record.version > 0), default=math.inf
        )
        is_stored, self._log.next_heartbeat = self._log.next_heartbeat, asyncio.Event()
        self._log.heartbeat_version = max(self._log.heartbeat_version, version)
        self._pause_fence.begin_heartbeat(version)
        await self.catalog.call_storage(
            write_heartbeat,
            self.catalog.bucket,
            self._origin_index,
            self._cluster_id,
            self._fence.addresses,
            records,
            self._log.lease_table_id,
            self._log.highest_epoch,
        )
        self._log.heartbeat_version = version
        self._pause_fence.finish_heartbeat(version, start_seconds)
        is_stored.set()

    async def _watch_pins(self) -> None:
        """Start a scan once removals may begin, and whenever the marks need other pins."""
        await self._horizon.has_all_pins.wait()
        while True:
            versions = self._horizon.list_persistent_pins()
            self._scan_requested.set()
            while self._horizon.list_persistent_pins() == versions:
                await asyncio.sleep(PIN_POLL_SECONDS)

    async def _store_marks(self) -> None:
        """Restored origins and a cluster that continues the archive adopt them."""
        horizon = self._horizon
        state = get_version(self._log.head), horizon.list_persistent_pins()
        if not horizon.has_all_pins.is_set() or state == self._marked_state:
            return
        try:
            versions = await self._read_pinned_versions()
        except WeightcastError:  # This origin may be cut off from the hosts, so it only adds pins.
            versions = set((await self._read_marks()).pinned_versions)
            if not versions.issuperset(horizon.list_persistent_pins()):
                await self._write_marks(versions)
        else:
            await self._write_marks({v for v in versions if v < horizon.first_protected_version})

    async def _write_marks(self, other_pinned_versions: set[int]) -> None:
        horizon, head_version = self._horizon, get_version(self._log.head)
        versions = sorted(other_pinned_versions.union(horizon.list_persistent_pins()))
        marks = RetentionMarks(
            self._cluster_id, horizon.first_protected_version, head_version, versions
        )
        content = encode_marks(marks.add_ages(horizon, read_boot_id(), get_boot_seconds()))
        with contextlib.suppress(InsufficientSpaceError):
            await self.catalog.call_storage(
                self.catalog.bucket.write_object, MARKS_FILE_NAME, [content]
            )
            self._marked_state = head_version, versions

    async def _read_marks(self) -> RetentionMarks:
        """Return the defaults if the object is missing or damaged."""
        content = None
        with contextlib.suppress(ChecksumMismatchError):
            content = await self.catalog.call_storage(
                self.catalog.bucket.read_object, MARKS_FILE_NAME
            )
        return decode_marks(content or b"")

    async def _import_marks(self) -> None:
        if (marks := await self._read_marks()).matches_log(self._log.chosen_version):
            marks.restore_horizon(self._horizon, read_boot_id(), get_boot_seconds())
            self._marked_state = marks.head_version, marks.pinned_versions

    async def _archive_chosen_entry(self) -> None:
        self._log.archiving_requested.clear()
        if (version := self._log.chosen_version) > self._archiver.archived_version:
            await self._archiver.synchronize_log(version)
        await wait_for_event(self._log.archiving_requested, self._scan_interval_seconds)

    async def _scan_storage(self) -> None:
        """A removal is decided before the ownership is confirmed, so it harms no later cluster."""
        self._scan_requested.clear()
        if self._archiver.is_superseded:  # Its hosts' running requests must end too.
            await self._archiver.import_revocations()
        start_seconds = time.monotonic()
        removals = await self._retention.plan_removals()
        await self._archiver.import_log()
        self.catalog.is_loading = False
        pause_seconds = SCAN_PAUSE_MULTIPLE * (time.monotonic() - start_seconds)
        await self._retention.apply_removals(removals)
        await self._archiver.synchronize_log()
        await self._archiver.synchronize_revocations()
        await self._archiver.verify_records()
        await self._store_marks()
        self._is_storage_reachable = True
        if error := self._heartbeat_error or self._upload_error:  # A scan may write nothing.
            self._record_error(error)
        else:
            self.catalog.storage_error = ""
        await asyncio.sleep(min(pause_seconds, self._scan_interval_seconds))
        await wait_for_event(self._scan_requested, self._scan_interval_seconds)

"""An archive on the origin's own disk: it connects the other modules here, and runs them."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from weightcast.archive import messages
from weightcast.archive.repair import scrub_pack, write_full_copy
from weightcast.archive.retention import is_compaction_due, is_full_copy_due
from weightcast.archive.space import ArchiveSpace
from weightcast.archive.store import ArchiveStore
from weightcast.broadcast.node import BroadcastNode
from weightcast.config import MIB
from weightcast.errors import InsufficientSpaceError, NotReadyError, WeightcastError
from weightcast.format.manifest import Manifest
from weightcast.log.entry import LogEntry
from weightcast.origin.content.archive import repeat_maintenance, run_maintenance
from weightcast.origin.content.disk.peer_progress import PeerProgress
from weightcast.origin.content.disk.refill import REPLICATION_SECONDS, ArchiveRefill
from weightcast.origin.content.disk.retention import ArchiveRetention
from weightcast.origin.content.disk.upload_receiver import UploadReceiver
from weightcast.origin.content.pins.horizon_tracker import HorizonTracker
from weightcast.origin.content.upload_announcer import UploadAnnouncer
from weightcast.origin.log.service import LogService
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import run_all
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

SCRUB_START_DELAY_SECONDS = 60.0
SCRUB_INTERVAL_SECONDS = 6 * 3600.0
SCRUB_BYTES_PER_SECOND = 64 * MIB


class DiskArchive:
    """An OriginArchive. The constructor reads the directory, and blocks."""

    def __init__(
        self,
        address: str,
        directory: Path,
        space: ArchiveSpace,
        node: BroadcastNode,
        log: LogService,
        announcer: UploadAnnouncer,
        peers: OriginConnections,
        tracker: HorizonTracker,
        progress: PeerProgress,
        find_holder_addresses: Callable[[int], Awaitable[list[str]]],
    ) -> None:
        self._log = log
        self._progress = progress
        self._store = store = ArchiveStore(
            directory, space, on_corruption=lambda: self.refill.handle_corruption()
        )
        self._retention = ArchiveRetention(log, store, tracker, lambda: self.receiver.uploads)
        self.refill: ArchiveRefill = ArchiveRefill(
            address, peers, log, store, self._retention, progress, find_holder_addresses
        )
        self.receiver: UploadReceiver = UploadReceiver(
            node, log, store, self._retention, self.refill, announcer
        )
        self._copied_head_version = 0  # The head at the last check for a due full copy.

    @property
    def catalog(self) -> ArchiveStore:
        return self._store

    @property
    def is_busy(self) -> bool:
        return bool(self.receiver.uploads)

    async def run(self) -> None:
        await run_all(
            [
                self.receiver.run(),
                self.refill.run(),
                repeat_maintenance(self._maintain_retention),
                repeat_maintenance(self._shorten_chains),
                self._scrub_archive(),
            ]
        )

    def describe_recovery(self) -> str:
        if not (missing_version_count := self._count_missing_versions(awaits_silent_peers=True)):
            return ""
        cause = f"the origin is refilling its archive: {missing_version_count=}"
        if self._store.available_bytes < self._store.nominal_available_bytes:
            cause += "; other programs use its space: free some, or lower --archive-limit-bytes"
        return cause

    def get_state(self) -> messages.ArchiveState:
        return messages.ArchiveState(
            used_bytes=self._store.used_bytes,
            limit_bytes=self._store.limit_bytes,
            pack_count=len(self._store.packs),
            first_kept_version=self._retention.find_first_readable_version(),
            first_protected_version=self._retention.horizon.first_protected_version,
            missing_version_count=self._count_missing_versions(awaits_silent_peers=False),
        )

    def can_accept(self, entry: LogEntry) -> bool:
        """An entry needs its stored upload. A refusal starts a copy, so that a retry succeeds."""
        self._retention.add_proposal(entry)
        if not self._store.is_rebuildable(entry.update_id):
            self.refill.wakeup.set()
            return False
        return self._store.get_pack(entry.update_id).summary.digests == entry.digests

    async def hold_upload(self, update_id: str, version: int) -> None:
        """Each origin keeps its own copy from `can_accept` on."""
        if not self._store.is_usable_base(update_id) and (
            not self._progress.is_log_current()
            or self._count_missing_versions(awaits_silent_peers=False)
        ):
            raise NotReadyError("the origin is catching up, and may still copy the version")
        self._store.require_intact_chain(update_id)
        stored_version = self._retention.get_version(update_id) or 0
        self._retention.horizon.record_pins([stored_version], get_boot_seconds())

    def get_manifest(self, update_id: str) -> Manifest:
        if (upload := self.receiver.uploads.get(update_id)) is not None:
            return upload.manifest
        if update_id not in self._store.packs and self.refill.may_copy_upload(update_id):
            raise NotReadyError(f"the origin is catching up, and may still copy {update_id=}")
        return self._store.get_pack(update_id).summary.manifest

    def list_local_ranges(self) -> list[tuple[int, int]]:
        return self._retention.list_stored_ranges()

    def _count_missing_versions(self, *, awaits_silent_peers: bool) -> int:
        uploads = self.receiver.uploads.items()
        arriving_ids = {key for key, upload in uploads if upload.idle_seconds < REPLICATION_SECONDS}
        return self.refill.count_missing_versions(
            arriving_ids, awaits_silent_peers=awaits_silent_peers
        )

    async def _maintain_retention(self) -> None:
        self._store.last_chunks.clear()
        await self._store.detect_deleted_packs()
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
                await run_maintenance(
                    partial(scrub_pack, self._store, update_id, SCRUB_BYTES_PER_SECOND)
                )
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS)

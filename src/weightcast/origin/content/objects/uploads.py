"""Checks the ranks' uploads on the storage, and holds the upload of a rollback."""

import asyncio
from collections.abc import Callable
from functools import partial

from weightcast.archive import messages
from weightcast.archive.messages import FullCopyNeed
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.holds import (
    exclude_unmarked_removal,
    write_hold,
)
from weightcast.archive.objects.packs import PackName
from weightcast.archive.rebuild import PackSource
from weightcast.archive.retention import is_full_copy_due
from weightcast.broadcast.node import BroadcastNode
from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    NotReadyError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.manifest import validate_manifest
from weightcast.log.entry import LogEntry, get_version
from weightcast.origin.content.objects.log_archiver import LogArchiver
from weightcast.origin.content.objects.retention import ObjectRetention
from weightcast.origin.content.objects.status import StorageStatus
from weightcast.origin.content.upload_announcer import STALL_TIMEOUT_SECONDS, UploadAnnouncer
from weightcast.origin.log.service import LogService
from weightcast.system.tasks import create_logged_task, run_all
from weightcast.transport.connection import Connection


class ObjectUploads:
    def __init__(
        self,
        node: BroadcastNode,
        log: LogService,
        announcer: UploadAnnouncer,
        catalog: ObjectCatalog,
        archiver: LogArchiver,
        retention: ObjectRetention,
        status: StorageStatus,
        request_scan: Callable[[], None],
    ) -> None:
        self._node = node
        self._log = log
        self._announcer = announcer
        self._catalog = catalog
        self._archiver = archiver
        self._retention = retention
        self._status = status
        self._request_scan = request_scan
        self._connection: Connection | None = None  # Of the latest upload's publisher.
        self._base_check_lock = asyncio.Lock()
        self._base_check: tuple[str, asyncio.Task[bool]] | None = None  # With that upload's ID.

    def can_accept(self, entry: LogEntry) -> bool:
        """A refusal starts a scan, so that a retry succeeds."""
        is_owner = not self._archiver.is_superseded
        if not (
            is_owner
            and self._archiver.archived_version == entry.parent_version
            and self._catalog.is_rebuildable(entry.update_id)
        ):
            self._request_scan()
            return False
        return self._catalog.get_pack(entry.update_id).summary.digests == entry.digests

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
            check = create_logged_task(self._try_checking_base(order, manifest.base_update_id))
            self._base_check = manifest.update_id, check

    async def finish_upload(self, message: messages.FinishObjectUpload) -> messages.UploadStored:
        self._announcer.check_epoch(message.publisher_epoch)
        catalog, update_id = self._catalog, message.update_id
        name = PackName(message.publisher_epoch, message.upload_index, update_id)
        await run_all(
            [
                self._archiver.synchronize_log(),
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
        self._status.clear_upload_error()
        await self._notify_subscribers(update_id)
        if (base_update_id := pack.summary.base_update_id) is not None:
            check = self._base_check
            if not (check and check[0] == update_id and await asyncio.shield(check[1])):
                await self._check_base(name.order, base_update_id)
        if not catalog.is_usable_base(update_id):
            return messages.UploadStored(FullCopyNeed.BEFORE_COMMIT)
        chain = [item.summary for item in catalog.get_chain(update_id) or ()]
        is_due = is_full_copy_due(get_version(self._log.head) + 1, chain)
        return messages.UploadStored(FullCopyNeed.AFTER_COMMIT if is_due else FullCopyNeed.NONE)

    async def hold_upload(self, update_id: str, version: int) -> None:
        """Afterward no origin removes the upload's chain while `version` can be pinned."""
        catalog = self._catalog
        await self._archiver.import_log()
        if not catalog.is_usable_base(update_id):
            await self._check_chain(update_id)
            catalog.require_intact_chain(update_id)
        removed_ids = await catalog.call_storage(write_hold, catalog.bucket, update_id, version)
        if (last_version := self._log.find_version(update_id) or 0) < version - 1 - MAX_VERSION_LAG:
            await catalog.call_storage(exclude_unmarked_removal, catalog.bucket, last_version)
        await self._check_chain(update_id)
        if any(
            pack.summary.update_id in removed_ids
            for pack in catalog.require_intact_chain(update_id)
        ):
            raise VersionUnavailableError(f"{update_id=} is being removed from the archive")

    async def _notify_subscribers(self, update_id: str) -> None:
        """Hosts have subscribed to the upload before this origin could send it."""
        if not self._node.has_version(update_id):
            self._node.serve_version(PackSource.open_pack(self._catalog, update_id))
            await self._node.withdraw_version(update_id)

    def _abandon_upload(self, connection: Connection, update_id: str) -> None:
        if self._connection is connection and self._announcer.find_manifest(update_id):
            self._announcer.abandon_upload(update_id)

    async def _check_chain(self, update_id: str) -> None:
        """Confirm that the objects that rebuild `update_id` still exist."""
        catalog = self._catalog
        if update_id in catalog.names:  # Its publisher may just have completed a full copy.
            await catalog.load_full_copy(update_id)
        if not catalog.is_usable_base(update_id):
            await catalog.load_chain(update_id, (await catalog.list_indexes())[0])
        await catalog.check_chain(update_id)

    async def _check_base(self, order: tuple[int, int], base_update_id: str) -> None:
        """One check runs at a time, and only for the latest upload, so a backlog costs one."""
        async with self._base_check_lock:
            if order < (latest_order := self._retention.latest_order):
                raise NotReadyError(f"the upload of {latest_order=} supersedes that of {order=}")
            await self._check_chain(base_update_id)

    async def _try_checking_base(self, order: tuple[int, int], base_update_id: str) -> bool:
        try:
            await self._check_base(order, base_update_id)
        except WeightcastError:
            return False
        return True

"""Receives uploads into the archive, relays them meanwhile, and announces them to the agents."""

import asyncio
import logging
import time
from dataclasses import dataclass, field

from weightcast.archive.messages import (
    AbortUpload,
    BeginUpload,
    CheckUpload,
    FinishUpload,
)
from weightcast.archive.pack_writer import PackWriter
from weightcast.archive.rebuild import PackSink
from weightcast.archive.retention import MAX_KEPT_DELTAS_SHARE
from weightcast.archive.store import ArchiveStore
from weightcast.broadcast.node import BroadcastNode, Download
from weightcast.errors import (
    ChecksumMismatchError,
    InsufficientSpaceError,
    NotReadyError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.manifest import Manifest, validate_manifest
from weightcast.origin.content.disk.refill import ArchiveRefill
from weightcast.origin.content.disk.retention import ArchiveRetention
from weightcast.origin.content.upload_announcer import STALL_TIMEOUT_SECONDS, UploadAnnouncer
from weightcast.origin.log.service import LogService
from weightcast.system.idle import wait_for_poll
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import create_logged_task, run_in_thread, wait_uninterrupted
from weightcast.transport.connection import Connection

logger = logging.getLogger(__name__)

# Uploads at a time. A slower origin refills the others one by one.
MAX_ARRIVING_COUNT = 32
MAX_ARRIVING_DENSE_COUNT = 3
LOG_CATCH_UP_SECONDS = 3.0
IDLE_TIMEOUT_SECONDS = 600.0
EXPIRY_INTERVAL_SECONDS = 0.5


@dataclass
class Upload:
    manifest: Manifest
    connections: set[Connection]
    may_drop_history: bool = True  # False: it fits only if it is sparse or compressible.
    activity_seconds: float = field(default_factory=time.monotonic)  # Of a publisher's last call.
    download: Download | None = None
    writer: PackWriter | None = None
    error: WeightcastError | None = None
    task: asyncio.Task[None] = field(init=False)

    @property
    def is_dense(self) -> bool:
        """Whether its stored payloads so far are nearly as long as their content."""
        if self.download is None or self.writer is None:
            return False
        content_bytes = self.download.verified_share * self.manifest.total_size
        return self.writer.reserved_bytes > MAX_KEPT_DELTAS_SHARE * content_bytes

    @property
    def idle_seconds(self) -> float:
        progress_seconds = self.download.progress_seconds if self.download else 0.0
        return time.monotonic() - max(self.activity_seconds, progress_seconds)


class UploadReceiver:
    def __init__(
        self,
        node: BroadcastNode,
        log: LogService,
        store: ArchiveStore,
        retention: ArchiveRetention,
        refill: ArchiveRefill,
        announcer: UploadAnnouncer,
    ) -> None:
        self.uploads: dict[str, Upload] = {}  # Until each is both committed and finished.
        self._node = node
        self._log = log
        self._store = store
        self._retention = retention
        self._refill = refill
        self._announcer = announcer
        self._latest_update_id = ""
        self._begin_lock = asyncio.Lock()
        log.add_head_callback(self.expire_uploads)

    async def run(self) -> None:
        try:
            while True:
                await wait_for_poll(EXPIRY_INTERVAL_SECONDS)
                self.expire_uploads()
        finally:
            tasks = [upload.task for upload in self.uploads.values()]
            for task in tasks:
                task.cancel()
            await wait_uninterrupted(tasks)

    def expire_uploads(self) -> None:
        """Forget the uploads that are committed and finished, and drop those that are stalled."""
        for update_id, upload in list(self.uploads.items()):
            idle_seconds = upload.idle_seconds
            is_connected = any(not connection.is_closed for connection in upload.connections)
            if self._retention.get_version(update_id) and upload.task.done():
                del self.uploads[update_id]
            elif self._retention.is_named(update_id):
                is_arriving = upload.download is not None and not upload.download.ended.is_set()
                if is_arriving and idle_seconds > STALL_TIMEOUT_SECONDS:
                    self._drop_upload(upload, "no peer sends its chunks")  # A refill provides it.
            elif idle_seconds > (IDLE_TIMEOUT_SECONDS if is_connected else STALL_TIMEOUT_SECONDS):
                self._abandon_upload(upload, "its publisher stopped")

    async def begin_upload(self, connection: Connection, message: BeginUpload) -> None:
        manifest = message.manifest
        validate_manifest(manifest)
        self._announcer.check_epoch(message.publisher_epoch)
        if self._retention.get_version(manifest.update_id):
            return
        self._latest_update_id = manifest.update_id
        self._retention.publisher_head_version = message.head_version
        async with self._begin_lock:
            is_stored = self._is_stored(manifest.update_id)
            if (upload := self.uploads.get(manifest.update_id)) is not None:
                if upload.error is None and (is_stored or not upload.task.done()):
                    upload.connections.add(connection)
                    return
                self._drop_upload(upload, "it is being retried")
            if is_stored:
                return
            if self._latest_update_id != manifest.update_id:
                raise NotReadyError(f"a later upload superseded update_id={manifest.update_id}")
            await self._start_upload(connection, manifest)

    def _is_stored(self, update_id: str) -> bool:
        """Return whether the pack is here, and lacks at most a base that is on its way."""
        if (pack := self._store.packs.get(update_id)) is None:
            return False
        if self._store.is_usable_base(update_id):
            return True
        base_update_id = pack.summary.base_update_id or ""
        if self._store.has_damaged_chain(update_id) or not self._is_base_expected(base_update_id):
            return False
        # A refill provides only what the log names, and a restored log may have lost the base.
        is_recent = get_boot_seconds() - pack.stored_boot_seconds < LOG_CATCH_UP_SECONDS
        return is_recent or not self._log.is_active or self._retention.is_named(base_update_id)

    def _is_base_expected(self, base_update_id: str | None) -> bool:
        return base_update_id is not None and self._refill.is_expected_intact(base_update_id)

    async def _start_upload(self, connection: Connection, manifest: Manifest) -> None:
        # The newest earlier upload may be committed without this origin knowing it yet.
        for update_id, upload in list(self.uploads.items())[:-1]:
            if update_id != manifest.base_update_id and not self._retention.is_named(update_id):
                self._drop_upload(upload, "a later upload superseded it")
        arriving_uploads = [upload for upload in self.uploads.values() if not upload.task.done()]
        dense_uploads = [upload for upload in arriving_uploads if upload.is_dense]
        # The oldest have come furthest.
        for upload in (
            dense_uploads[MAX_ARRIVING_DENSE_COUNT - 1 :]
            or arriving_uploads[MAX_ARRIVING_COUNT - 1 :]
        ):
            self._drop_upload(upload, "too many uploads are arriving")
        may_drop_history = await self._retention.free_space(manifest.total_size)
        upload = self.uploads[manifest.update_id] = Upload(manifest, {connection}, may_drop_history)
        upload.task = create_logged_task(self._receive_upload(upload))
        await asyncio.sleep(0)  # Starts the download before any agent asks for its chunks.
        if upload.error is not None:
            raise upload.error
        if not self._retention.get_version(manifest.update_id):
            self._announcer.stage_upload(manifest)

    async def _receive_upload(self, upload: Upload) -> None:
        # No suspension may separate this check from `open_writer`: a refill can start at any.
        if self._store.is_writing(update_id := upload.manifest.update_id):
            upload.error = NotReadyError(f"{update_id=} is being copied from a peer")
            return
        try:
            await self._store_upload(upload)
        except Exception as error:
            if isinstance(error, WeightcastError):
                logger.error("upload failed: update_id=%s error=%r", update_id, str(error))
                upload.error = error
            elif isinstance(error, OSError):
                logger.error("upload failed: update_id=%s error=%r", update_id, str(error))
                upload.error = WeightcastError(f"cannot store {update_id=}: {error}")
            else:
                logger.exception("upload failed: update_id=%s", update_id)
                upload.error = WeightcastError(f"cannot receive {update_id=}: {error!r}")
            self._store.storage_error = str(upload.error)
            self._store.is_space_error = isinstance(error, InsufficientSpaceError)

    async def _store_upload(self, upload: Upload) -> None:
        """Deltas may precede their base, but no entry is accepted until the whole chain is here."""
        manifest = upload.manifest
        has_base = self._is_base_expected(manifest.base_update_id)
        has_base &= manifest.update_id not in self._store.packs  # Else its deltas were of no use.
        has_base &= self._store.can_extend_chain(manifest.base_update_id or "", [manifest])
        async with self._store.open_writer(
            manifest, may_drop_history=upload.may_drop_history
        ) as writer:
            upload.writer = writer
            sink = PackSink(self._store, writer, manifest.base_update_id if has_base else None)
            try:
                download = upload.download = self._node.start_download(sink)
                await download.ended.wait()
                download.raise_if_failed()
                complete_seconds = time.monotonic()
                await run_in_thread(self._store.executor, sink.replace_deltas_if_dense)
                summary = await self._store.seal_pack(writer)
            finally:
                await self._node.withdraw_version(manifest.update_id)
                sink.close()
        logger.info(
            "stored upload: update_id=%s payload_bytes=%d version_bytes=%d seal_seconds=%.4f",
            manifest.update_id,
            summary.payload_bytes,
            manifest.total_size,
            time.monotonic() - complete_seconds,
        )

    def check_upload(self, connection: Connection, message: CheckUpload) -> None:
        if (upload := self.uploads.get(message.update_id)) is None:
            self._store.get_pack(message.update_id)
        elif upload.error is not None:
            raise upload.error

    async def finish_upload(self, connection: Connection, message: FinishUpload) -> None:
        async with self._begin_lock:  # The caller need not wait for the reply to BeginUpload.
            upload = self.uploads.get(message.update_id)
        if upload is not None:
            await asyncio.wait([upload.task])  # Expiry bounds the wait.
            upload.activity_seconds = time.monotonic()
            if upload.error is not None:
                raise upload.error
        if self._store.get_pack(message.update_id).summary.base_update_id is not None:
            await self._store.detect_deleted_packs()
        stored_digests = self._store.get_pack(message.update_id).summary.digests
        if stored_digests != message.digests:
            if upload is not None and not self._retention.is_named(message.update_id):
                self._abandon_upload(upload, "its digest is wrong")
            await self._retention.remove_unnamed_pack(message.update_id)
            raise ChecksumMismatchError(
                f"update_id={message.update_id} has {stored_digests}, expected {message.digests}"
            )
        if not self._is_stored(message.update_id):  # The retry stores it in full.
            raise VersionUnavailableError(f"a base of update_id={message.update_id} is damaged")
        if not self._store.is_rebuildable(message.update_id):
            self._refill.wakeup.set()
            raise NotReadyError(f"a base of update_id={message.update_id} is still being copied")

    def abort_upload(self, connection: Connection, message: AbortUpload) -> None:
        upload = self.uploads.get(message.update_id)
        if upload is not None and not self._retention.is_named(message.update_id):
            self._abandon_upload(upload, "its publisher aborted it")
        elif upload is None and self._announcer.find_manifest(message.update_id):
            self._announcer.abandon_upload(message.update_id)  # Its ranks store it themselves.

    def _abandon_upload(self, upload: Upload, cause: str) -> None:
        self._drop_upload(upload, cause)
        self._announcer.abandon_upload(upload.manifest.update_id)

    def _drop_upload(self, upload: Upload, cause: str) -> None:
        """Stop the transfer. A sealed pack stays, in case an entry names it later."""
        update_id = upload.manifest.update_id
        logger.info("dropping upload: update_id=%s cause=%r", update_id, cause)
        del self.uploads[update_id]
        upload.task.cancel()
        self._announcer.forget_upload(update_id)

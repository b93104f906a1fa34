"""Receives uploads into memory and the archive at once, and announces them to the agents."""

import asyncio
import logging
from dataclasses import dataclass, field
from functools import partial

from weightcast.archive.messages import (
    AbortUpload,
    BeginUpload,
    FinishUpload,
    UploadAbandoned,
    UploadStaged,
    WatchUploads,
)
from weightcast.archive.pack_writer import PackWriter
from weightcast.archive.store import ArchiveStore
from weightcast.broadcast.node import BroadcastNode
from weightcast.errors import (
    ChecksumMismatchError,
    InsufficientSpaceError,
    NotReadyError,
    PublisherFencedError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import Manifest, validate_manifest
from weightcast.log.entry import get_version
from weightcast.origin.archive_retention import ArchiveRetention
from weightcast.origin.log_service import LogService
from weightcast.origin.resident_versions import (
    SERVED_VERSION_COUNT,
    ResidentVersion,
    ResidentVersions,
)
from weightcast.runtime import get_boot_seconds, wait_for_event
from weightcast.tasks import create_logged_task, run_in_thread
from weightcast.transport.connection import Connection
from weightcast.transport.router import Role, Router

logger = logging.getLogger(__name__)

BASE_TIMEOUT_SECONDS = 1.0  # For a base that is still arriving; without it, chunks come in full.
STALL_TIMEOUT_SECONDS = 5.0  # Applies once the publisher disconnects or an entry names the upload.
IDLE_TIMEOUT_SECONDS = 600.0
EXPIRY_INTERVAL_SECONDS = 0.5


@dataclass
class Upload:
    resident: ResidentVersion
    connections: set[Connection]
    activity_boot_seconds: float = field(default_factory=get_boot_seconds)
    error: WeightcastError | None = None
    task: asyncio.Task[None] = field(init=False)


class UploadReceiver:
    def __init__(
        self,
        router: Router,
        node: BroadcastNode,
        log: LogService,
        store: ArchiveStore,
        residents: ResidentVersions,
        retention: ArchiveRetention,
    ) -> None:
        self.uploads: dict[str, Upload] = {}  # Until each is both committed and finished.
        self._node = node
        self._log = log
        self._store = store
        self._residents = residents
        self._retention = retention
        self._watchers: set[Connection] = set()
        self._staged: UploadStaged | None = None
        self._highest_epoch = 0
        self._latest_update_id = ""
        self._begin_lock = asyncio.Lock()
        router.add(BeginUpload, self._begin_upload, Role.PUBLISH)
        router.add(FinishUpload, self._finish_upload, Role.PUBLISH)
        router.add(AbortUpload, self._abort_upload, Role.PUBLISH)
        router.add(WatchUploads, self._add_watcher)

    async def run(self) -> None:
        try:
            while True:
                await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
                self.expire_uploads()
        finally:
            for upload in self.uploads.values():
                upload.task.cancel()

    def expire_uploads(self) -> None:
        """Forget the uploads that are committed and finished, and drop those that are stalled."""
        if self._staged and self._retention.get_version(self._staged.manifest.update_id):
            self._staged = None
        first_served_version = get_version(self._log.head) - SERVED_VERSION_COUNT + 1
        for update_id, upload in list(self.uploads.items()):
            idle_seconds = get_boot_seconds() - upload.activity_boot_seconds
            is_connected = any(not connection.is_closed for connection in upload.connections)
            version = self._retention.get_version(update_id)
            if version and upload.task.done():
                del self.uploads[update_id]
            elif version and upload.resident.digest is None and version < first_served_version:
                self._drop(upload, "the other origins no longer serve it")
            elif self._retention.is_named(update_id):
                if upload.resident.digest is None and idle_seconds > STALL_TIMEOUT_SECONDS:
                    self._drop(upload, "no peer sends its chunks")  # The archive provides it.
            elif idle_seconds > (IDLE_TIMEOUT_SECONDS if is_connected else STALL_TIMEOUT_SECONDS):
                self._abandon(upload, "its publisher stopped")

    async def _begin_upload(self, connection: Connection, message: BeginUpload) -> None:
        manifest = message.manifest
        validate_manifest(manifest)
        highest_epoch = max(self._highest_epoch, self._log.highest_epoch)
        if message.publisher_epoch < highest_epoch:
            raise PublisherFencedError(
                f"a newer publisher has taken over: publisher_epoch={message.publisher_epoch}, "
                f"{highest_epoch=}"
            )
        self._highest_epoch = message.publisher_epoch
        if self._retention.get_version(manifest.update_id):
            return
        self._latest_update_id = manifest.update_id
        async with self._begin_lock:
            if (upload := self.uploads.get(manifest.update_id)) is not None:
                if upload.error is None:
                    upload.connections.add(connection)
                    return
                self._drop(upload, "it is being retried")
            if self._store.is_rebuildable(manifest.update_id):
                return
            if self._latest_update_id != manifest.update_id:
                raise NotReadyError(f"a later upload superseded update_id={manifest.update_id}")
            await self._start_upload(connection, manifest)

    async def _start_upload(self, connection: Connection, manifest: Manifest) -> None:
        # The newest earlier upload may be committed without this origin knowing it yet.
        for update_id, upload in list(self.uploads.items())[:-1]:
            if update_id != manifest.base_update_id and not self._retention.is_named(update_id):
                self._drop(upload, "a later upload superseded it")
        if (
            pending_base := self._residents.versions.get(manifest.base_update_id or "")
        ) is not None:
            await wait_for_event(pending_base.settled, BASE_TIMEOUT_SECONDS)
        if (base_upload := self.uploads.get(manifest.base_update_id or "")) is not None:
            await asyncio.wait([base_upload.task], timeout=BASE_TIMEOUT_SECONDS)
        await self._retention.free_space(manifest.total_size)
        try:
            resident = await self._residents.allocate(manifest)
        except InsufficientSpaceError as error:
            self._store.storage_error = str(error)
            raise
        if resident is None:
            return
        upload = self.uploads[manifest.update_id] = Upload(resident, {connection})
        upload.task = create_logged_task(self._receive(upload))
        await asyncio.sleep(0)  # Starts the download before any agent asks for its chunks.
        if upload.error is not None:
            raise upload.error
        if not self._retention.get_version(manifest.update_id):
            self._staged = UploadStaged(manifest, get_version(self._log.head))
            self._notify_watchers(self._staged)

    async def _receive(self, upload: Upload) -> None:
        # No suspension may separate this check from `create_writer`: a refill can start at any.
        if self._store.is_writing(update_id := upload.resident.data.update_id):
            upload.error = NotReadyError(f"{update_id=} is being copied from a peer")
            self._residents.remove(upload.resident)
            return
        with upload.resident.hold() as data:
            writer = None
            try:
                base = self._residents.get_complete(data.manifest.base_update_id)
                stores_deltas = base is not None and self._store.is_rebuildable(base.data.update_id)
                writer = self._store.create_writer(data.manifest)
                on_chunk = partial(_store_chunk, upload, writer, stores_deltas)
                download = self._node.start_download(data, base.data if base else None, on_chunk)
                await download.wait_complete()
                complete_seconds = get_boot_seconds()
                seal = asyncio.create_task(writer.seal(bytes(data.chunk_digests)))
                seal.add_done_callback(lambda task: task.cancelled() or task.exception())
                digest = await run_in_thread(self._store.executor, data.compute_digest)
                upload.resident.mark_complete(digest)
                summary = await seal
                logger.info(
                    "stored upload: update_id=%s payload_bytes=%d version_bytes=%d "
                    "seal_seconds=%.4f",
                    data.update_id,
                    summary.payload_bytes,
                    data.manifest.total_size,
                    get_boot_seconds() - complete_seconds,
                )
            except Exception as error:
                # After a write error the version is still served from memory.
                if isinstance(error, WeightcastError):
                    logger.error("upload failed: update_id=%s error=%r", update_id, str(error))
                    upload.error = error
                else:
                    logger.exception("upload failed: update_id=%s", update_id)
                    upload.error = WeightcastError(f"cannot receive {update_id=}: {error!r}")
                self._store.storage_error = str(upload.error)
                if upload.resident.digest is None:
                    self._residents.remove(upload.resident)
            finally:
                if writer is not None:
                    await writer.abort()

    async def _finish_upload(self, connection: Connection, message: FinishUpload) -> None:
        async with self._begin_lock:  # The caller need not wait for the reply to BeginUpload.
            upload = self.uploads.get(message.update_id)
        if upload is not None:
            await asyncio.wait([upload.task])  # Expiry bounds the wait.
            upload.activity_boot_seconds = get_boot_seconds()
            if upload.error is not None:
                raise upload.error
        stored_digest = self._store.get_pack(message.update_id).summary.digest
        if stored_digest != message.digest:
            if upload is not None and not self._retention.is_named(message.update_id):
                self._abandon(upload, "its digest is wrong")
            await self._retention.remove_unnamed_pack(message.update_id)
            raise ChecksumMismatchError(
                f"update_id={message.update_id} has {stored_digest=}, expected {message.digest!r}"
            )
        if not self._store.is_rebuildable(message.update_id):
            raise VersionUnavailableError(f"a base of update_id={message.update_id} is corrupt")

    def _abort_upload(self, connection: Connection, message: AbortUpload) -> None:
        upload = self.uploads.get(message.update_id)
        if upload is not None and not self._retention.is_named(message.update_id):
            self._abandon(upload, "its publisher aborted it")

    def _add_watcher(self, connection: Connection, message: WatchUploads) -> None:
        if connection not in self._watchers:
            self._watchers.add(connection)
            connection.add_close_callback(partial(self._watchers.discard, connection))
        if self._staged is not None:
            connection.send(self._staged)

    def _notify_watchers(self, message: UploadStaged | UploadAbandoned) -> None:
        for connection in self._watchers:
            connection.send(message)

    def _abandon(self, upload: Upload, cause: str) -> None:
        self._drop(upload, cause)
        self._notify_watchers(UploadAbandoned(upload.resident.data.update_id))

    def _drop(self, upload: Upload, cause: str) -> None:
        """Free the upload's memory. A sealed pack stays, in case an entry names it later."""
        update_id = upload.resident.data.update_id
        logger.info("dropping upload: update_id=%s cause=%r", update_id, cause)
        del self.uploads[update_id]
        upload.task.cancel()
        self._residents.remove(upload.resident)
        if self._staged is not None and self._staged.manifest.update_id == update_id:
            self._staged = None


def _store_chunk(
    upload: Upload, writer: PackWriter, stores_deltas: bool, index: int, chunk: EncodedChunk
) -> None:
    """Runs on a receiver thread. A delta is stored only if its base is durable here too."""
    upload.activity_boot_seconds = get_boot_seconds()
    if chunk.encoding == Encoding.RAW or (chunk.encoding == Encoding.DELTA and not stores_deltas):
        data = upload.resident.data
        writer.add_content(index, data.get_chunk(index), data.get_chunk_digest(index))
    else:
        writer.add_chunk(index, chunk)

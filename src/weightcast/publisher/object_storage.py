"""A rank's use of an archive URL beyond one upload: full copies, and the archived entry."""

import asyncio
import contextlib
import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import ArchiveEntries
from weightcast.archive.objects.bucket import Bucket, ResultT, retry_until
from weightcast.archive.objects.full_copy import write_own_files
from weightcast.archive.objects.packs import PackName
from weightcast.archive.objects.reader import ObjectReader
from weightcast.errors import (
    ArchiveTakenOverError,
    PublisherFencedError,
    PublishOutcomeUnknownError,
    StorageUnavailableError,
    WeightcastError,
)
from weightcast.log.entry import LogEntry, compute_entry_digest
from weightcast.publisher.base import Base
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.system.threads import start_daemon_thread
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

REQUEST_TIMEOUT_SECONDS = 60.0  # The bucket raises it for writes over a slow link.
RETRY_DELAY_SECONDS = 0.1
FULL_COPY_DELAY_SECONDS = 3.0  # Until then the hosts need the link for the version's deltas.
FULL_COPY_RETRY_SECONDS = 30.0  # For each request. A failed copy is repeated for a later version.


def run_storage_request(
    operation: Callable[[], ResultT], url: str, request: PublishRequest
) -> ResultT:
    """Repeat `operation` through an outage. After the timeout, a stalled call may still run."""
    result: Future[ResultT] = Future()
    causes = [f"the archive {url} has not completed a request"]

    def call_operation() -> ResultT:
        try:
            return operation()
        except StorageUnavailableError as error:
            causes[0] = str(error)
            raise

    def repeat_operation() -> None:
        try:
            result.set_result(retry_until(call_operation, lambda: not request.remaining_seconds))
        except Exception as error:
            result.set_exception(error)

    start_daemon_thread(repeat_operation, "weightcast-storage-request")
    try:
        return result.result(request.remaining_seconds)
    except (TimeoutError, StorageUnavailableError) as error:
        raise request.create_timeout_error(causes[0]) from error


class ObjectStorage:
    """Create it on the event loop. Every rank makes the same calls, except `archive_entry`."""

    def __init__(self, url: str, origins: OriginConnections) -> None:
        self.bucket = Bucket(url, REQUEST_TIMEOUT_SECONDS)
        self.reader = ObjectReader(self.bucket)
        self._client = ArchiveClient(origins)
        self._name = PackName(0, 0, "")  # Of the latest upload.
        self._copied_upload_index = -1
        self._copy_thread: threading.Thread | None = None
        self._is_copy_awaited = threading.Event()

    def name_upload(self, epoch: int, update_id: str) -> PackName:
        self._name = PackName(epoch, self._name.upload_index + 1, update_id)
        return self._name

    def write_required_full_copy(self, snapshot: Snapshot, request: PublishRequest) -> None:
        """Write this rank's part of the full copy that the commit of the latest upload needs."""
        logger.warning("storing a full copy, because the archive's earlier versions are damaged")
        name = self._name._replace(is_full_copy=True)
        run_request = partial(run_storage_request, url=self.bucket.url, request=request)
        write_own_files(self.bucket, name, snapshot.data, run_request, snapshot.unmap_range)

    def start_full_copy(self, base: Base) -> None:
        """`base` is the committed upload, and must not change until `wait_for_full_copy`."""
        # The origins may not know of the copy that the previous upload started.
        if self._name.upload_index != self._copied_upload_index + 1:
            self._copied_upload_index = self._name.upload_index
            self._is_copy_awaited.clear()
            write = partial(self._write_full_copy, self._name._replace(is_full_copy=True), base)
            with contextlib.suppress(RuntimeError):  # At the thread limit, or at exit.
                self._copy_thread = start_daemon_thread(write, "weightcast-full-copy")

    def wait_for_full_copy(self, timeout_seconds: float | None = None) -> bool:
        """Return whether none is in progress. The timeouts of its own requests bound the wait."""
        if (thread := self._copy_thread) is None:
            return True
        self._is_copy_awaited.set()
        thread.join(timeout_seconds)
        return not thread.is_alive()

    async def archive_entry(self, entry: LogEntry, request: PublishRequest) -> None:
        """Return once the chosen `entry` is in the storage, which publishes it."""
        message = ArchiveEntries(entry.version, compute_entry_digest(entry))
        while True:
            try:
                timeout_seconds = max(request.remaining_seconds, 1.0)
                await self._client.call_any(message, Empty, timeout_seconds)
                return
            except PublisherFencedError:  # Another cluster's claim has taken the record's number.
                raise
            except WeightcastError as error:
                if isinstance(error, ArchiveTakenOverError) or not request.remaining_seconds:
                    raise PublishOutcomeUnknownError(
                        f"the origins accepted version {entry.version}, but its entry is not "
                        f"archived ({error}): retry with request_id={entry.request_id}"
                    ) from error
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    def _write_full_copy(self, name: PackName, base: Base) -> None:
        def run_request(operation: Callable[[], None]) -> None:
            deadline = time.monotonic() + FULL_COPY_RETRY_SECONDS
            retry_until(operation, lambda: time.monotonic() > deadline)

        self._is_copy_awaited.wait(FULL_COPY_DELAY_SECONDS)
        try:
            write_own_files(self.bucket, name, base.data, run_request, base.unmap_range)
        except WeightcastError as error:
            logger.warning("no full copy: update_id=%s error=%r", name.update_id, str(error))

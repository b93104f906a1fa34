"""One upload's control messages to every origin, repeated until a majority has stored it."""

import asyncio

from weightcast.archive.messages import AbortUpload, BeginUpload, CheckUpload, FinishUpload
from weightcast.broadcast.node import BroadcastNode
from weightcast.errors import (
    AuthenticationError,
    ConnectionFailedError,
    NotReadyError,
    OperationTimeoutError,
    PublisherFencedError,
    StorageUnavailableError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.chunk_table import UploadDigests
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.upload_buffer import UploadBuffer
from weightcast.publisher.window_encoder import ChunkResult
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import create_logged_task
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections, PersistentConnection

RETRY_DELAY_SECONDS = 0.1
FIRST_REFUSAL_DELAY_SECONDS = 1.0
# The encoders wait for the origins, so a failed or forgotten upload never gets its digests.
CHECK_INTERVAL_SECONDS = 0.5
_TRANSIENT_ERRORS = (
    ConnectionFailedError,
    NotReadyError,
    OperationTimeoutError,
    StorageUnavailableError,
    VersionUnavailableError,  # The origin restarted and forgot the upload.
)


class OriginUpload:
    """Offers the chunks of `buffer` to the origins. Create and close it on the event loop."""

    def __init__(
        self,
        origins: OriginConnections,
        node: BroadcastNode,
        buffer: UploadBuffer,
        head_version: int = 0,
    ) -> None:
        self._head_version = head_version
        self._origins = origins
        self._node = node
        self.buffer = buffer
        self._manifest = buffer.manifest
        self._transfer = node.serve_version(buffer, is_complete=False)
        self._failure: WeightcastError | None = None  # Set once a majority is impossible.
        self._digests = UploadDigests("", "")
        self._has_digest = asyncio.Event()
        self._is_decided = asyncio.Event()
        self._stored_count = 0
        self._refusing_addresses: set[str] = set()
        self._causes = {origin.address: "the transfer has not finished" for origin in origins}
        self._tasks: list[asyncio.Task[None]] = []

    def begin(self, epoch: int, request: PublishRequest) -> None:
        """Tell the origins to pull the chunks."""
        self._tasks = [
            create_logged_task(self._store_on_origin(origin, epoch, request))
            for origin in self._origins
        ]

    def is_limited_by_link(self) -> bool:
        return self.buffer.is_limited_by_link()

    def add_chunks(self, indexes: range, results: list[ChunkResult], reserved_length: int) -> None:
        """Callable from any thread."""
        self.buffer.add_chunks(indexes, results, reserved_length)
        self._transfer.add_chunks((1 << indexes.stop) - (1 << indexes.start), is_verified=True)

    def set_digests(self, digests: UploadDigests) -> None:
        self._digests = digests
        self._has_digest.set()

    def _fail(self, error: WeightcastError) -> None:
        """Make the upload raise `error`, unless its outcome is already decided."""
        if not self._is_decided.is_set():
            self._failure = error
            self._is_decided.set()

    def _describe_origins(self) -> str:
        """Return why each origin that has not stored the upload has not."""
        causes = {
            origin.address: (origin.connection is None and origin.last_error) or cause
            for origin in self._origins
            if (cause := self._causes.get(origin.address))
        }
        return "; ".join(f"origin {address}: {cause}" for address, cause in causes.items())

    def raise_if_failed(self, request: PublishRequest) -> None:
        """Callable from any thread."""
        if self._failure is not None:
            raise self._failure
        if not request.remaining_seconds:
            raise request.create_timeout_error(self._describe_origins())

    async def wait_until_durable(self, request: PublishRequest, timeout_seconds: float) -> bool:
        """Return whether a majority has stored the upload within `timeout_seconds`."""
        await wait_for_event(self._is_decided, min(timeout_seconds, request.remaining_seconds))
        self.raise_if_failed(request)
        return self._is_decided.is_set()

    def abort(self, cause: BaseException | None) -> None:
        """Tell the origins that no entry will ever name this upload."""
        for task in self._tasks:
            task.cancel()
        for origin in self._origins if self._tasks else ():
            origin.send(AbortUpload(self._manifest.update_id))

    async def close(self) -> None:
        """Stop serving. Origins that are behind then pull from the others."""
        for task in self._tasks:
            task.cancel()
        await self._node.withdraw_version(self._manifest.update_id)

    async def _store_on_origin(
        self, origin: PersistentConnection, epoch: int, request: PublishRequest
    ) -> None:
        refusal_delay_seconds = FIRST_REFUSAL_DELAY_SECONDS
        while request.remaining_seconds:
            try:
                await self._send_messages(origin, epoch, request)
            except WeightcastError as error:
                if request.remaining_seconds > RETRY_DELAY_SECONDS:
                    self._causes[origin.address] = str(error)
                is_transient = isinstance(error, _TRANSIENT_ERRORS)
                if not is_transient or isinstance(error, AuthenticationError):
                    self._record_refusal(origin, error)
                    # The majority may need it. The delay doubles, because a retry takes bandwidth.
                    if await wait_for_event(self._is_decided, refusal_delay_seconds):
                        return
                    refusal_delay_seconds *= 2
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            else:
                del self._causes[origin.address]
                self._refusing_addresses.discard(origin.address)
                self._stored_count += 1
                if self._stored_count == self._origins.config.majority_count:
                    self._is_decided.set()
                return

    async def _send_messages(
        self, origin: PersistentConnection, epoch: int, request: PublishRequest
    ) -> None:
        begin_message = BeginUpload(self._manifest, epoch, self._head_version)
        await origin.call(begin_message, Empty, timeout_seconds=request.remaining_seconds)
        while not await wait_for_event(self._has_digest, CHECK_INTERVAL_SECONDS):
            check = CheckUpload(self._manifest.update_id)
            await origin.call(check, Empty, timeout_seconds=request.remaining_seconds)
        finish_message = FinishUpload(self._manifest.update_id, self._digests)
        await origin.call(finish_message, Empty, timeout_seconds=request.remaining_seconds)

    def _record_refusal(self, origin: PersistentConnection, error: WeightcastError) -> None:
        self._refusing_addresses.add(origin.address)
        remaining_count = len(self._origins) - len(self._refusing_addresses)
        if isinstance(error, PublisherFencedError):
            self._fail(error)
        elif remaining_count < self._origins.config.majority_count:
            self._fail(type(error)(f"nothing was published: {self._describe_origins()}"))

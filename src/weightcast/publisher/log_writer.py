"""A publisher's use of the manifest log: retries, the schema check, its epoch, and the commit."""

import contextlib
import time
from collections.abc import Iterator
from typing import NamedTuple

from weightcast.archive.interface import VersionReader
from weightcast.errors import HeadChangedError, PublisherFencedError, RequestConflictError
from weightcast.format.chunk_table import UploadDigests
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.schema_check import SchemaCheck
from weightcast.publisher.snapshot import Snapshot
from weightcast.system.randomness import private_random
from weightcast.transport.persistent import OriginConnections

# Publishers whose clocks are behind the same restored epoch rarely take equal ones.
MAX_EPOCH_INCREMENT = 1000


class LogState(NamedTuple):
    head: LogEntry | None
    existing_entry: LogEntry | None  # The entry that already has the request's ID.
    epoch: int  # 0 until the first valid publish.
    request_id: str  # Of the leader, which the other ranks adopt.


def check_retry_digest(entry: LogEntry, digest: str) -> None:
    """Raise unless the earlier publish with the same request_id had the same content."""
    if entry.digest != digest:
        raise RequestConflictError(
            f"request_id={entry.request_id!r} already published version {entry.version} with "
            f"digest={entry.digest}, but these weights have digest={digest}"
        )


def check_retry_operation(entry: LogEntry, rollback_version: int = 0) -> None:
    """Raise unless `entry` is a rollback to `rollback_version`, or a publish if that is 0."""
    if entry.rollback_version != rollback_version:
        actual, expected = (
            f"a rollback to version {version}" if version else "a publish"
            for version in (entry.rollback_version, rollback_version)
        )
        raise RequestConflictError(
            f"request_id={entry.request_id!r} already appended version {entry.version} as "
            f"{actual}, so {expected} needs a new request_id"
        )


class LogWriter:
    def __init__(self, origins: OriginConnections, archive: VersionReader) -> None:
        self._log = LogClient(origins)
        self._schema_check = SchemaCheck(archive)
        self._epoch = 0
        self._previous_epochs: set[int] = set()  # Of the entries before this publisher's first.
        self._has_committed = False
        self._fenced_message: str | None = None

    async def prepare(self, request: PublishRequest, snapshot: Snapshot) -> LogState:
        """Check the request against the log. The first valid one fences all older publishers.

        A repeated request is valid only once its digest matches. Call `acquire_epoch` then.
        """
        state = await self._read_and_check(request, snapshot)
        if state.existing_entry is not None:
            return state
        if self._fenced_message is not None:
            raise PublisherFencedError(self._fenced_message)
        if self._epoch:
            return state
        await self.acquire_epoch(request)
        # Taking the epoch resolves any undecided entry, which may move the head.
        return await self._read_and_check(request, snapshot)

    async def acquire_epoch(self, request: PublishRequest) -> None:
        """Fence all older publishers, unless this one already has an epoch."""
        if not self._epoch:
            # Origins restored from a backup have forgotten epochs. With the time as a lower bound,
            # a new publisher still exceeds those, and never shares one with one that survived.
            self._epoch = await self._log.acquire_epoch(
                min_epoch=int(1000 * time.time()),
                increment=private_random.randint(1, MAX_EPOCH_INCREMENT),
                timeout_seconds=request.remaining_seconds,
            )
            await self._read_previous_epochs(request)

    async def _read_previous_epochs(self, request: PublishRequest) -> None:
        epochs = await self._log.read_epochs(timeout_seconds=request.remaining_seconds)
        self._previous_epochs |= epochs

    async def commit(
        self,
        request: PublishRequest,
        snapshot: Snapshot,
        head: LogEntry | None,
        digests: UploadDigests,
    ) -> LogEntry:
        """Append the entry of a durable upload, or return the one that has the request's ID."""
        while True:
            if head is not None and not self._has_committed:
                await self._read_previous_epochs(request)
                self._previous_epochs.add(head.publisher_epoch)
            try:
                entry = await self._log.append(
                    epoch=self._epoch,
                    expected_head=head,
                    digest=digests.digest,
                    table_digest=digests.table_digest,
                    partition_digests=snapshot.data.table.compute_partition_digests(),
                    update_id=snapshot.data.update_id,
                    request_id=request.request_id,
                    metadata=request.metadata,
                    timeout_seconds=request.remaining_seconds,
                )
            except HeadChangedError:  # An unknown outcome was a success, or the log was restored.
                head = (await self._read_and_check(request, snapshot)).head
                continue
            check_retry_operation(entry)
            check_retry_digest(entry, digests.digest)
            self._has_committed = True
            self._schema_check.record_commit(entry.digest, snapshot)
            return entry

    @contextlib.contextmanager
    def record_fencing(self) -> Iterator[None]:
        """Make a PublisherFencedError permanent, so that later publishes upload nothing."""
        try:
            yield
        except PublisherFencedError as error:
            self._fenced_message = str(error)
            raise

    async def _is_newer_epoch(self, epoch: int, request: PublishRequest) -> bool:
        """After a restore, a publisher whose clock is behind takes a lower epoch than this one's.

        So any epoch counts as newer that the log lacked at this publisher's first commit. Until
        that commit an older publisher's entry can still be chosen, so only a restore makes it so.
        """
        if not self._epoch or epoch == self._epoch:
            return False
        if epoch > self._epoch:
            return True
        return epoch not in self._previous_epochs and (
            self._has_committed
            or await self._log.read_current_epoch(timeout_seconds=request.read_timeout_seconds)
            < self._epoch
        )

    async def _read_and_check(self, request: PublishRequest, snapshot: Snapshot) -> LogState:
        head = await self._log.read_head(timeout_seconds=request.read_timeout_seconds)
        if head is not None and request.may_be_retry:
            existing_entry = await self._log.find_request(
                request.request_id, timeout_seconds=request.read_timeout_seconds
            )
            if existing_entry is not None:
                check_retry_operation(existing_entry)
                return LogState(head, existing_entry, self._epoch, request.request_id)
        self._log.raise_if_epoch_is_reassigned()
        if head is not None and await self._is_newer_epoch(head.publisher_epoch, request):
            raise PublisherFencedError(
                f"a newer publisher (epoch={head.publisher_epoch}) has published version "
                f"{head.version}; this one has epoch={self._epoch}"
            )
        if head is not None and not request.allow_schema_change:
            await self._schema_check.check_snapshot(snapshot, head, request.remaining_seconds)
        return LogState(head, None, self._epoch, request.request_id)

"""A publisher's use of the manifest log: retries, the schema check, its epoch, and the commit."""

import contextlib
import time
from collections.abc import Iterator
from typing import NamedTuple

from weightcast.archive.interface import VersionReader
from weightcast.errors import (
    ConfigurationError,
    HeadChangedError,
    PublisherFencedError,
    RequestConflictError,
)
from weightcast.format.chunk_table import UploadDigests
from weightcast.format.version_key import VersionReference
from weightcast.log.client import LogClient
from weightcast.log.disk_loss import describe_lost_entry
from weightcast.log.entry import LogEntry, compute_entry_digest, get_version
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.schema_check import SchemaCheck
from weightcast.publisher.snapshot import Snapshot
from weightcast.transport.persistent import OriginConnections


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


def _check_model_kind(model: str, head: LogEntry | None, base: VersionReference | None) -> None:
    """Every version of an adapter has a base in the same model, and no other version has one."""
    if head is None or (base and base.model) == (head.base and head.base.model):
        return
    if head.base is None:
        raise ConfigurationError(f"{model=} is no adapter, so its versions cannot have a base")
    raise ConfigurationError(
        f"{model=} is an adapter of model {head.base.model!r}: pass base=({head.base.model!r}, "
        f"VERSION) or --base {head.base.model}:VERSION, or publish under another name"
    )


def _check_retry_base(entry: LogEntry, request: PublishRequest) -> None:
    """A tag may have moved since the first attempt."""
    has_number = request.base is not None and isinstance(request.base[1], int)
    if has_number and entry.base != request.resolved_base:
        raise RequestConflictError(
            f"request_id={entry.request_id!r} already published version {entry.version} on "
            f"base={entry.base}, but this call has base={request.base}"
        )


class LogWriter:
    def __init__(self, origins: OriginConnections, archive: VersionReader) -> None:
        self._log = LogClient(origins)
        self._model = origins.config.model
        self._schema_check = SchemaCheck(archive)
        self._epoch = 0
        self._known_entry: LogEntry | None = None  # The newest that it has read or committed.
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
            self._epoch = await self._log.acquire_epoch(
                min_epoch=int(1000 * time.time()), timeout_seconds=request.remaining_seconds
            )

    async def commit(
        self,
        request: PublishRequest,
        snapshot: Snapshot,
        head: LogEntry | None,
        digests: UploadDigests,
    ) -> LogEntry:
        """Append the entry of a durable upload, or return the one that has the request's ID."""
        while True:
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
                    base=request.resolved_base,
                    size_bytes=snapshot.data.manifest.total_size,
                    delta_bytes=request.delta_bytes,
                    timeout_seconds=request.remaining_seconds,
                )
            except HeadChangedError:  # An unknown outcome was a success, or a rollback came first.
                head = (await self._read_and_check(request, snapshot)).head
                continue
            check_retry_operation(entry)
            _check_retry_base(entry, request)
            check_retry_digest(entry, digests.digest)
            self._known_entry = max(entry, head or entry, key=get_version)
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

    async def _read_head(self, request: PublishRequest) -> LogEntry | None:
        """Raise if the log has lost an entry, because a publish could then reuse its number."""
        known = self._known_entry
        head = await self._log.read_head(timeout_seconds=request.read_timeout_seconds)
        if known is not None and head != known:
            logged_digest = await self._log.read_entry_digest(
                known.version, head, timeout_seconds=request.read_timeout_seconds
            )
            if logged_digest != compute_entry_digest(known):
                settings = await self._log.read_settings()
                raise ConfigurationError(describe_lost_entry(known.version, head, settings))
        self._known_entry = head
        return head

    async def _read_and_check(self, request: PublishRequest, snapshot: Snapshot) -> LogState:
        head = await self._read_head(request)
        _check_model_kind(self._model, head, request.resolved_base)
        if head is not None and request.may_be_retry:
            existing_entry = await self._log.find_request(
                request.request_id, timeout_seconds=request.read_timeout_seconds
            )
            if existing_entry is not None:
                check_retry_operation(existing_entry)
                _check_retry_base(existing_entry, request)
                return LogState(head, existing_entry, self._epoch, request.request_id)
        if head is not None and 0 < self._epoch < head.publisher_epoch:
            raise PublisherFencedError(
                f"a newer publisher (epoch={head.publisher_epoch}) has published version "
                f"{head.version}; this one has epoch={self._epoch}"
            )
        if head is not None and not request.allow_schema_change:
            await self._schema_check.check_snapshot(snapshot, head, request.remaining_seconds)
        return LogState(head, None, self._epoch, request.request_id)

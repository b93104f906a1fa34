"""Reads the log, and appends to it, from any process."""

import secrets
import time
from collections.abc import Callable, Mapping
from typing import Any

from weightcast.errors import (
    ArchiveTakenOverError,
    HeadChangedError,
    PublisherFencedError,
    PublishOutcomeUnknownError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.chunk_table import UploadDigests
from weightcast.format.version_key import VersionReference
from weightcast.log import proposer, reads, revocations
from weightcast.log.driver import run_operation
from weightcast.log.entry import (
    ClusterSettings,
    LogEntry,
    compute_entry_digest,
    create_rollback_entry,
    get_version,
    normalize_metadata,
    require_version,
    validate_request_id,
)
from weightcast.log.messages import PinLimit
from weightcast.log.registry import Registry
from weightcast.log.registry_consensus import RegistryChange, RegistryProposer, read_registry
from weightcast.log.rounds import Operation, Quorum, ResultT
from weightcast.transport.persistent import OriginConnections

DEFAULT_TIMEOUT_SECONDS = 30.0
_READ_DESCRIPTION = "read the manifest log"


class LogClient:
    """Every read is linearizable. `acquire_epoch` and `append` need the publish token."""

    def __init__(self, origins: OriginConnections) -> None:
        self._origins = origins
        self._quorum: Quorum | None = None
        self._epoch: proposer.PublisherEpoch | None = None

    async def read_settings(
        self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> ClusterSettings:
        operation = self._read_quorum()
        quorum = await run_operation(self._origins, operation, _READ_DESCRIPTION, timeout_seconds)
        return quorum.settings

    async def read_head(
        self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> LogEntry | None:
        return await self._run(reads.read_head, _READ_DESCRIPTION, timeout_seconds)

    async def read_entry_digest(
        self,
        version: int,
        head: LogEntry | None,
        *,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> str:
        """Return an empty string if the log up to `head` has no entry for `version`."""
        return await self._run(
            lambda quorum: reads.read_entry_digest(quorum, version, head),
            _READ_DESCRIPTION,
            timeout_seconds,
        )

    async def read_entries(
        self, first_version: int = 1, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> list[LogEntry]:
        return await self._run(
            lambda quorum: reads.read_entries(quorum, first_version),
            _READ_DESCRIPTION,
            timeout_seconds,
        )

    async def read_entry(
        self, version: int, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> LogEntry:
        """Raise VersionUnavailableError if `version` is not published."""

        def read(quorum: Quorum) -> Operation[LogEntry]:
            head_version = get_version((yield from reads.read_head(quorum)))
            if not 1 <= version <= head_version:
                latest = f"the latest is {head_version}" if head_version else "the log is empty"
                raise VersionUnavailableError(f"version {version} is not published; {latest}")
            page = yield from reads.read_page(quorum, version, version)
            return require_version(page[0], version)

        return await self._run(read, _READ_DESCRIPTION, timeout_seconds)

    async def find_request(
        self, request_id: str, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> LogEntry | None:
        validate_request_id(request_id)
        return await self._run(
            lambda quorum: reads.find_request(quorum, request_id),
            _READ_DESCRIPTION,
            timeout_seconds,
        )

    async def read_current_epoch(self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> int:
        tails = await self._run(reads.read_majority_tails, _READ_DESCRIPTION, timeout_seconds)
        return max(tail.epoch for tail in tails)

    async def read_revoked_versions(
        self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> set[int]:
        return await self._run(
            revocations.read_revoked_versions, _READ_DESCRIPTION, timeout_seconds
        )

    async def read_pin_limit(self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> PinLimit:
        tails = await self._run(reads.read_majority_tails, _READ_DESCRIPTION, timeout_seconds)
        return max(tail.pin_limit for tail in tails)

    async def read_registry(
        self, tag_name: str = "", *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> Registry:
        """With `tag_name`, the result has nothing but that tag."""
        return await self._run(
            lambda quorum: read_registry(quorum, tag_name), _READ_DESCRIPTION, timeout_seconds
        )

    async def update_registry(self, change: RegistryChange, timeout_seconds: float) -> Registry:
        """It needs the publish token. After a timeout, `change` may still take effect."""
        proposer_id = secrets.token_hex(16)
        try:
            return await self._run(
                lambda quorum: RegistryProposer(quorum, proposer_id, change).update_registry(),
                "confirm the change (it may still take effect)",
                timeout_seconds,
            )
        except PublisherFencedError as error:  # That class would mean that nothing has changed.
            raise ArchiveTakenOverError(str(error)) from error

    async def store_revocation(
        self,
        version: int,
        timeout_seconds: float,
        *,
        awaits_hosts: bool,
        stopped_hosts: tuple[str, ...] = (),
        is_previous_cluster_stopped: bool = False,
    ) -> None:
        await self._run(
            lambda quorum: revocations.store_revocation(
                quorum,
                version,
                awaits_hosts=awaits_hosts,
                stopped_hosts=stopped_hosts,
                is_previous_cluster_stopped=is_previous_cluster_stopped,
            ),
            f"{'confirm' if awaits_hosts else 'store'} the revocation of version {version}",
            timeout_seconds,
        )

    async def resolve_rollbacks(self, timeout_seconds: float) -> None:
        await self._run(
            lambda quorum: revocations.resolve_rollbacks(quorum, secrets.token_hex(16)),
            "decide the rollbacks in progress",
            timeout_seconds,
        )

    async def acquire_epoch(
        self, *, min_epoch: int = 1, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> int:
        """Fence every earlier publisher. Read the head afterward: they may have moved it."""
        self._epoch = await self._run(
            lambda quorum: proposer.acquire_epoch(quorum, min_epoch),
            "acquire a publisher epoch",
            timeout_seconds,
        )
        return self._epoch.number

    async def append(
        self,
        *,
        epoch: int,
        expected_head: LogEntry | None,
        digest: str,
        update_id: str,
        request_id: str,
        metadata: Mapping[str, Any] | None,
        table_digest: str = "",
        partition_digests: tuple[UploadDigests, ...] = (),
        base: VersionReference | None = None,
        size_bytes: int | None = None,
        delta_bytes: int | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> LogEntry:
        """Publish the version after `expected_head`, or return the entry that has `request_id`.

        After any error but PublishOutcomeUnknownError, this call has published nothing.
        """
        validate_request_id(request_id)
        deadline = time.monotonic() + timeout_seconds
        settings = await self.read_settings(timeout_seconds=timeout_seconds)
        version = settings.get_next_version(head_version := get_version(expected_head))
        entry = LogEntry(
            version=version,
            digest=digest,
            update_id=update_id,
            parent_entry_digest=compute_entry_digest(expected_head),
            publisher_epoch=epoch,
            request_id=request_id,
            metadata=normalize_metadata(metadata),
            table_digest=table_digest,
            partition_digests=partition_digests,
            published_unix_seconds=time.time(),
            skipped_count=version - 1 - head_version,
            base=base,
            size_bytes=size_bytes,
            delta_bytes=delta_bytes,
        )
        return await self._append_entry(entry, epoch, expected_head, deadline - time.monotonic())

    async def append_rollback(
        self, expected_head: LogEntry, target: LogEntry, request_id: str, *, timeout_seconds: float
    ) -> LogEntry:
        """Like `append`, for the upload of `target`. It competes within the current epoch."""
        current_epoch = await self.read_current_epoch(timeout_seconds=timeout_seconds)
        version = expected_head.version + 1
        entry = create_rollback_entry(expected_head, target, version, request_id, time.time())
        epoch = max(expected_head.publisher_epoch, current_epoch)
        return await self._append_entry(entry, epoch, expected_head, timeout_seconds)

    async def _append_entry(
        self, entry: LogEntry, epoch: int, expected_head: LogEntry | None, timeout_seconds: float
    ) -> LogEntry:
        start_time = time.monotonic()
        quorum = Quorum(await self.read_settings(timeout_seconds=timeout_seconds))
        remaining_seconds = timeout_seconds - (time.monotonic() - start_time)
        own_epoch = self._epoch if self._epoch and self._epoch.number == epoch else None
        may_skip_prepare = own_epoch is not None and own_epoch.claim_first_round(entry.version)
        attempt = proposer.Proposer(quorum, epoch, expected_head, secrets.token_hex(16))
        operation = attempt.append_entry(entry, may_skip_prepare)
        try:
            description = f"commit version {entry.version}"
            return await run_operation(self._origins, operation, description, remaining_seconds)
        except (
            HeadChangedError,
            PublisherFencedError,
            PublishOutcomeUnknownError,
            VersionUnavailableError,
        ):
            raise
        except WeightcastError as error:
            if attempt.chosen is not None:  # Only the commit notice failed.
                return attempt.get_result(entry)
            if attempt.has_proposed:
                raise PublishOutcomeUnknownError(
                    f"{error}. It may still be published: retry with request_id={entry.request_id}"
                ) from error
            raise

    def _read_quorum(self) -> Operation[Quorum]:
        if self._quorum is None:
            self._quorum = Quorum((yield from reads.read_settings(len(self._origins))))
        return self._quorum

    async def _run(
        self,
        create_operation: Callable[[Quorum], Operation[ResultT]],
        description: str,
        timeout_seconds: float,
    ) -> ResultT:
        def run_with_quorum() -> Operation[ResultT]:
            quorum = yield from self._read_quorum()
            return (yield from create_operation(quorum))

        return await run_operation(self._origins, run_with_quorum(), description, timeout_seconds)

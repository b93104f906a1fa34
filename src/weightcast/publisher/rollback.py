"""Appends an entry that names an earlier version's upload, without taking a publisher epoch."""

import contextlib
from collections.abc import Sequence

from weightcast.archive.access import resolve_version
from weightcast.config import DEFAULT_MODEL, ClusterConfig, TlsConfig, load_config
from weightcast.errors import (
    HeadChangedError,
    OperationTimeoutError,
    PublisherFencedError,
    SchemaChangeError,
    VersionUnavailableError,
)
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.log.registry import check_version_name
from weightcast.publisher.base_tags import convert_errors_after_commit
from weightcast.publisher.log_writer import check_retry_digest, check_retry_operation
from weightcast.publisher.object_storage import ObjectStorage
from weightcast.publisher.request import PublishedVersion, PublishRequest
from weightcast.publisher.tag_commit import hold_upload, tag_base
from weightcast.system.loop_thread import run_blocking
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


def roll_back_to(
    version: int | str,
    *,
    request_id: str | None = None,
    timeout_seconds: float | None = None,
    model: str = DEFAULT_MODEL,
    origins: str | Sequence[str] | None = None,
    publish_token: str | None = None,
    tls: TlsConfig | None = None,
) -> PublishedVersion:
    """Publish the content and metadata of `version` as the next version. It fences no learner.

    After PublishOutcomeUnknownError, retry with the `request_id` that the message names.
    """
    check_version_name(version)
    config = load_config(origins, publish_token=publish_token, tls=tls, model=model)
    entry = run_blocking(commit_rollback(config, version, request_id, timeout_seconds))
    return PublishedVersion.from_entry(entry)


async def commit_rollback(
    config: ClusterConfig, version: int | str, request_id: str | None, timeout_seconds: float | None
) -> LogEntry:
    request = PublishRequest(0, None, False, timeout_seconds, request_id)
    request.validate_arguments()
    async with OriginConnections(config, Role.PUBLISH) as origins:
        log = LogClient(origins)
        entry = await log.find_request(
            request.request_id, timeout_seconds=request.read_timeout_seconds
        )
        if entry is not None and entry.rollback_version and isinstance(version, str):
            version = entry.rollback_version  # The name may have moved since the first attempt.
        target = await resolve_version(log, version, request.read_timeout_seconds)
        entry = entry or await _append_rollback(origins, log, target, request)
        check_retry_operation(entry, target.version)
        check_retry_digest(entry, target.digest)
        if archive_url := (await log.read_settings()).archive_url:
            await ObjectStorage(archive_url, origins).archive_entry(entry, request)
        if entry.base is not None:
            with convert_errors_after_commit(entry):
                await tag_base(config, entry.base, request.read_timeout_seconds)
        return entry


async def _append_rollback(
    origins: OriginConnections, log: LogClient, target: LogEntry, request: PublishRequest
) -> LogEntry:
    lost_count = 0
    while True:
        try:
            head = await _prepare_rollback(origins, log, target, request)
            # A publish, or a new publisher's epoch, came first. Neither error commits anything.
            with contextlib.suppress(HeadChangedError, PublisherFencedError):
                return await log.append_rollback(
                    head, target, request.request_id, timeout_seconds=request.remaining_seconds
                )
        except OperationTimeoutError as error:
            if not lost_count:
                raise
            cause = f"a publish came first in {lost_count} attempts, so pause the learner ({error})"
            raise request.create_timeout_error(cause) from error
        lost_count += 1


async def _prepare_rollback(
    origins: OriginConnections, log: LogClient, target: LogEntry, request: PublishRequest
) -> LogEntry:
    """Return the head, once the upload of `target` is held for the version after it."""
    head, lead_count = await _read_compatible_head(log, target, request), 0
    if target.base is not None:
        await tag_base(origins.config, target.base, request.remaining_seconds)
    while True:
        # An entry that only a minority can accept would stay undecided, and block the log.
        held_version, previous_version = head.version + 1 + lead_count, head.version
        await hold_upload(origins, target, held_version, request)
        if (head := await _read_compatible_head(log, target, request)).version < held_version:
            return head
        # A hold covers every lower version too, so the next one stays ahead of a fast learner.
        lead_count = 2 * (head.version - previous_version)


async def _read_compatible_head(
    log: LogClient, target: LogEntry, request: PublishRequest
) -> LogEntry:
    head = await log.read_head(timeout_seconds=request.read_timeout_seconds)
    if head is None or head.version < target.version:
        raise VersionUnavailableError(f"the origins no longer have version {target.version}")
    if target.version in await log.read_revoked_versions(
        timeout_seconds=request.read_timeout_seconds
    ):
        raise VersionUnavailableError(f"version {target.version} has been revoked")
    if head.partition_count != target.partition_count:
        raise SchemaChangeError(
            f"version {target.version} has partition_count={target.partition_count}, but the fleet "
            f"serves version {head.version} with partition_count={head.partition_count}"
        )
    return head

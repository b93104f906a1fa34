"""Appends an entry that names an earlier version's upload, without taking a publisher epoch."""

import asyncio
import contextlib
from collections.abc import Sequence

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import HoldUpload
from weightcast.config import ClusterConfig, TlsConfig, load_config
from weightcast.errors import (
    AuthenticationError,
    ConfigurationError,
    ConnectionFailedError,
    HeadChangedError,
    PublisherFencedError,
    SchemaChangeError,
    VersionUnavailableError,
)
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.publisher.log_writer import check_retry_digest, check_retry_operation
from weightcast.publisher.object_storage import RETRY_DELAY_SECONDS, ObjectStorage
from weightcast.publisher.request import PublishedVersion, PublishRequest
from weightcast.system.loop_thread import LoopThread
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

MIN_CALL_SECONDS = 1.0  # A last attempt without time for a reply would hide the cause.


def roll_back_to(
    version: int,
    *,
    request_id: str | None = None,
    timeout_seconds: float | None = None,
    origins: str | Sequence[str] | None = None,
    publish_token: str | None = None,
    tls: TlsConfig | None = None,
) -> PublishedVersion:
    """Publish the content and metadata of `version` as the next version. It fences no learner.

    After PublishOutcomeUnknownError, retry with the `request_id` that the message names.
    """
    if type(version) is not int:
        raise ConfigurationError(f"{version=} is not an integer")
    config = load_config(origins, publish_token=publish_token, tls=tls)
    with contextlib.closing(LoopThread()) as loop:
        entry = loop.run(commit_rollback(config, version, request_id, timeout_seconds))
    return PublishedVersion.from_entry(entry)


async def commit_rollback(
    config: ClusterConfig, version: int, request_id: str | None, timeout_seconds: float | None
) -> LogEntry:
    request = PublishRequest(0, None, False, timeout_seconds, request_id)
    request.validate_arguments()
    async with OriginConnections(config, Role.PUBLISH) as origins:
        log = LogClient(origins)
        target = await log.read_entry(version, timeout_seconds=request.read_timeout_seconds)
        entry = await log.find_request(
            request.request_id, timeout_seconds=request.read_timeout_seconds
        )
        while entry is None:
            head = await _prepare_rollback(origins, log, target, request)
            # A publish, or a new publisher's epoch, came first. Neither error commits anything.
            with contextlib.suppress(HeadChangedError, PublisherFencedError):
                entry = await log.append_rollback(
                    head, target, request.request_id, timeout_seconds=request.remaining_seconds
                )
        check_retry_operation(entry, target.version)
        check_retry_digest(entry, target.digest)
        if archive_url := (await log.read_settings()).archive_url:
            await ObjectStorage(archive_url, origins).archive_entry(entry, request)
        return entry


async def _prepare_rollback(
    origins: OriginConnections, log: LogClient, target: LogEntry, request: PublishRequest
) -> LogEntry:
    """Return the head, once the upload of `target` is held for the version after it."""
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
    # An entry that only a minority can accept would stay undecided, and block the log.
    holder_count = origins.config.majority_count
    await _hold_upload(ArchiveClient(origins), target, head.version + 1, request, holder_count)
    return head


async def _hold_upload(
    archive: ArchiveClient,
    target: LogEntry,
    next_version: int,
    request: PublishRequest,
    holder_count: int,
) -> None:
    message = HoldUpload(target.update_id, next_version)
    while True:
        try:
            addresses: list[str] = []
            while len(addresses) < holder_count:
                timeout_seconds = max(request.read_timeout_seconds, MIN_CALL_SECONDS)
                _, address = await archive.call_any(
                    message, Empty, timeout_seconds, holder_addresses=addresses
                )
                addresses.append(address)
            return
        except VersionUnavailableError as error:
            raise VersionUnavailableError(
                f"version {target.version} is no longer archived intact for a majority of the "
                f"origins ({error})"
            ) from error
        except AuthenticationError:
            raise
        except ConnectionFailedError as error:
            if request.remaining_seconds <= RETRY_DELAY_SECONDS:
                raise request.create_timeout_error(str(error)) from error
        await asyncio.sleep(RETRY_DELAY_SECONDS)

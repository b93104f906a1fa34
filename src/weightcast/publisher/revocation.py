"""Revokes a version, and waits until no worker can generate on it."""

import asyncio
import contextlib
from collections.abc import Sequence

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import ArchiveRevocation
from weightcast.config import ClusterConfig, TlsConfig, load_config
from weightcast.errors import (
    ConfigurationError,
    NotReadyError,
    OperationTimeoutError,
    PublisherFencedError,
    WeightcastError,
)
from weightcast.log.client import LogClient
from weightcast.log.messages import (
    MAX_LOG_AGE_SECONDS,
    Outcome,
    RevokeVersion,
    Vote,
    check_revocation_count,
)
from weightcast.publisher.object_storage import RETRY_DELAY_SECONDS
from weightcast.publisher.request import PublishRequest
from weightcast.system.loop_thread import LoopThread
from weightcast.system.tasks import run_all
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections, PersistentConnection
from weightcast.transport.router import Role
from weightcast.versions.admission import REVOCATION_CACHE_SECONDS


def revoke_version(
    version: int,
    *,
    timeout_seconds: float = 60.0,
    origins: str | Sequence[str] | None = None,
    publish_token: str | None = None,
    tls: TlsConfig | None = None,
) -> None:
    """End the requests and sessions on `version`, permanently. Idempotent.

    No token that is computed after it returns reaches a client. If a host does not confirm in
    time, it raises OperationTimeoutError, and the version stays revoked.
    """
    if type(version) is not int:
        raise ConfigurationError(f"{version=} is not an integer")
    config = load_config(origins, publish_token=publish_token, tls=tls)
    with contextlib.closing(LoopThread()) as loop:
        loop.run(commit_revocation(config, version, timeout_seconds))


async def commit_revocation(config: ClusterConfig, version: int, timeout_seconds: float) -> None:
    request = PublishRequest(0, None, False, timeout_seconds, None)
    async with OriginConnections(config, Role.PUBLISH) as origins:
        log = LogClient(origins)
        entry = await log.read_entry(version, timeout_seconds=request.remaining_seconds)
        if entry == await log.read_head(timeout_seconds=request.remaining_seconds):
            raise ConfigurationError(
                f"version {version} is the head: run `weightcast rollback VERSION` first"
            )
        versions = await log.read_revoked_versions(timeout_seconds=request.remaining_seconds)
        check_revocation_count(versions, version)
        await log.store_revocation(version, request.remaining_seconds, awaits_hosts=False)
        if (settings := await log.read_settings()).archive_url:
            await _archive_revocation(ArchiveClient(origins), version, request)
        try:
            await log.resolve_rollbacks(request.remaining_seconds)
            await log.store_revocation(version, request.remaining_seconds, awaits_hosts=True)
        except WeightcastError as error:
            raise OperationTimeoutError(
                f"version {version} is revoked, and connected hosts have been told, but: {error}. "
                "Repeat the call to keep waiting"
            ) from error
        # Afterward an origin has the revocation or is unhealthy, so no backup lacks it.
        message = RevokeVersion(settings.cluster_id, version, awaits_hosts=False)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(MAX_LOG_AGE_SECONDS, request.remaining_seconds)):
                await run_all(_notify_origin(origin, message) for origin in origins)
    await asyncio.sleep(2 * REVOCATION_CACHE_SECONDS)


async def _notify_origin(origin: PersistentConnection, message: RevokeVersion) -> None:
    while True:
        try:
            vote = await origin.call(message, Vote, timeout_seconds=MAX_LOG_AGE_SECONDS)
            if vote.outcome is Outcome.GRANTED:
                return
        except WeightcastError as error:
            if isinstance(error, NotReadyError):  # Its `/health` is 503.
                return
        await asyncio.sleep(RETRY_DELAY_SECONDS)


async def _archive_revocation(client: ArchiveClient, version: int, request: PublishRequest) -> None:
    while True:
        try:
            timeout_seconds = max(request.remaining_seconds, RETRY_DELAY_SECONDS)
            await client.call_any(ArchiveRevocation(version), Empty, timeout_seconds)
            return
        except PublisherFencedError:
            raise
        except WeightcastError as error:
            if request.remaining_seconds <= RETRY_DELAY_SECONDS:
                raise OperationTimeoutError(
                    f"version {version} is revoked in this cluster, but not yet in the archive: "
                    f"{error}. The origins keep trying while they run. Repeat the call to keep "
                    "waiting"
                ) from error
        await asyncio.sleep(RETRY_DELAY_SECONDS)

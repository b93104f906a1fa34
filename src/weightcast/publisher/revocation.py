"""Revokes a version, and waits until no worker can generate on it."""

import asyncio
import contextlib
import re
from collections.abc import Sequence

from weightcast.archive.access import resolve_version
from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import ArchiveRevocation, RevocationArchived
from weightcast.config import DEFAULT_MODEL, ClusterConfig, TlsConfig, load_config
from weightcast.errors import (
    ArchiveTakenOverError,
    ConfigurationError,
    NotReadyError,
    OperationTimeoutError,
    PublisherFencedError,
    WeightcastError,
)
from weightcast.format.version_key import VersionReference, derive_revocation_key
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.log.host_table import format_revoke_command
from weightcast.log.messages import (
    MAX_LOG_AGE_SECONDS,
    Outcome,
    RevokeVersion,
    Vote,
    check_revocation_count,
)
from weightcast.log.registry import check_version_name
from weightcast.publisher.object_storage import RETRY_DELAY_SECONDS
from weightcast.publisher.request import PublishRequest
from weightcast.system.loop_thread import run_blocking
from weightcast.system.tasks import run_all
from weightcast.transport.persistent import OriginConnections, PersistentConnection
from weightcast.transport.router import Role
from weightcast.versions.admission import REVOCATION_CACHE_SECONDS


def revoke_version(
    version: int | str,
    *,
    timeout_seconds: float = 60.0,
    assume_stopped: str | Sequence[str] = (),
    previous_cluster_stopped: bool = False,
    model: str = DEFAULT_MODEL,
    origins: str | Sequence[str] | None = None,
    publish_token: str | None = None,
    tls: TlsConfig | None = None,
) -> None:
    """End the requests and sessions on `version`, permanently. Idempotent.

    No token that is computed after it returns reaches a client. If it cannot confirm that, it
    raises OperationTimeoutError, and the version stays revoked. It raises ConfigurationError if
    the head is `version`, or a rollback or a restore with the same upload.

    `assume_stopped` declares that the workers of these hosts have stopped.
    `previous_cluster_stopped` declares that every origin and host from before a crash or a
    takeover has stopped, or is connected to these origins.
    """
    check_version_name(version)
    hosts = (assume_stopped,) if isinstance(assume_stopped, str) else tuple(assume_stopped)
    if not all(isinstance(host, str) and host for host in hosts):
        raise ConfigurationError(f"{assume_stopped=!r:.200} has an item that is not a host's name")
    if type(previous_cluster_stopped) is not bool:
        raise ConfigurationError(f"{previous_cluster_stopped=!r:.200} is not a boolean")
    config = load_config(origins, publish_token=publish_token, tls=tls, model=model)
    run_blocking(
        commit_revocation(config, version, timeout_seconds, hosts, previous_cluster_stopped)
    )


async def commit_revocation(
    config: ClusterConfig,
    version: int | str,
    timeout_seconds: float,
    stopped_hosts: tuple[str, ...] = (),
    is_previous_cluster_stopped: bool = False,
) -> None:
    request = PublishRequest(0, None, False, timeout_seconds, None)
    async with contextlib.AsyncExitStack() as stack:
        origins = await stack.enter_async_context(OriginConnections(config, Role.PUBLISH))
        host_origins, log = origins, LogClient(origins)
        host_log = log
        entry = await resolve_version(log, version, request.remaining_seconds)
        version = key = entry.version
        head = await log.read_head(timeout_seconds=request.remaining_seconds)
        if entry == head:
            cause = f"version {version} is the head: run `weightcast rollback VERSION` first"
            raise ConfigurationError(_add_model_option(cause, config.model))
        if cause := _describe_served_copy(entry, head, config.model):
            raise ConfigurationError(f"cannot revoke version {version}: {cause}")
        versions = await log.read_revoked_versions(timeout_seconds=request.remaining_seconds)
        check_revocation_count(versions, version)
        if entry.base is not None:  # Hosts follow only the log of its base.
            base_origins = OriginConnections(config.select_model(entry.base.model), Role.PUBLISH)
            host_log = LogClient(host_origins := await stack.enter_async_context(base_origins))
            key = derive_revocation_key(VersionReference(config.model, version, entry.digest))
            keys = await host_log.read_revoked_versions(timeout_seconds=request.remaining_seconds)
            check_revocation_count(keys, key)
        await log.store_revocation(version, request.remaining_seconds, awaits_hosts=False)
        if key != version:
            await host_log.store_revocation(key, request.remaining_seconds, awaits_hosts=False)
        unfenced_version = 0
        if (settings := await log.read_settings()).archive_url:
            unfenced_version = await _archive_revocation(origins, version, version, request)
            if key != version:
                await _archive_revocation(host_origins, key, version, request)
        try:
            await log.resolve_rollbacks(request.remaining_seconds)
            head = await log.read_head(timeout_seconds=request.remaining_seconds)
            if version <= unfenced_version and not is_previous_cluster_stopped:
                raise NotReadyError(
                    "the archive's previous origins did not record a stop. If they are only paused "
                    f"or cut off from the storage, their hosts still serve version {version}. If "
                    "they and their hosts have stopped, run "
                    f"`{format_revoke_command(version, stopped_hosts, True)}`"
                )
            await host_log.store_revocation(
                key,
                request.remaining_seconds,
                awaits_hosts=True,
                stopped_hosts=stopped_hosts,
                is_previous_cluster_stopped=is_previous_cluster_stopped,
            )
        except WeightcastError as error:
            cause = _add_model_option(str(error).replace(str(key), str(version)), config.model)
            raise OperationTimeoutError(
                f"version {version} is revoked, and connected hosts have been told, but that is "
                f"unconfirmed: {cause}. The call can be repeated"
            ) from error
        # Afterward an origin has the revocation or is unhealthy, so no backup lacks it.
        message = RevokeVersion(settings.cluster_id, version, awaits_hosts=False)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(MAX_LOG_AGE_SECONDS, request.remaining_seconds)):
                await run_all(_notify_origin(origin, message) for origin in origins)
    await asyncio.sleep(2 * REVOCATION_CACHE_SECONDS)
    # A concurrent rollback may have committed.
    if cause := _describe_served_copy(entry, head, config.model):
        raise ConfigurationError(f"version {version} is revoked, but {cause}")


def _add_model_option(message: str, model: str) -> str:
    """Without it, a command that `message` suggests would act on the default model."""
    option = "" if model == DEFAULT_MODEL else f" --model {model}"
    return re.sub(r"`weightcast \w+", lambda match: match[0] + option, message)


def _describe_served_copy(entry: LogEntry, head: LogEntry | None, model: str) -> str:
    """Return an empty string unless `head` is a rollback or a restore to the upload of `entry`."""
    if head is None or not head.rollback_version or head.update_id != entry.update_id:
        return ""
    return _add_model_option(
        f"a rollback or a restore serves its weights as the head, version {head.version}. Run "
        f"`weightcast rollback VERSION` with other weights, then `weightcast revoke "
        f"{head.version}` and `weightcast revoke {entry.version}`",
        model,
    )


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


async def _archive_revocation(
    origins: OriginConnections, key: int, version: int, request: PublishRequest
) -> int:
    """Return the highest version that origins of an earlier generation may still serve.

    `key` stands for `version` in the log of `origins`.
    """
    client = ArchiveClient(origins)
    while True:
        try:
            timeout_seconds = max(request.remaining_seconds, RETRY_DELAY_SECONDS)
            message = ArchiveRevocation(key)
            reply, _ = await client.call_any(message, RevocationArchived, timeout_seconds)
            return reply.unfenced_version
        except (ArchiveTakenOverError, PublisherFencedError):
            raise
        except WeightcastError as error:
            if request.remaining_seconds <= RETRY_DELAY_SECONDS:
                raise OperationTimeoutError(
                    f"version {version} is revoked in this cluster, but not yet in the archive: "
                    f"{error}. The origins keep trying while they run. Repeat the call to keep "
                    "waiting"
                ) from error
        await asyncio.sleep(RETRY_DELAY_SECONDS)

"""Commits a tag while a hold keeps its version, and an adapter's base, in the archive."""

import asyncio
import secrets

from weightcast.archive.access import resolve_version
from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import HoldUpload
from weightcast.config import ClusterConfig
from weightcast.errors import (
    AuthenticationError,
    ConnectionFailedError,
    OperationTimeoutError,
    VersionUnavailableError,
)
from weightcast.format.version_key import VersionReference
from weightcast.log.client import DEFAULT_TIMEOUT_SECONDS, LogClient
from weightcast.log.entry import LogEntry, get_version
from weightcast.log.registry import (
    MAX_TAG_NAME_LENGTH,
    Registry,
    check_tag_name,
    check_version_name,
    format_base_tag,
)
from weightcast.publisher.object_storage import RETRY_DELAY_SECONDS
from weightcast.publisher.request import PublishRequest
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections, PersistentConnection
from weightcast.transport.router import Role

MIN_CALL_SECONDS = 1.0  # A last attempt without time for a reply would hide the cause.


async def commit_tag(
    config: ClusterConfig,
    version: int | str,
    name: str,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    *,
    may_move: bool = False,
) -> int:
    """A hold protects the version until the tag does. A second one shows that it has sufficed.

    A move uses a temporary tag until then, so that a failure never releases the earlier version.
    """
    check_tag_name(name)
    check_version_name(version)
    request = PublishRequest(0, None, False, timeout_seconds, None)
    temporary_name = f"moving.{secrets.token_hex(4)}.{name}"[:MAX_TAG_NAME_LENGTH]
    added_name: str | None = None
    direct_names: list[str | None] = []  # `added_name` of each attempt without the temporary tag.

    def add_tag(registry: Registry) -> Registry:
        nonlocal added_name
        current_version = dict(registry.tags).get(name)
        if current_version not in (None, entry.version) and may_move:
            added_name = temporary_name
        else:
            added_name = name if current_version is None else None
            direct_names.append(added_name)
        return registry.set_tag(
            added_name or name,
            entry.version,
            may_move=False,
            is_temporary=added_name == temporary_name,
        )

    def undo_tag(registry: Registry) -> Registry:
        if added_name is None or (added_name, entry.version) not in registry.tags:
            return registry
        return registry.remove_tag(added_name)

    def move_tag(registry: Registry) -> Registry:
        return registry.remove_tag(temporary_name).set_tag(name, entry.version, may_move=True)

    async with OriginConnections(config, Role.PUBLISH) as origins:
        log = LogClient(origins)
        entry = await resolve_version(log, version, request.remaining_seconds)
        revoked_versions = await log.read_revoked_versions(
            timeout_seconds=request.remaining_seconds
        )
        if entry.version in revoked_versions:
            raise VersionUnavailableError(f"version {entry.version} has been revoked")
        head_version = get_version(await log.read_head(timeout_seconds=request.remaining_seconds))
        await hold_upload(origins, entry, head_version + 1, request)
        if entry.base is not None:
            await tag_base(config, entry.base, request.remaining_seconds)
        registry = await log.update_registry(add_tag, request.remaining_seconds)
        if temporary_name in dict(registry.tags):  # The chosen attempt may not be the last one.
            added_name = temporary_name
        elif direct_names:
            added_name = direct_names[-1]
        try:
            await hold_upload(origins, entry, head_version + 1, request)
        except VersionUnavailableError:
            await log.update_registry(undo_tag, timeout_seconds)
            raise
        if added_name == temporary_name:
            await log.update_registry(move_tag, timeout_seconds)
    if entry.base is not None:
        await tag_base(config, entry.base, timeout_seconds)
    return entry.version


async def tag_base(config: ClusterConfig, base: VersionReference, timeout_seconds: float) -> None:
    """`config` is the adapter's. Call it before and after the change that needs `base`.

    The first call refuses a base that is gone. The second restores a tag that `hold_base` has
    removed in between.
    """
    if not timeout_seconds:
        raise OperationTimeoutError(f"no time remains to tag base={base[:2]}")
    name = format_base_tag(config.model, base.version)
    try:
        await commit_tag(config.select_model(base.model), base.version, name, timeout_seconds)
    except VersionUnavailableError as error:
        raise VersionUnavailableError(f"cannot use base={base[:2]}: {error}") from error


async def tag_base_of_head(config: ClusterConfig, timeout_seconds: float) -> None:
    """It changes nothing unless the model of `config` is an adapter."""
    async with OriginConnections(config, Role.PUBLISH) as origins:
        head = await LogClient(origins).read_head(timeout_seconds=timeout_seconds)
    if head is not None and head.base is not None:
        await tag_base(config, head.base, timeout_seconds)


async def hold_upload(
    origins: OriginConnections, target: LogEntry, next_version: int, request: PublishRequest
) -> None:
    """Return once a majority has `target` intact, and holds it for commits up to `next_version`."""
    archive = ArchiveClient(origins)
    message = HoldUpload(target.update_id, next_version)
    while True:
        calls: dict[asyncio.Task[Empty], PersistentConnection] = {}
        try:
            addresses: list[str] = []
            while len(addresses) < origins.config.majority_count:
                timeout_seconds = max(request.read_timeout_seconds, MIN_CALL_SECONDS)
                _, address = await archive.call_any(
                    message, Empty, timeout_seconds, holder_addresses=addresses, running_calls=calls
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
        finally:
            await cancel_tasks(calls)
        await asyncio.sleep(RETRY_DELAY_SECONDS)

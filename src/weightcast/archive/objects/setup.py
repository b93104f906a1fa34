"""What `init` asks of the origins before and after it creates a cluster with an archive URL."""

import asyncio
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import TypeVar

import msgspec

from weightcast.archive.messages import (
    ArchiveEntries,
    PrepareStorage,
    RestoreArchive,
    RestorePlan,
    StoragePrepared,
)
from weightcast.errors import NotReadyError, StorageUnavailableError, WeightcastError
from weightcast.log.entry import ClusterSettings
from weightcast.log.initialization import wait_for_earlier_leases
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import PersistentConnection

ReplyT = TypeVar("ReplyT", bound=msgspec.Struct)

RETRY_DELAY_SECONDS = 0.1


async def prepare_storage(
    origins: Iterable[PersistentConnection],
    settings: ClusterSettings,
    timeout_seconds: float,
    *,
    inherits_pin_seconds: bool = False,
    inherits_keep_every: bool = False,
    is_previous_cluster_stopped: bool = False,
) -> ClusterSettings:
    """Return `settings` with the effects of the last restore, or raise. No origin has them yet.

    With `inherits_pin_seconds`, they also get the previous cluster's `max_pin_seconds`, if any.
    With `inherits_keep_every`, they get its `keep_every`.
    """
    is_stopped = is_previous_cluster_stopped or settings.restored_version > 0  # A restore needs it.
    request = PrepareStorage(settings.archive_url, settings.cluster_id, is_stopped)
    replies = await _call_each(origins, request, StoragePrepared, timeout_seconds)
    version = max(settings.restored_version, *(reply.min_next_version for reply in replies))
    if inherits_pin_seconds and (pin_seconds := max(reply.max_pin_seconds for reply in replies)):
        settings = msgspec.structs.replace(settings, max_pin_seconds=pin_seconds)
    if inherits_keep_every and (keep_every := max(reply.keep_every for reply in replies)):
        settings = msgspec.structs.replace(settings, keep_every=keep_every)
    if not settings.restored_version and any(reply.may_have_lost_models for reply in replies):
        settings = msgspec.structs.replace(settings, may_have_lost_models=True)
    return msgspec.structs.replace(settings, min_next_version=version)


async def declare_restore(
    origin: PersistentConnection,
    settings: ClusterSettings,
    head_versions: dict[str, int],
    timeout_seconds: float,
    on_wait: Callable[[str], None],
) -> None:
    """Append the entry of `settings.restored_version`, once the earlier leases have ended (P5)."""
    request = partial(
        RestoreArchive,
        settings.archive_url,
        settings.cluster_id,
        settings.restored_version,
        head_versions,
        may_have_lost_models=settings.may_have_lost_models,
    )
    plan = await _call_origin(origin, request(should_write=False), RestorePlan, timeout_seconds)
    await wait_for_earlier_leases(max(plan.lease_seconds, settings.lease_seconds), on_wait)
    await _call_origin(origin, request(should_write=True), RestorePlan, timeout_seconds)


async def wait_for_claim(origins: Iterable[PersistentConnection], timeout_seconds: float) -> None:
    """Return once the cluster owns the archive, and every origin has its earlier entries."""
    await _call_each(origins, ArchiveEntries(0), Empty, timeout_seconds)


async def _call_each(
    origins: Iterable[PersistentConnection],
    message: msgspec.Struct,
    reply_type: type[ReplyT],
    timeout_seconds: float,
) -> list[ReplyT]:
    deadline = time.monotonic() + timeout_seconds
    return [await _call_origin(o, message, reply_type, timeout_seconds, deadline) for o in origins]


async def _call_origin(
    origin: PersistentConnection,
    message: msgspec.Struct,
    reply_type: type[ReplyT],
    timeout_seconds: float,
    deadline: float | None = None,
) -> ReplyT:
    deadline = deadline or time.monotonic() + timeout_seconds
    while True:
        try:
            return await origin.call(message, reply_type, timeout_seconds=timeout_seconds)
        except WeightcastError as error:
            is_transient = isinstance(error, NotReadyError | StorageUnavailableError)
            if not is_transient or time.monotonic() > deadline:
                raise type(error)(f"origin {origin.address}: {error}") from error
        await asyncio.sleep(RETRY_DELAY_SECONDS)

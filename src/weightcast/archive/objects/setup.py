"""What `init` asks of the origins before and after it creates a cluster with an archive URL."""

import asyncio
import time
from collections.abc import Iterable

import msgspec

from weightcast.archive.messages import ArchiveEntries, PrepareStorage
from weightcast.errors import NotReadyError, StorageUnavailableError, WeightcastError
from weightcast.log.entry import ClusterSettings
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import PersistentConnection

RETRY_DELAY_SECONDS = 0.1


async def prepare_storage(
    origins: Iterable[PersistentConnection], settings: ClusterSettings, timeout_seconds: float
) -> None:
    """Raise before any origin stores `settings`, which cannot be changed afterward."""
    await _call_each(
        origins, PrepareStorage(settings.archive_url, settings.cluster_id), timeout_seconds
    )


async def wait_for_claim(origins: Iterable[PersistentConnection], timeout_seconds: float) -> None:
    """Return once the cluster owns the archive, and every origin has its earlier entries."""
    await _call_each(origins, ArchiveEntries(0), timeout_seconds)


async def _call_each(
    origins: Iterable[PersistentConnection], message: msgspec.Struct, timeout_seconds: float
) -> None:
    deadline = time.monotonic() + timeout_seconds
    for origin in origins:
        while True:
            try:
                await origin.call(message, Empty, timeout_seconds=timeout_seconds)
                break
            except WeightcastError as error:
                is_transient = isinstance(error, NotReadyError | StorageUnavailableError)
                if not is_transient or time.monotonic() > deadline:
                    raise type(error)(f"origin {origin.address}: {error}") from error
            await asyncio.sleep(RETRY_DELAY_SECONDS)

"""What `init` asks of the origins before and after it creates a cluster with an archive URL."""

from collections.abc import Iterable

import msgspec

from weightcast.archive.messages import ArchiveEntries, PrepareStorage
from weightcast.errors import WeightcastError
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
    for origin in origins:
        try:
            await origin.call(message, Empty, timeout_seconds=timeout_seconds)
        except WeightcastError as error:
            raise type(error)(f"origin {origin.address}: {error}") from error

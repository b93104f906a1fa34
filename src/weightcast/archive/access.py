"""Opens an archive for `versions`, `fetch` and `audit`."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from weightcast.archive.interface import EntryReader, VersionReader
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.models import require_archived_model
from weightcast.archive.objects.read_timeout import add_read_timeout
from weightcast.archive.objects.reader import ObjectLogReader, ObjectReader
from weightcast.archive.objects.restore import read_min_next_version
from weightcast.archive.reader import ArchiveReader
from weightcast.config import DEFAULT_MODEL, ClusterConfig, get_model_url
from weightcast.errors import ModelNotFoundError, VersionUnavailableError
from weightcast.log.client import DEFAULT_TIMEOUT_SECONDS, LogClient
from weightcast.log.entry import LogEntry
from weightcast.log.registry import LATEST_VERSION_NAME, check_version_name
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


@contextlib.asynccontextmanager
async def open_archive(
    config: ClusterConfig, archive_url: str | None
) -> AsyncIterator[tuple[EntryReader, VersionReader]]:
    """With `archive_url`, no origin is contacted and no token is needed."""
    if archive_url is not None:
        if config.model != DEFAULT_MODEL:
            root_bucket = add_read_timeout(Bucket(archive_url))
            try:
                await asyncio.to_thread(require_archived_model, root_bucket, config.model)
            except ModelNotFoundError:
                await ObjectLogReader(root_bucket).read_head()  # Raises if there is no archive.
                raise
        bucket = Bucket(get_model_url(archive_url, config.model))
        with contextlib.closing(ObjectReader(add_read_timeout(bucket))) as reader:
            yield ObjectLogReader(bucket), reader
    else:
        async with OriginConnections(config, Role.FLEET) as origins:
            yield LogClient(origins), ArchiveReader(origins)


async def read_restore_version(config: ClusterConfig, archive_url: str | None) -> int:
    """Return the last restore's `next_version`, or 1. Any model may have lost a lower version."""
    if archive_url is not None:
        return await asyncio.to_thread(read_min_next_version, add_read_timeout(Bucket(archive_url)))
    async with OriginConnections(config.select_model(DEFAULT_MODEL), Role.FLEET) as origins:
        return (await LogClient(origins).read_settings()).min_next_version


async def resolve_version(
    log: EntryReader, version: int | str, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
) -> LogEntry:
    """Return the entry of a version number, of a tag, or of "latest"."""
    check_version_name(version)
    if version == LATEST_VERSION_NAME:
        if (head := await log.read_head(timeout_seconds=timeout_seconds)) is None:
            raise VersionUnavailableError("no version is published yet")
        return head
    if isinstance(version, str):
        version = (await log.read_registry(timeout_seconds=timeout_seconds)).get_version(version)
    return await log.read_entry(version, timeout_seconds=timeout_seconds)

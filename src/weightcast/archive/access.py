"""Opens an archive for `versions`, `fetch` and `audit`."""

import contextlib
from collections.abc import AsyncIterator

from weightcast.archive.interface import EntryReader, VersionReader
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.read_timeout import add_read_timeout
from weightcast.archive.objects.reader import ObjectLogReader, ObjectReader
from weightcast.archive.reader import ArchiveReader
from weightcast.config import ClusterConfig
from weightcast.log.client import LogClient
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


@contextlib.asynccontextmanager
async def open_archive(
    config: ClusterConfig, archive_url: str | None
) -> AsyncIterator[tuple[EntryReader, VersionReader]]:
    """With `archive_url`, no origin is contacted and no token is needed."""
    if archive_url is not None:
        bucket = Bucket(archive_url)
        yield ObjectLogReader(bucket), ObjectReader(add_read_timeout(bucket))
    else:
        async with OriginConnections(config, Role.FLEET) as origins:
            yield LogClient(origins), ArchiveReader(origins)

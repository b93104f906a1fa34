"""Reads any archived version from whichever origins hold it."""

import asyncio
import logging
import time
from pathlib import Path

import msgspec

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import (
    ChunkDigestTable,
    ReadChunkDigests,
    ReadManifest,
    ReadSchema,
    SchemaPage,
)
from weightcast.archive.rebuild import ProgressCallback, rebuild_chain
from weightcast.errors import (
    AuthenticationError,
    ChecksumMismatchError,
    ConnectionFailedError,
    VersionUnavailableError,
)
from weightcast.format.manifest import Manifest, validate_manifest
from weightcast.format.safetensors import Schema
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

SCHEMA_RETRY_DELAY_SECONDS = 0.1


class ArchiveReader:
    """Every method raises VersionUnavailableError if the archive no longer holds the upload."""

    def __init__(
        self,
        origins: OriginConnections,
        *,
        timeout_seconds: float = 10.0,
        preferred_address: str | None = None,
    ) -> None:
        self._client = ArchiveClient(origins, preferred_address)
        self._timeout_seconds = timeout_seconds

    async def read_manifest(self, update_id: str) -> Manifest:
        request = ReadManifest(update_id)
        manifest, _ = await self._client.call_any(request, Manifest, self._timeout_seconds)
        validate_manifest(manifest)
        return manifest

    async def read_chunk_digests(self, update_id: str) -> bytes:
        request = ReadChunkDigests(update_id)
        table, _ = await self._client.call_any(request, ChunkDigestTable, self._timeout_seconds)
        return table.chunk_digests

    async def read_schema(self, update_id: str, timeout_seconds: float = 60.0) -> Schema:
        """Return the head's tensor names, dtypes and shapes. Waits while the origins load it."""
        deadline = time.monotonic() + timeout_seconds
        content = bytearray()
        while True:
            request = ReadSchema(update_id, len(content))
            try:
                page, _ = await self._client.call_any(request, SchemaPage, self._timeout_seconds)
            except ConnectionFailedError as error:
                if isinstance(error, AuthenticationError) or time.monotonic() >= deadline:
                    raise
                await asyncio.sleep(SCHEMA_RETRY_DELAY_SECONDS)
                continue
            content += page.content
            if len(content) >= page.total_size:
                return msgspec.msgpack.decode(content, type=Schema)

    async def read_version(
        self,
        entry: LogEntry,
        data: VersionData,
        on_progress: ProgressCallback | None = None,
        *,
        base: VersionData | None = None,
        scratch_directory: Path | None = None,
    ) -> None:
        """Fill `data`, whose manifest is that of `entry`, and verify it against `entry.digest`.

        `base` is an earlier version, which saves reading the packs up to it; it may share
        `data.files`. A chain that crosses a change of layout needs a temporary second copy, in
        `scratch_directory` or in memory. Once this returns or raises, nothing writes to `data`.
        """
        assert data.update_id == entry.update_id, f"{data.update_id=} is not {entry.update_id=}"
        failed_addresses: list[str] = []
        failure: ChecksumMismatchError | None = None
        while True:
            try:
                packs, address = await self._client.read_chain(
                    entry.update_id, self._timeout_seconds, failed_addresses
                )
            except VersionUnavailableError as error:
                cause = f"is corrupt ({failure})" if failure else f"is no longer archived ({error})"
                raise VersionUnavailableError(f"version {entry.version} {cause}") from error
            try:
                await rebuild_chain(self._client, packs, data, base, scratch_directory, on_progress)
                if (actual_digest := data.compute_digest()) == entry.digest:
                    return
                raise ChecksumMismatchError(f"{actual_digest=}, expected_digest={entry.digest!r}")
            except ChecksumMismatchError as error:
                logger.info("rebuild failed: version=%d error=%r", entry.version, str(error))
                if base is None:
                    failed_addresses.append(address)  # Another origin's chain may avoid the chunk.
                failure, base = error, None

"""What a client reads from an archive, through the origins or straight from the storage."""

from contextlib import AbstractContextManager
from typing import Protocol

from weightcast.archive.reader import ProgressCallback
from weightcast.broadcast.state.masks import ALL_CHUNKS
from weightcast.format.chunk_table import ChunkTable, UploadDigests
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.format.safetensors import Schema
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.log.registry import Registry
from weightcast.store.interface import ChunkSink


class EntryReader(Protocol):
    """See LogClient."""

    async def read_head(self, *, timeout_seconds: float = ...) -> LogEntry | None: ...
    async def read_revoked_versions(self) -> set[int]: ...
    async def read_registry(self, *, timeout_seconds: float = ...) -> Registry: ...
    async def read_entry(self, version: int, *, timeout_seconds: float = ...) -> LogEntry: ...
    async def read_entries(self, *, timeout_seconds: float) -> list[LogEntry]: ...


class VersionReader(Protocol):
    """See ArchiveReader."""

    def keep_links_open(self) -> AbstractContextManager[None]: ...
    async def read_manifest(self, update_id: str) -> Manifest: ...
    async def read_table(self, manifest: Manifest, digests: UploadDigests) -> ChunkTable: ...
    async def read_range(self, update_id: str, byte_range: ChunkRange) -> bytes: ...
    async def read_range_with_retries(
        self, update_id: str, byte_range: ChunkRange, timeout_seconds: float
    ) -> bytes: ...
    async def read_schema(self, update_id: str, timeout_seconds: float) -> Schema: ...
    async def read_version(
        self,
        entry: LogEntry,
        data: VersionData,
        on_progress: ProgressCallback | None = None,
        *,
        base: VersionData | None = None,
    ) -> None: ...
    async def read_chunks(
        self,
        sink: ChunkSink,
        digests: UploadDigests,
        on_progress: ProgressCallback | None = None,
        *,
        required_mask: int = ALL_CHUNKS,
    ) -> None: ...

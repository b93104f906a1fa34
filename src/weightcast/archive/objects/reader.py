"""Reads entries and versions straight from the storage, with this process's credentials."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import TypeVar

from weightcast.archive.objects.bucket import MIN_RETRY_DELAY_SECONDS, Bucket
from weightcast.archive.objects.catalog import MAX_REBUILD_COUNT, ObjectCatalog
from weightcast.archive.objects.log import ArchivedLog
from weightcast.archive.objects.packs import SEGMENT_PREFIX, PackName, parse_pack_names
from weightcast.archive.objects.read_timeout import add_read_timeout
from weightcast.archive.objects.registry import read_stored_registry
from weightcast.archive.objects.revocations import list_revoked_versions
from weightcast.archive.reader import ProgressCallback
from weightcast.archive.rebuild import PackSource, read_pack_schema
from weightcast.broadcast.state.masks import ALL_CHUNKS, create_stripe, iterate_indexes
from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    OperationTimeoutError,
    StorageUnavailableError,
    VersionUnavailableError,
)
from weightcast.format.chunk_table import ChunkTable, UploadDigests
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest
from weightcast.format.safetensors import Schema
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry, require_version
from weightcast.log.registry import Registry
from weightcast.store.content import ContentStore
from weightcast.store.interface import ChunkSink, FileRange, PayloadHeader
from weightcast.system.tasks import run_all, run_in_thread

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


class ObjectLogReader:
    """An EntryReader. It keeps the head version that it first finds.

    `timeout_seconds` bounds a wait for origins. Each request to the storage has its own.
    """

    def __init__(self, bucket: Bucket) -> None:
        self._bucket = add_read_timeout(bucket)
        self._log = ArchivedLog(self._bucket)
        self._head_version: int | None = None

    async def read_head(self, *, timeout_seconds: float = 0.0) -> LogEntry | None:
        version = await self._read_head_version()
        return await self.read_entry(version) if version else None

    async def read_entry(self, version: int, *, timeout_seconds: float = 0.0) -> LogEntry:
        if not 1 <= version <= (head_version := await self._read_head_version()):
            raise VersionUnavailableError(
                f"version {version} is not published; the archive has {head_version=}"
            )
        (entry,) = await asyncio.to_thread(self._log.read_entries, range(version, version + 1))
        return require_version(entry, version)

    async def read_entries(self, *, timeout_seconds: float) -> list[LogEntry]:
        versions = range(1, await self._read_head_version() + 1)
        return await asyncio.to_thread(self._log.read_entries, versions)

    async def read_revoked_versions(self) -> set[int]:
        return await asyncio.to_thread(list_revoked_versions, self._bucket)

    async def read_registry(self, *, timeout_seconds: float = 0.0) -> Registry:
        """Call it first: a tag that is read after the head may name a later version."""
        registry = (await asyncio.to_thread(read_stored_registry, self._bucket)).registry
        await self._read_head_version()
        return registry

    async def _read_head_version(self) -> int:
        if self._head_version is None:
            if (record := await asyncio.to_thread(self._log.find_last_record)) is None:
                raise ConfigurationError(f"there is no archive at {self._bucket.url}")
            self._head_version = record.head_version
        return self._head_version


@contextlib.contextmanager
def _convert_corruption(update_id: str) -> Iterator[None]:
    try:
        yield
    except (ChecksumMismatchError, VersionUnavailableError) as error:
        raise VersionUnavailableError(
            f"{update_id=} is no longer archived intact ({error})"
        ) from error


class ObjectReader:
    """A VersionReader. Create it on the event loop."""

    def __init__(self, bucket: Bucket) -> None:
        self._catalog = ObjectCatalog(bucket)
        self._names: list[PackName] = []

    def close(self) -> None:
        self._catalog.close()

    def keep_links_open(self) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    async def read_manifest(self, update_id: str) -> Manifest:
        open_pack = partial(self._open_pack, update_id)
        return (await self._read_current_chain(update_id, open_pack)).manifest

    async def read_table(self, manifest: Manifest, digests: UploadDigests) -> ChunkTable:
        await self._open_pack(update_id := manifest.update_id)
        with _convert_corruption(update_id):
            if (stored_digests := self._catalog.get_pack(update_id).summary.digests) != digests:
                raise ChecksumMismatchError(f"its index has {stored_digests}, expected {digests}")
            return await self._catalog.call_storage(self._catalog.read_table, update_id)

    async def read_range(self, update_id: str, byte_range: ChunkRange) -> bytes:
        source, content = await self._open_pack(update_id), memoryview(bytearray(byte_range.length))
        await self._catalog.call_storage(source.read_range, byte_range, content)
        return bytes(content)

    async def read_range_with_retries(
        self, update_id: str, byte_range: ChunkRange, timeout_seconds: float
    ) -> bytes:
        read = partial(self.read_range, update_id, byte_range)
        return await self._retry_read(read, f"a file of {update_id=}", timeout_seconds)

    async def read_schema(self, update_id: str, timeout_seconds: float) -> Schema:
        read = partial(self._read_schema_once, update_id)
        return await self._retry_read(read, f"the tensor names of {update_id=}", timeout_seconds)

    async def _retry_read(
        self, read: Callable[[], Awaitable[ResultT]], subject: str, timeout_seconds: float
    ) -> ResultT:
        """Wait through an outage of the storage."""
        cause = "it does not answer"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while True:
                    try:
                        return await read()
                    except StorageUnavailableError as error:
                        logger.warning("retrying a storage request: error=%r", cause := str(error))
                    await asyncio.sleep(MIN_RETRY_DELAY_SECONDS)
        raise OperationTimeoutError(
            f"cannot read {subject} from the archive "
            f"{self._catalog.bucket.url} within {timeout_seconds=:.3g}: {cause}"
        )

    async def _read_schema_once(self, update_id: str) -> Schema:
        await self._open_pack(update_id)
        with _convert_corruption(update_id):
            return await self._catalog.call_storage(
                read_pack_schema, self._catalog, update_id, MAX_REBUILD_COUNT
            )

    async def read_version(
        self,
        entry: LogEntry,
        data: VersionData,
        on_progress: ProgressCallback | None = None,
        *,
        base: VersionData | None = None,
    ) -> None:
        with contextlib.suppress(VersionUnavailableError):
            return await self.read_chunks(ContentStore(data, base), entry.digests, on_progress)
        # The base or the network may have been at fault.
        await self._read_current_chain(
            entry.update_id,
            lambda: self.read_chunks(ContentStore(data), entry.digests, on_progress),
        )

    async def read_chunks(
        self,
        sink: ChunkSink,
        digests: UploadDigests,
        on_progress: ProgressCallback | None = None,
        *,
        required_mask: int = ALL_CHUNKS,
    ) -> None:
        manifest, layout = sink.manifest, ChunkLayout(sink.manifest)
        table = await self.read_table(manifest, digests)
        indexes = iterate_indexes(required_mask & create_stripe(layout.chunk_count))
        completed_bytes = 0

        def read_chunk(source: PackSource, index: int) -> tuple[PayloadHeader, memoryview]:
            header, payload = source.read_payload(index, sink.base_update_id)
            assert not isinstance(payload, FileRange), f"chunk {index=} is in a file"
            header = header._replace(row=table.get_row(index))
            if header.encoding is Encoding.RAW and header.digest != header.row.digest:
                raise ChecksumMismatchError(f"chunk {index=} differs from its digest")
            return header, memoryview(payload)

        def write_chunk(index: int, header: PayloadHeader, payload: memoryview) -> None:
            sink.table.set_row(index, header.row)
            if not sink.write_payload(index, header, payload):
                sink.rebuild_chunk(index, header, payload)

        async def copy_chunks() -> None:
            nonlocal completed_bytes
            source = PackSource.open_pack(self._catalog, manifest.update_id)
            for index in indexes:
                chunk = await self._catalog.call_storage(read_chunk, source, index)
                await run_in_thread(self._catalog.executor, partial(write_chunk, index, *chunk))
                completed_bytes += layout.locate_chunk(index).length
                if on_progress is not None:
                    on_progress(completed_bytes, manifest.total_size)

        with _convert_corruption(manifest.update_id):
            await run_all(copy_chunks() for _ in range(MAX_REBUILD_COUNT))

    async def _read_current_chain(
        self, update_id: str, read: Callable[[], Awaitable[ResultT]]
    ) -> ResultT:
        """Repeat `read` for each new full copy in the chain, whose bases the origins may remove."""
        catalog = self._catalog
        known_names = {name for name in catalog.stored_packs if name.is_full_copy}
        while True:
            try:
                return await read()
            except VersionUnavailableError:
                self._names, _ = await catalog.list_indexes()
                await catalog.load_chain(update_id, self._names)
                copy_names = {name for name in catalog.stored_packs if name.is_full_copy}
                if copy_names <= known_names:
                    raise
                known_names |= copy_names

    async def _open_pack(self, update_id: str) -> PackSource:
        catalog = self._catalog
        if catalog.get_chain(update_id) is None:
            if all(name.update_id != update_id for name in self._names):
                self._names, _ = await catalog.list_indexes()
            await catalog.load_chain(update_id, self._names)
        if catalog.get_chain(update_id) is None:  # Each upload has a copy of its index.
            prefixes = await catalog.call_storage(catalog.bucket.list_prefixes, SEGMENT_PREFIX)
            uploads = [name for name in parse_pack_names(prefixes) if not name.is_full_copy]
            await catalog.load_chain(update_id, {*self._names, *uploads})
        return PackSource.open_pack(catalog, update_id)

"""The packs under an archive URL, as one process knows them. Other processes change them too."""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterable
from functools import lru_cache
from typing import ParamSpec, TypeVar

from weightcast.archive.catalog import PackCatalog, StoredPack, UnreadPayload
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.packs import (
    INDEX_PREFIX,
    SEGMENT_STRIDE,
    PackName,
    find_missing_segment,
    list_segments,
    parse_pack_names,
)
from weightcast.archive.pack import PackIndex
from weightcast.errors import ChecksumMismatchError, NotReadyError
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.manifest import validate_manifest
from weightcast.store.interface import PayloadHeader
from weightcast.system.tasks import run_all

logger = logging.getLogger(__name__)

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

REQUEST_THREAD_COUNT = 16
MAX_REBUILD_COUNT = 8  # At a time. They mostly wait for the storage.
LOADING_CAUSE = "the origin is reading the archive's indexes"
CACHED_INDEX_COUNT = 96  # More than two chains.


class ObjectCatalog(PackCatalog):
    """Call the coroutines on one event loop. The other methods block, and are thread-safe."""

    def __init__(self, bucket: Bucket) -> None:
        super().__init__(REQUEST_THREAD_COUNT, MAX_REBUILD_COUNT, on_corruption=lambda: None)
        self.bucket = bucket
        self.is_loading = False  # While the owner sets it, an unknown pack may yet be stored.
        self.names: dict[str, PackName] = {}  # Of `packs`. A full copy replaces its upload.
        self.stored_packs: dict[PackName, StoredPack] = {}  # With the replaced ones.
        self._unreadable_names: set[PackName] = set()
        self._read_index = lru_cache(CACHED_INDEX_COUNT)(self._download_index)

    async def call_storage(
        self,
        function: Callable[Parameters, ResultT],
        *arguments: Parameters.args,
        **options: Parameters.kwargs,
    ) -> ResultT:
        """A cancellation does not wait for the call, which must write to no shared buffer."""
        return await asyncio.wrap_future(self.executor.submit(function, *arguments, **options))

    async def list_indexes(self) -> tuple[list[PackName], list[PackName]]:
        """Return the complete packs and the tombstones, and forget the removed packs."""
        known_names = set(self.stored_packs)
        sizes = await self.call_storage(self.bucket.list_objects, INDEX_PREFIX)
        names = parse_pack_names(sizes)
        for name in known_names.difference(names):
            self.forget_pack(name)
        return [n for n in names if sizes[str(n)]], [n for n in names if not sizes[str(n)]]

    async def load_packs(self, names: Iterable[PackName]) -> None:
        await run_all(self._load_pack(name) for name in names if name not in self.stored_packs)

    async def load_full_copy(self, update_id: str) -> None:
        """Load the full copy of a loaded upload, if there is one by now."""
        name = self.names[update_id]._replace(is_full_copy=True)
        if await self.call_storage(self.bucket.read_range, name.index_name, 0, 1):
            await self.load_packs([name])

    async def load_chain(self, update_id: str, names: Collection[PackName]) -> None:
        """Load the packs of `names` that rebuild `update_id`."""
        visited_ids: set[str | None] = {None}
        next_update_id: str | None = update_id
        while next_update_id not in visited_ids:
            visited_ids.add(next_update_id)
            await self.load_packs([name for name in names if name.update_id == next_update_id])
            pack = self.packs.get(next_update_id or "")
            next_update_id = pack.summary.base_update_id if pack else None

    async def check_objects(self, update_id: str) -> None:
        """Mark the pack as corrupt if one of its objects has been removed or truncated."""

        def check_objects(name: PackName, pack: StoredPack) -> None:
            if not self.bucket.read_range(name.index_name, self._read_index(name).size - 1, 1):
                raise ChecksumMismatchError(f"{name.index_name} is missing or truncated")
            self._check_segments(name, pack, list_segments(self.bucket, name))

        if (pack := self.packs.get(update_id)) is not None:
            try:
                await self.call_storage(check_objects, self.names[update_id], pack)
            except ChecksumMismatchError as error:
                self.mark_corrupt(pack, str(error))

    def get_pack(self, update_id: str) -> StoredPack:
        if self.is_loading and update_id not in self.packs:
            raise NotReadyError(self.storage_error or LOADING_CAUSE)
        return super().get_pack(update_id)

    def forget_pack(self, name: PackName) -> None:
        self.stored_packs.pop(name, None)
        self._select_pack(name)

    def read_table(self, update_id: str, *, verify: bool = True) -> ChunkTable:
        name = self._get_name(update_id)
        with self.detect_corruption(update_id):
            return self._read_index(name).read_table(verify=verify)

    def open_payload(
        self, update_id: str, index: int, *, reads_replaced_pack: bool = False
    ) -> tuple[PayloadHeader, UnreadPayload]:
        chunk_count, name = self.get_pack(update_id).chunk_count, self._get_name(update_id)
        if reads_replaced_pack:
            name = name._replace(is_full_copy=False)
        with self.detect_corruption(update_id):
            pack_index = self._read_index(name)
            record, row = pack_index.read_record(index), pack_index.read_row(index, chunk_count)

        def read_payload() -> memoryview:
            number, offset = divmod(record.offset, SEGMENT_STRIDE)
            segment_name = name.get_segment_name(number)
            with self.detect_corruption(update_id):
                payload = self.bucket.read_range(segment_name, offset, record.length)
                if len(payload) != record.length:
                    raise ChecksumMismatchError(f"{segment_name} is missing or truncated")
            return payload

        return record.get_header(row), read_payload

    def _get_name(self, update_id: str) -> PackName:
        while (name := self.names.get(update_id)) is None:
            self.get_pack(update_id)  # It raises, unless the loop has just added the pack.
        return name

    async def _load_pack(self, name: PackName) -> None:
        try:
            pack = await self._read_pack(name)
        except ChecksumMismatchError as error:
            if name not in self._unreadable_names:
                logger.error("corrupt pack: update_id=%s cause=%r", name.update_id, str(error))
            self._unreadable_names.add(name)
        else:
            self.stored_packs.setdefault(name, pack)
            self._select_pack(name)

    def _select_pack(self, name: PackName) -> None:
        """Represent an upload by its full copy, unless that is missing or the only corrupt one."""
        upload_name, copy_name = name._replace(is_full_copy=False), name._replace(is_full_copy=True)
        upload, copy = self.stored_packs.get(upload_name), self.stored_packs.get(copy_name)
        has_intact_upload = upload is not None and not upload.is_corrupt
        if copy is not None and not (copy.is_corrupt and has_intact_upload):
            copy.has_deltas_file, copy.lacks_deltas = has_intact_upload, not has_intact_upload
            self.names[name.update_id], self.packs[name.update_id] = copy_name, copy
        elif upload is not None:
            self.names[name.update_id], self.packs[name.update_id] = upload_name, upload
        elif self.packs.pop(name.update_id, None):
            del self.names[name.update_id]

    async def _read_pack(self, name: PackName) -> StoredPack:
        """Both requests run at once, because a commit waits for them. The index must exist."""
        index, sizes = await asyncio.gather(
            self.call_storage(self._read_index, name),
            self.call_storage(list_segments, self.bucket, name),
        )
        summary = index.read_summary()
        pack = StoredPack(summary, summary.payload_bytes + index.size)
        try:
            await self.call_storage(self._check_segments, name, pack, sizes)
        except ChecksumMismatchError as error:
            self.mark_corrupt(pack, str(error))
        return pack

    def _check_segments(self, name: PackName, pack: StoredPack, sizes: dict[int, int]) -> None:
        records = map(self._read_index(name).read_record, range(pack.chunk_count))
        if segment_name := find_missing_segment(name, records, sizes):
            raise ChecksumMismatchError(f"{segment_name} is missing or truncated")

    def _download_index(self, name: PackName) -> PackIndex:
        if not (content := self.bucket.read_object(name.index_name)):
            raise ChecksumMismatchError(f"{name.index_name} is missing")
        index = PackIndex(
            name.index_name, len(content), lambda length, offset: content[offset : offset + length]
        )
        validate_manifest(manifest := index.read_summary().manifest)
        if manifest.update_id != name.update_id:
            raise ChecksumMismatchError(f"{name.index_name} holds update_id={manifest.update_id}")
        index.read_table()
        return index

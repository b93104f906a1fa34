"""The packs under an archive URL, as one process knows them. Other processes change them too."""

import asyncio
import contextlib
import logging
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator
from functools import lru_cache
from typing import ParamSpec, TypeVar

from weightcast.archive.catalog import PackCatalog, StoredPack, UnreadPayload
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.full_copy import list_records
from weightcast.archive.objects.holds import list_removals
from weightcast.archive.objects.packs import (
    INDEX_PREFIX,
    SEGMENT_STRIDE,
    PackName,
    PackObjects,
    list_pack_objects,
    parse_pack_names,
)
from weightcast.archive.objects.parity import (
    correct_payload,
    correct_segment,
    get_parity_length,
    locate_parity,
)
from weightcast.archive.pack import ChunkRecord, PackIndex, encode_index, summarize_pack
from weightcast.errors import (
    ChecksumMismatchError,
    InsufficientSpaceError,
    NotReadyError,
    VersionUnavailableError,
)
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout, validate_manifest
from weightcast.store.interface import PayloadHeader
from weightcast.system.idle import create_executor
from weightcast.system.tasks import run_all

logger = logging.getLogger(__name__)

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

REQUEST_THREAD_COUNT = 48  # They start on demand.
# Of one call on many packs. Each has up to two requests, so other calls find free threads.
MAX_CONCURRENT_PACK_COUNT = 12
MAX_REBUILD_COUNT = 8  # At a time. They mostly wait for the storage.
LOADING_CAUSE = "the origin is reading the archive's indexes"
CACHED_INDEX_COUNT = 96  # More than two chains.


class _StoredIndex(PackIndex):
    def __init__(self, name: str, content: bytes) -> None:
        super().__init__(name, len(content), lambda length, start: content[start : start + length])
        self.content = content

    def read_records(self) -> list[ChunkRecord]:
        chunk_count = ChunkLayout(self.read_summary().manifest).chunk_count
        return [self.read_record(index) for index in range(chunk_count)]


async def _process_packs(
    process: Callable[[PackName], Awaitable[None]], names: Iterable[PackName]
) -> None:
    """Start on `names` in order, with at most MAX_CONCURRENT_PACK_COUNT in progress."""
    queue = deque(names)

    async def process_queue() -> None:
        while queue:
            await process(queue.popleft())

    await run_all([process_queue() for _ in range(min(len(queue), MAX_CONCURRENT_PACK_COUNT))])


class ObjectCatalog(PackCatalog):
    """Call the coroutines on one event loop. The other methods block, and are thread-safe."""

    def __init__(self, bucket: Bucket, *, restores_indexes: bool = False) -> None:
        super().__init__(REQUEST_THREAD_COUNT, MAX_REBUILD_COUNT, on_corruption=lambda: None)
        self.prefetch_pool = self._prefetch_pool = create_executor(REQUEST_THREAD_COUNT, "prefetch")
        self.bucket = bucket
        self.is_loading = False  # While the owner sets it, an unknown pack may yet be stored.
        self.names: dict[str, PackName] = {}  # Of `packs`. A full copy replaces its upload.
        self.stored_packs: dict[PackName, StoredPack] = {}  # With the replaced ones.
        # Of the corrupt packs. Any thread adds to it. A pack with a damaged index has no chunks.
        self.damaged_indexes: dict[PackName, frozenset[int]] = {}
        # The pack and number of each segment that a read has corrected. Any thread adds to it.
        self.corrected_segments: set[tuple[PackName, int]] = set()
        self._damage_lock = threading.Lock()
        self._repaired_indexes: dict[PackName, frozenset[int]] = {}
        self._restores_indexes = restores_indexes
        self.uncopied_names: set[PackName] = set()  # Uploads whose index had no copy at a listing.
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

    def close(self) -> None:
        """End the threads without waiting for a request in progress, and free the caches."""
        self.executor.shutdown(wait=False, cancel_futures=True)
        self._prefetch_pool.shutdown(wait=False, cancel_futures=True)
        self._read_index.cache_clear()
        self.last_chunks.clear()

    async def list_indexes(self) -> tuple[list[PackName], list[PackName]]:
        """Return the complete packs and the tombstones, and forget the removed packs."""
        known_names = set(self.stored_packs)
        sizes = await self.call_storage(self.bucket.list_objects, INDEX_PREFIX)
        names = parse_pack_names(sizes)
        complete_names = {name for name in names if sizes[str(name)]}
        for name in known_names - complete_names:
            if self._restores_indexes and await self.call_storage(self._restore_index, name):
                complete_names.add(name)
            else:
                self.forget_pack(name)
        return sorted(complete_names), [name for name in names if name not in complete_names]

    async def load_packs(self, names: Iterable[PackName]) -> None:
        await _process_packs(self._load_pack, (n for n in names if n not in self.stored_packs))

    async def load_full_copy(self, update_id: str) -> None:
        """Load the full copy of a loaded upload, if there is one by now."""
        name = self.names[update_id]._replace(is_full_copy=True)
        if await self.call_storage(self._has_index, name):
            await self.load_packs([name])

    async def restore_indexes(
        self, names: Iterable[PackName], is_committed: Callable[[str], bool]
    ) -> bool:
        """Index and load the unreadable ones that their version needs. Return whether any was."""
        has_restored = False
        for name in names:
            if (
                name not in self.stored_packs
                and self.get_chain(name.update_id) is None
                and is_committed(name.update_id)
                and await self.call_storage(self._restore_index, name)
            ):
                await self.load_packs([name])
                has_restored |= name in self.stored_packs
        return has_restored

    async def load_chain(self, update_id: str, names: Collection[PackName]) -> None:
        """Load the packs of `names` that rebuild `update_id`."""
        visited_ids: set[str | None] = {None}
        next_update_id: str | None = update_id
        while next_update_id not in visited_ids:
            visited_ids.add(next_update_id)
            await self.load_packs([name for name in names if name.update_id == next_update_id])
            pack = self.packs.get(next_update_id or "")
            next_update_id = pack.summary.base_update_id if pack else None

    async def check_chain(self, update_id: str) -> None:
        """Call `check_objects` for each pack that rebuilds `update_id`."""
        chain = self.get_chain(update_id) or ()
        await _process_packs(self.check_objects, [self.names[p.summary.update_id] for p in chain])

    async def check_objects(self, name: PackName) -> None:
        """Mark the pack as corrupt if one of its objects has been removed or truncated."""

        def check_objects(pack: StoredPack) -> None:
            with self._detect_damage(name, pack):
                last_offset = self._read_index(name).size - 1
                if not self.bucket.read_range(name.index_name, last_offset, 1):
                    self._replace_damaged_index(name)
            self._check_segments(name, pack, list_pack_objects(self.bucket, name))

        if (pack := self.stored_packs.get(name)) is not None:
            with contextlib.suppress(ChecksumMismatchError, VersionUnavailableError):
                await self.call_storage(check_objects, pack)

    def verify_index(self, name: PackName) -> int:
        """Read the stored index, and return its size."""
        with self._detect_damage(name, self._get_stored_pack(name)):
            content = self._read_index(name).content
            with contextlib.suppress(ChecksumMismatchError):
                if self.bucket.read_object(name.index_name) == content:
                    return len(content)
            self._replace_damaged_index(name)
        return len(content)

    def write_index_copy(self, name: PackName) -> None:
        """For a committed upload without one, such as that of an earlier release."""
        objects = list_pack_objects(self.bucket, name)
        if objects.names and not objects.has_index_copy and not self._is_being_removed(name):
            self.bucket.write_object(name.index_copy_name, [self._read_index(name).content])
        self.uncopied_names.discard(name)

    def store_repaired_chunk(self, name: PackName, index: int, content: memoryview) -> None:
        self.bucket.write_object(name.get_repaired_chunk_name(index), [content])
        self._repaired_indexes[name] = self._repaired_indexes.get(name, frozenset()) | {index}

    def rewrite_segment(self, name: PackName, number: int) -> None:
        """Store the corrected segment, so that its parity can correct later damage too."""
        segment_name, records = name.get_segment_name(number), self._read_index(name).read_records()
        used_records = [
            record
            for index, record in enumerate(records)
            if record.offset // SEGMENT_STRIDE == number
            and index not in self._repaired_indexes.get(name, ())
        ]
        content = self.bucket.read_object(segment_name) or b""
        corrected = correct_segment(content, used_records, records)
        if corrected is not None and corrected != content and not self._is_being_removed(name):
            self.bucket.write_object(segment_name, [corrected])
            logger.warning("rewrote a damaged segment: name=%s", segment_name)

    def mark_repaired(self, name: PackName, indexes: Iterable[int]) -> None:
        """The pack counts as intact again once it has no other damaged chunk."""
        with self._damage_lock:
            remaining_indexes = self.damaged_indexes.pop(name, frozenset()).difference(indexes)
            if remaining_indexes:
                self.damaged_indexes[name] = remaining_indexes
            elif (pack := self.stored_packs.get(name)) is not None:
                pack.is_corrupt = False
                self._select_pack(name)

    def get_pack(self, update_id: str) -> StoredPack:
        if self.is_loading and update_id not in self.packs:
            raise NotReadyError(self.storage_error or LOADING_CAUSE)
        return super().get_pack(update_id)

    def forget_pack(self, name: PackName) -> None:
        for mapping in (self.stored_packs, self.damaged_indexes, self._repaired_indexes):
            mapping.pop(name, None)
        self.uncopied_names.discard(name)
        self._select_pack(name)

    @contextlib.contextmanager
    def detect_corruption(self, update_id: str) -> Iterator[None]:
        """Each read verifies its payload, and marks the upload or the full copy that it read."""
        yield

    def read_table(self, update_id: str, *, verify: bool = True) -> ChunkTable:
        name = self._get_name(update_id)
        with self._detect_damage(name, self._get_stored_pack(name)):
            return self._read_index(name).read_table(verify=verify)

    def open_payload(
        self, update_id: str, index: int, *, reads_replaced_pack: bool = False
    ) -> tuple[PayloadHeader, UnreadPayload]:
        name = self._get_name(update_id)
        if reads_replaced_pack:
            name = name._replace(is_full_copy=False)
        return self.open_stored_payload(name, index)

    def open_stored_payload(
        self, name: PackName, index: int
    ) -> tuple[PayloadHeader, Callable[[], memoryview]]:
        """The function returns a verified payload."""
        pack = self._get_stored_pack(name)
        with self._detect_damage(name, pack):
            pack_index = self._read_index(name)
        record, row = pack_index.read_record(index), pack_index.read_row(index, pack.chunk_count)
        if index in self._repaired_indexes.get(name, ()):
            header = PayloadHeader(Encoding.RAW, row.digest, row)
            object_name, offset = name.get_repaired_chunk_name(index), 0
            length = ChunkLayout(pack.summary.manifest).locate_chunk(index).length
        else:
            number, offset = divmod(record.offset, SEGMENT_STRIDE)
            header, length = record.get_header(row), record.length
            object_name = name.get_segment_name(number)

        def read_payload() -> memoryview:
            with self._detect_damage(name, pack, [index]):
                payload = self.bucket.read_range(object_name, offset, length)
                if len(payload) != length:
                    raise ChecksumMismatchError(f"{object_name} is missing or truncated")
                if hash_chunk(payload) == header.digest:
                    return payload
                parity_offset = locate_parity(record, pack_index.read_records())
                parity = self.bucket.read_range(
                    object_name, parity_offset, get_parity_length(length)
                )
                if (corrected := correct_payload(payload, parity, header.digest)) is None:
                    raise ChecksumMismatchError(f"chunk {index=} differs from its digest")
            logger.warning("corrected a damaged payload: name=%s index=%d", object_name, index)
            self.corrected_segments.add((name, record.offset // SEGMENT_STRIDE))
            return corrected

        return header, read_payload

    def _get_stored_pack(self, name: PackName) -> StoredPack:
        if (pack := self.stored_packs.get(name)) is None:
            raise VersionUnavailableError(f"update_id={name.update_id} is not in the archive")
        return pack

    @contextlib.contextmanager
    def _detect_damage(
        self, name: PackName, pack: StoredPack, indexes: Iterable[int] = ()
    ) -> Iterator[None]:
        """A pack that an origin is removing also lacks objects, but is not reported as corrupt."""
        try:
            yield
        except ChecksumMismatchError as error:
            update_id = name.update_id
            if name not in self.damaged_indexes and self._is_being_removed(name):
                pack.is_corrupt = True
                raise VersionUnavailableError(f"{update_id=} has left the archive") from error
            with self._damage_lock:
                self.mark_corrupt(pack, str(error))
                self.damaged_indexes[name] = frozenset(indexes).union(
                    self.damaged_indexes.get(name, ())
                )
                if copy := self.stored_packs.get(name._replace(is_full_copy=True)):
                    copy.has_deltas_file = False
            raise ChecksumMismatchError(f"the pack of {update_id=} is corrupt: {error}") from error

    def _is_being_removed(self, name: PackName) -> bool:
        """A removal takes the segments, the index and its marker, in this order."""
        return name.update_id in list_removals(self.bucket) or not (
            self._has_index(name) or list_pack_objects(self.bucket, name).names
        )

    def _has_index(self, name: PackName) -> bool:
        """A damaged one counts, and a tombstone does not."""
        with contextlib.suppress(ChecksumMismatchError):
            return bool(self.bucket.read_range(name.index_name, 0, 1))
        return True

    def _replace_damaged_index(self, name: PackName) -> None:
        if not (self._restores_indexes and self._restore_index(name)):
            raise ChecksumMismatchError(f"{name.index_name} is missing, truncated or corrupt")

    def _recover_index(self, name: PackName) -> _StoredIndex:
        """Take it from the cache or its copy. A full copy's also follows from its upload's."""
        with contextlib.suppress(ChecksumMismatchError):
            return self._read_index(name)
        if not name.is_full_copy:
            raise ChecksumMismatchError(f"{name.index_name} is unreadable, and not cached")
        upload_index = self._read_index(name._replace(is_full_copy=False))
        manifest, table = upload_index.read_summary().manifest, upload_index.read_table()
        summary = summarize_pack(manifest, records := list_records(manifest, table), table)
        return _StoredIndex(name.index_name, encode_index(summary, records, table, 0))

    def _restore_index(self, name: PackName) -> bool:
        """Write the index again, unless a removal has taken the segments."""
        try:
            index = self._recover_index(name)
        except ChecksumMismatchError:
            return False
        if list_pack_objects(self.bucket, name).find_missing_chunks(index.read_records()):
            return False
        try:
            self.bucket.write_object(name.index_name, [index.content])
        except InsufficientSpaceError:  # It must not keep a scan from freeing space.
            return False
        logger.warning("restored an index: name=%s", name.index_name)
        return True

    def _get_name(self, update_id: str) -> PackName:
        while (name := self.names.get(update_id)) is None:
            self.get_pack(update_id)  # It raises, unless the loop has just added the pack.
        return name

    async def _load_pack(self, name: PackName) -> None:
        try:
            pack = await self._read_pack(name)
        except ChecksumMismatchError as error:
            if name not in self._unreadable_names and not await self.call_storage(
                self._is_being_removed, name
            ):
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
        index, objects = await asyncio.gather(
            self.call_storage(self._read_index, name),
            self.call_storage(list_pack_objects, self.bucket, name),
        )
        summary = index.read_summary()
        # The listed sizes include the parity, which the segments of earlier releases lack.
        segment_bytes = max(summary.payload_bytes, sum(objects.segment_sizes.values()))
        pack = StoredPack(summary, segment_bytes + index.size)
        with contextlib.suppress(ChecksumMismatchError, VersionUnavailableError):
            await self.call_storage(self._check_segments, name, pack, objects)
        return pack

    def _check_segments(self, name: PackName, pack: StoredPack, objects: PackObjects) -> None:
        self._repaired_indexes[name] = objects.repaired_indexes
        if not (name.is_full_copy or objects.has_index_copy):
            self.uncopied_names.add(name)
        index = self._read_index(name)
        if indexes := objects.find_missing_chunks(index.read_records()):
            segment_name = name.get_segment_name(
                index.read_record(indexes[0]).offset // SEGMENT_STRIDE
            )
            with self._detect_damage(name, pack, indexes):
                raise ChecksumMismatchError(f"{segment_name} is missing or truncated")

    def _download_index(self, name: PackName) -> _StoredIndex:
        """Only an index that is intact in every part is cached."""
        try:
            return self._read_index_object(name, name.index_name)
        except ChecksumMismatchError:
            with contextlib.suppress(ChecksumMismatchError):
                return self._read_index_object(name, name.index_copy_name)
            raise

    def _read_index_object(self, name: PackName, object_name: str) -> _StoredIndex:
        if not (content := self.bucket.read_object(object_name)):
            raise ChecksumMismatchError(f"{object_name} is missing")
        index = _StoredIndex(object_name, content)
        validate_manifest(manifest := index.read_summary().manifest)
        if manifest.update_id != name.update_id:
            raise ChecksumMismatchError(f"{object_name} holds update_id={manifest.update_id}")
        index.read_table()
        index.read_records()
        return index

"""Proves that the archive can rebuild a committed upload, before a delta refers to it.

The committed table fixes each payload's digest, and the archive stores no other encoded payload.
So no fault after this proof can change what it has proved. See journal/base-proof.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial

import numpy

from weightcast.archive.interface import VersionReader
from weightcast.codec.base_ranges import copy_base_range
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.codec.delta_decoder import patch_in_kernel, subtract_delta
from weightcast.errors import ChecksumMismatchError, WeightcastError
from weightcast.format.chunk_table import ChunkRow, ChunkTable
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import ChunkLayout, ChunkRange
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.publisher.base import Base
from weightcast.store.content import ContentStore
from weightcast.store.interface import PayloadHeader
from weightcast.system.parallel import MAX_CODING_THREAD_COUNT, get_thread_pool
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import cancel_tasks, create_logged_task, run_all, run_in_thread

logger = logging.getLogger(__name__)

# Of a chunk's length. A longer payload is sent only on a slow link, so it is not read back.
MAX_READ_BACK_SHARE = 1 / 4


@dataclass
class SentUpload:
    """What this rank keeps of an upload for its proof. The keys are chunk indexes."""

    previous: tuple[ChunkLayout, ChunkTable] | None  # Of the proved version before it.
    payloads: Mapping[int, EncodedChunk] = field(default_factory=dict)  # Those not evicted.
    proved_rows: dict[int, ChunkRow] = field(default_factory=dict)  # Valid if they get committed.

    def prove_evicted_payload(self, data: VersionData, index: int, chunk: EncodedChunk) -> None:
        row, length = data.table.get_row(index), data.layout.locate_chunk(index).length
        is_long = len(chunk.payload) > MAX_READ_BACK_SHARE * length
        if is_long and is_payload_valid(data, index, chunk, self.previous):
            self.proved_rows[index] = row


def is_payload_valid(
    data: VersionData,
    index: int,
    chunk: EncodedChunk,
    previous: tuple[ChunkLayout, ChunkTable] | None,
) -> bool:
    """Return whether `chunk` is the payload that its row names, and provably rebuilds its content.

    The previous version's bytes are gone, so they are recovered by subtracting the delta. That
    fails for a literal patch, and for a range that is not whole chunks of the previous version.
    """

    def check_base_range(byte_range: ChunkRange, recovered: memoryview) -> None:
        if previous is None:
            raise ChecksumMismatchError(f"chunk {index=} is a delta, but there is no base")
        layout, table = previous
        for base_index in layout.find_chunks(byte_range):
            _, offset, length = layout.locate_chunk(base_index)
            start = offset - byte_range.offset
            if start < 0 or not table.get_row(base_index).matches_content(
                recovered[start:][:length]
            ):
                raise ChecksumMismatchError(f"chunk {index=} does not revert to {base_index=}")

    row, content = data.table.get_row(index), data.get_chunk(index)
    if hash_chunk(chunk.payload) != row.payload_digest:
        return False
    output = numpy.empty(len(content), numpy.uint8).data
    try:
        if chunk.encoding is Encoding.DELTA:
            subtract_delta(chunk.payload, content, output)
            copy_base_range(
                data.manifest, data.layout.locate_chunk(index), check_base_range, output
            )
            if checksum := patch_in_kernel(chunk.payload, output, output):
                return checksum == row.checksum
        decode_payload(chunk, output)
    except ChecksumMismatchError:
        return False
    return row.matches_content(output)


class _PayloadSink(ContentStore):
    """Passes each stored payload of the upload to `on_payload`, and writes no content."""

    def __init__(self, data: VersionData, on_payload: Callable[[int, EncodedChunk], None]) -> None:
        super().__init__(data)
        self.base_update_id = data.manifest.base_update_id
        self._on_payload = on_payload

    def write_payload(self, index: int, header: PayloadHeader, payload: memoryview) -> bool:
        self._on_payload(index, EncodedChunk(header.encoding, payload))
        return True


async def _run_for_each(function: Callable[[int], Awaitable[None]], indexes: Iterable[int]) -> None:
    async def process_indexes() -> None:
        for index in iterator:
            await function(index)

    iterator = iter(sorted(indexes))
    await run_all(process_indexes() for _ in range(MAX_CODING_THREAD_COUNT))


class BaseProof:
    """Covers this rank's chunks of one upload at a time. Call it on the event loop."""

    def __init__(self, archive: VersionReader) -> None:
        self.proved_update_id = ""  # The owner sets it after a download, which is a proof too.
        self._archive = archive
        self._task: asyncio.Task[None] | None = None
        self._unproved_indexes: dict[str, set[int]] = {}  # Of the last upload, by its ID.
        self._is_content_unused = asyncio.Event()
        self._is_content_unused.set()

    def start_proof(self, base: Base, entry: LogEntry, sent: SentUpload) -> None:
        """Run in the background. `base` must not change until another method has returned."""
        self._is_content_unused = is_content_unused = asyncio.Event()
        self._task = create_logged_task(self._attempt_proof(base, entry, sent))
        self._task.add_done_callback(lambda _: is_content_unused.set())

    async def cancel_proof(self) -> None:
        task, self._task = self._task, None
        await cancel_tasks([task] if task else [])

    async def wait_until_content_is_unused(self, timeout_seconds: float) -> bool:
        """Return whether the base may change. What the archive still rebuilds does not read it."""
        return await wait_for_event(self._is_content_unused, timeout_seconds)

    async def finish_proof(self, base: Base, head: LogEntry, timeout_seconds: float) -> bool:
        """Return whether deltas may refer to `head`, whose content is that of `base`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                if self._task is not None:
                    await asyncio.wait([self._task])
                if self.proved_update_id != head.update_id:
                    await self._attempt_proof(base, head, None)
        await self.cancel_proof()
        return self.proved_update_id == head.update_id

    async def _attempt_proof(self, base: Base, entry: LogEntry, sent: SentUpload | None) -> None:
        async def rebuild_in_archive(index: int) -> None:  # It verifies all of the byte's chunk.
            byte_range = layout.locate_chunk(index)._replace(length=1)
            await self._archive.read_range(entry.update_id, byte_range)
            indexes.discard(index)

        try:
            layout, table = base.data.layout, base.data.table
            if base.data.update_id != entry.update_id or table.compute_digests() != entry.digests:
                manifest, sent = await self._archive.read_manifest(entry.update_id), None
                layout = ChunkLayout(manifest)
                table = await self._archive.read_table(manifest, entry.digests)
            if entry.update_id not in self._unproved_indexes:
                self._unproved_indexes = {
                    entry.update_id: _find_encoded_chunks(base, layout, table)
                }
            indexes = self._unproved_indexes[entry.update_id]
            if sent is not None:
                # The pool raises RuntimeError at interpreter exit.
                with contextlib.suppress(WeightcastError, RuntimeError):
                    await self._prove_locally(base, entry, sent, indexes)
            self._is_content_unused.set()
            await _run_for_each(rebuild_in_archive, indexes)
        except WeightcastError as error:
            logger.warning("version %d is not proved to rebuild: error=%r", entry.version, error)
        else:
            self.proved_update_id = entry.update_id

    async def _prove_locally(
        self, base: Base, entry: LogEntry, sent: SentUpload, indexes: set[int]
    ) -> None:
        """Remove the proved chunks from `indexes`."""

        def prove_chunk(index: int, chunk: EncodedChunk) -> None:
            if is_payload_valid(data, index, chunk, sent.previous):
                indexes.discard(index)
            base.unmap_range(data.layout.locate_chunk(index))

        async def prove_kept_chunk(index: int) -> None:
            await run_in_thread(
                get_thread_pool(), partial(prove_chunk, index, sent.payloads[index])
            )

        data, proved_rows = base.data, sent.proved_rows.copy()
        indexes -= {index for index, row in proved_rows.items() if row == data.table.get_row(index)}
        evicted_indexes = indexes - sent.payloads.keys()
        await _run_for_each(prove_kept_chunk, indexes - evicted_indexes)
        if evicted_indexes:
            evicted_mask = sum(1 << index for index in evicted_indexes)
            await self._archive.read_chunks(
                _PayloadSink(data, prove_chunk),
                entry.digests,
                required_mask=evicted_mask,
            )


def _find_encoded_chunks(base: Base, layout: ChunkLayout, table: ChunkTable) -> set[int]:
    """A raw chunk needs no proof: the archive has compared it with the content's digest."""
    return {
        index
        for file_index, file in enumerate(base.data.files)
        if file.size
        for index in layout.get_file_chunks(file_index)
        if (row := table.get_row(index)).payload_digest != row.digest
    }

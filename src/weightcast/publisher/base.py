"""The publisher's copy of a committed version, which the next deltas refer to."""

from collections.abc import Mapping

from weightcast.codec.base_ranges import copy_bytes
from weightcast.codec.delta_decoder import subtract_delta
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkRange
from weightcast.format.safetensors import Header
from weightcast.format.version_data import VersionData
from weightcast.publisher.file_pool import FilePool
from weightcast.publisher.window_encoder import ChunkResult
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.tensors.spool import unmap_pages


class Base:
    """Owns the files of `data`, which are from `pool`. Those of other ranks are empty.

    The files are never trusted: a delta is sent only where they match `data.table`. So whatever a
    failed publish or a memory error has done to them costs bytes, and cannot cause a wrong delta.
    """

    def __init__(
        self,
        digest: str,
        data: VersionData,
        headers: Mapping[str, Header],
        pool: FilePool,
        *,
        is_spooled: bool,
    ) -> None:
        self.digest = digest
        self.data = data
        self.headers = headers
        self.pool = pool
        self.uncommitted_deltas: list[
            tuple[ChunkRange, bytes | memoryview]
        ] = []  # Applied in place.
        self._is_spooled = is_spooled

    def get_checksums(self, byte_range: ChunkRange) -> tuple[bytes, ...]:
        indexes = self.data.layout.find_chunks(byte_range)
        return tuple(self.data.table.get_row(index).checksum for index in indexes)

    def read_range(self, byte_range: ChunkRange, output: memoryview) -> None:
        copy_bytes(output, self.data.get_range(byte_range))
        self.unmap_range()  # Reading one byte of a file may map megabytes of it.

    def is_intact(self) -> bool:
        corrupt_indexes = []

        def check_chunk(index: int) -> None:
            if not self.data.table.get_row(index).matches_checksum(self.data.get_chunk(index)):
                corrupt_indexes.append(index)
            self.unmap_range(self.data.layout.locate_chunk(index))

        run_in_parallel(check_chunk, range(self.data.layout.chunk_count), MAX_THREAD_COUNT)
        return not corrupt_indexes

    def add_uncommitted_deltas(
        self, window: ChunkRange, chunk_size: int, results: list[ChunkResult]
    ) -> None:
        for start, result in zip(range(0, window.length, chunk_size), results, strict=True):
            if result.encoding is Encoding.DELTA:
                length = min(chunk_size, window.length - start)
                byte_range = ChunkRange(window.file_index, window.offset + start, length)
                self.uncommitted_deltas.append((byte_range, result.payload))

    def revert_uncommitted_deltas(self) -> None:
        def revert_delta(item: tuple[ChunkRange, bytes | memoryview]) -> None:
            byte_range, payload = item
            content = self.data.get_range(byte_range)
            subtract_delta(payload, content, content)
            self.unmap_range(byte_range)

        deltas, self.uncommitted_deltas = self.uncommitted_deltas, []
        run_in_parallel(revert_delta, deltas)

    def unmap_range(self, byte_range: ChunkRange | None = None) -> None:
        if self._is_spooled:
            unmap_pages(self.data, byte_range)

    def release(self) -> None:
        self.pool.release(self.data)

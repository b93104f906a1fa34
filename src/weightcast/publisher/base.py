"""The publisher's copy of a committed version, which the next deltas refer to."""

from collections.abc import Mapping

from weightcast.codec.base_ranges import copy_base_range, copy_bytes
from weightcast.codec.delta_decoder import subtract_delta
from weightcast.format.linear_checksum import LinearChecksum
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.format.safetensors import Header
from weightcast.format.version_data import VersionData
from weightcast.publisher.file_pool import FilePool
from weightcast.system.heap import allocate_buffer
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.tensors.spool import unmap_pages

_MAX_UNCOMMITTED_SHARE = 1 / 8  # Of the model. After a failed publish, the rest is sent raw.


class Base:
    """Owns the files of `data`, which are from `pool`. Those of other ranks are empty.

    The files are never trusted: a delta is sent only where they match their digests. So whatever
    a failed publish or a memory error has done to them costs bytes, and cannot cause a wrong delta.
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
        self.linear_checksums: Mapping[ChunkRange, LinearChecksum] = {}  # Of some chunks.
        self._uncommitted_deltas: list[tuple[ChunkRange, bytes]] = []  # Applied in place.
        self._uncommitted_size = 0
        self._is_spooled = is_spooled

    def read_range(self, byte_range: ChunkRange, output: memoryview) -> None:
        copy_bytes(output, self.data.get_range(byte_range))
        self.unmap_range()  # Reading one byte of a file may map megabytes of it.

    def read_unit(self, manifest: Manifest, byte_range: ChunkRange) -> memoryview:
        """Return the bytes that the deltas of `manifest` compare `byte_range` with."""
        if manifest.base_extents is None:
            return self.data.get_range(byte_range)
        output = allocate_buffer(byte_range.length)
        copy_base_range(manifest, byte_range, self.read_range, output)
        return output

    def has_chunk(self, byte_range: ChunkRange, digest: bytes) -> bool:
        """Return whether `byte_range` is one chunk, whose row has the BLAKE3 `digest`."""
        index = self.data.layout.find_chunks(byte_range).start
        is_chunk = self.data.layout.locate_chunk(index) == byte_range
        return is_chunk and self.data.table.get_row(index).digest == digest

    def is_intact(self, byte_range: ChunkRange | None = None) -> bool:
        """Check the chunks that overlap `byte_range`, or all."""
        layout, corrupt_indexes = self.data.layout, []

        def check_chunk(index: int) -> None:
            if not self.data.table.get_row(index).matches_digest(self.data.get_chunk(index)):
                corrupt_indexes.append(index)
            self.unmap_range(layout.locate_chunk(index))

        indexes = layout.find_chunks(byte_range) if byte_range else range(layout.chunk_count)
        run_in_parallel(check_chunk, indexes, 1 if byte_range else MAX_THREAD_COUNT)
        return not corrupt_indexes

    def add_uncommitted_delta(self, byte_range: ChunkRange, payload: bytes) -> None:
        """The next publish reverts it, so that it needs no download to be sparse."""
        self._uncommitted_size += len(payload)
        if self._uncommitted_size <= _MAX_UNCOMMITTED_SHARE * sum(f.size for f in self.data.files):
            self._uncommitted_deltas.append((byte_range, payload))

    def revert_uncommitted_deltas(self) -> None:
        def revert_delta(item: tuple[ChunkRange, bytes]) -> None:
            byte_range, payload = item
            content = self.data.get_range(byte_range)
            subtract_delta(payload, content, content)
            self.unmap_range(byte_range)

        deltas, self._uncommitted_deltas, self._uncommitted_size = self._uncommitted_deltas, [], 0
        run_in_parallel(revert_delta, deltas)

    def unmap_range(self, byte_range: ChunkRange | None = None) -> None:
        if self._is_spooled:
            unmap_pages(self.data, byte_range)

    def release(self) -> None:
        self.pool.release(self.data)

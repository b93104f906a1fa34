"""An origin's packs as the source and the sink of a transfer.

An origin forwards payloads as it stored them. For a receiver that lacks their base, it rebuilds one
window of the version at a time from the chain of packs.
"""

import contextlib
from collections.abc import Callable
from functools import cached_property, partial

import numpy

from weightcast.archive.pack_writer import PackWriter
from weightcast.archive.store import ArchiveStore
from weightcast.codec.base_ranges import copy_base_range
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.errors import ChecksumMismatchError, WeightcastError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest
from weightcast.store.deltas import HeldPayload, join_deltas
from weightcast.store.interface import FileRange, PayloadHeader


class PackSource:
    """`open_payload(index)` returns a stored payload of the upload `manifest`. Thread-safe."""

    def __init__(
        self,
        store: ArchiveStore,
        manifest: Manifest,
        base_update_id: str | None,
        open_payload: Callable[[int], tuple[PayloadHeader, FileRange]],
    ) -> None:
        self.manifest = manifest
        self.base_update_id = base_update_id
        self._store = store
        self._open_payload = open_payload
        self._layout = ChunkLayout(manifest)
        self._window: tuple[ChunkRange, memoryview] | None = None  # The last one rebuilt.

    @classmethod
    def open_pack(cls, store: ArchiveStore, update_id: str) -> "PackSource":
        """Raises VersionUnavailableError if the archive lacks the pack; reads nothing yet."""
        summary = store.get_pack(update_id).summary
        open_payload = partial(store.open_payload, update_id)
        return PackSource(store, summary.manifest, summary.base_update_id, open_payload)

    def read_payload(
        self, index: int, base_update_id: str | None
    ) -> tuple[PayloadHeader, bytes | memoryview | FileRange]:
        header, payload = self._open_payload(index)
        if header.encoding is not Encoding.DELTA or base_update_id == self.manifest.base_update_id:
            if not self._store.is_corrupt(self.manifest.update_id):
                return header, payload
            return header, self.read_verified_payload(index, header, payload)
        newest = self._hold_payload(index, header, payload)
        byte_range, source = self._layout.locate_chunk(index), self

        def read_older_payload(_: str) -> HeldPayload:
            nonlocal source
            source = source._base
            has_same_chunks = source.manifest.chunk_size == self.manifest.chunk_size
            return source.read_stored_payload(index if has_same_chunks else 0)

        if chain := join_deltas(newest, base_update_id, byte_range.length, read_older_payload):
            return chain
        content = self._rebuild_range(byte_range)
        if not header.row.matches_content(content):
            self._store.read_table(self.manifest.update_id)  # Raises if the row is at fault.
            raise self._store.mark_invalid(self.manifest.update_id, index)
        return PayloadHeader(Encoding.RAW, header.row.digest, header.row), content

    def check_chunk(self, index: int) -> None:
        with contextlib.suppress(WeightcastError):  # The store has marked the pack at fault.
            self.read_stored_payload(index)
            self._store.read_table(self.manifest.update_id)

    def read_stored_payload(self, index: int) -> HeldPayload:
        """Return a verified payload."""
        return self._hold_payload(index, *self._open_payload(index))

    def read_range(self, byte_range: ChunkRange, output: memoryview) -> None:
        """Fill `output` from verified payloads."""
        file_index, offset, length = byte_range
        files = self.manifest.files
        if file_index >= len(files) or offset + length > files[file_index].size:
            raise ChecksumMismatchError(f"update_id={self.manifest.update_id} has no {byte_range}")
        while output:
            part_length = min(len(output), self._window_size - offset % self._window_size)
            output[:part_length] = self._rebuild_range(ChunkRange(file_index, offset, part_length))
            offset, output = offset + part_length, output[part_length:]

    @cached_property
    def _base(self) -> "PackSource":
        return PackSource.open_pack(self._store, self.manifest.base_update_id or "")

    @cached_property
    def _window_size(self) -> int:
        """Every chunk of every pack in the chain lies in one aligned window of this size."""
        chain = self._store.get_chain(self.base_update_id or "") or []
        manifests = [self.manifest, *(pack.summary.manifest for pack in chain)]
        return max(manifest.chunk_size for manifest in manifests)

    def _hold_payload(self, index: int, header: PayloadHeader, payload: FileRange) -> HeldPayload:
        content = self.read_verified_payload(index, header, payload)
        return HeldPayload(self.manifest, self.manifest.base_update_id, header, content)

    def read_verified_payload(self, index: int, header: PayloadHeader, payload: FileRange) -> bytes:
        with self._store.detect_corruption(self.manifest.update_id):
            if hash_chunk(content := payload.read_and_close()) != header.digest:
                raise ChecksumMismatchError(f"chunk {index=} differs from its digest")
        return content

    def _rebuild_range(self, byte_range: ChunkRange) -> memoryview:
        """`byte_range` lies in one window."""
        file_index, offset, length = byte_range
        start = offset - offset % self._window_size
        end = min(start + self._window_size, self.manifest.files[file_index].size)
        window_range = ChunkRange(file_index, start, end - start)
        if (window := self._window) is None or window[0] != window_range:
            self._window = None
            window = self._window = window_range, self._rebuild_window(window_range)
        return window[1][offset - start :][:length]

    def _rebuild_window(self, window_range: ChunkRange) -> memoryview:
        output = numpy.empty(window_range.length, numpy.uint8).data
        chunks: list[tuple[EncodedChunk, memoryview]] = []  # Newest first, each with its output.
        source = self
        while True:
            has_deltas = False
            for index in source._layout.find_chunks(window_range):
                _, offset, length = source._layout.locate_chunk(index)
                _, _, header, payload = source.read_stored_payload(index)
                content = output[offset - window_range.offset :][:length]
                chunks.append((EncodedChunk(header.encoding, payload), content))
                has_deltas |= header.encoding is Encoding.DELTA
            if not has_deltas:
                break
            if source.manifest.base_extents is not None:
                copy_base_range(source.manifest, window_range, source._base.read_range, output)
                break
            source = source._base
        try:
            for chunk, content in reversed(chunks):
                decode_payload(chunk, content)
        except ChecksumMismatchError as error:
            index = self._layout.find_chunks(window_range).start
            raise self._store.mark_invalid(self.manifest.update_id, index) from error
        return output


class PackSink(PackSource):
    """Stores each payload as it arrives. `base_update_id` is None, or the manifest's base."""

    def __init__(self, store: ArchiveStore, writer: PackWriter, base_update_id: str | None) -> None:
        super().__init__(store, writer.manifest, base_update_id, writer.open_payload)
        self.table = writer.table
        self._writer = writer

    def write_payload(self, index: int, header: PayloadHeader, payload: memoryview) -> bool:
        self._writer.add_payload(index, header, payload)
        return True

    def rebuild_chunk(self, index: int, header: PayloadHeader, payload: memoryview) -> None:
        raise AssertionError(f"chunk {index=} was complete when it was written")

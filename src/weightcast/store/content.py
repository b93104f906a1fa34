"""A version's content in mapped files, as the source or the sink of a transfer."""

import os
from collections.abc import Callable

from weightcast.codec.base_ranges import copy_bytes
from weightcast.codec.chunk_decoder import decode_and_hash_chunk, prepare_decoders
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.version_data import VersionData
from weightcast.store.deltas import HeldPayload, PayloadCache, join_deltas
from weightcast.store.interface import FileRange, PayloadHeader
from weightcast.system.mapped_file import NO_DESCRIPTOR


def _is_usable_base(data: VersionData, base: VersionData) -> bool:
    """An older base than the manifest's takes a chain of deltas, which needs an equal layout."""
    manifest = data.manifest
    if manifest.base_extents is not None:
        return base.update_id == manifest.base_update_id and base.files is not data.files
    return manifest.base_update_id is not None and base.manifest.files == manifest.files


class ContentStore:
    """`base` may share the files of `data`, and is ignored if no delta can lead from it.

    Without a `cache`, every chunk is sent raw. `on_corruption(index)` runs on any thread.
    """

    def __init__(
        self,
        data: VersionData,
        base: VersionData | None = None,
        cache: PayloadCache | None = None,
        on_corruption: Callable[[int], object] | None = None,
    ) -> None:
        self.data = data
        self.manifest = data.manifest
        self.table = data.table
        # The owner clears it before it reuses the base's files.
        self.base = base if base is not None and _is_usable_base(data, base) else None
        self.base_update_id = self.base.update_id if self.base else None
        # A host that is short of CPU time clears it, so that its subtree need not decompress.
        self.relays_compressed_chunks = True
        self._cache = cache
        self._on_corruption = on_corruption
        if self.base is not None:
            prepare_decoders(data.size)

    def read_payload(
        self, index: int, base_update_id: str | None
    ) -> tuple[PayloadHeader, bytes | memoryview | FileRange]:
        file_index, offset, length = self.data.layout.locate_chunk(index)
        row, cache = self.table.get_row(index), self._cache
        if cache and (held := cache.get_payload(self.manifest.update_id, index)):
            if held.header.encoding is Encoding.COMPRESSED or held.base_update_id == base_update_id:
                return held.header._replace(row=row), held.payload
            if chain := join_deltas(
                held, base_update_id, length, lambda update_id: cache.get_payload(update_id, index)
            ):
                return chain
        header = PayloadHeader(Encoding.RAW, row.digest, row)
        if (descriptor := self.data.files[file_index].descriptor) == NO_DESCRIPTOR:
            return header, self.data.get_chunk(index)
        return header, FileRange(os.dup(descriptor), offset, length)

    def check_chunk(self, index: int) -> None:
        cache, update_id = self._cache, self.manifest.update_id
        held = cache.get_payload(update_id, index) if cache else None
        if cache and held and hash_chunk(held.payload) != held.header.digest:
            cache.remove_payload(update_id, index)
        content = self.data.get_chunk(index)
        if self._on_corruption and not self.table.get_row(index).matches_digest(content):
            self._on_corruption(index)

    def get_chunk_buffer(self, index: int) -> memoryview | None:
        """Unverified bytes must not overwrite a base that a delta may still need."""
        is_base = (base := self.base) is not None and base.files is self.data.files
        return None if is_base else self.data.get_chunk(index)

    def write_payload(self, index: int, header: PayloadHeader, payload: memoryview) -> bool:
        if header.encoding is Encoding.RAW:
            copy_bytes(self.data.get_chunk(index), payload)
            if self._cache:  # A delta that failed here must not be relayed any more.
                self._cache.remove_payload(self.manifest.update_id, index)
            return True
        if header.encoding is Encoding.COMPRESSED and not self.relays_compressed_chunks:
            self.rebuild_chunk(index, header, payload)
            return True
        self.cache_payload(index, header, payload)
        return False

    def cache_payload(self, index: int, header: PayloadHeader, payload: bytes | memoryview) -> None:
        if self._cache:
            held = HeldPayload(self.manifest, self.base_update_id, header, payload)
            self._cache.add_payload(index, held, self.data.size)

    def rebuild_chunk(self, index: int, header: PayloadHeader, payload: memoryview) -> None:
        chunk, row = EncodedChunk(header.encoding, payload), header.row
        digest, checksum = decode_and_hash_chunk(chunk, self.data, index, self.base)
        is_original = header.digest == row.payload_digest  # A row of format 1 has no checksum.
        if digest != row.digest or (is_original and checksum != row.checksum):
            raise ChecksumMismatchError(
                f"chunk {index=} does not rebuild to digest={row.digest.hex()} "
                f"from base_update_id={self.base_update_id}"
            )

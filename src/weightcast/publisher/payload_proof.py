"""Proves before the commit that the archive can rebuild each chunk. See journal/base-proof.md.

A proof uses the archive's decoder and the hash libraries, never a kernel. It covers one row, which
fixes the payload's digest, and the archive stores no other encoded payload.
"""

import contextlib

from weightcast.codec.chunk_decoder import decode_payload
from weightcast.codec.delta_decoder import subtract_delta
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import ChunkRange
from weightcast.format.version_data import VersionData
from weightcast.publisher.base import Base
from weightcast.publisher.window_encoder import ChunkResult
from weightcast.system.heap import allocate_buffer


class PayloadProof:
    """Covers this rank's chunks of the upload `data`. Threads may prove different chunks."""

    def __init__(self, data: VersionData, base: Base | None) -> None:
        self._data = data
        self._base = base
        self._proved_rows: dict[int, bytes] = {}  # By chunk index.

    def prove_result(self, index: int, result: ChunkResult) -> ChunkResult:
        """Return `result` if it rebuilds the chunk, and otherwise the raw chunk."""
        row_bytes = result.row.encode()
        if row_bytes != result.proved_row and not self._is_valid_delta(index, result):
            row = ChunkRow.from_content(self._data.get_chunk(index))
            if row.checksum != result.row.checksum:
                raise ChecksumMismatchError(
                    f"nothing was published: chunk {index=} has changed in the publisher's memory"
                )
            result, row_bytes = ChunkResult.from_raw_row(row, is_rejected=True), row.encode()
        self._proved_rows[index] = row_bytes
        return result

    def verify_table(self) -> None:
        """Raise unless it has the proved rows. Call it after computing the digests to commit."""
        for index, row_bytes in self._proved_rows.items():
            if self._data.table.get_row(index).encode() != row_bytes:
                raise ChecksumMismatchError(
                    f"nothing was published: the row of chunk {index=} has changed since its proof"
                )

    def _is_valid_delta(self, index: int, result: ChunkResult) -> bool:
        """The base may have been overwritten, so it is recovered by subtracting the delta."""
        row, encoding, payload, *_ = result
        if encoding is not Encoding.DELTA or hash_chunk(payload) != row.payload_digest:
            return False
        byte_range = self._data.layout.locate_chunk(index)
        output = allocate_buffer(byte_range.length)
        with contextlib.suppress(ChecksumMismatchError):
            subtract_delta(payload, self._data.get_range(byte_range), output)
            if self._is_base_content(byte_range, output):
                decode_payload(EncodedChunk(encoding, payload), output)
                return row.matches_checksum(output) and hash_chunk(output) == row.digest
        return False

    def _is_base_content(self, byte_range: ChunkRange, content: memoryview) -> bool:
        """Also False unless `byte_range` consists of whole chunks of the base."""
        if self._base is None or self._data.manifest.base_extents is not None:
            return False
        layout, table = self._base.data.layout, self._base.data.table
        for index in layout.find_chunks(byte_range):
            _, offset, length = layout.locate_chunk(index)
            start = offset - byte_range.offset
            if start < 0 or not table.get_row(index).matches_checksum(content[start:][:length]):
                return False
        return True

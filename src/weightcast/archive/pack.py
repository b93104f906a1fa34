"""The pack file: one upload's chunks as an origin received them. All functions block.

    payloads | chunk records | chunk digests | summary | footer

Payloads are in arrival order, with padding between them, and records are in chunk order. All but
the padding has a checksum: payloads in their record, records a CRC, chunk digests the version
digest in the summary, and the summary in the footer. Every format version has the same footer.
"""

import os
import struct
import zlib
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from weightcast.archive.direct_file import BLOCK_SIZE
from weightcast.archive.messages import ArchivedChunk, PackSummary
from weightcast.errors import ChecksumMismatchError, ConfigurationError
from weightcast.format.digest import DIGEST_SIZE, compute_version_digest, hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout

PACK_FORMAT_VERSION = 1
_MAGIC = b"WCASTPAK"
_MAX_SUMMARY_BYTES = 1 << 25
_RECORD_FIELDS = struct.Struct("<QIB32s")
_RECORD_SIZE = _RECORD_FIELDS.size + 4
_FOOTER_FIELDS = struct.Struct("<8sIQI")  # Magic, format version, records offset, summary size.
_FOOTER_SIZE = _FOOTER_FIELDS.size + DIGEST_SIZE


class ChunkRecord(NamedTuple):
    offset: int
    length: int
    encoding: int
    payload_digest: bytes  # `hash_chunk(payload)`: for a raw chunk, the content digest.


def _compute_crc(fields: bytes) -> bytes:
    return zlib.crc32(fields).to_bytes(4, "little")


def encode_index(
    summary: PackSummary, records: Sequence[ChunkRecord], chunk_digests: bytes, offset: int
) -> bytes:
    """Return everything that follows the payloads, which end at `offset`, up to a block's end."""
    packed_records = (_RECORD_FIELDS.pack(*record) for record in records)
    table = b"".join(fields + _compute_crc(fields) for fields in packed_records)
    encoded_summary = msgspec.msgpack.encode(summary)
    end = offset + len(table) + len(chunk_digests) + len(encoded_summary) + _FOOTER_SIZE
    padding = bytes(-end % BLOCK_SIZE)
    records_offset = offset + len(padding)
    footer = _FOOTER_FIELDS.pack(_MAGIC, PACK_FORMAT_VERSION, records_offset, len(encoded_summary))
    checksum = blake3(encoded_summary + footer).digest()
    return b"".join((padding, table, chunk_digests, encoded_summary, footer, checksum))


class PackFile:
    """An open pack. It stays readable if the store replaces or removes the file meanwhile."""

    def __init__(self, path: Path) -> None:
        """Raise ChecksumMismatchError if the footer or the summary is corrupt."""
        self._path = path
        self._descriptor = os.open(path, os.O_RDONLY)
        try:
            self.size = os.fstat(self._descriptor).st_size
            self.summary, self._records_offset = self._read_footer()
        except BaseException:
            self.close()
            raise
        self.chunk_count = ChunkLayout(self.summary.manifest).chunk_count

    def __enter__(self) -> "PackFile":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        os.close(self._descriptor)

    def read_chunk_digests(self) -> bytes:
        offset = self._records_offset + self.chunk_count * _RECORD_SIZE
        table = os.pread(self._descriptor, self.chunk_count * DIGEST_SIZE, offset)
        if compute_version_digest(self.summary.manifest, table) != self.summary.digest:
            raise ChecksumMismatchError(f"the chunk digest table of {self._path} is corrupt")
        return table

    def read_chunks(
        self, indexes: Iterable[int], max_bytes: int
    ) -> tuple[list[ArchivedChunk], list[int]]:
        """Return verified chunks until their size reaches `max_bytes`, and the corrupt indexes."""
        chunks: list[ArchivedChunk] = []
        corrupt_indexes: list[int] = []
        for index in indexes:
            if max_bytes <= 0:
                break
            if not 0 <= index < self.chunk_count:
                continue
            if (chunk := self._read_chunk(index)) is None:
                corrupt_indexes.append(index)
            else:
                chunks.append(chunk)
                max_bytes -= len(chunk.payload)
        return chunks, corrupt_indexes

    def _read_chunk(self, index: int) -> ArchivedChunk | None:
        packed = os.pread(
            self._descriptor, _RECORD_SIZE, self._records_offset + index * _RECORD_SIZE
        )
        fields = packed[: _RECORD_FIELDS.size]
        if _compute_crc(fields) != packed[_RECORD_FIELDS.size :]:
            return None
        record = ChunkRecord(*_RECORD_FIELDS.unpack(fields))
        payload = memoryview(os.pread(self._descriptor, record.length, record.offset))
        if hash_chunk(payload) != record.payload_digest:
            return None
        return ArchivedChunk(index, Encoding(record.encoding), payload)

    def _read_footer(self) -> tuple[PackSummary, int]:
        corrupt = ChecksumMismatchError(f"the footer of {self._path} is corrupt or truncated")
        footer_offset = self.size - _FOOTER_SIZE
        if footer_offset < 0:
            raise corrupt
        footer = os.pread(self._descriptor, _FOOTER_SIZE, footer_offset)
        magic, format_version, records_offset, summary_size = _FOOTER_FIELDS.unpack_from(footer)
        if magic != _MAGIC or summary_size > min(footer_offset, _MAX_SUMMARY_BYTES):
            raise corrupt
        encoded_summary = os.pread(self._descriptor, summary_size, footer_offset - summary_size)
        if blake3(encoded_summary + footer[:-DIGEST_SIZE]).digest() != footer[-DIGEST_SIZE:]:
            raise corrupt
        if format_version != PACK_FORMAT_VERSION:
            raise ConfigurationError(
                f"{self._path} has {format_version=}; this release reads {PACK_FORMAT_VERSION}"
            )
        return msgspec.msgpack.decode(encoded_summary, type=PackSummary), records_offset

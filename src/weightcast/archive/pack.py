"""The pack file: one upload's chunks as an origin received them. All functions block.

    payloads | chunk records | chunk table | summary | footer

Payloads are in arrival order, with padding between them, and records are in chunk order. All but
the padding has a checksum: payloads in their record, records a CRC, the table the digests in the
summary, and the summary in the footer. Every format version has the same footer. In format 1, a
row of the table is the chunk's digest alone.
"""

import os
import struct
import zlib
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
from blake3 import blake3

from weightcast.archive.messages import PackSummary
from weightcast.config import MIB
from weightcast.errors import ChecksumMismatchError, ConfigurationError
from weightcast.format.chunk_table import ROW_SIZE, ChunkRow, ChunkTable
from weightcast.format.digest import DIGEST_SIZE
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout, Manifest
from weightcast.store.interface import FileRange, PayloadHeader

PACK_FORMAT_VERSION = 2
_ROW_SIZES = {1: DIGEST_SIZE, 2: ROW_SIZE}  # By format version.
_MAGIC = b"WCASTPAK"
_MAX_SUMMARY_BYTES = 32 * MIB
_RECORD_FIELDS = struct.Struct("<QIB32s")
_RECORD_SIZE = _RECORD_FIELDS.size + 4
_FOOTER_FIELDS = struct.Struct("<8sIQI")  # Magic, format version, records offset, summary size.
_FOOTER_SIZE = _FOOTER_FIELDS.size + DIGEST_SIZE


class ChunkRecord(NamedTuple):
    offset: int
    length: int
    encoding: int
    payload_digest: bytes

    def get_header(self, row: ChunkRow) -> PayloadHeader:
        return PayloadHeader(Encoding(self.encoding), self.payload_digest, row)

    def open_payload(self, descriptor: int, row: ChunkRow) -> tuple[PayloadHeader, FileRange]:
        return self.get_header(row), FileRange(os.dup(descriptor), self.offset, self.length)


def _compute_crc(fields: bytes) -> bytes:
    return zlib.crc32(fields).to_bytes(4, "little")


def summarize_pack(
    manifest: Manifest, records: Sequence[ChunkRecord], table: ChunkTable
) -> PackSummary:
    has_deltas = any(record.encoding == Encoding.DELTA for record in records)
    digest, table_digest = table.compute_digests()
    return PackSummary(
        manifest=manifest,
        digest=digest,
        base_update_id=manifest.base_update_id if has_deltas else None,
        payload_bytes=sum(record.length for record in records),
        table_digest=table_digest,
    )


def encode_index(
    summary: PackSummary, records: Sequence[ChunkRecord], table: ChunkTable, offset: int
) -> bytes:
    """Return everything that follows the payloads, which end at `offset`."""
    packed_records = (_RECORD_FIELDS.pack(*record) for record in records)
    record_bytes = b"".join(fields + _compute_crc(fields) for fields in packed_records)
    encoded_summary = msgspec.msgpack.encode(summary)
    footer = _FOOTER_FIELDS.pack(_MAGIC, PACK_FORMAT_VERSION, offset, len(encoded_summary))
    checksum = blake3(encoded_summary + footer).digest()
    return b"".join((record_bytes, table.rows, encoded_summary, footer, checksum))


class PackIndex:
    """The parts of a pack after its payloads. `read(length, offset)` returns the pack's bytes.

    Every method raises ChecksumMismatchError if the part that it reads is corrupt.
    """

    def __init__(self, name: str, size: int, read: Callable[[int, int], bytes]) -> None:
        self.size = size
        self._name = name
        self._read = read
        self._footer = self._read_bytes(size - _FOOTER_SIZE, _FOOTER_SIZE, "footer")
        self._magic, self._format_version, self._records_offset, self._summary_size = (
            _FOOTER_FIELDS.unpack_from(self._footer)
        )

    def read_summary(self) -> PackSummary:
        if self._magic != _MAGIC or self._summary_size > _MAX_SUMMARY_BYTES:
            raise self._create_error("footer")
        offset = self.size - _FOOTER_SIZE - self._summary_size
        summary = self._read_bytes(offset, self._summary_size, "footer")
        if blake3(summary + self._footer[:-DIGEST_SIZE]).digest() != self._footer[-DIGEST_SIZE:]:
            raise self._create_error("footer")
        if (format_version := self._format_version) not in _ROW_SIZES:
            raise ConfigurationError(
                f"{self._name} has {format_version=}; this release reads 1 to {PACK_FORMAT_VERSION}"
            )
        return msgspec.msgpack.decode(summary, type=PackSummary)

    def read_table(self, *, verify: bool = True) -> ChunkTable:
        summary = self.read_summary()
        chunk_count = ChunkLayout(summary.manifest).chunk_count
        table = ChunkTable(summary.manifest, self._read_rows(range(chunk_count), chunk_count))
        if verify and table.compute_digests() != summary.digests:
            raise self._create_error("chunk table")
        return table

    def read_record(self, index: int) -> ChunkRecord:
        part = f"record of chunk {index=}"
        record = self._read_bytes(self._records_offset + index * _RECORD_SIZE, _RECORD_SIZE, part)
        if _compute_crc(fields := record[: _RECORD_FIELDS.size]) != record[_RECORD_FIELDS.size :]:
            raise self._create_error(part)
        return ChunkRecord(*_RECORD_FIELDS.unpack(fields))

    def read_row(self, index: int, chunk_count: int) -> ChunkRow:
        return ChunkRow.decode(self._read_rows(range(index, index + 1), chunk_count))

    def _read_rows(self, indexes: range, chunk_count: int) -> bytes:
        if (size := _ROW_SIZES.get(self._format_version)) is None:
            raise self._create_error("footer")
        offset = self._records_offset + chunk_count * _RECORD_SIZE + indexes.start * size
        rows = self._read_bytes(offset, len(indexes) * size, "chunk table")
        if size == ROW_SIZE:
            return rows
        return b"".join(
            rows[i : i + size].ljust(ROW_SIZE, b"\0") for i in range(0, len(rows), size)
        )

    def _read_bytes(self, offset: int, length: int, part: str) -> bytes:
        is_inside = 0 <= offset <= self.size - length
        if not is_inside or len(content := self._read(length, offset)) < length:
            raise self._create_error(part)
        return content

    def _create_error(self, part: str) -> ChecksumMismatchError:
        return ChecksumMismatchError(f"the {part} of {self._name} is corrupt or truncated")


class PackFile(PackIndex):
    """An open pack. It stays readable if the store replaces or removes the file meanwhile."""

    def __init__(self, path: Path) -> None:
        self._descriptor = descriptor = os.open(path, os.O_RDONLY)
        try:
            super().__init__(str(path), os.fstat(descriptor).st_size, partial(os.pread, descriptor))
        except BaseException:
            os.close(descriptor)
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        os.close(self._descriptor)

    def open_payload(self, index: int, chunk_count: int) -> tuple[PayloadHeader, FileRange]:
        """Whoever reads the payload verifies it."""
        record, row = self.read_record(index), self.read_row(index, chunk_count)
        return record.open_payload(self._descriptor, row)

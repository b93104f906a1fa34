"""The pack file: one upload's chunks as an origin received them. All functions block.

    payloads | chunk records | chunk digests | summary | footer

Payloads are in arrival order, with padding between them, and records are in chunk order. All but
the padding has a checksum: payloads in their record, records a CRC, chunk digests the version
digest in the summary, and the summary in the footer. Every format version has the same footer.
"""

import os
import struct
import zlib
from collections.abc import Generator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from weightcast.archive.direct_file import BLOCK_SIZE, DirectReader
from weightcast.archive.messages import PackSummary
from weightcast.config import MIB
from weightcast.errors import ChecksumMismatchError, ConfigurationError
from weightcast.format.digest import DIGEST_SIZE, compute_version_digest, hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout

PACK_FORMAT_VERSION = 1
_MAGIC = b"WCASTPAK"
_MAX_SUMMARY_BYTES = 32 * MIB
_MAX_RUN_BYTES = 2 * MIB  # Neighboring payloads are read together, up to this size.
_RECORD_FIELDS = struct.Struct("<QIB32s")
_RECORD_SIZE = _RECORD_FIELDS.size + 4
_FOOTER_FIELDS = struct.Struct("<8sIQI")  # Magic, format version, records offset, summary size.
_FOOTER_SIZE = _FOOTER_FIELDS.size + DIGEST_SIZE


class ChunkRecord(NamedTuple):
    offset: int
    length: int
    encoding: int
    payload_digest: bytes  # `hash_chunk(payload)`: for a raw chunk, the content digest.


class ArchivedChunk(msgspec.Struct, frozen=True):
    index: int
    encoding: Encoding
    payload: memoryview  # Valid until the next chunk is read.
    digest: bytes  # Of the payload.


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


def _group_records(
    records: Iterable[tuple[ChunkRecord, int]],
) -> Iterator[list[tuple[ChunkRecord, int]]]:
    """Split records that ascend by offset into runs with at most padding between their payloads."""
    run: list[tuple[ChunkRecord, int]] = []
    end = 0
    for record, index in records:
        is_adjacent = record.offset - end < BLOCK_SIZE
        end = record.offset + record.length
        if run and not (is_adjacent and end - run[0][0].offset <= _MAX_RUN_BYTES):
            yield run
            run = []
        run.append((record, index))
    if run:
        yield run


class PackFile:
    """An open pack. It stays readable if the store replaces or removes the file meanwhile."""

    def __init__(self, path: Path) -> None:
        """Raise ChecksumMismatchError if the footer or the summary is corrupt."""
        self.corrupt_indexes: list[int] = []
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

    def read_chunks(self, indexes: Iterable[int]) -> Generator[ArchivedChunk, None, None]:
        """Yield the intact chunks in file order; add the others to `corrupt_indexes`."""
        records = sorted(self._read_records({i for i in indexes if 0 <= i < self.chunk_count}))
        with DirectReader(self._descriptor) as reader:
            for run in _group_records(records):
                start = run[0][0].offset
                content = reader.read_range(start, run[-1][0].offset + run[-1][0].length - start)
                for record, index in run:
                    payload = content[record.offset - start :][: record.length]
                    if hash_chunk(payload) == record.payload_digest:
                        yield ArchivedChunk(
                            index, Encoding(record.encoding), payload, record.payload_digest
                        )
                    else:
                        self.corrupt_indexes.append(index)

    def _read_records(self, indexes: set[int]) -> Iterator[tuple[ChunkRecord, int]]:
        first_index, last_index = min(indexes, default=0), max(indexes, default=0)
        table = os.pread(
            self._descriptor,
            (last_index - first_index + 1) * _RECORD_SIZE,
            self._records_offset + first_index * _RECORD_SIZE,
        )
        for index in indexes:
            offset = (index - first_index) * _RECORD_SIZE
            fields = table[offset : offset + _RECORD_FIELDS.size]
            if _compute_crc(fields) == table[offset + len(fields) : offset + _RECORD_SIZE]:
                yield ChunkRecord(*_RECORD_FIELDS.unpack(fields)), index
            else:
                self.corrupt_indexes.append(index)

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

"""The hashes of one upload's chunks, which its log entry binds."""

from typing import NamedTuple

import msgspec
from blake3 import blake3
from xxhash import xxh3_128_digest

from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import DIGEST_SIZE, compute_version_digest, hash_chunk
from weightcast.format.manifest import ChunkLayout, Manifest
from weightcast.format.partition import WHOLE_VERSION, Partition

CHECKSUM_SIZE = 16
ROW_SIZE = 2 * DIGEST_SIZE + CHECKSUM_SIZE
_NO_CHECKSUM = bytes(CHECKSUM_SIZE)
_NO_HASHES = bytes(ROW_SIZE - DIGEST_SIZE)  # The rest of a row of format 1.
_TABLE_KEY = b"weightcast chunk table digest v2"


class ChunkRow(NamedTuple):
    """An upload of format 1 has only `digest`."""

    digest: bytes  # BLAKE3 of the content: a node of the version digest's Merkle tree.
    checksum: bytes = _NO_CHECKSUM  # XXH3-128 of the content.
    payload_digest: bytes = bytes(DIGEST_SIZE)  # BLAKE3 of the payload that the publisher sent.

    @classmethod
    def decode(cls, row: bytes) -> "ChunkRow":
        return cls(row[:DIGEST_SIZE], row[DIGEST_SIZE:-DIGEST_SIZE], row[-DIGEST_SIZE:])

    @classmethod
    def from_content(cls, content: memoryview) -> "ChunkRow":
        """Return the row of a chunk that is sent raw."""
        digest = hash_chunk(content)
        return cls(digest, xxh3_128_digest(content), digest)

    def encode(self) -> bytes:
        return b"".join(self)

    def matches_content(self, content: memoryview) -> bool:
        """Compare both hashes, which also detects a corrupt row."""
        has_checksum = self.checksum != _NO_CHECKSUM
        return self.matches_digest(content) and (not has_checksum or self.matches_checksum(content))

    def matches_checksum(self, content: memoryview) -> bool:
        """Detect most accidental damage. Bytes that are served or stored need `digest` too."""
        if self.checksum == _NO_CHECKSUM:
            return self.matches_digest(content)
        return xxh3_128_digest(content) == self.checksum

    def matches_digest(self, content: memoryview) -> bool:
        """Also detect the changes of several words that keep `checksum`, in 3-5 times the time."""
        return hash_chunk(content) == self.digest


class UploadDigests(NamedTuple):
    digest: str  # Of the version's file names and bytes.
    table_digest: str  # Of every row and the partition map; empty for an upload of format 1.


class ChunkTable:
    """Threads may set different rows at the same time."""

    def __init__(self, manifest: Manifest, rows: bytes | None = None) -> None:
        self._manifest = manifest
        self._layout = ChunkLayout(manifest)
        size = self._layout.chunk_count * ROW_SIZE
        if rows is not None and len(rows) != size:
            raise ChecksumMismatchError(f"a chunk table has {len(rows)} bytes, expected {size}")
        self.rows = bytearray(size if rows is None else rows)

    def get_row(self, index: int) -> ChunkRow:
        return ChunkRow.decode(bytes(self.rows[index * ROW_SIZE : (index + 1) * ROW_SIZE]))

    def set_row(self, index: int, row: ChunkRow) -> None:
        self.rows[index * ROW_SIZE : (index + 1) * ROW_SIZE] = row.encode()

    def compute_digests(self, partition: Partition = WHOLE_VERSION) -> UploadDigests:
        """Only the rows of the files of `partition` count."""
        rows, manifest = memoryview(self.rows), self._manifest
        digest = compute_version_digest(manifest, self._list_digests(partition), partition)
        is_partitioned = manifest.partition_count > 1
        starts = range(0, len(rows), ROW_SIZE)
        if not is_partitioned and all(
            self.rows.startswith(_NO_HASHES, i + DIGEST_SIZE) for i in starts
        ):
            return UploadDigests(digest, "")
        hasher = blake3(key=_TABLE_KEY)
        for file_index, file in enumerate(manifest.files):
            if not file.is_in_partition(partition):
                continue
            indexes = self._layout.get_file_chunks(file_index)
            hasher.update(blake3(rows[indexes.start * ROW_SIZE : indexes.stop * ROW_SIZE]).digest())
        if is_partitioned:
            partition_map = [manifest.partition_count, *(file.partition for file in manifest.files)]
            hasher.update(msgspec.json.encode(partition_map))
        return UploadDigests(digest, hasher.hexdigest())

    def compute_partition_digests(self) -> tuple[UploadDigests, ...]:
        """Return the `partition_digests` of the upload's log entry."""
        if (count := self._manifest.partition_count) == 1:
            return ()
        return tuple(self.compute_digests(Partition(index, count)) for index in range(count))

    def _list_digests(self, partition: Partition) -> list[bytes]:
        """Those of other partitions are empty, so that all partitions take about one pass."""
        digests, rows = [b""] * self._layout.chunk_count, memoryview(self.rows)
        for file_index, file in enumerate(self._manifest.files):
            if file.is_in_partition(partition):
                indexes = self._layout.get_file_chunks(file_index)
                part = bytes(rows[indexes.start * ROW_SIZE : indexes.stop * ROW_SIZE])
                digests[indexes.start : indexes.stop] = [
                    part[i : i + DIGEST_SIZE] for i in range(0, len(part), ROW_SIZE)
                ]
        return digests

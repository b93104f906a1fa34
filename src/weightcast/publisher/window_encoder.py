"""Hashes, encodes and proves the chunks of one window of a file, in any thread or process.

The origins store a payload without decoding it, so each is decoded here first. A delta is applied
to a base that matches the previous version's checksums, and must give the content's checksum.
"""

from enum import IntEnum
from functools import partial
from typing import NamedTuple

import msgspec
from xxhash import xxh3_128, xxh3_128_digest

from weightcast.codec.base_ranges import copy_bytes
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.codec.chunk_encoder import encode_content
from weightcast.codec.delta_decoder import rebuild_content
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import LEAF_SIZE, ChunkHasher, hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding


class Staged(IntEnum):
    """What the caller has put into the staging buffer. The other inputs are in files."""

    NOTHING = 0
    CONTENT = 1  # The base is then updated in place, and equals the content afterward.
    BASE = 2  # Assembled from the extents of a base that the caller has checked.


class WindowJob(msgspec.Struct, frozen=True):
    offset: int  # In the files.
    length: int
    chunk_size: int
    compress: bool
    staged: Staged
    base_chunk_size: int = 0  # If the base is in a file. No chunk of it spans two windows.
    base_checksums: tuple[bytes, ...] = ()


class ChunkResult(NamedTuple):
    row: ChunkRow
    encoding: Encoding
    payload: bytes  # Empty for a raw chunk.
    is_rejected: bool  # It is raw because its base or its payload failed a check.


class _RunningChecksums:
    """Computes the XXH3-128 of each chunk of `buffer`, in steps of any length."""

    def __init__(self, buffer: memoryview, chunk_size: int) -> None:
        self._buffer = buffer
        self._chunk_size = chunk_size
        self._position = 0
        self._hashers: list[xxh3_128] = []

    def hash_prefix(self, length: int) -> None:
        while (start := self._position) < length:
            if start % self._chunk_size == 0:
                self._hashers.append(xxh3_128())
            self._position = min(length, len(self._hashers) * self._chunk_size)
            self._hashers[-1].update(self._buffer[start : self._position])

    def compute_checksums(self) -> list[bytes]:
        self.hash_prefix(len(self._buffer))
        return [hasher.digest() for hasher in self._hashers]


def encode_window(
    job: WindowJob, staging: memoryview, file_views: list[memoryview], *, is_blockwise: bool
) -> list[ChunkResult]:
    """`file_views` are the window's content and its base, without the one that is staged.

    `is_blockwise` keeps the passes over each leaf together, and releases the GIL for each.
    """
    inputs = list(file_views)
    if job.staged is not Staged.NOTHING:
        inputs.insert(0 if job.staged is Staged.CONTENT else 1, staging)
    content, base = inputs[0], inputs[1] if len(inputs) > 1 else None
    output = inputs[1] if job.staged is Staged.CONTENT else staging
    running_checksums = _RunningChecksums(content, job.chunk_size)
    base_checksums = _RunningChecksums(inputs[-1], job.base_chunk_size)

    def hash_prefix(hasher: ChunkHasher, start: int, length: int) -> None:
        hasher.hash_prefix(length)
        running_checksums.hash_prefix(start + length)
        if job.base_checksums:
            base_checksums.hash_prefix(start + length)

    parts = [slice(start, start + job.chunk_size) for start in range(0, job.length, job.chunk_size)]
    chunks, digests = [], []
    for part in parts:
        hasher = ChunkHasher(content[part])
        on_progress = partial(hash_prefix, hasher, part.start) if is_blockwise else None
        chunks.append(
            encode_content(
                content[part], base and base[part], compress=job.compress, on_progress=on_progress
            )
        )
        digests.append(hasher.compute_digest())
        running_checksums.hash_prefix(min(part.stop, job.length))
    has_deltas = any(chunk.encoding is Encoding.DELTA for chunk in chunks)
    is_base_corrupt = (
        has_deltas
        and bool(job.base_checksums)
        and tuple(base_checksums.compute_checksums()) != job.base_checksums
    )
    results = []
    checksums = running_checksums.compute_checksums()
    for part, chunk, digest, checksum in zip(parts, chunks, digests, checksums, strict=True):
        is_encoded = chunk.encoding is not Encoding.RAW
        if is_encoded and not (is_base_corrupt and chunk.encoding is Encoding.DELTA):
            row = ChunkRow(digest, checksum, hash_chunk(chunk.payload))
            block_size = LEAF_SIZE if is_blockwise else job.chunk_size
            if _decode_checksum(chunk, base and base[part], output[part], block_size) == checksum:
                results.append(ChunkResult(row, chunk.encoding, bytes(chunk.payload), False))
                continue
        if job.staged is Staged.CONTENT:
            copy_bytes(output[part], content[part])
        results.append(
            ChunkResult(ChunkRow(digest, checksum, digest), Encoding.RAW, b"", is_encoded)
        )
    return results


def _decode_checksum(
    chunk: EncodedChunk, base: memoryview | None, output: memoryview, block_size: int
) -> bytes | None:
    """Decode `chunk` into `output`, which may be `base`. Return None if it is malformed."""
    try:
        if chunk.encoding is Encoding.DELTA and base is not None:
            return rebuild_content(chunk.payload, base, output, block_size)
        decode_payload(chunk, output)
    except ChecksumMismatchError:
        return None
    return xxh3_128_digest(output)

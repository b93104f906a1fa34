"""Hashes, encodes and proves the chunks of one window of a file, on any thread.

The origins store a payload without decoding it, so each is decoded here first. A delta is applied
to a base that matches the previous version's checksums, and must give the content's checksum.
"""

import contextlib
import mmap
from collections.abc import Callable
from typing import NamedTuple

import msgspec
from xxhash import xxh3_128_digest

from weightcast.codec import delta_encoder
from weightcast.codec.base_ranges import copy_bytes
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.codec.chunk_encoder import encode_content, find_delta
from weightcast.codec.delta_decoder import rebuild_content
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import compute_root, hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.kernels.loader import get_kernels
from weightcast.system.heap import allocate_buffer

# Takes an offset in the window and a staging buffer, like `tensors.source.list_views`.
ViewLister = Callable[[int, memoryview], list[memoryview]]


class WindowJob(msgspec.Struct, frozen=True):
    offset: int  # In the file.
    content: memoryview  # The window of the snapshot's file.
    chunk_size: int
    compress: bool
    base: memoryview | None = None
    base_chunk_size: int = 0  # No chunk of the base spans two windows.
    base_checksums: tuple[bytes, ...] = ()  # Empty if the caller has checked the base.
    # If set, `content` is also the base, and gets overwritten with these bytes of the caller.
    list_source_views: ViewLister | None = None
    defers_full_chunks: bool = False  # A chunk without a delta is only copied.


class ChunkResult(NamedTuple):
    row: ChunkRow
    encoding: Encoding
    payload: bytes  # Empty for a raw chunk.
    is_rejected: bool  # Its base or its first payload failed a check.

    @property
    def is_deferred(self) -> bool:
        return not self.row.digest


class _Delta(NamedTuple):
    payload: bytes
    checksum: bytes  # Of the content that was compared.
    digest: bytes = b""  # Only a kernel computes these two in the same pass.
    base_checksum: bytes = b""


class WindowEncoder:
    """For one thread at a time. Only the touched pages of its buffers take memory."""

    def __init__(self) -> None:
        self._staging = allocate_buffer(MAX_CHUNK_SIZE)
        self._planes = memoryview(mmap.mmap(-1, MAX_CHUNK_SIZE, mmap.MAP_PRIVATE))

    def encode_window(self, job: WindowJob) -> list[ChunkResult]:
        is_base_corrupt = job.base_chunk_size != job.chunk_size and not _is_base_intact(job)
        return [
            self._encode_chunk(job, start, is_base_corrupt=is_base_corrupt)
            for start in range(0, len(job.content), job.chunk_size)
        ]

    def _encode_chunk(self, job: WindowJob, start: int, *, is_base_corrupt: bool) -> ChunkResult:
        content, delta = job.content[start : start + job.chunk_size], None
        staging = self._staging[: len(content)]
        if job.base is not None:
            base = job.base[start : start + job.chunk_size]
            parts = job.list_source_views(start, staging) if job.list_source_views else [content]
            delta = self._find_delta(parts, base, may_be_dense=job.compress)
            if delta and job.base_chunk_size == job.chunk_size:
                base_checksum = delta.base_checksum or xxh3_128_digest(base)
                is_base_corrupt = base_checksum != job.base_checksums[start // job.chunk_size]
            output = content if job.list_source_views else staging
            if delta and not is_base_corrupt and _prove_delta(delta, base, output):
                digest = delta.digest or hash_chunk(content)
                row = ChunkRow(digest, delta.checksum, hash_chunk(delta.payload))
                return ChunkResult(row, Encoding.DELTA, delta.payload, False)
            if job.list_source_views:
                _join_parts(parts, content)
        if job.defers_full_chunks:
            return ChunkResult(ChunkRow(b""), Encoding.RAW, b"", delta is not None)
        result = _encode_full_chunk(content, staging, compress=job.compress)
        return result._replace(is_rejected=True) if delta else result

    def _find_delta(
        self, parts: list[memoryview], base: memoryview, *, may_be_dense: bool
    ) -> _Delta | None:
        length = len(base)
        kernels = get_kernels(length)
        if kernels and (scan := kernels.scan_chunk(parts, base, self._planes[:length])):
            patch = delta_encoder.encode_changes(scan.changes, 0, length)
            return _Delta(patch, scan.checksum, compute_root(scan.leaf_digests), scan.base_checksum)
        content = parts[0] if len(parts) == 1 else _join_parts(parts, self._staging[:length])
        payload = find_delta(content, base, may_be_dense=may_be_dense)
        return _Delta(payload, xxh3_128_digest(content)) if payload else None


def _is_base_intact(job: WindowJob) -> bool:
    base, size = job.base or memoryview(b""), job.base_chunk_size
    return all(
        xxh3_128_digest(base[index * size :][:size]) == checksum
        for index, checksum in enumerate(job.base_checksums)
    )


def _join_parts(parts: list[memoryview], output: memoryview) -> memoryview:
    position = 0
    for part in parts:
        if part.obj is not output.obj:  # Otherwise it was staged at this position.
            copy_bytes(output[position : position + len(part)], part)
        position += len(part)
    return output


def _prove_delta(delta: _Delta, base: memoryview, output: memoryview) -> bool:
    """Decode `delta` into `output`, which may be `base`."""
    try:
        return rebuild_content(delta.payload, base, output, len(output) + 1) == delta.checksum
    except ChecksumMismatchError:
        return False


def _encode_full_chunk(content: memoryview, staging: memoryview, *, compress: bool) -> ChunkResult:
    row, chunk = ChunkRow.from_content(content), encode_content(content, None, compress=compress)
    if chunk.encoding is Encoding.RAW:
        return ChunkResult(row, Encoding.RAW, b"", False)
    encoded_row = row._replace(payload_digest=hash_chunk(chunk.payload))
    with contextlib.suppress(ChecksumMismatchError):
        decode_payload(chunk, staging)
        if row.matches_content(staging):
            return ChunkResult(encoded_row, chunk.encoding, bytes(chunk.payload), False)
    return ChunkResult(row, Encoding.RAW, b"", True)

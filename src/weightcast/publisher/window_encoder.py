"""Hashes, encodes and proves the chunks of one window of a file, on any thread.

The origins store a payload without decoding it, so each is decoded here first. A delta is applied
to a base that matches the previous version's checksums, and must give the content's checksum.
A kernel's check does not count as a proof, so `PayloadProof` repeats it with the archive's decoder.
"""

import contextlib
import mmap
from collections.abc import Callable
from typing import NamedTuple, Self

import msgspec
from xxhash import xxh3_128_digest

from weightcast.codec import delta_encoder
from weightcast.codec.base_ranges import copy_bytes
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.codec.chunk_encoder import encode_content, find_delta
from weightcast.codec.delta_decoder import read_planes
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import compute_root, hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.kernels.loader import get_kernels
from weightcast.system.heap import allocate_buffer

MAX_WINDOW_SIZE = 8 * MAX_CHUNK_SIZE
_SAMPLE_COUNT, _SAMPLE_LENGTH = 64, 8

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
    is_probably_dense: bool = False  # Then a sample decides whether to look for deltas.


class ChunkResult(NamedTuple):
    row: ChunkRow
    encoding: Encoding
    payload: bytes  # Empty for a raw chunk.
    is_rejected: bool  # Its base or its first payload failed a check.
    proved_row: bytes = b""  # A copy of `row` as it was proved, if it was.

    @classmethod
    def from_raw_row(cls, row: ChunkRow, *, is_rejected: bool = False) -> Self:
        return cls(row, Encoding.RAW, b"", is_rejected, row.encode())

    @property
    def is_deferred(self) -> bool:
        return not self.row.digest


_NO_DELTA = ChunkResult(ChunkRow(b""), Encoding.RAW, b"", False)
_REJECTED_DELTA = _NO_DELTA._replace(is_rejected=True)


class _Chunk(NamedTuple):
    start: int  # In the window.
    parts: list[memoryview]  # Of the new content.
    base: memoryview
    base_checksum: bytes | None  # None if the base has been checked.
    is_in_place: bool


class WindowEncoder:
    """For one thread at a time. Only the touched pages of its buffers take memory."""

    def __init__(self) -> None:
        self._staging = allocate_buffer(MAX_CHUNK_SIZE)
        self._planes = memoryview(mmap.mmap(-1, MAX_WINDOW_SIZE, mmap.MAP_PRIVATE))

    def encode_window(self, job: WindowJob) -> list[ChunkResult]:
        if job.is_probably_dense and job.list_source_views:
            parts = job.list_source_views(0, self._staging[: len(job.content)])
            if not _has_unchanged_sample(parts, job.content):
                _join_parts(parts, job.content)
                return [_NO_DELTA for _ in range(0, len(job.content), job.chunk_size)]
        is_base_corrupt = job.base_chunk_size != job.chunk_size and not _is_base_intact(job)
        results, batch = [], []
        for start in range(0, len(job.content), job.chunk_size):
            if job.base is None:
                results.append(self._complete_chunk(job, start, _NO_DELTA))
                continue
            batch.append(chunk := self._open_chunk(job, job.base, start, is_base_corrupt))
            is_staged = any(part.obj is self._staging.obj for part in chunk.parts)
            if is_staged or start + job.chunk_size >= len(job.content):
                results += self._encode_batch(job, batch)
                batch = []
        return results

    def _open_chunk(
        self, job: WindowJob, base: memoryview, start: int, is_base_corrupt: bool
    ) -> _Chunk:
        content, list_views = job.content[start : start + job.chunk_size], job.list_source_views
        base_checksum = b"" if is_base_corrupt else None
        if job.base_chunk_size == job.chunk_size:
            base_checksum = job.base_checksums[start // job.chunk_size]
        parts = list_views(start, self._staging[: len(content)]) if list_views else [content]
        return _Chunk(start, parts, base[start:][: len(content)], base_checksum, bool(list_views))

    def _encode_batch(self, job: WindowJob, chunks: list[_Chunk]) -> list[ChunkResult]:
        """Only the last chunk may have parts in the staging buffer, so it is completed first."""
        # A kernel's delta is proved later, from the checksums of the base chunks that it covers.
        results = self._scan_chunks(chunks) if 0 < job.base_chunk_size <= job.chunk_size else {}
        for chunk in reversed(chunks):
            try:
                result = results.get(chunk.start) or self._compare_chunk(chunk, job.compress)
            except ChecksumMismatchError:
                result = _REJECTED_DELTA
            if result.is_deferred and chunk.is_in_place:
                _join_parts(chunk.parts, chunk.base)
            results[chunk.start] = self._complete_chunk(job, chunk.start, result)
        return [results[chunk.start] for chunk in chunks]

    def _complete_chunk(self, job: WindowJob, start: int, result: ChunkResult) -> ChunkResult:
        if job.defers_full_chunks or not result.is_deferred:
            return result
        content = job.content[start : start + job.chunk_size]
        full_result = _encode_full_chunk(
            content, self._staging[: len(content)], compress=job.compress
        )
        return full_result._replace(is_rejected=True) if result.is_rejected else full_result

    def _scan_chunks(self, chunks: list[_Chunk]) -> dict[int, ChunkResult]:
        """Return, by their starts, the results of the chunks that a kernel finds to be sparse.

        Each step is one call for all of them, because each call may end in a wait for the GIL.
        """
        chunks = [chunk for chunk in chunks if get_kernels(len(chunk.base))]
        if not chunks or (kernels := get_kernels()) is None:
            return {}
        inputs = [
            (parts, base, self._planes[start:][: len(base)]) for start, parts, base, *_ in chunks
        ]
        scans = kernels.scan_chunks(inputs, is_in_place=chunks[0].is_in_place)
        pairs = [(chunk, scan) for chunk, scan in zip(chunks, scans, strict=True) if scan]
        results = {chunk.start: _REJECTED_DELTA for chunk, _ in pairs}
        pairs = [
            (chunk, scan)
            for chunk, scan in pairs
            if chunk.base_checksum in (None, scan.base_checksum)
        ]
        lengths = [len(chunk.base) for chunk, _ in pairs]
        payloads = delta_encoder.encode_all_changes(
            [(scan.changes, len(chunk.base)) for chunk, scan in pairs]
        )
        deltas = {}
        for (chunk, scan), payload in zip(pairs, payloads, strict=True):
            row = ChunkRow(compute_root(scan.leaf_digests), scan.checksum, hash_chunk(payload))
            deltas[chunk.start] = ChunkResult(row, Encoding.DELTA, payload, False)
        with contextlib.suppress(ChecksumMismatchError):
            decoded = read_planes(list(zip(payloads, lengths, strict=True)))
            if decoded and kernels.prove_changes(
                [(changes, scan) for changes, (_, scan) in zip(decoded, pairs, strict=True)]
            ):
                results.update(deltas)
        return results

    def _compare_chunk(self, chunk: _Chunk, may_be_dense: bool) -> ChunkResult:
        _, parts, base, base_checksum, is_in_place = chunk
        staging = self._staging[: len(base)]
        content = parts[0] if len(parts) == 1 else _join_parts(parts, staging)
        if (payload := find_delta(content, base, may_be_dense=may_be_dense)) is None:
            return _NO_DELTA
        if base_checksum is not None and base_checksum != xxh3_128_digest(base):
            return _REJECTED_DELTA
        checksum, payload_digest = xxh3_128_digest(content), hash_chunk(payload)
        output = base if is_in_place else _join_parts([base], staging)
        decode_payload(EncodedChunk(Encoding.DELTA, payload), output)
        row = ChunkRow(hash_chunk(output), checksum, payload_digest)
        result = ChunkResult(row, Encoding.DELTA, payload, False, row.encode())
        return result if row.matches_checksum(output) else _REJECTED_DELTA


def _is_base_intact(job: WindowJob) -> bool:
    base, size = job.base or memoryview(b""), job.base_chunk_size
    return all(
        xxh3_128_digest(base[index * size :][:size]) == checksum
        for index, checksum in enumerate(job.base_checksums)
    )


def _has_unchanged_sample(parts: list[memoryview], base: memoryview) -> bool:
    stride, position = max(_SAMPLE_LENGTH, len(base) // _SAMPLE_COUNT), 0
    for part in parts:
        for start in range(-position % stride, len(part) - _SAMPLE_LENGTH + 1, stride):
            if part[start:][:_SAMPLE_LENGTH] == base[position + start :][:_SAMPLE_LENGTH]:
                return True
        position += len(part)
    return False


def _join_parts(parts: list[memoryview], output: memoryview) -> memoryview:
    position = 0
    for part in parts:
        if part.obj is not output.obj:  # Otherwise it was staged at this position.
            copy_bytes(output[position : position + len(part)], part)
        position += len(part)
    return output


def _encode_full_chunk(content: memoryview, staging: memoryview, *, compress: bool) -> ChunkResult:
    row, chunk = ChunkRow.from_content(content), encode_content(content, None, compress=compress)
    if chunk.encoding is Encoding.RAW:
        return ChunkResult.from_raw_row(row)
    payload = bytes(chunk.payload)
    encoded_row = row._replace(payload_digest=hash_chunk(payload))
    result = ChunkResult(encoded_row, chunk.encoding, payload, False, encoded_row.encode())
    with contextlib.suppress(ChecksumMismatchError):
        decode_payload(EncodedChunk(chunk.encoding, payload), staging)
        if row.matches_checksum(staging):
            return result
    return ChunkResult.from_raw_row(row, is_rejected=True)

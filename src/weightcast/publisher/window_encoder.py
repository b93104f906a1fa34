"""Compares, encodes and proves the chunks of one upload, a window at a time, on any thread.

The origins store a payload without decoding it, so each is decoded here first. The linear checksum
of the base, plus that of a kernel's decoded changes, must be that of the caller's bytes. Any other
payload is applied: its base must match its BLAKE3, and its result its XXH3. A chunk that fails is
sent raw. See journal/linear-proof.md.
"""

import contextlib
import mmap
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from typing import NamedTuple

import numpy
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
from weightcast.format.linear_checksum import (
    KERNEL_KEYS,
    LinearChecksum,
    compute_linear_checksum,
    hash_and_sum_chunk,
)
from weightcast.format.manifest import MAX_CHUNK_SIZE, ChunkRange, Manifest
from weightcast.kernels.interface import (
    SCAN_SCRATCH_RATIO,
    ChunkHashes,
    ChunkPatch,
    ChunkScan,
    Kernels,
)
from weightcast.kernels.loader import get_kernels
from weightcast.publisher.base import Base
from weightcast.publisher.planning import choose_sparse_chunk_size
from weightcast.publisher.snapshot import Snapshot
from weightcast.system.heap import allocate_buffer
from weightcast.tensors.source import slice_views

_SAMPLE_COUNT, _SAMPLE_LENGTH = 64, 4


class ChunkResult(NamedTuple):
    row: ChunkRow
    encoding: Encoding
    payload: bytes  # Empty for a raw chunk.


@dataclass
class Chunk:
    """On its way through the encoder. From the comparison on, the snapshot has its content."""

    byte_range: ChunkRange
    hashes: ChunkHashes | None = None  # Of the caller's bytes, if a kernel has read them.
    scan: ChunkScan | None = None  # Until its changes are encoded.
    base_checksum: LinearChecksum | None = None  # Set with `scan`.
    row: ChunkRow | None = (
        None  # Of a delta that no kernel has found, without the payload's digest.
    )
    encoding: Encoding = Encoding.RAW
    payload: bytes = b""  # It is proved.
    payload_digest: bytes = b""  # From before the proof.


class _Buffers(threading.local):
    """Only their touched pages take memory."""

    def __init__(self) -> None:
        self.staging = allocate_buffer(MAX_CHUNK_SIZE)
        self.scratch = memoryview(
            mmap.mmap(-1, SCAN_SCRATCH_RATIO * MAX_CHUNK_SIZE, mmap.MAP_PRIVATE)
        )


class WindowEncoder:
    """`snapshot` has files. If they are those of `base`, the comparison overwrites it."""

    def __init__(self, snapshot: Snapshot, manifest: Manifest, base: Base | None) -> None:
        self.proved_rows: dict[ChunkRange, bytes] = {}  # Copies, which the table must still equal.
        self.rejected_ranges: list[ChunkRange] = []  # Their base or payload has failed a check.
        # A unit holds whole chunks of the upload and of its base. A window holds whole units.
        self.unit_size = max(manifest.chunk_size, base.data.manifest.chunk_size if base else 0)
        self._snapshot = snapshot
        self._manifest = manifest
        self._base = base
        self._base_checksums = (
            base.linear_checksums if base and manifest.base_extents is None else {}
        )
        self._is_in_place = base is not None and base.data.files is snapshot.data.files
        self._buffers = _Buffers()
        self._sparse_chunk_size = max(
            manifest.chunk_size, choose_sparse_chunk_size(manifest.total_size)
        )
        # The lengths and checksums of raw chunks, by the chunk of a sparse update that has them.
        self._raw_checksums: dict[ChunkRange, list[tuple[int, LinearChecksum]]] = {}

    def compare_window(
        self, window: ChunkRange, *, may_be_dense: bool, hashes_leaves: bool
    ) -> list[Chunk]:
        """The only step that reads the caller's bytes. `may_be_dense` allows dense deltas.

        With `hashes_leaves` it takes longer, but less than another pass over the memory would.
        """
        chunks = []
        for unit in window.split_range(self.unit_size):
            chunks += (new_chunks := [*map(Chunk, unit.split_range(self._manifest.chunk_size))])
            if self._base is None or not self._is_in_place:
                self._snapshot.copy_range(unit)
            if self._base is not None:
                self._compare_unit(unit, new_chunks, self._base, may_be_dense, hashes_leaves)
        return chunks

    def overwrite_windows(self, windows: list[ChunkRange]) -> list[list[Chunk]] | None:
        """Copy adjacent windows of a dense upload. Return None if they need `compare_window`."""
        length = sum(window.length for window in windows)
        byte_range, staging = windows[0]._replace(length=length), self._buffers.staging[:length]
        if len(staging) < length or not self._snapshot.overwrite_if_dense(byte_range, staging):
            return None
        return [[*map(Chunk, item.split_range(self._manifest.chunk_size))] for item in windows]

    def encode_window(self, chunks: list[Chunk], *, compress: bool) -> list[ChunkResult]:
        """Each step is one call for all chunks, because each call may end in a wait for the GIL."""
        self.encode_changes(chunks)
        self._hash_deltas(chunks)
        results = []
        for chunk in chunks:
            row = chunk.row or self._compute_row(chunk)
            if compress and not chunk.payload:
                self._compress_chunk(chunk, row.checksum)
            row = row._replace(payload_digest=chunk.payload_digest or row.digest)
            self.proved_rows[chunk.byte_range] = row.encode()
            results.append(ChunkResult(row, chunk.encoding, chunk.payload))
        return results

    def encode_changes(self, chunks: list[Chunk]) -> None:
        """Turn the scans into payloads, and prove these without reading any weights."""
        pairs = [(chunk, chunk.scan) for chunk in chunks if chunk.scan]
        if not pairs or (kernels := get_kernels()) is None:
            return
        lengths = [chunk.byte_range.length for chunk, _ in pairs]
        payloads = delta_encoder.encode_all_changes(
            [(scan.changes, chunk.byte_range.length) for chunk, scan in pairs]
        )
        digests, decoded = list(map(hash_chunk, payloads)), None
        with contextlib.suppress(ChecksumMismatchError):
            decoded = read_planes(list(zip(payloads, lengths, strict=True)))
        borrows = (scan.borrows for _, scan in pairs)
        sums = kernels.sum_changes(
            [*zip(decoded or (), borrows, lengths, strict=False)], KERNEL_KEYS
        )
        for index, (chunk, scan) in enumerate(pairs):
            chunk.scan = None
            if sums and _adds_up(chunk.base_checksum, sums[index], _get_checksum(scan.hashes)):
                self._accept_payload(chunk, Encoding.DELTA, payloads[index], digests[index])
            else:
                self.rejected_ranges.append(chunk.byte_range)

    def _compare_unit(
        self, unit: ChunkRange, chunks: list[Chunk], base: Base, may_be_dense: bool, hashes: bool
    ) -> None:
        if self._is_in_place and len(chunks) == 1 and self._apply_device_changes(chunks[0], base):
            return
        manifest, staging = self._manifest, self._buffers.staging[: unit.length]
        content, base_content = self._snapshot.data.get_range(unit), base.read_unit(manifest, unit)
        parts = self._snapshot.list_views(unit, staging) if self._is_in_place else [content]
        if not (may_be_dense or _has_unchanged_sample(parts, base_content)):
            _join_parts(parts, content)
            return
        # A base whose tensors have moved was checked as a whole.
        is_intact = cache(lambda: manifest.base_extents is not None or base.is_intact(unit))
        if len(chunks) > 1:
            is_intact()  # Before the first chunk overwrites it.
        for chunk in chunks:
            start, length = chunk.byte_range.offset - unit.offset, chunk.byte_range.length
            arguments = slice_views(parts, start, length), base_content[start:][:length], is_intact
            try:
                if self._scan_chunk(chunk, *arguments, hashes):
                    continue
                self._find_delta(chunk, *arguments, may_be_dense)
            except ChecksumMismatchError:
                self.rejected_ranges.append(chunk.byte_range)
            if not chunk.payload:
                _join_parts(arguments[0], content[start:][:length])

    def _scan_chunk(
        self,
        chunk: Chunk,
        parts: list[memoryview],
        base_content: memoryview,
        is_base_intact: Callable[[], bool],
        hashes_leaves: bool,
    ) -> bool:
        """Return whether a kernel has found it to be sparse."""
        if (kernels := get_kernels(len(base_content))) is None:
            return False
        chunk.base_checksum = self._get_base_checksum(kernels, chunk, base_content, is_base_intact)
        if chunk.base_checksum is None:
            return False
        chunk.scan = kernels.scan_chunk(
            parts,
            base_content,
            self._buffers.scratch,
            KERNEL_KEYS,
            is_in_place=self._is_in_place,
            hashes_leaves=hashes_leaves,
        )
        chunk.hashes = chunk.scan and chunk.scan.hashes
        if chunk.scan and chunk.scan.is_in_scratch:
            self.encode_changes([chunk])
        return chunk.hashes is not None

    def _get_base_checksum(
        self, kernels: Kernels, chunk: Chunk, content: memoryview, is_intact: Callable[[], bool]
    ) -> LinearChecksum | None:
        """Unless a kernel has summed that chunk of the base, its own bytes give it, if intact."""
        if checksum := self._base_checksums.get(chunk.byte_range):
            return checksum
        digest, checksum = hash_and_sum_chunk(kernels, content)
        base = self._base if self._manifest.base_extents is None else None
        is_checked = base is not None and base.has_chunk(chunk.byte_range, digest)
        return checksum if is_checked or is_intact() else None

    def _apply_device_changes(self, chunk: Chunk, base: Base) -> bool:
        """Return False, and leave the base, unless a device has found the changes from it."""
        byte_range, content = chunk.byte_range, base.data.get_range(chunk.byte_range)
        kernels = get_kernels(byte_range.length)
        if kernels is None or (changes := self._snapshot.read_changes(byte_range)) is None:
            return False
        is_intact = partial(base.is_intact, byte_range)
        chunk.base_checksum = self._get_base_checksum(kernels, chunk, content, is_intact)
        old_words = numpy.frombuffer(content, numpy.uint16).take(changes.indexes, mode="clip")
        borrows = (old_words + changes.differences < old_words).data
        planes = delta_encoder.split_changes(changes.indexes, changes.differences)
        [lanes] = kernels.sum_changes([(planes, borrows, byte_range.length)], KERNEL_KEYS)
        if not _adds_up(chunk.base_checksum, lanes, changes.checksum):
            return False
        patch = ChunkPatch(content, [(planes, 1)], content)
        [hashes] = kernels.patch_chunks([patch], linear_keys=KERNEL_KEYS)
        if hashes and _get_checksum(hashes) == changes.checksum:
            chunk.hashes, chunk.scan = hashes, ChunkScan(planes, borrows, hashes)
        else:
            self.rejected_ranges.append(byte_range)
            self._snapshot.copy_range(byte_range)
        return True

    def _find_delta(
        self,
        chunk: Chunk,
        parts: list[memoryview],
        base_content: memoryview,
        is_base_intact: Callable[[], bool],
        may_be_dense: bool,
    ) -> None:
        """Encode and prove any kind of delta, without a kernel."""
        _, offset, length = chunk.byte_range
        staging = self._buffers.staging[offset % self.unit_size :][:length]
        content = parts[0] if len(parts) == 1 else _join_parts(parts, staging)
        if (payload := find_delta(content, base_content, may_be_dense=may_be_dense)) is None:
            return
        if not is_base_intact():
            raise ChecksumMismatchError(f"the base of {chunk.byte_range} is corrupt")
        output = base_content if self._is_in_place else _join_parts([base_content], staging)
        self._prove_payload(
            chunk, Encoding.DELTA, payload, xxh3 := xxh3_128_digest(content), output
        )
        chunk.row = ChunkRow(hash_chunk(output), xxh3)

    def _hash_deltas(self, chunks: list[Chunk]) -> None:
        """Compute the leaf digests that the comparison has omitted, from the snapshot."""
        pairs = [
            (c, c.hashes) for c in chunks if c.payload and c.hashes and not c.hashes.leaf_digests
        ]
        if pairs and (kernels := get_kernels()):
            views = [(self._snapshot.data.get_range(chunk.byte_range), 0) for chunk, _ in pairs]
            results = kernels.hash_and_sum_chunks(views, KERNEL_KEYS)
            for (chunk, hashes), (leaf_digests, lanes) in zip(pairs, results, strict=True):
                if lanes != hashes.linear_lanes:
                    raise create_memory_error(chunk.byte_range)
                chunk.hashes = hashes._replace(leaf_digests=leaf_digests)

    def _compute_row(self, chunk: Chunk) -> ChunkRow:
        """Nothing confirms the XXH3 of a raw chunk later, so the library computes that."""
        content = self._snapshot.data.get_range(chunk.byte_range)
        if (hashes := chunk.hashes) is None:
            return self._compute_raw_row(chunk.byte_range, content)
        self._snapshot.linear_checksums[chunk.byte_range] = checksum = _get_checksum(hashes)
        if chunk.payload:
            return ChunkRow(compute_root(hashes.leaf_digests), hashes.checksum)
        row = ChunkRow.from_content(content)
        if compute_linear_checksum(content) != checksum:
            raise create_memory_error(chunk.byte_range)
        return row

    def _compute_raw_row(self, byte_range: ChunkRange, content: memoryview) -> ChunkRow:
        """Sum it too, so that the next update need not read it to prove a delta from it."""
        if (kernels := get_kernels(byte_range.length)) is None:
            return ChunkRow.from_content(content)
        file_index, offset, length = byte_range
        start = offset - offset % self._sparse_chunk_size
        end = min(start + self._sparse_chunk_size, self._manifest.files[file_index].size)
        sparse_range = ChunkRange(file_index, start, end - start)
        digest, checksum = hash_and_sum_chunk(kernels, content, offset - start)
        (parts := self._raw_checksums.setdefault(sparse_range, [])).append((length, checksum))
        lengths, checksums = zip(*parts.copy(), strict=True)
        if sum(lengths) == sparse_range.length:
            self._snapshot.linear_checksums[sparse_range] = sum(checksums, LinearChecksum())
        return ChunkRow(digest, xxh3_128_digest(content), digest)

    def _compress_chunk(self, chunk: Chunk, checksum: bytes) -> None:
        content = self._snapshot.data.get_range(chunk.byte_range)
        encoding, payload = encode_content(content, None, compress=True)
        if encoding is not Encoding.RAW:
            output = self._buffers.staging[: len(content)]
            try:
                self._prove_payload(chunk, encoding, bytes(payload), checksum, output)
            except ChecksumMismatchError:
                self.rejected_ranges.append(chunk.byte_range)

    def _prove_payload(
        self, chunk: Chunk, encoding: Encoding, payload: bytes, checksum: bytes, output: memoryview
    ) -> None:
        """Accept it if it turns `output` into content with the XXH3 `checksum`, or else raise."""
        digest = hash_chunk(payload)
        decode_payload(EncodedChunk(encoding, payload), output)
        if xxh3_128_digest(output) != checksum:
            raise ChecksumMismatchError(f"the payload of {chunk.byte_range} gives other content")
        self._accept_payload(chunk, encoding, payload, digest)

    def _accept_payload(
        self, chunk: Chunk, encoding: Encoding, payload: bytes, digest: bytes
    ) -> None:
        chunk.encoding, chunk.payload, chunk.payload_digest = encoding, payload, digest
        if self._base and self._is_in_place and encoding is Encoding.DELTA:
            self._base.add_uncommitted_delta(chunk.byte_range, payload)


def create_memory_error(byte_range: ChunkRange) -> ChecksumMismatchError:
    return ChecksumMismatchError(
        f"nothing was published: {byte_range} has changed in the publisher's memory"
    )


def _get_checksum(hashes: ChunkHashes) -> LinearChecksum:
    return LinearChecksum(*hashes.linear_lanes)


def _adds_up(
    base_checksum: LinearChecksum | None, lanes: Sequence[int] | None, expected: LinearChecksum
) -> bool:
    return bool(base_checksum and lanes and base_checksum + LinearChecksum(*lanes) == expected)


def _has_unchanged_sample(parts: list[memoryview], base: memoryview) -> bool:
    """The stride is an odd number of words, so that the samples are not all in one column."""
    stride, position = max(_SAMPLE_LENGTH, len(base) // _SAMPLE_COUNT) & ~3 | 2, 0
    for part in parts:
        for start in range(-position % stride, len(part) - _SAMPLE_LENGTH + 1, stride):
            if part[start:][:_SAMPLE_LENGTH] == base[position + start :][:_SAMPLE_LENGTH]:
                return True
        position += len(part)
    return False


def _join_parts(parts: list[memoryview], output: memoryview) -> memoryview:
    position = 0
    for part in parts:
        if part.obj is not output.obj:  # Otherwise it is there already.
            copy_bytes(output[position : position + len(part)], part)
        position += len(part)
    return output

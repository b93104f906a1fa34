"""Applies patches. A malformed one raises ChecksumMismatchError."""

from collections.abc import Iterator
from itertools import islice, pairwise

import numpy
from numpy.typing import NDArray
from xxhash import xxh3_128

from weightcast.codec.byte_planes import (
    BATCH_LENGTH,
    PayloadReader,
    PlaneDecoder,
    decompress_planes,
    read_stored_plane,
    skip_planes,
)
from weightcast.codec.patch_format import BIAS, PATCH_HEADER, PatchKind, Words, split_words
from weightcast.errors import ChecksumMismatchError
from weightcast.kernels.interface import GAP_PLANE_COUNT, Changes
from weightcast.kernels.loader import get_kernels
from weightcast.system.heap import allocate_buffer

MAX_PATCH_COUNT = 8192  # A chain has up to 200 deltas of up to 30 patches.
MAX_CACHED_BLOCK_SIZE = 1 << 20


def apply_delta(reader: PayloadReader, content: memoryview) -> None:
    """Read patches to the end of the payload, and apply them to the base in `content`."""
    for _ in range(MAX_PATCH_COUNT):
        _apply_patch(reader, content)
        if reader.is_at_end:
            return
    raise ChecksumMismatchError(f"a delta has more than {MAX_PATCH_COUNT} patches")


def rebuild_content(
    payload: bytes | memoryview, base_content: memoryview, content: memoryview, block_size: int
) -> bytes:
    """Write `content` from its base and the delta in `payload`, and return its XXH3-128.

    Each block is copied, patched and hashed while it is in the cache. A chain of patches is
    applied to all of `content` at once.
    """
    if checksum := patch_in_kernel(payload, base_content, content):
        return checksum
    reader, hasher = PayloadReader(payload), xxh3_128()
    if not _is_single_sparse_patch(payload, len(content)):
        numpy.frombuffer(content, numpy.uint8)[:] = numpy.frombuffer(base_content, numpy.uint8)
        apply_delta(reader, content)
        return xxh3_128(content).digest()
    _, gap_plane_count, change_count, _, _ = PATCH_HEADER.unpack(
        reader.read_bytes(PATCH_HEADER.size)
    )
    words, base_words = split_words(content)[0], split_words(base_content)[0]
    position = 0
    for indexes, differences in _read_changes(reader, len(words), gap_plane_count, change_count):
        change_count -= len(indexes)
        batch_end = int(indexes[-1]) + 1 if change_count else len(words)
        bounds = [*range(position, batch_end, block_size // 2), batch_end]
        change_bounds = pairwise(indexes.searchsorted(bounds).tolist())
        for (start, end), (first, last) in zip(pairwise(bounds), change_bounds, strict=True):
            words[start:end] = base_words[start:end]
            if block_size <= MAX_CACHED_BLOCK_SIZE:  # This is faster, but it keeps the GIL.
                numpy.add.at(words, indexes[first:last], differences[first:last])
            else:
                words[indexes[first:last]] += differences[first:last]
            hasher.update(content[2 * start : 2 * end])
        position = batch_end
    return hasher.digest()


def subtract_delta(payload: bytes | memoryview, content: memoryview, output: memoryview) -> None:
    """Undo a delta. `output` may be `content`. The old bytes of a literal patch are lost."""
    if patch_in_kernel(payload, content, output, sign=-1):
        return
    differences = allocate_buffer(len(content)) if output is content else output
    numpy.frombuffer(differences, numpy.uint8).fill(0)
    apply_delta(PayloadReader(payload), differences)
    (words, tail), (output_words, output_tail) = split_words(content), split_words(output)
    numpy.subtract(words, split_words(differences)[0], out=output_words)
    output_tail[:] = tail


def patch_in_kernel(
    payload: bytes | memoryview, source: memoryview, output: memoryview, sign: int = 1
) -> bytes | None:
    """Write `source` plus `sign` times the delta to `output`, and return its XXH3-128.

    Return None, and write nothing, unless a loaded kernel supports the delta.
    """
    kernels = get_kernels(len(output))
    if kernels is None or not (decoded := read_planes([(payload, len(output))])):
        return None
    [changes] = decoded
    if (checksum := kernels.patch_chunk(source, changes, output, sign)) is None:
        raise ChecksumMismatchError(f"a patch changes a word beyond {len(output)} bytes")
    return checksum


def read_planes(deltas: list[tuple[bytes | memoryview, int]]) -> list[Changes] | None:
    """Decode payloads, each given with its content's length.

    Return None unless each is one sparse patch, with planes no larger than the content.
    """
    stored_planes: list[tuple[memoryview, int]] = []
    plane_counts = []
    for payload, content_length in deltas:
        if not _is_single_sparse_patch(payload, content_length):
            return None
        reader = PayloadReader(payload)
        _, gap_plane_count, count, _, _ = PATCH_HEADER.unpack(reader.read_bytes(PATCH_HEADER.size))
        plane_counts.append(plane_count := gap_plane_count + 2 if count else 0)
        if count and (
            not 1 <= gap_plane_count <= GAP_PLANE_COUNT or count * plane_count > content_length
        ):
            return None
        stored_planes += ((read_stored_plane(reader), count) for _ in range(plane_count))
    planes = iter(decompress_planes(stored_planes))
    groups = (list(islice(planes, count)) or [memoryview(b"")] * 2 for count in plane_counts)
    return [Changes(group[:-2], group[-2:]) for group in groups]


def _is_single_sparse_patch(payload: bytes | memoryview, content_length: int) -> bool:
    """Return whether `payload` is one sparse patch over the whole content."""
    reader = PayloadReader(payload)
    kind, gap_plane_count, change_count, offset, length = PATCH_HEADER.unpack(
        reader.read_bytes(PATCH_HEADER.size)
    )
    if (kind, offset, length) != (PatchKind.SPARSE, 0, content_length) or length % 8:
        return False
    skip_planes(reader, gap_plane_count + 2 if change_count else 0)
    return reader.is_at_end


def _apply_patch(reader: PayloadReader, content: memoryview) -> None:
    header = PATCH_HEADER.unpack(reader.read_bytes(PATCH_HEADER.size))
    kind, gap_plane_count, change_count, offset, length = header
    if offset + length > len(content):
        raise ChecksumMismatchError(
            f"a patch with {offset=} {length=} exceeds {len(content)} bytes"
        )
    words, tail = split_words(content[offset : offset + length])
    if kind == PatchKind.LITERAL:
        tail = content[offset : offset + length]
    elif kind == PatchKind.DENSE:
        decoder = PlaneDecoder(reader, 4, len(words) // 2)
        for start in range(0, len(words), 2 * BATCH_LENGTH):
            batch = words[start : start + 2 * BATCH_LENGTH]
            differences = numpy.empty_like(batch)
            decoder.read_values(differences.view(numpy.uint32))
            differences -= BIAS
            batch += differences
    elif kind == PatchKind.SPARSE:
        for indexes, differences in _read_changes(
            reader, len(words), gap_plane_count, change_count
        ):
            words[indexes] += differences  # Unlike `numpy.add.at`, it releases the GIL.
    else:
        raise ChecksumMismatchError(f"a patch has the invalid {kind=}")
    tail[:] = reader.read_bytes(len(tail))


def _read_changes(
    reader: PayloadReader, word_count: int, gap_plane_count: int, change_count: int
) -> Iterator[tuple[NDArray[numpy.int64], Words]]:
    """Yield the ascending indexes and the differences of a sparse patch, in one or more batches."""
    if change_count == 0:
        yield numpy.empty(0, numpy.int64), numpy.empty(0, numpy.uint16)
        return
    if change_count > word_count or not 1 <= gap_plane_count <= 4:
        raise ChecksumMismatchError(
            f"invalid patch: {gap_plane_count=} {change_count=} {word_count=}"
        )
    gap_decoder = PlaneDecoder(reader, gap_plane_count, change_count)
    difference_decoder = PlaneDecoder(reader, 2, change_count)
    last_index = 0
    for start in range(0, change_count, BATCH_LENGTH):
        gaps = numpy.empty(min(BATCH_LENGTH, change_count - start), numpy.uint32)
        gap_decoder.read_values(gaps)
        indexes = gaps.cumsum(dtype=numpy.int64)
        if last_index:
            indexes += last_index
        if (last_index := indexes[-1]) >= word_count:
            raise ChecksumMismatchError(f"a patch changes word {last_index} of {word_count}")
        differences = numpy.empty(len(gaps), numpy.uint16)
        difference_decoder.read_values(differences)
        differences -= BIAS
        yield indexes, differences

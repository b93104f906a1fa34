"""Lossless differences between two buffers of equal length, taken over 16-bit words.

An optimizer step moves a few bf16 weights to a neighboring value, so the difference of their bit
patterns is almost always +1 or -1. Other dtypes need no special case: a wider element is several
words, and a word is two narrower elements. See journal/delta-codec.md.

A delta is a sequence of patches, applied in order, so concatenated deltas are a delta too. A patch
is a header, the planes of its kind, and the bytes of its range after the last multiple of 8.
"""

import struct
from collections.abc import Iterator
from enum import IntEnum
from itertools import groupby, pairwise

import numpy
from numpy.typing import NDArray

from weightcast.errors import ChecksumMismatchError
from weightcast.format.byte_planes import (
    BATCH_LENGTH,
    PayloadReader,
    PlaneDecoder,
    encode_planes,
    estimate_plane_ratio,
    sample_values,
    skip_planes,
)
from weightcast.format.digest import LEAF_SIZE, ChunkHasher

Words = NDArray[numpy.uint16]

# Above this fraction of changed words, listing them costs more time than it saves on a fast link.
MAX_SPARSE_FRACTION = 0.25
MAX_PATCH_COUNT = 1024
_BLOCK_COUNT = 30
_SAMPLES_PER_BLOCK = 16
_SAMPLE_COUNT = _BLOCK_COUNT * _SAMPLES_PER_BLOCK  # Small enough that numpy keeps the GIL.
_MAX_LITERAL_FRACTION = 0.875
_MAX_FRACTION_BESIDE_LITERALS = 0.1
_HEADER = struct.Struct("<BBIII")  # Kind, planes per index gap, changed words, offset, length.
_BIAS = numpy.uint16(128)  # Makes the high byte zero for differences from -128 to 127.


class _Kind(IntEnum):
    SPARSE = 1  # Gaps between the indexes of changed words, then the differences of those words.
    DENSE = 2  # The differences of all words, in pairs, so that fp32 gets four distinct planes.
    LITERAL = 3  # The new bytes.


def encode_sparse_delta(
    content: memoryview, base_content: memoryview, hasher: ChunkHasher | None = None
) -> bytes | None:
    """Return a delta, or None if a sample shows that most of the content has changed.

    With a `hasher` of `content`, each leaf is compared and hashed while it is in the L2 cache. That
    takes less CPU time, but releases the GIL seven times per leaf, so it does not suit threads.
    """
    words, base_words = _split_words(content)[0], _split_words(base_content)[0]
    # An odd stride samples both halves of fp32 values.
    stride = max(0, len(words) // _SAMPLE_COUNT - 1) | 1
    is_changed = words[::stride][:_SAMPLE_COUNT] != base_words[::stride][:_SAMPLE_COUNT]
    if numpy.count_nonzero(is_changed) <= MAX_SPARSE_FRACTION * len(is_changed):
        return _encode_sparse_patch(content, base_content, 0, hasher)
    if len(is_changed) < _SAMPLE_COUNT:
        return None
    # A replaced or added tensor may share the chunk with tensors that barely changed.
    change_counts = is_changed.reshape(-1, _SAMPLES_PER_BLOCK).sum(axis=1).tolist()
    are_literal = [count > _SAMPLES_PER_BLOCK // 2 for count in change_counts]
    sparse_counts = [count for count in change_counts if count <= _SAMPLES_PER_BLOCK // 2]
    if sum(are_literal) > _MAX_LITERAL_FRACTION * len(are_literal) or (
        sum(sparse_counts) > _MAX_FRACTION_BESIDE_LITERALS * _SAMPLES_PER_BLOCK * len(sparse_counts)
    ):
        return None
    return _encode_blocks(content, base_content, are_literal, 2 * stride * _SAMPLES_PER_BLOCK)


def estimate_dense_ratio(content: memoryview, base_content: memoryview) -> float:
    """Return the expected size of a dense delta as a fraction of the content's, from a sample."""
    pairs, base_pairs = (
        sample_values(_split_words(buffer)[0].view(numpy.uint32)).view(numpy.uint16)
        for buffer in (content, base_content)
    )
    return estimate_plane_ratio(_subtract_pairs(pairs, base_pairs))


def encode_dense_delta(content: memoryview, base_content: memoryview) -> bytes:
    words, tail = _split_words(content)
    planes = encode_planes(_subtract_pairs(words, _split_words(base_content)[0]), 4)
    return b"".join([_HEADER.pack(_Kind.DENSE, 0, 0, 0, len(content)), *planes, tail])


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
    """Write `content` from its base and the delta in `payload`, and return its digest.

    Each block is copied, patched and hashed while it is in the cache. A chain, or a patch with many
    changes, is applied to all of `content` at once.
    """
    reader, hasher = PayloadReader(payload), ChunkHasher(content)
    if not _is_short_sparse_patch(payload, len(content)):
        numpy.frombuffer(content, numpy.uint8)[:] = numpy.frombuffer(base_content, numpy.uint8)
        apply_delta(reader, content)
        return hasher.compute_digest()
    _, gap_plane_count, change_count, _, _ = _HEADER.unpack(reader.read_bytes(_HEADER.size))
    words, base_words = _split_words(content)[0], _split_words(base_content)[0]
    [(indexes, differences)] = _read_changes(reader, len(words), gap_plane_count, change_count)
    bounds = [*range(0, len(words), block_size // 2), len(words)]
    change_bounds = indexes.searchsorted(bounds).tolist()
    for (start, end), (first, last) in zip(pairwise(bounds), pairwise(change_bounds), strict=True):
        words[start:end] = base_words[start:end]
        numpy.add.at(words, indexes[first:last], differences[first:last])
        hasher.hash_prefix(2 * end)
    return hasher.compute_digest()


def _is_short_sparse_patch(payload: bytes | memoryview, content_length: int) -> bool:
    """Return whether `payload` is one patch, over the whole content, with one batch of changes."""
    reader = PayloadReader(payload)
    kind, gap_plane_count, change_count, offset, length = _HEADER.unpack(
        reader.read_bytes(_HEADER.size)
    )
    if (kind, offset, length) != (_Kind.SPARSE, 0, content_length) or length % 8:
        return False
    skip_planes(reader, gap_plane_count + 2 if change_count else 0)
    return reader.is_at_end and change_count <= BATCH_LENGTH


def _split_words(content: memoryview) -> tuple[Words, memoryview]:
    length = len(content) & ~7
    return numpy.frombuffer(content, numpy.uint16, length // 2), content[length:]


def _subtract_pairs(words: Words, base_words: Words) -> NDArray[numpy.uint32]:
    differences = words - base_words
    differences += _BIAS
    return differences.view(numpy.uint32)


def _encode_blocks(
    content: memoryview, base_content: memoryview, are_literal: list[bool], block_length: int
) -> bytes:
    parts: list[bytes | memoryview] = []
    start = 0
    for is_literal, blocks in groupby(are_literal):
        end = start + block_length * len(list(blocks))
        if end == block_length * len(are_literal):
            end = len(content)
        run = content[start:end]
        if is_literal:
            parts += (_HEADER.pack(_Kind.LITERAL, 0, 0, start, len(run)), run)
        else:
            parts.append(_encode_sparse_patch(run, base_content[start:end], start))
        start = end
    return b"".join(parts)


def _find_changes(
    words: Words, base_words: Words, hasher: ChunkHasher | None
) -> tuple[NDArray[numpy.intp], Words]:
    """Return the indexes and the biased differences of the words that differ."""
    # Comparing four words at a time makes the only full-length mask four times smaller.
    groups, base_groups = words.view(numpy.uint64), base_words.view(numpy.uint64)
    block_length = len(groups) + 1 if hasher is None else LEAF_SIZE // groups.itemsize
    index_parts, difference_parts = [], []
    for start in range(0, len(groups) or 1, block_length):
        block, base_block = (array[start : start + block_length] for array in (groups, base_groups))
        group_indexes = (block != base_block).nonzero()[0]
        differences = block.take(group_indexes).view(numpy.uint16)
        differences -= base_block.take(group_indexes).view(numpy.uint16)
        group_indexes += start
        index_parts.append(group_indexes)
        difference_parts.append(differences)
        if hasher is not None:
            hasher.hash_prefix(groups.itemsize * (start + len(block)))
    differences = numpy.concatenate(difference_parts)
    positions = (differences != 0).nonzero()[0]
    indexes = numpy.concatenate(index_parts).take(positions >> 2) << 2 | positions & 3
    return indexes, differences.take(positions) + _BIAS


def _encode_sparse_patch(
    content: memoryview, base_content: memoryview, offset: int, hasher: ChunkHasher | None = None
) -> bytes:
    words, tail = _split_words(content)
    indexes, differences = _find_changes(words, _split_words(base_content)[0], hasher)
    if not len(indexes):
        return _HEADER.pack(_Kind.SPARSE, 0, 0, offset, len(content)) + tail
    gaps = numpy.empty(len(indexes), numpy.uint32)
    gaps[0] = indexes[0]
    numpy.subtract(indexes[1:], indexes[:-1], out=gaps[1:], casting="unsafe")
    gap_plane_count = max(1, (int(gaps.max()).bit_length() + 7) // 8)
    header = _HEADER.pack(_Kind.SPARSE, gap_plane_count, len(indexes), offset, len(content))
    return b"".join(
        [header, *encode_planes(gaps, gap_plane_count), *encode_planes(differences, 2), tail]
    )


def _apply_patch(reader: PayloadReader, content: memoryview) -> None:
    header = _HEADER.unpack(reader.read_bytes(_HEADER.size))
    kind, gap_plane_count, change_count, offset, length = header
    if offset + length > len(content):
        raise ChecksumMismatchError(
            f"a patch with {offset=} {length=} exceeds {len(content)} bytes"
        )
    words, tail = _split_words(content[offset : offset + length])
    if kind == _Kind.LITERAL:
        tail = content[offset : offset + length]
    elif kind == _Kind.DENSE:
        decoder = PlaneDecoder(reader, 4, len(words) // 2)
        for start in range(0, len(words), 2 * BATCH_LENGTH):
            batch = words[start : start + 2 * BATCH_LENGTH]
            differences = numpy.empty_like(batch)
            decoder.read_values(differences.view(numpy.uint32))
            differences -= _BIAS
            batch += differences
    elif kind == _Kind.SPARSE:
        for changes in _read_changes(reader, len(words), gap_plane_count, change_count):
            numpy.add.at(words, *changes)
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
        differences -= _BIAS
        yield indexes, differences

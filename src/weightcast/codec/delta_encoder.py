"""Finds the words that differ between two buffers, and writes them as patches."""

from collections.abc import Callable, Iterator
from itertools import groupby

import numpy
from numpy.typing import NDArray

from weightcast.codec.byte_planes import (
    encode_planes,
    estimate_plane_ratio,
    sample_values,
)
from weightcast.codec.patch_format import BIAS, PATCH_HEADER, PatchKind, Words, split_words
from weightcast.format.digest import LEAF_SIZE

# Above this fraction of changed words, listing them costs more time than it saves on a fast link.
MAX_SPARSE_FRACTION = 1 / 3
_BLOCK_COUNT = 30
_SAMPLES_PER_BLOCK = 16
_SAMPLE_COUNT = _BLOCK_COUNT * _SAMPLES_PER_BLOCK  # Small enough that numpy keeps the GIL.
_MAX_LITERAL_FRACTION = 0.875
_MAX_GROUPED_FRACTION = 0.1  # Above it, most groups of four words have a change.


ProgressCallback = Callable[[int], object]  # The number of leading bytes that have been compared.


def is_sparse(is_changed: NDArray[numpy.bool_]) -> bool:
    """The one definition of "sparse", for a sample of the words of a chunk or of a version."""
    return bool(numpy.count_nonzero(is_changed) <= MAX_SPARSE_FRACTION * is_changed.size)


def encode_delta(
    content: memoryview,
    base_content: memoryview,
    *,
    max_dense_ratio: float = 0.0,
    on_progress: ProgressCallback | None = None,
) -> bytes | None:
    """Return a sparse delta, or a dense one if a sample of it is below `max_dense_ratio`, or None.

    Every delta comes from this function. With `on_progress`, it compares one leaf at a time, so
    that the caller can hash it in the L2 cache. That releases the GIL too often for threads.
    """
    payload = _encode_sparse_delta(content, base_content, on_progress)
    if payload is not None or not max_dense_ratio:
        return payload
    is_smaller = _estimate_dense_ratio(content, base_content) < max_dense_ratio
    return _encode_dense_delta(content, base_content) if is_smaller else None


def subtract_delta(content: memoryview, differences: memoryview) -> None:
    """Undo a delta, given what it makes of zeros. The bytes of a literal patch are lost."""
    words = split_words(content)[0]
    words -= split_words(differences)[0]


def _encode_sparse_delta(
    content: memoryview, base_content: memoryview, on_progress: ProgressCallback | None
) -> bytes | None:
    words, base_words = split_words(content)[0], split_words(base_content)[0]
    # An odd stride samples both halves of fp32 values.
    stride = max(0, len(words) // _SAMPLE_COUNT - 1) | 1
    is_changed = words[::stride][:_SAMPLE_COUNT] != base_words[::stride][:_SAMPLE_COUNT]
    if is_sparse(is_changed):
        has_many_changes = numpy.count_nonzero(is_changed) > _MAX_GROUPED_FRACTION * len(is_changed)
        find_changes = _find_changed_words if has_many_changes else _find_changed_groups
        return _encode_sparse_patch(content, 0, *find_changes(words, base_words, on_progress))
    if len(is_changed) < _SAMPLE_COUNT:
        return None
    # A replaced or added tensor may share the chunk with tensors that barely changed.
    blocks = is_changed.reshape(_BLOCK_COUNT, _SAMPLES_PER_BLOCK)
    are_literal = blocks.sum(axis=1) > _SAMPLES_PER_BLOCK // 2
    if are_literal.mean() > _MAX_LITERAL_FRACTION or not is_sparse(blocks[~are_literal]):
        return None
    return _encode_blocks(
        content, base_content, are_literal.tolist(), 2 * stride * _SAMPLES_PER_BLOCK
    )


def _estimate_dense_ratio(content: memoryview, base_content: memoryview) -> float:
    """Return the expected size of a dense delta as a fraction of the content's, from a sample."""
    pairs, base_pairs = (
        sample_values(split_words(buffer)[0].view(numpy.uint32)).view(numpy.uint16)
        for buffer in (content, base_content)
    )
    return estimate_plane_ratio(_subtract_pairs(pairs, base_pairs))


def _encode_dense_delta(content: memoryview, base_content: memoryview) -> bytes:
    words, tail = split_words(content)
    planes = encode_planes(_subtract_pairs(words, split_words(base_content)[0]), 4)
    return b"".join([PATCH_HEADER.pack(PatchKind.DENSE, 0, 0, 0, len(content)), *planes, tail])


def _subtract_pairs(words: Words, base_words: Words) -> NDArray[numpy.uint32]:
    differences = words - base_words
    differences += BIAS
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
            parts += (PATCH_HEADER.pack(PatchKind.LITERAL, 0, 0, start, len(run)), run)
        else:
            words, base_words = split_words(run)[0], split_words(base_content[start:end])[0]
            changes = _find_changed_groups(words, base_words, None)
            parts.append(_encode_sparse_patch(run, start, *changes))
        start = end
    return b"".join(parts)


def _iterate_blocks(word_count: int, on_progress: ProgressCallback | None) -> Iterator[slice]:
    block_length = word_count + 1 if on_progress is None else LEAF_SIZE // 2
    for start in range(0, word_count or 1, block_length):
        yield (block := slice(start, min(start + block_length, word_count)))
        if on_progress is not None:
            on_progress(2 * block.stop)


def _find_changed_words(
    words: Words, base_words: Words, on_progress: ProgressCallback | None
) -> tuple[NDArray[numpy.intp], Words]:
    """Return the indexes and the differences of the words that differ."""
    index_parts, difference_parts = [], []
    for block in _iterate_blocks(len(words), on_progress):
        differences = words[block] - base_words[block]
        indexes = (differences != 0).nonzero()[0]
        difference_parts.append(differences.take(indexes))
        index_parts.append(indexes + block.start)
    return numpy.concatenate(index_parts), numpy.concatenate(difference_parts)


def _find_changed_groups(
    words: Words, base_words: Words, on_progress: ProgressCallback | None
) -> tuple[NDArray[numpy.intp], Words]:
    """Like `_find_changed_words`. Comparing four words at a time makes the mask smaller."""
    index_parts, difference_parts = [], []
    for block in _iterate_blocks(len(words), on_progress):
        groups, base_groups = words[block].view(numpy.uint64), base_words[block].view(numpy.uint64)
        group_indexes = (groups != base_groups).nonzero()[0]
        differences = groups.take(group_indexes).view(numpy.uint16)
        differences -= base_groups.take(group_indexes).view(numpy.uint16)
        group_indexes += block.start // 4
        index_parts.append(group_indexes)
        difference_parts.append(differences)
    differences = numpy.concatenate(difference_parts)
    positions = (differences != 0).nonzero()[0]
    indexes = numpy.concatenate(index_parts).take(positions >> 2) << 2 | positions & 3
    return indexes, differences.take(positions)


def _encode_sparse_patch(
    content: memoryview, offset: int, indexes: NDArray[numpy.intp], differences: Words
) -> bytes:
    tail = split_words(content)[1]
    if not len(indexes):
        return PATCH_HEADER.pack(PatchKind.SPARSE, 0, 0, offset, len(content)) + tail
    gaps = numpy.empty(len(indexes), numpy.uint32)
    gaps[0] = indexes[0]
    numpy.subtract(indexes[1:], indexes[:-1], out=gaps[1:], casting="unsafe")
    gap_plane_count = max(1, (int(gaps.max()).bit_length() + 7) // 8)
    header = PATCH_HEADER.pack(
        PatchKind.SPARSE, gap_plane_count, len(indexes), offset, len(content)
    )
    return b"".join(
        [header, *encode_planes(gaps, gap_plane_count), *encode_planes(differences + BIAS, 2), tail]
    )

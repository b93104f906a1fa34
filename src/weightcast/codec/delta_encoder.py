"""Finds the words that differ between two buffers, and writes them as patches."""

from itertools import groupby, islice
from typing import Any

import numpy
from numpy.typing import NDArray

from weightcast.codec.byte_planes import (
    compress_planes,
    encode_planes,
    estimate_plane_ratio,
    sample_values,
    split_planes,
)
from weightcast.codec.patch_format import BIAS, PATCH_HEADER, PatchKind, Words, split_words
from weightcast.kernels.interface import MIN_WORDS_PER_CHANGE, Changes

_BLOCK_COUNT = 30
_SAMPLES_PER_BLOCK = 16
_SAMPLE_COUNT = _BLOCK_COUNT * _SAMPLES_PER_BLOCK  # Small enough that numpy keeps the GIL.
_MAX_LITERAL_FRACTION = 0.875
_MAX_GROUPED_FRACTION = 0.1  # Above it, most groups of four words have a change.


def is_sparse(is_changed: NDArray[numpy.bool_]) -> bool:
    """The one definition of "sparse", for a sample of the words of a chunk or of a version."""
    return bool(numpy.count_nonzero(is_changed) * MIN_WORDS_PER_CHANGE <= is_changed.size)


def encode_delta(
    content: memoryview, base_content: memoryview, *, max_dense_ratio: float = 0.0
) -> bytes | None:
    """Return a sparse delta, a dense one if a sample of it is below `max_dense_ratio`, or None."""
    payload = _encode_sparse_delta(content, base_content)
    if payload is not None or not max_dense_ratio:
        return payload
    is_smaller = _estimate_dense_ratio(content, base_content) < max_dense_ratio
    return _encode_dense_delta(content, base_content) if is_smaller else None


def _encode_sparse_delta(content: memoryview, base_content: memoryview) -> bytes | None:
    words, base_words = split_words(content)[0], split_words(base_content)[0]
    # An odd stride samples both halves of fp32 values.
    stride = max(0, len(words) // _SAMPLE_COUNT - 1) | 1
    is_changed = words[::stride][:_SAMPLE_COUNT] != base_words[::stride][:_SAMPLE_COUNT]
    if is_sparse(is_changed):
        has_many_changes = numpy.count_nonzero(is_changed) > _MAX_GROUPED_FRACTION * len(is_changed)
        find_changes = _find_changed_words if has_many_changes else _find_changed_groups
        return _encode_sparse_patch(content, 0, *find_changes(words, base_words))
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
            changes = _find_changed_groups(words, base_words)
            parts.append(_encode_sparse_patch(run, start, *changes))
        start = end
    return b"".join(parts)


def _find_changed_words(words: Words, base_words: Words) -> tuple[NDArray[numpy.intp], Words]:
    """Return the indexes and the differences of the words that differ."""
    indexes = (words != base_words).nonzero()[0]
    return indexes, words.take(indexes) - base_words.take(indexes)


def _find_changed_groups(words: Words, base_words: Words) -> tuple[NDArray[numpy.intp], Words]:
    """Like `_find_changed_words`. Comparing four words at a time makes the mask smaller."""
    groups, base_groups = words.view(numpy.uint64), base_words.view(numpy.uint64)
    group_indexes = (groups != base_groups).nonzero()[0]
    differences = groups.take(group_indexes).view(numpy.uint16)
    differences -= base_groups.take(group_indexes).view(numpy.uint16)
    positions = (differences != 0).nonzero()[0]
    return group_indexes.take(positions >> 2) << 2 | positions & 3, differences.take(positions)


def _encode_sparse_patch(
    content: memoryview, offset: int, indexes: NDArray[numpy.intp], differences: Words
) -> bytes:
    changes = split_changes(indexes, differences)
    return encode_changes(changes, offset, len(content)) + split_words(content)[1]


def split_changes(indexes: NDArray[Any], differences: Words) -> Changes:
    """`indexes` are those of the changed words, in ascending order."""
    gaps = numpy.empty(len(indexes), numpy.uint32)
    gaps[:1] = indexes[:1]
    numpy.subtract(indexes[1:], indexes[:-1], out=gaps[1:], casting="unsafe")
    gap_plane_count = max(1, (int(gaps.max(initial=0)).bit_length() + 7) // 8)
    return Changes(split_planes(gaps, gap_plane_count), split_planes(differences + BIAS, 2))


def encode_all_changes(chunks: list[tuple[Changes, int]]) -> list[bytes]:
    """Return a patch for each chunk's changes and length. One call compresses them all."""
    groups = [[*changes.gap_planes, *changes.difference_planes] for changes, _ in chunks]
    parts = iter(compress_planes([plane for group in groups for plane in group]))
    return [
        encode_changes(changes, 0, length, list(islice(parts, 2 * len(group))))
        for (changes, length), group in zip(chunks, groups, strict=True)
    ]


def encode_changes(
    changes: Changes, offset: int, length: int, plane_parts: list[bytes | memoryview] | None = None
) -> bytes:
    """Return a sparse patch without its tail. Every sparse patch comes from this function."""
    gap_planes, difference_planes = changes
    if not (change_count := len(gap_planes[0])):
        return PATCH_HEADER.pack(PatchKind.SPARSE, 0, 0, offset, length)
    header = PATCH_HEADER.pack(PatchKind.SPARSE, len(gap_planes), change_count, offset, length)
    return b"".join([header, *(plane_parts or compress_planes([*gap_planes, *difference_planes]))])

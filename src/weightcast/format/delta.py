"""Lossless differences between two buffers of equal length, taken over 16-bit words.

An optimizer step moves a few bf16 weights to a neighboring value, so the difference of their bit
patterns is almost always +1 or -1. Other dtypes need no special case: a wider element is several
words, and a word is two narrower elements. See journal/delta-codec.md.

A delta is a header, the planes of its kind, and then the bytes after the last 8-byte boundary.
"""

import struct
from enum import IntEnum

import numpy
from numpy.typing import NDArray

from weightcast.errors import ChecksumMismatchError
from weightcast.format.byte_planes import (
    PayloadReader,
    decode_planes,
    encode_planes,
    estimate_plane_ratio,
)

Words = NDArray[numpy.uint16]

# Above this fraction of changed words, listing them costs more time than coding every word.
MAX_SPARSE_FRACTION = 0.25
_SAMPLE_WORD_COUNT = 499
_HEADER = struct.Struct("<BBI")  # Kind, planes per index gap, changed words.
_BIAS = numpy.uint16(128)  # Makes the high byte zero for differences from -128 to 127.


class _Kind(IntEnum):
    SPARSE = 1  # Gaps between the indexes of changed words, then the differences of those words.
    DENSE = 2  # The differences of all words, in pairs, so that fp32 gets four distinct planes.


def _split_words(content: memoryview) -> tuple[Words, memoryview]:
    length = len(content) & ~7
    return numpy.frombuffer(content, numpy.uint16, length // 2), content[length:]


def _subtract_words(words: Words, base_words: Words) -> Words:
    differences = words - base_words
    differences += _BIAS
    return differences


def estimate_changed_fraction(content: memoryview, base_content: memoryview) -> float:
    """Return the fraction of words that differ, from a sample."""
    words, base_words = _split_words(content)[0], _split_words(base_content)[0]
    stride = len(words) // _SAMPLE_WORD_COUNT | 1  # Odd, to sample both halves of fp32 values.
    is_changed = words[::stride] != base_words[::stride]
    return int(numpy.count_nonzero(is_changed)) / max(1, len(is_changed))


def estimate_dense_ratio(content: memoryview, base_content: memoryview) -> float:
    """Return the expected size of a dense delta as a fraction of the content's, from a sample."""
    stride = len(content) // 4 // 2048 | 1
    pairs, base_pairs = (
        _split_words(buffer)[0].view(numpy.uint32)[::stride].copy().view(numpy.uint16)
        for buffer in (content, base_content)
    )
    return estimate_plane_ratio(_subtract_words(pairs, base_pairs).view(numpy.uint32))


def _find_changes(words: Words, base_words: Words) -> tuple[NDArray[numpy.intp], Words]:
    """Return the indexes and the biased differences of the words that differ."""
    # Comparing four words at a time makes the only full-length mask four times smaller.
    groups, base_groups = words.view(numpy.uint64), base_words.view(numpy.uint64)
    group_indexes = (groups != base_groups).nonzero()[0]
    differences = groups.take(group_indexes).view(numpy.uint16)
    differences -= base_groups.take(group_indexes).view(numpy.uint16)
    positions = (differences != 0).nonzero()[0]
    indexes = group_indexes.take(positions >> 2) << 2 | positions & 3
    return indexes, differences.take(positions) + _BIAS


def encode_sparse_delta(content: memoryview, base_content: memoryview) -> bytes:
    words, tail = _split_words(content)
    indexes, differences = _find_changes(words, _split_words(base_content)[0])
    if not len(indexes):
        return _HEADER.pack(_Kind.SPARSE, 0, 0) + tail
    gaps = numpy.empty(len(indexes), numpy.uint32)
    gaps[0] = indexes[0]
    numpy.subtract(indexes[1:], indexes[:-1], out=gaps[1:], casting="unsafe")
    gap_plane_count = max(1, (int(gaps.max()).bit_length() + 7) // 8)
    header = _HEADER.pack(_Kind.SPARSE, gap_plane_count, len(indexes))
    return b"".join(
        [header, *encode_planes(gaps, gap_plane_count), *encode_planes(differences, 2), tail]
    )


def encode_dense_delta(content: memoryview, base_content: memoryview) -> bytes:
    words, tail = _split_words(content)
    differences = _subtract_words(words, _split_words(base_content)[0])
    header = _HEADER.pack(_Kind.DENSE, 0, len(words))
    return b"".join([header, *encode_planes(differences.view(numpy.uint32), 4), tail])


def apply_delta(reader: PayloadReader, content: memoryview) -> None:
    """Read one delta and apply it in place to `content`, which holds the base."""
    words, tail = _split_words(content)
    kind, gap_plane_count, change_count = _HEADER.unpack(reader.read_bytes(_HEADER.size))
    if kind == _Kind.DENSE and change_count == len(words):
        differences = numpy.empty_like(words)
        decode_planes(reader, 4, differences.view(numpy.uint32))
        differences -= _BIAS
        words += differences
    elif kind == _Kind.SPARSE and 0 < change_count <= len(words) and 1 <= gap_plane_count <= 4:
        _apply_changes(reader, words, gap_plane_count, change_count)
    elif (kind, gap_plane_count, change_count) != (_Kind.SPARSE, 0, 0):
        raise ChecksumMismatchError(
            f"invalid delta header for {len(words)} words: "
            f"{kind=} {gap_plane_count=} {change_count=}"
        )
    tail[:] = reader.read_bytes(len(tail))


def _apply_changes(
    reader: PayloadReader, words: Words, gap_plane_count: int, change_count: int
) -> None:
    gaps = numpy.empty(change_count, numpy.uint32)
    decode_planes(reader, gap_plane_count, gaps)
    indexes = gaps.cumsum(dtype=numpy.int64)
    if indexes[-1] >= len(words):
        raise ChecksumMismatchError(f"a delta changes word {indexes[-1]} of {len(words)}")
    differences = numpy.empty(change_count, numpy.uint16)
    decode_planes(reader, 2, differences)
    differences -= _BIAS
    differences += words.take(indexes)
    words[indexes] = differences

"""Where deltas write. That needs no content, and holds in both directions."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy
from numpy.typing import NDArray

from weightcast.codec.byte_planes import PayloadReader, decompress_planes, join_planes
from weightcast.codec.patch_format import PATCH_HEADER, PatchKind
from weightcast.errors import ChecksumMismatchError
from weightcast.format.manifest import ChunkRange
from weightcast.kernels.interface import MIN_WORDS_PER_CHANGE

_WORDS_PER_PATCH = 64  # What an empty patch counts as, which bounds the number of patches.

Deltas = Iterable[tuple[ChunkRange, bytes | memoryview]]


class _Run(NamedTuple):
    """The changed words of a patch, or of its literal bytes."""

    start: int  # In words.
    word_count: int
    gap_planes: list[memoryview]  # As stored.


def list_changed_offsets(deltas: Deltas, start: int, length: int) -> NDArray[numpy.uint32] | None:
    """Return the ascending offsets from `start` of the 16-bit words that any of `deltas` writes.

    Return None if they are not sparse. A damaged delta can give offsets beyond `length`.
    All patches share each numpy call, which releases the GIL.
    """
    if not (runs := _list_runs(deltas, start, length)):
        return None if runs is None else numpy.empty(0, numpy.uint32)
    planes = iter(decompress_planes([(p, run.word_count) for run in runs for p in run.gap_planes]))
    groups = [[next(planes) for _ in run.gap_planes] for run in runs]
    levels = [
        b"".join(group[index] if index < len(group) else bytes(len(group[0])) for group in groups)
        for index in range(max(map(len, groups)))
    ]
    starts, counts = numpy.array([run[:2] for run in runs]).T
    gaps, first_indexes = numpy.empty(counts.sum(), numpy.uint32), counts.cumsum() - counts
    join_planes(levels, gaps)
    last_words = starts + numpy.add.reduceat(gaps, first_indexes, dtype=numpy.uint32)
    gaps[first_indexes] += (starts - numpy.append(0, last_words[:-1])).astype(numpy.uint32)
    offsets = gaps.cumsum(dtype=numpy.uint32)  # In place it would keep the GIL.
    offsets <<= 1
    if (offsets[1:] > offsets[:-1]).all():
        return offsets
    offsets.sort()
    return offsets.compress(numpy.diff(offsets, prepend=numpy.uint32(1)) != 0)


def _list_runs(deltas: Deltas, start: int, length: int) -> list[_Run] | None:
    runs, remaining_count = [], length // (2 * MIN_WORDS_PER_CHANGE)
    for byte_range, payload in deltas:
        reader = PayloadReader(payload)
        while not reader.is_at_end:
            header = PATCH_HEADER.unpack(reader.read_bytes(PATCH_HEADER.size))
            kind, gap_plane_count, count, offset, patch_length = header
            offset += byte_range.offset - start
            literal_length = patch_length if kind == PatchKind.LITERAL else patch_length % 8
            literal_count, end = (literal_length + 1) // 2, (offset + patch_length + 1) // 2
            remaining_count -= count + literal_count + _WORDS_PER_PATCH
            if kind not in (PatchKind.SPARSE, PatchKind.LITERAL) or remaining_count < 0:
                return None
            if not 0 <= offset <= length - patch_length or (count and not 0 < gap_plane_count <= 4):
                raise ChecksumMismatchError(f"a delta of {byte_range} has the invalid {header=}")
            if count:
                planes = reader.read_stored_planes(gap_plane_count + 2)[:-2]  # No differences.
                runs.append(_Run(offset // 2, count, planes))
            if reader.read_bytes(literal_length):
                gaps = memoryview(b"\0".ljust(literal_count, b"\1"))
                runs.append(_Run(end - literal_count, literal_count, [gaps]))
    return runs

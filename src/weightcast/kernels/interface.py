"""Calls the compiled kernels. Each call processes a whole chunk, and releases the GIL once.

They give the same bytes as the numpy code in codec/, which serves small models and the last chunk
of each file. See journal/sparse-path.md.
"""

import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from weightcast.config import KIB

LEAF_SIZE = 256 * KIB  # Of the Merkle tree in format/digest.py, and of the smallest chunk.
DIGEST_SIZE = 32
CHECKSUM_SIZE = 16
STEP_SIZE = 16 * KIB  # Every pass over a step and its base finds them in the L1 cache.
DIFFERENCE_BIAS = 128  # Makes the high byte zero for differences from -128 to 127.
MIN_WORDS_PER_CHANGE = 3  # Listing more changes costs more time than it saves on a fast link.
GAP_PLANE_COUNT = 3  # A chunk has fewer than 2**24 words.
PLANE_COUNT = GAP_PLANE_COUNT + 2
# The start of a chunk may have this share of the chunk's words as further changes.
_MAX_EXCESS_SHARE = 1 / 64
_SCAN_RESULTS = struct.Struct(f"<QQ{CHECKSUM_SIZE}s{CHECKSUM_SIZE}s")

Buffer = bytes | bytearray | memoryview


class Changes(NamedTuple):
    """The byte planes of a sparse patch, lowest first. Each has one byte per changed word."""

    gap_planes: Sequence[memoryview]
    difference_planes: Sequence[memoryview]


class ChunkScan(NamedTuple):
    changes: Changes
    leaf_digests: list[bytes]
    checksum: bytes
    base_checksum: bytes


@dataclass(frozen=True)
class Kernels:
    """Thread-safe. Every chunk must consist of whole leaves."""

    _hash_leaves: Callable[..., int]
    _scan_chunk: Callable[..., int]
    _patch_chunk: Callable[..., int]

    def hash_leaves(self, content: memoryview) -> list[bytes]:
        digests = bytearray(_count_leaves(content.nbytes) * DIGEST_SIZE)
        _call_kernel(self._hash_leaves, content, content.nbytes, digests)
        return _split_digests(digests)

    def scan_chunk(
        self, parts: Sequence[memoryview], base: memoryview, plane_buffer: memoryview
    ) -> ChunkScan | None:
        """Compare the concatenation of `parts` with `base`, and hash both. Each byte is read once.

        Return None as soon as the changes are not sparse. They are stored in `plane_buffer`, which
        has the chunk's length.
        """
        length = base.nbytes
        leaf_count = _count_leaves(length, sum(part.nbytes for part in parts), plane_buffer.nbytes)
        capacity = length // PLANE_COUNT
        planes = [plane_buffer[index * capacity :][:capacity] for index in range(PLANE_COUNT)]
        part_table = _pack_table([x for part in parts for x in (_get_address(part), part.nbytes)])
        plane_table = _pack_table(list(map(_get_address, planes)))
        max_excess_count = int(_MAX_EXCESS_SHARE * length / 2)
        digests, results = bytearray(leaf_count * DIGEST_SIZE), bytearray(_SCAN_RESULTS.size)
        arguments = part_table, base, length, max_excess_count, plane_table, digests, results
        if not _call_kernel(self._scan_chunk, *arguments):
            return None
        change_count, gap_bits, checksum, base_checksum = _SCAN_RESULTS.unpack(results)
        planes = [plane[:change_count] for plane in planes]
        gap_plane_count = max(1, (gap_bits.bit_length() + 7) // 8)
        changes = Changes(planes[:gap_plane_count], planes[GAP_PLANE_COUNT:])
        return ChunkScan(changes, _split_digests(digests), checksum[::-1], base_checksum[::-1])

    def patch_chunk(
        self, base: memoryview, changes: Changes, output: memoryview, sign: int = 1
    ) -> bytes | None:
        """Write `base` plus `sign` times the changes to `output`, and return its XXH3-128.

        `output` may be `base`. Return None if a change is outside the chunk.
        """
        _count_leaves(base.nbytes, output.nbytes)
        gap_planes, (low_plane, high_plane) = changes
        planes = [*gap_planes, *[low_plane] * (GAP_PLANE_COUNT - len(gap_planes))]
        planes += (low_plane, high_plane)
        plane_lengths = [plane.nbytes for plane in planes]
        if plane_lengths != [change_count := low_plane.nbytes] * PLANE_COUNT or output.readonly:
            raise ValueError(f"cannot patch with {plane_lengths=} and {output.readonly=}")
        table, gap_mask = _pack_table(list(map(_get_address, planes))), 256 ** len(gap_planes) - 1
        checksum = bytearray(CHECKSUM_SIZE)
        arguments = base, output, base.nbytes, table, change_count, gap_mask, sign, checksum
        applied_count = _call_kernel(self._patch_chunk, *arguments)
        return bytes(checksum[::-1]) if applied_count == change_count else None


def _count_leaves(length: int, *other_lengths: int) -> int:
    """The kernels check no bounds, so this raises unless the lengths are equal and valid."""
    if not length or length % LEAF_SIZE or any(other != length for other in other_lengths):
        raise ValueError(f"{length=} must be a multiple of {LEAF_SIZE}, and equal {other_lengths=}")
    return length // LEAF_SIZE


def _call_kernel(kernel: Callable[..., int], *arguments: int | Buffer) -> int:
    return kernel(*[item if isinstance(item, int) else _get_address(item) for item in arguments])


def _get_address(buffer: Buffer) -> int:
    import numpy  # Processes that only read digests do not need it.

    return numpy.frombuffer(buffer, numpy.uint8).ctypes.data


def _pack_table(values: list[int]) -> bytes:
    return struct.pack(f"{len(values)}Q", *values)


def _split_digests(digests: bytearray) -> list[bytes]:
    return [digest for (digest,) in struct.iter_unpack(f"{DIGEST_SIZE}s", digests)]

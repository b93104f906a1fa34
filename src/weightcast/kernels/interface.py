"""Calls the compiled kernels. Each call processes whole chunks, and releases the GIL once.

They give the same bytes as the numpy code in codec/, which serves small models and the last chunk
of each file. See journal/sparse-path.md.
"""

import array
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from weightcast.config import KIB

LEAF_SIZE = 256 * KIB  # Of the Merkle tree in format/digest.py, and of the smallest chunk.
BFLOAT16_NAN = 0x7FC0
CAST_STEP_SIZE = 64  # The widest vector.
DIGEST_SIZE = 32
CHECKSUM_SIZE = 16
STEP_SIZE = 16 * KIB  # Every pass over a step and its base finds them in the L1 cache.
DIFFERENCE_BIAS = 128  # Makes the high byte zero for differences from -128 to 127.
MIN_WORDS_PER_CHANGE = 3  # Listing more changes costs more time than it saves on a fast link.
GAP_PLANE_COUNT = 3  # A chunk has fewer than 2**24 words.
PLANE_COUNT = GAP_PLANE_COUNT + 2
# The start of a chunk may have this share of the chunk's words as further changes.
_MAX_EXCESS_SHARE = 1 / 64
_SCAN_RESULTS = struct.Struct("<3q" + 3 * f"{CHECKSUM_SIZE}s")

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
    patched_checksum: bytes  # Of the base, after the changes were read back and applied to it.
    fingerprint: int  # Of the changes, as they were applied.


@dataclass(frozen=True)
class Kernels:
    """Thread-safe. Every chunk must consist of whole leaves."""

    _hash_leaves: Callable[..., int]
    _scan_chunks: Callable[..., int]
    _check_chunks: Callable[..., int]
    _patch_chunk: Callable[..., int]
    _round_to_bfloat16: Callable[..., int]

    def round_to_bfloat16(self, values: memoryview, output: memoryview) -> None:
        """`values` are float32, and their size is a multiple of CAST_STEP_SIZE."""
        if values.nbytes % CAST_STEP_SIZE or values.nbytes != 2 * output.nbytes or output.readonly:
            raise ValueError(f"cannot cast {values.nbytes=} into {output.nbytes=}")
        _call_kernel(self._round_to_bfloat16, values, output, output.nbytes)

    def hash_leaves(self, content: memoryview) -> list[bytes]:
        digests = bytearray(_count_leaves(content.nbytes) * DIGEST_SIZE)
        _call_kernel(self._hash_leaves, content, content.nbytes, digests)
        return _split_digests(digests)

    def scan_chunk(
        self,
        parts: Sequence[memoryview],
        base: memoryview,
        plane_buffer: memoryview,
        *,
        is_in_place: bool = False,
    ) -> ChunkScan | None:
        return self.scan_chunks([(parts, base, plane_buffer)], is_in_place=is_in_place)[0]

    def scan_chunks(
        self,
        chunks: Sequence[tuple[Sequence[memoryview], memoryview, memoryview]],
        *,
        is_in_place: bool,
    ) -> list[ChunkScan | None]:
        """Compare the concatenation of each chunk's parts with its base, and hash both.

        The changes are stored in its third buffer, which has the chunk's length, and applied to the
        base if `is_in_place`. If they are not sparse, the result is None and the base is unchanged.
        """
        scans = [_PendingScan(*chunk, is_in_place) for chunk in chunks]
        outcomes = _call_for_each(self._scan_chunks, [scan.arguments for scan in scans])
        return [
            scan.read_result() if is_sparse else None
            for scan, is_sparse in zip(scans, outcomes, strict=True)
        ]

    def prove_changes(self, pairs: Sequence[tuple[Changes, ChunkScan]]) -> bool:
        """Return whether all changes are those that turned their scan's base into its content.

        The fingerprint detects damage to the planes of a scan since they were applied.
        """
        calls = []
        for changes, scan in pairs:
            table, change_count, gap_mask = _describe_changes(changes)
            expected_table, expected_count, expected_mask = _describe_changes(scan.changes)
            if change_count != expected_count or (change_count and gap_mask != expected_mask):
                return False
            if scan.patched_checksum != scan.checksum:
                return False
            calls.append((table, expected_table, change_count, gap_mask, scan.fingerprint))
        return not any(_call_for_each(self._check_chunks, calls))

    def patch_chunk(
        self, base: memoryview, changes: Changes, output: memoryview, sign: int = 1
    ) -> bytes | None:
        """Write `base` plus `sign` times the changes to `output`, and return its XXH3-128.

        `output` may be `base`. Return None if a change is outside the chunk.
        """
        _count_leaves(base.nbytes, output.nbytes)
        if output.readonly:
            raise ValueError("cannot write to a read-only output")
        table, change_count, gap_mask = _describe_changes(changes)
        checksum = bytearray(CHECKSUM_SIZE)
        arguments = base, output, base.nbytes, table, change_count, gap_mask, sign, checksum
        applied_count = _call_kernel(self._patch_chunk, *arguments)
        return bytes(checksum[::-1]) if applied_count == change_count else None


class _PendingScan:
    """Owns the buffers of one call."""

    def __init__(
        self,
        parts: Sequence[memoryview],
        base: memoryview,
        plane_buffer: memoryview,
        is_in_place: bool,
    ) -> None:
        length = base.nbytes
        leaf_count = _count_leaves(length, sum(part.nbytes for part in parts), plane_buffer.nbytes)
        if is_in_place and base.readonly:
            raise ValueError("cannot patch a read-only base")
        self._plane_buffer, plane_address = plane_buffer, _get_address(plane_buffer)
        self._plane_offsets = [index * (length // PLANE_COUNT) for index in range(PLANE_COUNT)]
        self._digests = bytearray(leaf_count * DIGEST_SIZE)
        self._results = bytearray(_SCAN_RESULTS.size)
        part_table = _pack_table([x for part in parts for x in (_get_address(part), part.nbytes)])
        plane_table = _pack_table([plane_address + offset for offset in self._plane_offsets])
        inputs = part_table, base, length, is_in_place, int(_MAX_EXCESS_SHARE * length / 2)
        self.arguments = (*inputs, plane_table, self._digests, self._results)

    def read_result(self) -> ChunkScan:
        change_count, gap_bits, fingerprint, *checksums = _SCAN_RESULTS.unpack(self._results)
        planes = [self._plane_buffer[offset:][:change_count] for offset in self._plane_offsets]
        gap_plane_count = max(1, (gap_bits.bit_length() + 7) // 8)
        changes = Changes(planes[:gap_plane_count], planes[GAP_PLANE_COUNT:])
        checksum, base_checksum, patched_checksum = (item[::-1] for item in checksums)
        leaves = _split_digests(self._digests)
        return ChunkScan(changes, leaves, checksum, base_checksum, patched_checksum, fingerprint)


def _describe_changes(changes: Changes) -> tuple[bytes, int, int]:
    """Return the table of planes, the number of changes, and the mask of a gap's stored bits."""
    gap_planes, (low_plane, high_plane) = changes
    padding = [low_plane] * (GAP_PLANE_COUNT - len(gap_planes))
    planes = [*gap_planes, *padding, low_plane, high_plane]
    if (plane_lengths := [plane.nbytes for plane in planes]) != [low_plane.nbytes] * PLANE_COUNT:
        raise ValueError(f"expected {PLANE_COUNT} equal {plane_lengths=}")
    table = _pack_table(list(map(_get_address, planes)))
    return table, low_plane.nbytes, 256 ** len(gap_planes) - 1


def _count_leaves(length: int, *other_lengths: int) -> int:
    """The kernels check no bounds, so this raises unless the lengths are equal and valid."""
    if not length or length % LEAF_SIZE or any(other != length for other in other_lengths):
        raise ValueError(f"{length=} must be a multiple of {LEAF_SIZE}, and equal {other_lengths=}")
    return length // LEAF_SIZE


def _call_kernel(kernel: Callable[..., int], *arguments: int | Buffer) -> int:
    return kernel(*map(_convert_argument, arguments))


def _call_for_each(
    kernel: Callable[..., int], calls: Sequence[Sequence[int | Buffer]]
) -> list[int]:
    if not calls:
        return []
    table = array.array("q", [_convert_argument(item) for call in calls for item in call])
    kernel(table.buffer_info()[0], len(calls))
    return table[:: len(calls[0])].tolist()


def _convert_argument(argument: int | Buffer) -> int:
    return argument if isinstance(argument, int) else _get_address(argument)


def _get_address(buffer: Buffer) -> int:
    import numpy  # Processes that only read digests do not need it.

    return numpy.frombuffer(buffer, numpy.uint8).ctypes.data


def _pack_table(values: list[int]) -> bytes:
    return struct.pack(f"{len(values)}Q", *values)


def _split_digests(digests: bytearray) -> list[bytes]:
    return [digest for (digest,) in struct.iter_unpack(f"{DIGEST_SIZE}s", digests)]

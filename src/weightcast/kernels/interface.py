"""Calls the compiled kernels. Each call processes whole chunks, and releases the GIL once.

They give the same bytes as the numpy code in codec/, which serves small models and the last chunk
of each file. See journal/sparse-path.md.
"""

import array
import ctypes
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from weightcast.config import KIB

LEAF_SIZE = 256 * KIB  # Of the Merkle tree in format/digest.py, and of the smallest chunk.
BFLOAT16_NAN = 0x7FC0
CAST_STEP_SIZE = 64  # The widest vector.
JOIN_STEP_LENGTH = 32
DIGEST_SIZE = 32
CHECKSUM_SIZE = 16
STEP_SIZE = 16 * KIB  # Every pass over a step and its base finds them in the L1 cache.
SUMMED_ROW_SIZE = 16 * KIB  # Its multipliers stay in the L1 cache.
DIFFERENCE_BIAS = 128  # Makes the high byte zero for differences from -128 to 127.
MIN_WORDS_PER_CHANGE = 3  # Listing more changes costs more time than it saves on a fast link.
GAP_PLANE_COUNT = 3  # A chunk has fewer than 2**24 words.
PLANE_COUNT = GAP_PLANE_COUNT + 2
# The start of a chunk may have this share of the chunk's words as further changes.
_MAX_EXCESS_SHARE = 1 / 64
LINEAR_BLOCK_SIZE = 4 * KIB  # Of format/linear_checksum.py.
SCAN_SCRATCH_RATIO = 2
_MAX_COPIED_SHARE = 1 / 96  # Changes per byte. At six bytes each, they take a sixteenth of a chunk.
_RESULTS = struct.Struct(f"<{CHECKSUM_SIZE}s4Q")  # Then the lanes, the change count and gap bits.

_MAX_ROOT_NODE_COUNT = 256  # A leaf has so many nodes, and the same kernel merges them.
_EMPTY_ARRAY_TYPE = ctypes.c_char * 0

Buffer = bytes | bytearray | memoryview


class Changes(NamedTuple):
    """The byte planes of a sparse patch, lowest first. Each has one byte per changed word."""

    gap_planes: Sequence[memoryview]
    difference_planes: Sequence[memoryview]


class ChunkPatch(NamedTuple):
    """`base` plus the changes, each times its sign."""

    base: memoryview
    changes: Sequence[tuple[Changes, int]]
    output: memoryview  # It may be `base`.


class ChunkHashes(NamedTuple):
    checksum: bytes  # XXH3-128.
    leaf_digests: list[bytes]  # Empty without `hashes_leaves`.
    linear_lanes: Sequence[int]  # Zero without `linear_keys`.


class ChunkScan(NamedTuple):
    changes: Changes
    borrows: memoryview  # A byte for each change: 1 if its word has decreased, and otherwise 0.
    hashes: ChunkHashes  # Of the new content.
    is_in_scratch: bool = False  # The changes are too many to keep; the next scan overwrites them.


@dataclass(frozen=True)
class Kernels:
    """Thread-safe. Every chunk must consist of whole leaves."""

    _hash_leaves: Callable[..., int]
    _compute_root: Callable[..., int]
    _hash_and_sum_chunks: Callable[..., int]
    _scan_chunk: Callable[..., int]
    _sum_changes: Callable[..., int]
    _patch_chunks: Callable[..., int]
    _round_to_bfloat16: Callable[..., int]
    _sum_rows: Callable[..., int]
    _scatter_elements: Callable[..., int]
    _overwrite_if_dense: Callable[..., int]
    _join_two_planes: Callable[..., int]

    def overwrite_if_dense(
        self, parts: Sequence[memoryview], base: memoryview, sample_stride: int
    ) -> bool:
        """Copy the concatenation of `parts` to `base`, unless a sample is mostly unchanged.

        All have any length. Return False if nothing was copied.
        """
        length = sum(part.nbytes for part in parts)
        if length != base.nbytes or base.readonly or sample_stride <= 0:
            raise ValueError(f"cannot copy {length=} into {base.nbytes=} with {sample_stride=}")
        table = _pack_table([x for part in parts for x in (_get_address(part), part.nbytes)])
        return bool(_call_kernel(self._overwrite_if_dense, table, len(parts), base, sample_stride))

    def join_two_planes(self, low: memoryview, high: memoryview, output: memoryview) -> None:
        """Write 16-bit words, whose number is a multiple of JOIN_STEP_LENGTH."""
        count = low.nbytes
        sizes = high.nbytes, output.nbytes
        if count % JOIN_STEP_LENGTH or sizes != (count, 2 * count) or output.readonly:
            raise ValueError(f"cannot join {low.nbytes=} and {high.nbytes=} into {output.nbytes=}")
        _call_kernel(self._join_two_planes, low, high, output, count)

    def sum_rows(
        self,
        content: memoryview,
        multipliers: memoryview,
        sums: memoryview,
        indexes: memoryview,
        values: memoryview,
    ) -> None:
        """Write the checksums that patcher/checksum.py defines, and `values = content[indexes]`.

        `content` has any length. The indexes have 64 bits, and ascending ones are fastest.
        """
        row_count = -(-content.nbytes // SUMMED_ROW_SIZE)
        if (multipliers.nbytes, sums.nbytes) != (SUMMED_ROW_SIZE, 8 * row_count):
            raise ValueError(f"cannot sum {row_count=}: {multipliers.nbytes=} {sums.nbytes=}")
        _copy_elements(
            self._sum_rows, (content, content.nbytes, multipliers, sums), indexes, values
        )

    def scatter_elements(
        self, content: memoryview, indexes: memoryview, values: memoryview
    ) -> None:
        """Do `content[indexes] = values`."""
        _copy_elements(self._scatter_elements, (content, content.nbytes), indexes, values)

    def round_to_bfloat16(self, values: memoryview, output: memoryview) -> bool:
        """`values` are float32, and their size is a multiple of CAST_STEP_SIZE.

        Return whether a finite value has become infinite.
        """
        if values.nbytes % CAST_STEP_SIZE or values.nbytes != 2 * output.nbytes or output.readonly:
            raise ValueError(f"cannot cast {values.nbytes=} into {output.nbytes=}")
        return bool(_call_kernel(self._round_to_bfloat16, values, output, output.nbytes))

    def hash_leaves(self, content: memoryview) -> list[bytes]:
        digests = bytearray(_count_leaves(content.nbytes) * DIGEST_SIZE)
        _call_kernel(self._hash_leaves, content, content.nbytes, digests)
        return _split_digests(digests)

    def compute_root(self, nodes: Sequence[bytes], key: bytes) -> bytes | None:
        """Merge pairs with keyed BLAKE3. Return None unless the tree is full and fits a chunk."""
        count, content = len(nodes), bytearray().join([key, *nodes])
        is_supported = 1 < count <= _MAX_ROOT_NODE_COUNT and count.bit_count() == 1
        if not is_supported or len(content) != (1 + count) * DIGEST_SIZE:
            return None
        address = _get_address(content)
        self._compute_root(address + DIGEST_SIZE, count, address, address + DIGEST_SIZE)
        return bytes(content[DIGEST_SIZE : 2 * DIGEST_SIZE])

    def hash_and_sum_chunks(
        self, chunks: Sequence[tuple[memoryview, int]], linear_keys: bytes
    ) -> list[tuple[list[bytes], Sequence[int]]]:
        """Return the leaf digests and the linear lanes of each content, from one read of it.

        Each content comes with its offset for the linear checksum, a multiple of LEAF_SIZE.
        """
        calls, outputs, keys_address = [], [], _get_address(linear_keys)
        for content, offset in chunks:
            if offset < 0 or offset % LEAF_SIZE:
                raise ValueError(f"{offset=} must be a multiple of {LEAF_SIZE}")
            _check_linear_keys(linear_keys, offset + content.nbytes)
            digests = bytearray(_count_leaves(content.nbytes) * DIGEST_SIZE)
            outputs.append((digests, lanes := array.array("Q", [0, 0])))
            calls.append(
                (content, content.nbytes, digests, memoryview(lanes), keys_address, offset)
            )
        _call_for_each(self._hash_and_sum_chunks, calls)
        return [(_split_digests(digests), lanes.tolist()) for digests, lanes in outputs]

    def scan_chunk(
        self,
        parts: Sequence[memoryview],
        base: memoryview,
        scratch: memoryview,
        linear_keys: bytes,
        *,
        is_in_place: bool = False,
        hashes_leaves: bool = True,
    ) -> ChunkScan | None:
        """Compare the concatenation of `parts` with `base`, and hash it.

        `base` gets the changes if `is_in_place`. If they are not sparse, the result is None and the
        base is unchanged. `scratch` needs SCAN_SCRATCH_RATIO times its length.
        """
        import numpy

        length = base.nbytes
        _count_leaves(length, sum(part.nbytes for part in parts))
        if is_in_place and base.readonly:
            raise ValueError("cannot patch a read-only base")
        buffers = _HashBuffers(length, hashes_leaves, linear_keys)
        plane_length = SCAN_SCRATCH_RATIO * length // (PLANE_COUNT + 1)
        planes = numpy.ndarray((PLANE_COUNT + 1, plane_length), numpy.uint8, scratch)
        part_table = _pack_table([x for part in parts for x in (_get_address(part), part.nbytes)])
        start = _get_address(scratch)
        plane_table = _pack_table([*range(start, start + planes.size, plane_length)])
        inputs = part_table, base, length, is_in_place, int(_MAX_EXCESS_SHARE * length / 2)
        if not _call_kernel(self._scan_chunk, *inputs, plane_table, *buffers.arguments):
            return None
        *_, change_count, gap_bits = _RESULTS.unpack(buffers.results)
        planes, is_in_scratch = planes[:, :change_count], change_count > _MAX_COPIED_SHARE * length
        *views, borrows = (plane.data for plane in (planes if is_in_scratch else planes.copy()))
        gap_plane_count = max(1, (gap_bits.bit_length() + 7) // 8)
        changes = Changes(views[:gap_plane_count], views[GAP_PLANE_COUNT:])
        return ChunkScan(changes, borrows, buffers.read_hashes(), is_in_scratch)

    def sum_changes(
        self, chunks: Sequence[tuple[Changes, memoryview, int]], linear_keys: bytes
    ) -> list[Sequence[int] | None]:
        """Return the lanes that each chunk's changes add to its linear checksum.

        A chunk has changes, their borrows, and its length. Its item is None if they do not fit.
        """
        calls, results = [], [array.array("Q", [0, 0]) for _ in chunks]
        for (changes, borrows, length), result in zip(chunks, results, strict=True):
            _check_linear_keys(linear_keys, length)
            table, change_count, gap_mask = _describe_changes(changes)
            count = min(change_count, borrows.nbytes)
            calls.append((table, count, gap_mask, borrows, length, memoryview(result), linear_keys))
        outcomes = _call_for_each(self._sum_changes, calls)
        return [
            result if is_inside and changes.difference_planes[0].nbytes == borrows.nbytes else None
            for (changes, borrows, _), result, is_inside in zip(
                chunks, results, outcomes, strict=True
            )
        ]

    def patch_chunks(
        self, chunks: Sequence[ChunkPatch], *, hashes_leaves: bool = True, linear_keys: bytes = b""
    ) -> list[ChunkHashes | None]:
        """Write and hash each output in one pass. An item is None if a change is outside it."""
        calls, expected_counts = [], []
        buffers = [_HashBuffers(chunk.base.nbytes, hashes_leaves, linear_keys) for chunk in chunks]
        for (base, patches, output), item in zip(chunks, buffers, strict=True):
            _count_leaves(base.nbytes, output.nbytes)
            if output.readonly:
                raise ValueError("cannot write to a read-only output")
            rows = [(*_describe_changes(changes), sign) for changes, sign in patches]
            table = b"".join(planes + _pack_table([*fields, 0, 0]) for planes, *fields in rows)
            calls.append((base, output, base.nbytes, table, len(rows), *item.arguments))
            expected_counts.append(sum(row[1] for row in rows))
        counts = _call_for_each(self._patch_chunks, calls)
        return [
            item.read_hashes() if count == expected_count else None
            for item, count, expected_count in zip(buffers, counts, expected_counts, strict=True)
        ]


class _HashBuffers:
    """The last arguments of a kernel that hashes a chunk."""

    def __init__(self, length: int, hashes_leaves: bool, linear_keys: bytes) -> None:
        if linear_keys:
            _check_linear_keys(linear_keys, length)
        self.results = bytearray(_RESULTS.size)
        self._digests = bytearray(hashes_leaves * _count_leaves(length) * DIGEST_SIZE)
        self.arguments = self.results, self._digests or 0, linear_keys or 0

    def read_hashes(self) -> ChunkHashes:
        checksum, *lanes, _, _ = _RESULTS.unpack(self.results)
        return ChunkHashes(checksum[::-1], _split_digests(self._digests), lanes)


def _check_linear_keys(keys: bytes, length: int) -> None:
    if len(keys) < 2 * LINEAR_BLOCK_SIZE + 16 * -(-length // LINEAR_BLOCK_SIZE):
        raise ValueError(f"{len(keys)} bytes of keys are too few for {length=}")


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


def _copy_elements(
    kernel: Callable[..., int],
    arguments: Sequence[int | Buffer],
    indexes: memoryview,
    values: memoryview,
) -> None:
    if indexes.nbytes != 8 * (count := len(values)):
        raise ValueError(f"{indexes.nbytes=} do not match {count=} values")
    if (
        copied_count := _call_kernel(kernel, *arguments, indexes, count, values, values.itemsize)
    ) < count:
        raise IndexError(f"index={indexes[copied_count]} is outside the content")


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
    """ctypes takes a sixth of numpy's time, but refuses a read-only view."""
    if isinstance(buffer, bytes):
        return ctypes.c_size_t.from_buffer(ctypes.c_char_p(buffer)).value
    if isinstance(buffer, bytearray) or not buffer.readonly:
        return ctypes.addressof(_EMPTY_ARRAY_TYPE.from_buffer(buffer))
    import numpy  # Processes that only read digests do not need it.

    return numpy.frombuffer(buffer, numpy.uint8).ctypes.data


def _pack_table(values: list[int]) -> bytes:
    return struct.pack(f"{len(values)}q", *values)


def _split_digests(digests: bytearray) -> list[bytes]:
    return list(struct.unpack(f"{DIGEST_SIZE}s" * (len(digests) // DIGEST_SIZE), digests))

"""Sets of chunk indexes as integers: bit `index` is set when the chunk is a member."""

from collections.abc import Iterator

from weightcast.errors import ProtocolError
from weightcast.format.manifest import MAX_CHUNK_COUNT

PackedMask = tuple[int, bytes]  # The lowest index, and the mask shifted right by it.

# An operation on an integer takes time in proportion to its length, so per-chunk bookkeeping uses
# one mask for each segment of this many indexes.
SEGMENT_LENGTH = 2048


def split_mask(mask: int) -> list[tuple[int, int]]:
    """Return the index and the shifted mask of each nonempty segment, in ascending order."""
    if mask.bit_length() <= SEGMENT_LENGTH:
        return [(0, mask)] if mask else []
    segments = []
    while mask:
        segment_index = (mask.bit_length() - 1) // SEGMENT_LENGTH
        segment_mask = mask >> segment_index * SEGMENT_LENGTH
        segments.append((segment_index, segment_mask))
        high_mask = segment_mask << segment_index * SEGMENT_LENGTH
        mask = 0 if mask == high_mask else mask ^ high_mask
    return segments[::-1]


def get_lowest_index(mask: int) -> int:
    # The members are usually close together, and this test is faster than the general case.
    shift = mask.bit_length() - SEGMENT_LENGTH
    if shift > 0 and (high_mask := mask >> shift) << shift == mask:
        return shift + get_lowest_index(high_mask)
    return (mask & -mask).bit_length() - 1


def iterate_indexes(mask: int) -> Iterator[int]:
    first_index = max(get_lowest_index(mask), 0)
    bits = f"{mask >> first_index:b}"[::-1]
    position = -1
    while (position := bits.find("1", position + 1)) >= 0:
        yield first_index + position


def pack_mask(mask: int) -> PackedMask:
    first_index = max(get_lowest_index(mask), 0)
    mask >>= first_index
    return first_index, mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def unpack_mask(packed: PackedMask) -> int:
    first_index, bits = packed
    if first_index < 0 or first_index + 8 * (len(bits) - 1) >= MAX_CHUNK_COUNT:
        raise ProtocolError(f"a mask of {len(bits)} bytes at {first_index=} is out of range")
    return int.from_bytes(bits, "little") << first_index

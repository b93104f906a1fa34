"""Sets of chunk indexes as integers: bit `index` is set when the chunk is a member."""

from collections.abc import Iterator

from weightcast.errors import ProtocolError
from weightcast.format.manifest import MAX_CHUNK_COUNT

PackedMask = tuple[int, bytes]  # The lowest index, and the mask shifted right by it.


def get_lowest_index(mask: int) -> int:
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

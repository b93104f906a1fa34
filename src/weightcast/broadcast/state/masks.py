"""Sets of chunk indexes as integers: bit `index` is set when the chunk is a member."""

from collections.abc import Iterable, Iterator

from weightcast.errors import ProtocolError
from weightcast.format.manifest import MAX_CHUNK_COUNT

ALL_CHUNKS = -1


def create_stripe(chunk_count: int, first_index: int = 0, step: int = 1) -> int:
    """Return the mask of `range(first_index, chunk_count, step)`."""
    member_count = len(range(first_index, chunk_count, step))
    return ((1 << member_count * step) - 1) // ((1 << step) - 1) << first_index


def create_mask(indexes: Iterable[int]) -> int:
    packed = bytearray(MAX_CHUNK_COUNT // 8)
    for index in indexes:
        packed[index // 8] |= 1 << index % 8
    return int.from_bytes(packed, "little")


def iterate_indexes(mask: int) -> Iterator[int]:
    """Yield the members of a finite mask in ascending order, in linear time."""
    return (index for index, digit in enumerate(reversed(bin(mask))) if digit == "1")


def get_lowest_index(mask: int) -> int:
    return (mask & -mask).bit_length() - 1


def take_highest(mask: int, count: int) -> int:
    """Return the mask of the `count` highest members."""
    if count <= 0:
        return 0
    low_shift, high_shift = 0, mask.bit_length()
    while low_shift < high_shift:
        shift = (low_shift + high_shift) // 2
        if (mask >> shift).bit_count() > count:
            low_shift = shift + 1
        else:
            high_shift = shift
    return mask >> low_shift << low_shift


def pack_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def unpack_mask(packed: bytes) -> int:
    if 8 * len(packed) > MAX_CHUNK_COUNT:
        raise ProtocolError(f"a mask of {len(packed)} bytes exceeds {MAX_CHUNK_COUNT=}")
    return int.from_bytes(packed, "little")

"""A checksum that is linear in the bytes, so that a list of changes suffices to update it.

In each of two lanes, the checksum of bytes is the sum modulo 2**64 of

    byte[offset] * 256**(offset % 4) * word_key[offset % 4096 // 4] * block_key[offset // 4096]

Word keys are odd 32-bit integers, and block keys odd 64-bit ones, all from SplitMix64. So zeros
add nothing, the checksums of disjoint ranges add up, and any change within one aligned 32-bit word
alters both lanes. It detects faults, not forgeries: the keys are public. No stored format has it.
See journal/linear-proof.md.
"""

from dataclasses import dataclass
from typing import Any

import numpy
from numpy.typing import NDArray

from weightcast.format.digest import compute_root
from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.kernels.interface import LINEAR_BLOCK_SIZE, Kernels

LANE_COUNT = 2
BLOCK_SIZE = LINEAR_BLOCK_SIZE
_MASK = (1 << 64) - 1
_WORD_KEY_SEED = 1 << 62  # No block index reaches it.


@dataclass(frozen=True, slots=True)
class LinearChecksum:
    """The default is the checksum of zeros."""

    first_lane: int = 0
    second_lane: int = 0

    @classmethod
    def from_lanes(cls, first_lane: int, second_lane: int) -> "LinearChecksum":
        """The lanes may be any integers, such as the signed 64-bit sums of torch."""
        return cls(first_lane & _MASK, second_lane & _MASK)

    def __add__(self, other: "LinearChecksum") -> "LinearChecksum":
        return self.from_lanes(
            self.first_lane + other.first_lane, self.second_lane + other.second_lane
        )


def compute_block_keys(block_indexes: NDArray[Any]) -> NDArray[Any]:
    """Return one row of uint64 keys for each lane."""
    lanes = numpy.arange(1, LANE_COUNT + 1, dtype=numpy.uint64)[:, None]
    keys: NDArray[Any] = block_indexes.astype(numpy.uint64) * LANE_COUNT + lanes
    keys *= 0x9E3779B97F4A7C15
    keys = (keys ^ keys >> 30) * 0xBF58476D1CE4E5B9
    keys = (keys ^ keys >> 27) * 0x94D049BB133111EB
    return numpy.asarray(keys ^ keys >> 31 | 1)


# One row for each lane.
WORD_KEYS = compute_block_keys(numpy.arange(BLOCK_SIZE // 4) + _WORD_KEY_SEED) & 0xFFFFFFFF
# For offsets in one chunk, as kernels/linear_kernel.py reads them.
KERNEL_KEYS = (
    WORD_KEYS.astype("<u4").tobytes()
    + compute_block_keys(numpy.arange(MAX_CHUNK_SIZE // BLOCK_SIZE)).T.tobytes()
)


def hash_and_sum_chunk(
    kernels: Kernels, content: memoryview, offset: int = 0
) -> tuple[bytes, LinearChecksum]:
    """Return `hash_chunk` and the checksum at `offset`, from one read of whole leaves."""
    [(leaf_digests, lanes)] = kernels.hash_and_sum_chunks([(content, offset)], KERNEL_KEYS)
    return compute_root(leaf_digests), LinearChecksum(*lanes)


def compute_linear_checksum(content: bytes | memoryview, offset: int = 0) -> LinearChecksum:
    """Return the checksum of `content` at byte `offset`, with zeros elsewhere."""
    values = numpy.frombuffer(content, numpy.uint8)
    first_index, padding = divmod(offset, BLOCK_SIZE)
    if padding or len(values) % BLOCK_SIZE:
        values = numpy.pad(values, (padding, -(padding + len(values)) % BLOCK_SIZE))
    blocks = values.view("<u4").reshape(-1, BLOCK_SIZE // 4)
    block_sums = numpy.einsum("bw,lw->lb", blocks, WORD_KEYS)
    block_keys = compute_block_keys(first_index + numpy.arange(len(blocks)))
    return LinearChecksum(*(block_sums * block_keys).sum(axis=1).tolist())

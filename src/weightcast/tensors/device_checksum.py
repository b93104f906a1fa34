"""The block sums of format/linear_checksum.py, as one int8 matrix product on any device.

The checksum multiplies each byte of a block by a key of 56 bits. With the keys written as signed
8-bit digits, every product and sum is exact. See journal/device-learner.md.
"""

from typing import Any

import numpy

from weightcast.format.linear_checksum import BLOCK_SIZE, LANE_COUNT, WORD_KEYS
from weightcast.tensors.device_segments import copy_to_tensor
from weightcast.tensors.source import Segment

ALIGNMENT = 32 * BLOCK_SIZE  # CUDA's int8 product needs more than 16 rows.
_DIGIT_COUNT = 8
_HIGH_BITS = 0x8080808080808080


def copy_with_padding(segment: Segment, device: Any) -> Any:
    """Return a new uint8 tensor of `segment`, and then zeros up to a multiple of ALIGNMENT."""
    import torch

    size = max(1, -(-segment.length // ALIGNMENT)) * ALIGNMENT
    content = torch.empty(size, dtype=torch.uint8, device=device)
    content[segment.length :] = 0
    copy_to_tensor(segment, 0, content[: segment.length])
    return content


class BlockSummer:
    def __init__(self, device: Any) -> None:
        import torch

        byte_keys = (WORD_KEYS[:, :, None] << numpy.arange(0, 32, 8, dtype="u8")).reshape(
            LANE_COUNT, -1
        )
        # Flipping the high bit of a byte subtracts 128 from it, if the result is read as signed.
        digits = ((byte_keys + _HIGH_BITS) ^ _HIGH_BITS)[:, :, None].view(numpy.int8)
        columns = digits.transpose(0, 2, 1).reshape(-1, BLOCK_SIZE)
        self._digits = torch.tensor(columns, device=device).T
        self._digit_weights = torch.tensor(256 ** numpy.arange(_DIGIT_COUNT), device=device)
        self._offsets = torch.tensor((128 * byte_keys.sum(axis=1)).view("i8"), device=device)

    def compute_sums(self, content: Any) -> Any:
        """Return one row of int64 sums for each block. ALIGNMENT divides the size of `content`."""
        import torch

        signed_bytes = (content.view(torch.int64) ^ (_HIGH_BITS - (1 << 64))).view(torch.int8)
        products = torch._int_mm(signed_bytes.view(-1, BLOCK_SIZE), self._digits)
        terms = products.view(-1, LANE_COUNT, _DIGIT_COUNT) * self._digit_weights
        return terms.sum(2) + self._offsets

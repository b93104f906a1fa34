"""Keyed checksums of a tensor's bytes, equal on every device. See journal/engine-patcher.md.

A row's checksum is the sum of its 32-bit words times secret, nonzero 32-bit multipliers, modulo
2**64. A change of one word always changes it, and any other change with probability 1 - 2**-32.
The multipliers never leave the process, so nobody can choose changes that cancel.
"""

import functools
import secrets

import numpy
import torch

from weightcast.kernels.interface import SUMMED_ROW_SIZE
from weightcast.kernels.loader import get_kernels
from weightcast.patcher.bits import Bits, move_bits
from weightcast.patcher.placement import Indexes

_WORDS_PER_ROW = SUMMED_ROW_SIZE // 4
_ROWS_PER_PASS = 4096  # Bounds the products' memory.
NO_INDEXES = numpy.empty(0, numpy.int64)

_multipliers = numpy.frombuffer(bytearray(secrets.token_bytes(SUMMED_ROW_SIZE)), numpy.int32)
_multipliers[_multipliers == 0] = 1


@functools.cache
def get_multipliers(device: torch.device) -> torch.Tensor:
    return torch.from_numpy(_multipliers).to(device, torch.int64)


def compute_checksums(bits: Bits) -> Bits:
    """Return one for each row of the flat `bits`, on their device. Zeros pad the last row."""
    return gather_and_sum(bits, NO_INDEXES)[0]


def gather_and_sum(bits: Bits, indexes: Indexes) -> tuple[Bits, Bits]:
    """Return the checksums, and `bits[indexes]`."""
    if isinstance(bits, numpy.ndarray) and (kernels := get_kernels()):
        indexes = numpy.ascontiguousarray(indexes, numpy.int64)
        sums = numpy.empty(-(-bits.nbytes // SUMMED_ROW_SIZE), numpy.int64)
        values = numpy.empty(len(indexes), bits.dtype)
        kernels.sum_rows(bits.data, _multipliers.data, sums.data, indexes.data, values.data)
        return sums, values
    content = torch.as_tensor(bits).view(torch.uint8)
    parts = list(map(_sum_rows, torch.split(content, _ROWS_PER_PASS * SUMMED_ROW_SIZE)))
    checksums = torch.cat(parts) if len(parts) > 1 else parts[0]
    return move_bits(checksums, content.device), bits[indexes] if len(indexes) else bits[:0]


def _sum_rows(content: torch.Tensor) -> torch.Tensor:
    if len(content) % SUMMED_ROW_SIZE or content.storage_offset() % 4 or content.data_ptr() % 4:
        content = torch.cat([content, content.new_zeros(-len(content) % SUMMED_ROW_SIZE)])
    rows = content.view(torch.int32).view(-1, _WORDS_PER_ROW)
    return (rows * get_multipliers(rows.device)).sum(dim=1)

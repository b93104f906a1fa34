"""The checksums of many blocks of GPU memory in one launch, which reads each byte once."""

from collections.abc import Sequence

import numpy
import torch
import triton
import triton.language as tl

from weightcast.kernels.interface import SUMMED_ROW_SIZE
from weightcast.patcher.checksum import get_multipliers


@triton.jit  # type: ignore[untyped-decorator]
def _sum_rows(rows, multipliers, sums, word_count: tl.constexpr):  # type: ignore[no-untyped-def]
    """Each item of `rows` is an address and a number of words."""
    row, indexes = tl.program_id(0).to(tl.int64), tl.arange(0, word_count)
    words = tl.load(rows + 2 * row).to(tl.pointer_type(tl.int32))
    content = tl.load(words + indexes, mask=indexes < tl.load(rows + 2 * row + 1), other=0)
    tl.store(sums + row, tl.sum(content.to(tl.int64) * tl.load(multipliers + indexes).to(tl.int64)))


class RowTable:
    """`blocks` are flat tensors on one device. Their addresses and sizes are multiples of 4."""

    def __init__(self, blocks: Sequence[torch.Tensor]) -> None:
        self._blocks, device, rows = blocks, blocks[0].device, []  # The table holds no reference.
        for block in blocks:
            offsets = numpy.arange(0, block.nbytes, SUMMED_ROW_SIZE)
            sizes = numpy.minimum(block.nbytes - offsets, SUMMED_ROW_SIZE)
            rows.append(numpy.stack([block.data_ptr() + offsets, sizes // 4], axis=1))
        self._rows = torch.from_numpy(numpy.concatenate(rows)).to(device)
        self._multipliers = get_multipliers(device).int()

    def compute_checksums(self) -> torch.Tensor:
        """Return those of all blocks, in order."""
        sums = self._rows.new_zeros(len(self._rows))
        with torch.cuda.device(sums.get_device()):
            _sum_rows[(len(sums),)](self._rows, self._multipliers, sums, SUMMED_ROW_SIZE // 4)
        return sums

"""Computes the checksums of all of an engine's memory on one GPU, and waits for it once."""

import functools
import logging
from collections.abc import Callable, Mapping

import torch

from weightcast.errors import ChecksumMismatchError
from weightcast.kernels.interface import SUMMED_ROW_SIZE
from weightcast.patcher.bits import Bits
from weightcast.patcher.checksum import compute_checksums
from weightcast.patcher.destination import Destination

logger = logging.getLogger(__name__)


@functools.cache
def has_triton_kernel(device: torch.device) -> bool:
    """Triton is optional, and needs a C compiler at run time."""
    if device.type != "cuda":
        return False
    try:
        from weightcast.patcher.triton_checksum import RowTable

        words = (torch.arange(SUMMED_ROW_SIZE, device=device) * 0x9E3779B1).int()[1:]
        if RowTable([words]).compute_checksums().tolist() != compute_checksums(words).tolist():
            raise ChecksumMismatchError("its checksums differ from those of torch")
    except Exception as error:
        logger.warning("updates pause longer without the Triton kernel: error=%r", error)
        return False
    return True


class DeviceReader:
    """`destinations` are by block index. `indexes` is the order of the result."""

    def __init__(self, device: torch.device, destinations: Mapping[int, Destination]) -> None:
        blocks = {
            index: torch.as_tensor(destination.read_bits())
            for index, destination in destinations.items()
            if destination.has_whole_words and has_triton_kernel(device)
        }
        other_indexes = [index for index in destinations if index not in blocks]
        self.indexes = [*blocks, *other_indexes]
        self._readers: list[Callable[[], Bits]] = [
            destinations[index].compute_checksums for index in other_indexes
        ]
        if blocks:
            from weightcast.patcher.triton_checksum import RowTable

            self._readers.insert(0, RowTable(list(blocks.values())).compute_checksums)

    def compute_checksums(self) -> Bits:
        return torch.cat([torch.as_tensor(read()) for read in self._readers]).cpu().numpy()

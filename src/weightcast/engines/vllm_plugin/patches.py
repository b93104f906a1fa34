"""Updates and verifies a region of a parameter. Only changed values are sent to its device."""

import functools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import torch

BLOCK_ELEMENT_COUNT = 1 << 21
MAX_PATCH_DENSITY = 1 / 8  # A denser block is copied whole, which bounds the patches' memory.
_INTEGER_DTYPES = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


def _split_blocks(tensor: torch.Tensor) -> Iterator[torch.Tensor]:
    if tensor.numel() <= BLOCK_ELEMENT_COUNT:
        yield tensor
    elif row_count := BLOCK_ELEMENT_COUNT // tensor[0].numel():
        yield from torch.split(tensor, row_count)
    else:
        for row in tensor:
            yield from _split_blocks(row)


def _view_bits(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.view(_INTEGER_DTYPES[tensor.element_size()])


def _flatten_bits(block: torch.Tensor, dtype: torch.dtype) -> torch.Tensor:
    return _view_bits(block.to(dtype)).contiguous().as_strided((block.numel(),), (1,))


@functools.cache
def _get_multipliers(device: torch.device) -> torch.Tensor:
    content = bytearray(np.random.default_rng(0).bytes(2 * 8 * BLOCK_ELEMENT_COUNT))
    return (torch.frombuffer(content, dtype=torch.int64) | 1).to(device)


def _compute_checksum(bits: torch.Tensor) -> torch.Tensor:
    """Return the sum of the 32-bit words times random odd numbers, modulo 2**64.

    A change of one word always changes it. Any other change is missed with probability 2**-32.
    """
    content = bits.view(torch.uint8)
    if len(content) % 4 or content.storage_offset() % 4:
        content = torch.cat([content, content.new_zeros(-len(content) % 4)])
    words = content.view(torch.int32)
    multipliers = _get_multipliers(words.device)[: len(words)]
    if words.is_cpu:  # One pass, where torch takes three.
        return torch.tensor(np.einsum("i,i", words.numpy(), multipliers.numpy()))
    return (words * multipliers).sum()


def compute_checksums(tensor: torch.Tensor) -> list[int]:
    """Return one for each block, computed on the device of `tensor`."""
    blocks = (_flatten_bits(block, tensor.dtype) for block in _split_blocks(tensor))
    return torch.stack(list(map(_compute_checksum, blocks))).tolist()


class _BlockPatch(NamedTuple):
    indexes: torch.Tensor
    bits: torch.Tensor


class RegionUpdate:
    """Creating it does all the work on the host, and reads only `source` and `base`."""

    def __init__(self, source: torch.Tensor, base: torch.Tensor | None, dtype: torch.dtype) -> None:
        self._source_blocks = list(_split_blocks(source))
        self._has_base = base is not None
        self._checksums: list[int] = []
        self._patches: dict[int, _BlockPatch] = {}  # By block index.
        self._dense_indexes: list[int] = []
        base_blocks = [] if base is None else list(_split_blocks(base))
        for block_index, block in enumerate(self._source_blocks):
            bits = _flatten_bits(block, dtype)
            self._checksums.append(int(_compute_checksum(bits)))
            if not base_blocks:
                continue
            is_changed = bits.numpy() != _flatten_bits(base_blocks[block_index], dtype).numpy()
            if (changed_count := np.count_nonzero(is_changed)) > MAX_PATCH_DENSITY * len(bits):
                self._dense_indexes.append(block_index)
            elif changed_count:
                indexes = torch.from_numpy(np.flatnonzero(is_changed))
                self._patches[block_index] = _BlockPatch(indexes.int(), bits[indexes])

    def write_values(self, destination: torch.Tensor) -> int:
        """Return the bytes sent. Without a base, each block that differs is copied."""
        blocks, written_bytes = list(_split_blocks(destination)), 0
        for index in self._dense_indexes if self._has_base else self.find_differences(destination):
            written_bytes += blocks[index].copy_(self._source_blocks[index]).nbytes
        for index, patch in self._patches.items():
            indexes, bits = (part.to(destination.device) for part in patch)
            _view_bits(blocks[index]).put_(indexes.long(), bits)
            written_bytes += indexes.nbytes + bits.nbytes
        return written_bytes

    def find_differences(self, destination: torch.Tensor) -> list[int]:
        """Return the indexes of the blocks of `destination` that differ from the source's."""
        checksums = enumerate(compute_checksums(destination))
        return [index for index, checksum in checksums if checksum != self._checksums[index]]

"""Updates and verifies a region of a parameter. Only changed values are sent to its device."""

import functools
import secrets
from collections.abc import Iterator

import numpy as np
import torch

BLOCK_ELEMENT_COUNT = 1 << 21
MAX_PATCH_DENSITY = 1 / 8  # An index has 8 bytes, so a denser block is copied whole.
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
    if device.type != "cpu":
        return _get_multipliers(torch.device("cpu")).to(device)
    content = bytearray(secrets.token_bytes(2 * 8 * BLOCK_ELEMENT_COUNT))
    return torch.frombuffer(content, dtype=torch.int64) | 1


def compute_checksums(tensor: torch.Tensor, dtype: torch.dtype) -> list[int]:
    """Return, per block, the sum of its 32-bit words times random odd numbers, modulo 2**64.

    A change of one word always changes it. Any other change is missed with probability 2**-32.
    """
    checksums = []
    for block in _split_blocks(tensor):
        content = _flatten_bits(block, dtype).view(torch.uint8)
        if len(content) % 4 or content.storage_offset() % 4:
            content = torch.cat([content, content.new_zeros(-len(content) % 4)])
        words = content.view(torch.int32).to(torch.int64)
        checksums.append(words.mul_(_get_multipliers(words.device)[: len(words)]).sum())
    return torch.stack(checksums).tolist()


def has_equal_values(destination: torch.Tensor, source: torch.Tensor) -> bool:
    """Compare bits after a cast of `source`. Each checksum is computed on its tensor's device."""
    dtype = destination.dtype
    return compute_checksums(destination, dtype) == compute_checksums(source, dtype)


def apply_patch(destination: torch.Tensor, source: torch.Tensor, base: torch.Tensor) -> int:
    """Write the values in which `source` differs from `base`, and return the bytes sent."""
    written_bytes = 0
    blocks = zip(*map(_split_blocks, (destination, source, base)), strict=True)
    for block, source_block, base_block in blocks:
        bits = _flatten_bits(source_block, block.dtype).numpy()
        is_changed = bits != _flatten_bits(base_block, block.dtype).numpy()
        if (changed_count := np.count_nonzero(is_changed)) > MAX_PATCH_DENSITY * len(bits):
            block.copy_(source_block)
            written_bytes += block.nbytes
        elif changed_count:
            indexes = np.flatnonzero(is_changed)
            patch = [torch.from_numpy(a).to(block.device) for a in (indexes, bits[indexes])]
            _view_bits(block).put_(patch[0], patch[1])
            written_bytes += sum(part.nbytes for part in patch)
    return written_bytes

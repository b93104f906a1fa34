"""Tensors as integers, which every operation supports and none rounds.

Host memory is a numpy array. Each torch operation releases the GIL, and a large one starts a team
of threads. See journal/engine-patcher.md.
"""

from typing import Any

import numpy
import torch
from numpy.typing import NDArray

Bits = NDArray[Any] | torch.Tensor

_INTEGER_DTYPES = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


def view_bits(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.data.view(_INTEGER_DTYPES[tensor.element_size()])


def convert_to_bits(tensor: torch.Tensor) -> Bits:
    """Return a view."""
    return view_bits(tensor).numpy() if tensor.is_cpu else view_bits(tensor)


def flatten_bits(bits: Bits) -> Bits:
    """Return the elements in row-major order, as a view if possible."""
    if isinstance(bits, torch.Tensor):
        return bits.contiguous().as_strided((bits.numel(),), (1,))
    array: NDArray[Any] = bits
    if not bits.flags.c_contiguous and bits.strides[-1] == bits.itemsize:
        # A layout for matrix instructions keeps 2 or 4 neighbors together. They move as one.
        run_size = bits.shape[-1] * bits.itemsize
        array = bits.view(f"u{run_size}") if run_size in _INTEGER_DTYPES else bits
    return numpy.ascontiguousarray(array).reshape(-1).view(bits.dtype)


def move_bits(bits: Bits, device: torch.device) -> Bits:
    if device.type != "cpu":
        return torch.as_tensor(bits, device=device)
    return bits.cpu().numpy() if isinstance(bits, torch.Tensor) else bits

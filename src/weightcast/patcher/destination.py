"""Reads and writes one block of an engine's memory."""

from typing import Any, NamedTuple

import numpy
import torch

from weightcast.kernels.loader import get_kernels
from weightcast.patcher.bits import Bits, convert_to_bits, flatten_bits, move_bits, view_bits
from weightcast.patcher.checksum import compute_checksums
from weightcast.patcher.placement import (
    Indexes,
    convert_offsets,
    get_region,
    list_row_major_strides,
)

_SAMPLE_COUNT = 512


class Patch(NamedTuple):
    offsets: Bits | None  # In elements, from the destination's first. None: all, row-major.
    bits: Bits

    @property
    def size_bytes(self) -> int:
        return self.bits.nbytes + (0 if self.offsets is None else 4 * len(self.offsets))

    def move_to(self, device: torch.device) -> "Patch":
        offsets = None if self.offsets is None else move_bits(self.offsets, device)
        return Patch(offsets, move_bits(self.bits, device))


class Destination:
    """Holds the views that each update needs."""

    def __init__(self, tensor: torch.Tensor) -> None:
        self.device, self.dtype, self.shape = tensor.device, tensor.dtype, tensor.shape
        self.size_bytes, self.is_cpu = tensor.nbytes, tensor.is_cpu
        self.bits = convert_to_bits(tensor)
        self._region = get_region(tensor)
        self._is_contiguous = tensor.is_contiguous()
        self.has_whole_words = self._is_contiguous and not (tensor.data_ptr() | tensor.nbytes) % 4
        self._span = convert_to_bits(view_bits(tensor).as_strided((self._region.extent,), (1,)))

    def read_bits(self) -> Bits:
        return self._span if self._is_contiguous else flatten_bits(self.bits)

    def compute_checksums(self) -> Bits:
        return compute_checksums(self.read_bits())

    def find_differences(self, bits: Bits, max_density: float) -> Indexes | None:
        """Return the indexes at which the flat `bits` differ; None if a sample is too dense."""
        held_bits, stride = self.read_bits(), len(bits) // _SAMPLE_COUNT | 1
        sample: Any = move_bits(bits[::stride], self.device) != held_bits[::stride]
        if sample.sum() > max_density * len(sample):
            return None
        is_different = move_bits(bits, self.device) != held_bits
        if isinstance(is_different, torch.Tensor):
            return is_different.nonzero().view(-1).cpu().numpy()
        return numpy.flatnonzero(is_different)

    def create_patch(self, indexes: Indexes, bits: Bits) -> Patch:
        """`indexes` are row-major."""
        shape, strides, _ = self._region
        offsets: Indexes | None = indexes
        if not self._is_contiguous:
            offsets = convert_offsets(indexes, shape, list_row_major_strides(shape), strides)
        dtype = numpy.int64 if self.is_cpu or len(self._span) >= 1 << 31 else numpy.int32
        return Patch(numpy.ascontiguousarray(offsets, dtype), bits)

    def write_patch(self, patch: Patch) -> None:
        offsets, bits = patch.move_to(self.device)
        span = self._span
        if offsets is None:
            self.copy_bits(bits)
        elif isinstance(span, torch.Tensor):
            span.scatter_(0, torch.as_tensor(offsets).long(), torch.as_tensor(bits))
        elif kernels := get_kernels():
            kernels.scatter_elements(
                span.data, numpy.asarray(offsets).data, numpy.asarray(bits).data
            )
        else:
            span[offsets] = bits

    def copy_bits(self, bits: Bits) -> None:
        """`bits` are flat."""
        if isinstance(self.bits, torch.Tensor):
            self.bits.copy_(torch.as_tensor(bits).view(self.shape))
        else:
            numpy.copyto(self.bits, bits.reshape(self.shape))

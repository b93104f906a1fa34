"""Where a checkpoint's values belong in an engine's memory."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy
import torch
from numpy.typing import NDArray

Tensors = Mapping[str, torch.Tensor]
Indexes = NDArray[numpy.int64]
ChangeFinder = Callable[[str, int, int], Indexes | None]
"""`find_changes(tensor_name, start_byte, end_byte)` returns where that range may have changed.

Each item of the new array is the even offset in the tensor of a pair of bytes. None: any byte may
have changed.
"""


class Region(NamedTuple):
    """A strided part of a contiguous tensor, in elements."""

    shape: tuple[int, ...]
    strides: tuple[int, ...]
    offset: int

    @property
    def extent(self) -> int:
        """The number of elements from its first to its last, gaps included."""
        if not math.prod(self.shape):
            return 0
        return 1 + sum((n - 1) * stride for n, stride in zip(self.shape, self.strides, strict=True))

    def select_view(self, tensor: torch.Tensor) -> torch.Tensor:
        return tensor.detach().as_strided(self.shape, self.strides, self.offset)


def get_region(tensor: torch.Tensor) -> Region:
    return Region(tuple(tensor.shape), tensor.stride(), int(tensor.storage_offset()))


def list_row_major_strides(shape: Sequence[int]) -> list[int]:
    return [math.prod(shape[index + 1 :]) for index in range(len(shape))]


def convert_offsets(
    offsets: Indexes, shape: Sequence[int], strides: Sequence[int], new_strides: Sequence[int]
) -> Indexes | None:
    """Return the offsets under `new_strides` of those `offsets` that are elements of the region.

    `offsets` are within its extent. The result is None if an offset can name several elements.
    """
    if tuple(strides) == tuple(new_strides) == tuple(list_row_major_strides(shape)):
        return offsets
    dimensions = sorted(
        item for item in zip(strides, shape, new_strides, strict=True) if item[1] > 1
    )
    extent = 1
    for stride, size, _ in dimensions:
        if stride < extent:
            return None
        extent += (size - 1) * stride
    new_offsets, is_inside = numpy.zeros_like(offsets), numpy.ones(len(offsets), numpy.bool_)
    for stride, size, new_stride in reversed(dimensions):
        coordinates = offsets // stride
        offsets = offsets - coordinates * stride
        is_inside &= coordinates < size
        coordinates *= new_stride
        new_offsets += coordinates
    is_inside &= offsets == 0
    return new_offsets.compress(is_inside)


class Placement(ABC):
    """A part of an engine's memory, and its values as a function of a checkpoint's tensors.

    The methods run on several threads at once, and never read `destination`. `locate_changes`
    follows `compute_values`.
    """

    name: str  # Of the parameter.
    destination: torch.Tensor  # A view of live memory, on any device. Contiguous is fastest.

    @abstractmethod
    def compute_values(self, tensors: Tensors) -> torch.Tensor:
        """Return what `destination` must hold, on the host or on its device.

        Another dtype is cast by value. The result must be the same in every call.
        """

    def locate_changes(self, find_changes: ChangeFinder) -> Indexes | None:
        """Return the row-major indexes in `destination` that may have changed.

        Any order, duplicates and unchanged elements are allowed. An omission causes a repair.
        With None, the patcher compares the values with `destination`, which takes longer.
        """
        return None

    def split_blocks(self, max_bytes: int) -> Iterator["Placement"]:
        """Yield parts that together cover `destination`, within `max_bytes` each if possible."""
        yield self


class RegionPlacement(Placement):
    """A strided copy from one tensor: a slice, a transposition, a broadcast or a cast.

    `source` has the shape of `destination`. It counts elements of `source_dtype`, as which the
    tensor's bytes are then reinterpreted, or else of the tensor's own dtype.
    """

    def __init__(
        self,
        name: str,
        destination: torch.Tensor,
        tensor_name: str,
        source: Region,
        source_dtype: torch.dtype | None = None,
    ) -> None:
        assert source.shape == destination.shape, f"{name=} has {destination.shape=} and {source=}"
        self.name = name
        self.tensor_name = tensor_name
        self.source_dtype = source_dtype
        self.source, region = _simplify_regions(source, get_region(destination))
        self.destination = region.select_view(destination)
        self._row_major_strides = list_row_major_strides(region.shape)
        self._element_size = 0  # Of the source in the last call of `compute_values`.

    def compute_values(self, tensors: Tensors) -> torch.Tensor:
        tensor = tensors[self.tensor_name]
        if self.source_dtype not in (None, tensor.dtype):
            tensor = tensor.view(-1).view(self.source_dtype)
        self._element_size = tensor.element_size()
        offset = int(tensor.storage_offset()) + self.source.offset
        return tensor.as_strided(self.source.shape, self.source.strides, offset)

    def locate_changes(self, find_changes: ChangeFinder) -> Indexes | None:
        (shape, strides, start), extent, size = self.source, self.source.extent, self._element_size
        offsets = find_changes(self.tensor_name, start * size, (start + extent) * size)
        if offsets is None:
            return None
        offsets >>= size.bit_length() - 1
        offsets -= start
        if size == 1:
            offsets = numpy.stack([offsets, offsets + 1], axis=1).ravel()
            offsets = offsets.compress((offsets >= 0) & (offsets < extent))
        return convert_offsets(offsets, shape, strides, self._row_major_strides)

    def split_blocks(self, max_bytes: int) -> Iterator[Placement]:
        if self.destination.nbytes <= max_bytes:
            yield self
            return
        _, strides, offset = self.source
        row_count = max(1, max_bytes // self.destination[0].nbytes)
        for index, part in enumerate(torch.split(self.destination, row_count)):
            source = Region(tuple(part.shape), strides, offset + index * row_count * strides[0])
            block = RegionPlacement(self.name, part, self.tensor_name, source, self.source_dtype)
            yield from block.split_blocks(max_bytes)


def _simplify_regions(source: Region, destination: Region) -> tuple[Region, Region]:
    """Return the same copy with the fewest dimensions, in the order of the destination's memory."""
    merged: list[tuple[int, int, int]] = []
    dimensions = zip(destination.strides, source.strides, source.shape, strict=True)
    for stride, source_stride, size in sorted(dimensions, reverse=True):
        if size == 1:
            continue
        if merged and merged[-1][:2] == (stride * size, source_stride * size):
            size *= merged.pop()[2]
        merged.append((stride, source_stride, size))
    strides, source_strides, shape = zip(*merged or [(1, 1, 1)], strict=True)
    return Region(shape, source_strides, source.offset), Region(shape, strides, destination.offset)

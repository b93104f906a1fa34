"""Learns the permutation that a kernel's repacking applies, by passing element numbers through it.

A tiling, a transposition and a padding are all strided copies with enough dimensions. The patcher
then locates each change by arithmetic, and needs neither the repacking function nor its device.
"""

import itertools
import logging
import math
from dataclasses import replace

import numpy
import torch

from weightcast.engines.rank.program import Buffer, Operation, Program, View
from weightcast.patcher.bits import view_bits
from weightcast.patcher.placement import Indexes, Region, get_region

logger = logging.getLogger(__name__)

_MAX_ELEMENT_COUNT = 1 << 31  # The host needs about 10 bytes for each while it learns.
_CHUNK_ELEMENT_COUNT = 1 << 22
# Wider integers are packed fields, which kernels move separately, or indexes into memory.
_UNLEARNABLE_DTYPES = (torch.int32, torch.int64)
# Random probes cannot rule out that any other operation of torch replaces a rare value.
_MOVING_NAMES = {"_to_copy", "cat", "clone", "constant_pad_nd", "contiguous", "copy_", "fill_"}
_MOVING_NAMES |= {"flatten", "gather", "index", "index_copy_", "index_put_", "index_select", "pad"}
_MOVING_NAMES |= {"reshape", "roll", "stack", "to", "zero_"}
_SPECIAL_VALUES = (0.0, -0.0, math.inf, -math.inf, math.nan)  # An extension may replace these.

# For each source: the size and destination stride of each factor of each axis, and the offset.
_Layout = list[tuple[list[list[tuple[int, int]]], int]]


class LayoutLearner:
    """Layers that have the same shapes and operations share the work of learning."""

    def __init__(self, is_enabled: bool) -> None:
        self._is_enabled = is_enabled
        self._layouts: dict[object, _Layout | None] = {}

    def learn_copies(
        self, buffer: Buffer, content: torch.Tensor, program: Program
    ) -> list[tuple[View, View]]:
        """Return each source and destination, or nothing unless `program` only moves elements."""
        if not (self._is_enabled and _is_learnable(buffer, program)):
            return []
        key = (
            buffer.byte_count,
            tuple((view.dtype, view.region.shape) for view in program.sources),
            tuple(operation.function for operation in program.operations),
        )
        try:
            if key not in self._layouts:
                self._layouts[key] = layout = _learn_layout(buffer, program)
                fill_values: tuple[float, ...] = _SPECIAL_VALUES
            else:
                layout, fill_values = self._layouts[key], ()
            if layout and all(
                _is_reproduced(buffer, content, program, layout, fill_value)
                for fill_value in (None, *fill_values)
            ):
                return _list_copies(buffer, program.sources, layout)
        except Exception as error:  # A kernel may reject values that no checkpoint has.
            logger.info("cannot learn the layout of %s: %r", min(program.tensor_names), error)
        self._layouts[key] = None
        return []


def _may_only_move(operation: Operation) -> bool:
    """An extension's function is opaque, so only the probes can tell."""
    if getattr(operation.function, "namespace", "") != "aten":
        return True
    views = filter(None, (*operation.inputs, *operation.outputs, *operation.results))
    name = str(operation.function).split(".")[1]
    return name in _MOVING_NAMES and len({view.dtype for view in views}) == 1


def _is_learnable(buffer: Buffer, program: Program) -> bool:
    dtypes = {view.dtype for view in program.sources}
    if len(dtypes) != 1 or not all(view.is_published for view in program.sources):
        return False
    (dtype,), element_count = dtypes, sum(view.element_count for view in program.sources)
    # The probes must contain every value, or a replacement of one could pass for a move.
    return (
        all(map(_may_only_move, program.operations))
        and dtype not in _UNLEARNABLE_DTYPES
        and 256 ** min(dtype.itemsize, 2) <= element_count
        and element_count * dtype.itemsize
        <= buffer.byte_count
        < _MAX_ELEMENT_COUNT * dtype.itemsize
    )


def _run_probe(buffer: Buffer, program: Program, probes: list[torch.Tensor]) -> torch.Tensor:
    """Return the bytes of `buffer` if each source had the bits of its probe."""
    substitutes = {
        view: probe.view(view.dtype).view(view.region.shape)
        for view, probe in zip(program.sources, probes, strict=True)
    }
    return program.compute_buffer(buffer, {}, substitutes)


def _learn_layout(buffer: Buffer, program: Program) -> _Layout | None:
    item_size = program.sources[0].dtype.itemsize
    digit_dtype = numpy.dtype(f"u{item_size}")
    # The numbers begin at 1, because padding is zero.
    starts = numpy.cumsum([1, *(view.element_count for view in program.sources)]).tolist()
    numbers = numpy.zeros(buffer.byte_count // item_size, numpy.uint32)
    for shift in range(0, starts[-1].bit_length(), 8 * item_size):
        probes = [
            torch.from_numpy(
                (numpy.arange(*bounds, dtype=numpy.uint32) >> shift).astype(digit_dtype)
            )
            for bounds in itertools.pairwise(starts)
        ]
        digits = _run_probe(buffer, program, probes).cpu().numpy().view(digit_dtype)
        numbers |= digits.astype(numpy.uint32) << shift
    positions = numpy.full(starts[-1], -1, numpy.int32)
    for start in range(0, len(numbers), _CHUNK_ELEMENT_COUNT):
        if (chunk := numbers[start : start + _CHUNK_ELEMENT_COUNT]).max() >= len(positions):
            return None
        positions[chunk] = numpy.arange(start, start + len(chunk), dtype=numpy.int32)
    layout: _Layout = []
    for view, start in zip(program.sources, starts, strict=False):
        table = positions[start : start + view.element_count].reshape(view.region.shape)
        axes = [
            _factor_axis(table[(0,) * axis + (slice(None),) + (0,) * (table.ndim - axis - 1)])
            for axis in range(table.ndim)
        ]
        if table.min() < 0 or tuple(math.prod(n for n, _ in a) for a in axes) != table.shape:
            return None
        layout.append((axes, int(table.flat[0])))
    return layout


def _factor_axis(positions: Indexes) -> list[tuple[int, int]]:
    """Guess the size and stride of each digit of the index, the least significant first."""
    factors = []
    while len(positions) > 1 and (stride := int(positions[1] - positions[0])) > 0:
        is_irregular = numpy.diff(positions) != stride
        size = int(is_irregular.argmax()) + 1 if is_irregular.any() else len(positions)
        factors.append((size, stride))
        positions = positions[::size]
    return factors


def _list_copies(buffer: Buffer, sources: list[View], layout: _Layout) -> list[tuple[View, View]]:
    copies = []
    for view, (axes, offset) in zip(sources, layout, strict=True):
        dimensions = [(1, 1, 1)]
        for factors, source_stride in zip(axes, view.region.strides, strict=True):
            for size, stride in factors:
                dimensions.append((size, source_stride, stride))
                source_stride *= size
        shape, source_strides, strides = zip(*dimensions, strict=True)
        source = replace(view, region=Region(shape, source_strides, view.region.offset))
        copies.append((source, View(buffer, view.dtype, Region(shape, strides, offset))))
    return copies


def _encode_value(value: float, dtype: torch.dtype) -> int:
    """A format of one byte gets the bits of E5M2, which has each of the special values."""
    float_dtype = dtype if dtype.is_floating_point else torch.bfloat16
    bits = torch.tensor([value]).to(torch.float8_e5m2 if dtype.itemsize == 1 else float_dtype)
    return int(view_bits(bits))


def _is_reproduced(
    buffer: Buffer,
    content: torch.Tensor,
    program: Program,
    layout: _Layout,
    fill_value: float | None,
) -> bool:
    """Return whether sources of `fill_value`, or of random bits, give the same bytes both ways."""
    generator, actual = numpy.random.PCG64(0), content.clone()
    probes, sources = [], []
    for view in program.sources:
        words = torch.from_numpy(generator.random_raw(-(-view.byte_count // 8)))
        probes.append(probe := words.view(torch.uint8)[: view.byte_count].view(view.dtype))
        if fill_value is not None:
            view_bits(probe).fill_(_encode_value(fill_value, view.dtype))
        sources.append(replace(view, region=get_region(probe.view(view.region.shape))))
    for probe, (source, view) in zip(probes, _list_copies(buffer, sources, layout), strict=True):
        view_bits(view.select_tensor(actual)).copy_(view_bits(source.select_tensor(probe)))
    return torch.equal(actual, _run_probe(buffer, program, probes))

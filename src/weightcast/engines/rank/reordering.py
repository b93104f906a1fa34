"""Finds the checkpoint's tensors whose rows or columns an engine's loader has reordered.

LoRA factors, row scales and biases refer to the stored order. A slice or a transposition keeps it.
"""

from collections.abc import Collection, Iterable, Mapping

import torch

from weightcast.engines.rank.program import Buffer, Operation, Program, View

ROW_AXIS, COLUMN_AXIS = 0, 1

_DIMENSION_FUNCTIONS = (torch.ops.aten.index_select.default, torch.ops.aten.gather.default)


def find_reordered_axes(
    buffers: Iterable[Buffer], shapes: Mapping[str, torch.Size]
) -> set[tuple[str, int]]:
    """Return the name and axis of each vector or matrix that `buffers` have in another order.

    Call it before the engine repacks `buffers` for its kernels.
    """
    axes: set[tuple[str, int]] = set()
    copied_names: dict[Buffer, str] = {}  # Temporary tensors with a stored one's shape and order.
    for operation in Program(write for buffer in buffers for write in buffer.writes).operations:
        for view in operation.inputs:
            name = view.buffer.tensor_name or copied_names.get(view.buffer, "")
            if not (name and view.byte_count and 1 <= len(shape := shapes[name]) <= 2):
                continue
            is_whole = view.region.shape == tuple(shape)
            found = _find_strided_axes(view, shape)
            if is_whole and view is operation.inputs[0]:
                found |= _find_indexed_axes(operation, len(shape))
            axes |= {(name, axis) for axis in found}
            for result in operation.results:
                if is_whole and result and result.region == view.region:
                    copied_names.setdefault(result.buffer, name)
    return axes


def list_misaligned_names(
    reordered_axes: Collection[tuple[str, int]], shapes: Mapping[str, torch.Size]
) -> list[str]:
    """Return the row scales and biases that have kept their order, unlike their weight's rows."""
    row_counts = {
        name.rpartition(".")[0]: shapes[name][:1]
        for name, axis in reordered_axes
        if axis == ROW_AXIS and name in shapes and name.endswith((".weight", ".weight_packed"))
    }
    return [
        name
        for name, shape in shapes.items()
        if name.endswith((".bias", ".weight_scale", ".weight_scale_inv", ".weight_zero_point"))
        and row_counts.get(name.rpartition(".")[0]) == shape[:1]
        and (name, ROW_AXIS) not in reordered_axes
    ]


def _find_strided_axes(view: View, shape: torch.Size) -> set[int]:
    """Once contiguous dimensions are merged, a slice has only the strides 1 and `row_stride`."""
    dimensions: list[tuple[int, int]] = []
    for size, stride in zip(view.region.shape[::-1], view.region.strides[::-1], strict=True):
        if size > 1 and stride:
            if dimensions and stride == dimensions[-1][0] * dimensions[-1][1]:
                dimensions[-1] = (dimensions[-1][0] * size, dimensions[-1][1])
            else:
                dimensions.append((size, stride))
    row_stride = view.buffer.byte_count // shape[0] // view.dtype.itemsize
    return {
        ROW_AXIS if stride > row_stride else COLUMN_AXIS
        for _, stride in dimensions
        if stride not in (1, row_stride)
    }


def _find_indexed_axes(operation: Operation, axis_count: int) -> set[int]:
    arguments = operation.arguments[0]
    if operation.function is torch.ops.aten.index.Tensor:
        return {axis for axis, index in enumerate(arguments[1]) if index is not None}
    if operation.function in _DIMENSION_FUNCTIONS:
        return {arguments[1] % axis_count}
    return set()

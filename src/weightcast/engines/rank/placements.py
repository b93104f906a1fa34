"""Turns a traced buffer into the patcher's placements. See journal/traced-layouts.md."""

import itertools

import torch

from weightcast.engines.rank.layouts import LayoutLearner
from weightcast.engines.rank.program import Buffer, Guard, Program, View, summarize_result
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import format_names
from weightcast.patcher.bits import view_bits
from weightcast.patcher.placement import Placement, Region, RegionPlacement, Tensors

_FILLING_FUNCTIONS = (torch.ops.aten.fill_.Scalar, torch.ops.aten.zero_.default)


class ReplayPlacement(Placement):
    """Computes its values by the engine's own operations, on the engine's device."""

    def __init__(self, name: str, buffer: Buffer, content: torch.Tensor, program: Program) -> None:
        self.name, self._program = name, program
        self._view = View(buffer, torch.uint8, Region((buffer.byte_count,), (1,), 0))
        if len(buffer.writes) == 1:  # An extension may leave the gaps of its result uninitialized.
            for view in buffer.writes[0].results:
                if view and view.buffer is buffer and view.byte_count < buffer.byte_count:
                    self._view = view
        self.destination = self._view.select_tensor(content)

    def compute_values(self, tensors: Tensors) -> torch.Tensor:
        return self._view.select_tensor(self._program.compute_buffer(self._view.buffer, tensors))


class GuardPlacement(Placement):
    """Fails the staging of a version for which the engine's loader would see another value."""

    def __init__(self, guard: Guard, program: Program) -> None:
        self.name = format_names(program.tensor_names)
        self.destination = torch.zeros(1, dtype=torch.uint8)
        self._program, self._expected = program, guard.expected

    def compute_values(self, tensors: Tensors) -> torch.Tensor:
        if summarize_result(self._program.compute_result(tensors)) != self._expected:
            raise InvalidWeightsError(
                f"the engine has read {self.name} into Python values at its start, and this "
                "version changes them: use --server-command"
            )
        return torch.zeros_like(self.destination)


def create_placements(
    name: str, buffer: Buffer, content: torch.Tensor, program: Program, learner: LayoutLearner
) -> list[Placement]:
    """`program` computes `buffer`, whose live bytes are `content`."""
    copies = list_direct_copies(buffer) or learner.learn_copies(buffer, content, program)
    return place_copies(name, content, copies) or [ReplayPlacement(name, buffer, content, program)]


def place_copies(
    name: str, content: torch.Tensor, copies: list[tuple[View, View]]
) -> list[Placement]:
    return [
        RegionPlacement(
            name,
            destination.select_tensor(content),
            source.buffer.tensor_name,
            source.region,
            None if source.dtype == source.buffer.tensor_dtype else source.dtype,
        )
        for source, destination in copies
    ]


def list_direct_copies(buffer: Buffer) -> list[tuple[View, View]]:
    """Return each source and destination, or nothing unless such copies alone fill `buffer`."""
    sources: dict[View, View | None] = {}  # By destination. None is a constant.
    for operation in buffer.writes:
        if operation.function in _FILLING_FUNCTIONS or (operation.is_copy and not operation.inputs):
            sources[operation.outputs[0]] = None
        elif operation.is_copy and operation.inputs[0].is_published:
            (source,), (destination,) = operation.inputs, operation.outputs
            sources[destination] = source.expand(destination.region.shape)
        else:
            return []
    if _has_overlap([view for view in sources if view.byte_count]):
        return []
    return [(source, view) for view, source in sources.items() if source and view.byte_count]


def _has_overlap(views: list[View]) -> bool:
    ranges = sorted(
        (view.region.offset * view.dtype.itemsize, view.region.extent * view.dtype.itemsize)
        for view in views
    )
    if all(
        start + size <= following for (start, size), (following, _) in itertools.pairwise(ranges)
    ):
        return False
    mask = torch.zeros(views[0].buffer.byte_count, dtype=torch.uint8)
    for view in views:
        view_bits(view.select_tensor(mask)).bitwise_or_(-1 if view.dtype.itemsize > 1 else 1)
    return int(mask.count_nonzero()) != sum(view.byte_count for view in views)

"""The recorded operations that lead from a checkpoint to an engine's memory, and their replay."""

from __future__ import annotations

import contextlib
import math
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy
import torch
from torch.utils._pytree import tree_map

from weightcast.errors import InvalidWeightsError
from weightcast.patcher.placement import Region, Tensors, get_region

_device_lock = threading.Lock()  # The engine leaves little device memory for temporary tensors.


def view_storage(storage: torch.UntypedStorage) -> torch.Tensor:
    """Return all the bytes of `storage` as a tensor."""
    return torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage)


@dataclass(eq=False)
class Buffer:
    """A storage whose content depends on the checkpoint. It does not keep that storage alive."""

    byte_count: int  # The largest that it has had.
    device: torch.device
    tensor_name: str = ""  # Of the checkpoint's tensor, if this is its own storage.
    tensor_dtype: torch.dtype | None = None
    writes: list[Operation] = field(default_factory=list)
    # The bytes that no recorded operation has written, such as padding. None: zeros.
    background: torch.Tensor | None = None


@dataclass(frozen=True)
class View:
    """A tensor in `buffer`."""

    buffer: Buffer
    dtype: torch.dtype
    region: Region

    @property
    def element_count(self) -> int:
        return math.prod(self.region.shape)

    @property
    def byte_count(self) -> int:
        return self.element_count * self.dtype.itemsize

    @property
    def is_published(self) -> bool:
        """Whether it is part of a checkpoint's tensor that the loader has not changed in place."""
        return bool(self.buffer.tensor_name) and not self.buffer.writes

    def expand(self, shape: tuple[int, ...]) -> View:
        tensor = self.region.select_view(torch.empty(self.buffer.byte_count, device="meta"))
        return View(self.buffer, self.dtype, get_region(tensor.expand(shape)))

    def select_tensor(self, content: torch.Tensor) -> torch.Tensor:
        """`content` is any tensor whose storage stands for `buffer`, from its own offset on."""
        shape, strides, offset = self.region
        offset += int(content.storage_offset()) * content.element_size() // self.dtype.itemsize
        tensor = torch.empty(0, dtype=self.dtype, device=content.device)
        return tensor.set_(content.untyped_storage(), offset, shape, strides)


@dataclass(frozen=True)
class Constant:
    """An argument that does not depend on the checkpoint. The host holds its `values`."""

    values: torch.Tensor
    device: torch.device


@dataclass(eq=False)
class Operation:
    index: int
    function: Callable[..., Any]
    arguments: tuple[Any, Any]  # Positional and keyword, with a View or a Constant for a tensor.
    inputs: list[View]
    outputs: list[View]  # The arguments that it writes.
    results: list[View | None] = field(default_factory=list)  # None: no new storage.

    @property
    def is_copy(self) -> bool:
        return self.function is torch.ops.aten.copy_.default


class Guard(NamedTuple):
    """Python has seen `expected`, so unrecorded state and control flow may depend on it."""

    operation: Operation
    expected: object


def list_result_tensors(result: object) -> list[torch.Tensor]:
    values = result if isinstance(result, list | tuple) else [result]
    return [
        value
        for value in values
        if isinstance(value, torch.Tensor) and value.layout == torch.strided
    ]


def summarize_result(result: object) -> object:
    """Return what Python can see of `result` without a further operation."""
    if tensors := list_result_tensors(result):
        return [tensor.shape for tensor in tensors]
    if isinstance(result, numpy.ndarray):
        return result.tobytes()
    # Anything else, such as a tensor in an opaque layout, equals nothing.
    return repr(result) if isinstance(result, int | float | list) else object()


@contextlib.contextmanager
def _select_device(device: torch.device) -> Iterator[None]:
    """A new thread's current device is the first, and `cuda` without an index means that one."""
    if device.type == "cpu":
        yield
    else:
        with _device_lock, torch.accelerator.device_index(device.index):
            yield


class Program:
    """`final_operations`, with every earlier operation on which they depend."""

    def __init__(self, final_operations: Iterable[Operation]) -> None:
        operations, write_counts = set(final_operations), dict[Buffer, int]()
        pending = list(operations)
        while pending:
            operation = pending.pop()
            for buffer in {view.buffer for view in (*operation.inputs, *operation.outputs)}:
                count = write_counts.get(buffer, 0)
                while count < len(buffer.writes) and buffer.writes[count].index < operation.index:
                    if (write := buffer.writes[count]) not in operations:
                        operations.add(write)
                        pending.append(write)
                    count += 1
                write_counts[buffer] = count
        self.operations = sorted(operations, key=lambda operation: operation.index)
        self._last_uses = {
            view.buffer: operation
            for operation in self.operations
            for view in (*operation.inputs, *operation.outputs)
        }
        inputs = (view for operation in self.operations for view in operation.inputs)
        self.sources = list(dict.fromkeys(view for view in inputs if view.buffer.tensor_name))
        self.tensor_names = {buffer.tensor_name for buffer in self._last_uses if buffer.tensor_name}
        devices = (buffer.device for buffer in self._last_uses if buffer.device.type != "cpu")
        self._device = next(devices, torch.device("cpu"))

    def compute_buffer(
        self, buffer: Buffer, tensors: Tensors, substitutes: Mapping[View, torch.Tensor] = {}
    ) -> torch.Tensor:
        """Return the bytes of `buffer`. `substitutes` replace those of `sources` that they name."""
        contents: dict[Buffer, torch.Tensor] = {}
        self._run_operations(contents, tensors, substitutes, buffer)
        return view_storage(contents[buffer].untyped_storage())[: buffer.byte_count]

    def compute_result(self, tensors: Tensors) -> object:
        """Return the result of the last operation."""
        return self._run_operations({}, tensors, {}, None)

    @torch.no_grad()
    def _run_operations(
        self,
        contents: dict[Buffer, torch.Tensor],
        tensors: Tensors,
        substitutes: Mapping[View, torch.Tensor],
        kept_buffer: Buffer | None,
    ) -> object:
        def resolve_argument(value: object) -> object:
            if isinstance(value, Constant):
                return value.values.to(value.device)
            if not isinstance(value, View):
                return value
            if value in substitutes:
                return substitutes[value]
            if value.buffer not in contents:
                contents[value.buffer] = _create_content(value.buffer, tensors)
            return value.select_tensor(contents[value.buffer])

        result = None
        with _select_device(self._device):
            for operation in self.operations:
                arguments, options = tree_map(resolve_argument, operation.arguments)
                result = operation.function(*arguments, **options)
                for view, tensor in zip(
                    operation.results, list_result_tensors(result), strict=True
                ):
                    if view is not None and tensor.shape == view.region.shape:
                        contents[view.buffer] = _adopt_result(view, tensor)
                for view in (*operation.inputs, *operation.outputs):
                    if self._last_uses[view.buffer] is operation and view.buffer is not kept_buffer:
                        contents.pop(view.buffer, None)
        return result


def _create_content(buffer: Buffer, tensors: Tensors) -> torch.Tensor:
    if buffer.tensor_name:
        tensor = tensors[buffer.tensor_name]
        if tensor.dtype != buffer.tensor_dtype:
            raise InvalidWeightsError(
                f"tensor {buffer.tensor_name} has dtype={tensor.dtype}, but the server started "
                f"with {buffer.tensor_dtype}: start it on a published version"
            )
        is_aligned = not tensor.storage_offset() * tensor.element_size() % 16
        return tensor if is_aligned and not buffer.writes else tensor.clone()
    content = torch.zeros(buffer.byte_count, dtype=torch.uint8, device=buffer.device)
    if buffer.background is not None:
        content[: len(buffer.background)] = buffer.background
    return content


def _adopt_result(view: View, tensor: torch.Tensor) -> torch.Tensor:
    """Return content for the buffer of `view` that has `tensor` in the recorded layout."""
    if view.byte_count == view.buffer.byte_count and (
        (tensor.dtype, get_region(tensor)) == (view.dtype, view.region)
    ):
        return tensor
    content = _create_content(view.buffer, {})
    view.select_tensor(content).copy_(tensor)
    return content

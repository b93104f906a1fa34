"""Observes which published values a model's own loader copies into which parameter.

This covers renaming, fusion, transposition and sharding with no knowledge of an architecture.
"""

from collections import defaultdict
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch.multiprocessing.reductions import StorageWeakRef
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves


class Region(NamedTuple):
    """A strided part of a contiguous tensor, in elements."""

    shape: tuple[int, ...]
    strides: tuple[int, ...]
    offset: int

    def select_view(self, tensor: torch.Tensor) -> torch.Tensor:
        return tensor.detach().as_strided(self.shape, self.strides, self.offset)


class RegionCopy(NamedTuple):
    tensor_name: str
    source: Region
    parameter_name: str
    destination: Region


def get_region(tensor: torch.Tensor) -> Region:
    return Region(tuple(tensor.shape), tensor.stride(), int(tensor.storage_offset()))


def _get_storage_key(tensor: torch.Tensor) -> object:
    return StorageWeakRef(tensor.untyped_storage())  # type: ignore[no-untyped-call]


def _identify_view(tensor: torch.Tensor) -> object:
    return _get_storage_key(tensor), get_region(tensor), tensor.dtype


class LoadTracer(TorchDispatchMode):
    """While active, records the operations on `tensors` of a checkpoint and on `parameters`."""

    def __init__(
        self, tensors: Mapping[str, torch.Tensor], parameters: Mapping[str, torch.Tensor]
    ) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.copies: dict[tuple[str, Region], RegionCopy] = {}  # The last for each destination.
        self.read_tensor_names: set[str] = set()
        self.written_regions: dict[str, set[Region]] = defaultdict(set)
        self.computed_names: set[str] = set()  # Parameters that got anything but a plain copy.
        self.read_parameter_names: set[str] = set()  # Other state may derive from these.
        self._tensor_names = {_get_storage_key(t): name for name, t in tensors.items()}
        self._parameter_names = {_get_storage_key(p): name for name, p in parameters.items()}

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if not func.is_view and func is not torch.ops.aten.equal.default:
            inputs: list[torch.Tensor] = []
            outputs: list[torch.Tensor] = []
            for index, argument in enumerate(func._schema.arguments):
                value = args[index] if index < len(args) else kwargs.get(argument.name)
                is_output = argument.alias_info is not None and argument.alias_info.is_write
                (outputs if is_output else inputs).extend(
                    filter(torch.is_tensor, tree_leaves(value))
                )
            self._record_operation(func.overloadpacket.__name__, inputs, outputs)
        return func(*args, **kwargs)

    def _record_operation(
        self, operation: str, inputs: list[torch.Tensor], outputs: list[torch.Tensor]
    ) -> None:
        if operation == "copy_" and _identify_view(outputs[0]) == _identify_view(inputs[0]):
            return
        tensor_name = None
        for key in map(_get_storage_key, inputs):
            if tensor_name := self._tensor_names.get(key):
                self.read_tensor_names.add(tensor_name)
            elif key in self._parameter_names:
                self.read_parameter_names.add(self._parameter_names[key])
        for output in outputs:
            key, region = _get_storage_key(output), get_region(output)
            if key in self._tensor_names:  # It no longer has the published values.
                self.read_tensor_names.add(self._tensor_names.pop(key))
            if (name := self._parameter_names.get(key)) is None or not output.numel():
                continue
            self.written_regions[name].add(region)
            if operation == "copy_" and tensor_name and not output.is_meta:
                source = get_region(inputs[0].expand(output.shape))
                self.copies[name, region] = RegionCopy(tensor_name, source, name, region)
            elif inputs or operation not in ("fill_", "zero_"):  # A constant is padding.
                self.computed_names.add(name)

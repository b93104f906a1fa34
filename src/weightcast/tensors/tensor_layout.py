"""Reuses the previous version's file layout for tensors with the same names, dtypes and shapes.

Describing tensors one by one costs more than copying small ones. Here each attribute is compared
for many tensors at once, without a Python frame or a new long-lived object per tensor. Nothing is
assumed about a tensor from an earlier call. See journal/publisher.md.
"""

import operator
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec
import numpy

from weightcast.codec.base_ranges import copy_bytes
from weightcast.config import KIB
from weightcast.tensors.flat_tensor import FlatTensor, flatten_tensor, get_safetensors_dtype
from weightcast.tensors.model_format import ModelFormat
from weightcast.tensors.partitioning import NO_PARTITIONING, Partitioning
from weightcast.tensors.source import Segment, SourceFile
from weightcast.tensors.tensor_files import MAX_SHARD_SIZE, collect_tensors, iterate_named_tensors
from weightcast.tensors.tied_tensors import find_aliases
from weightcast.tensors.torch_tensors import HostTensors, open_host_tensors

# A batch's tensor objects stay in the L2 cache from one attribute to the next, and a tensor that
# needs `flatten_tensor` slows only its own batch.
MAX_BATCH_TENSOR_COUNT = 512
# A group is copied with the GIL held: passing it among threads takes longer than such a copy.
MAX_GROUP_LENGTH = 256 * KIB
# Below this, a second copy from the L2 cache costs less than a byte view of each array.
_MIN_LENGTH_FOR_ARRAY_VIEWS = 16 * KIB
_MIN_LENGTH_FOR_PARTS = 24 * KIB  # From here on, a kernel reads each tensor where it is.

_get_dtype = operator.attrgetter("dtype")
_get_shape = operator.attrgetter("shape")
_is_c_contiguous = operator.attrgetter("flags.c_contiguous")


class _HostArrays(msgspec.Struct, gc=False):
    """C-contiguous numpy arrays, with the methods of HostTensors."""

    arrays: list[Any]

    def get_view(self, index: int) -> memoryview:
        return numpy.frombuffer(self.arrays[index], numpy.uint8).data

    def copy_tensors(self, indexes: slice, destination: memoryview) -> None:
        arrays = self.arrays[indexes]
        if len(destination) < _MIN_LENGTH_FOR_ARRAY_VIEWS * len(arrays):
            destination[:] = b"".join(arrays)
            return
        position = 0
        for view in map(self.get_view, range(indexes.start, indexes.stop)):
            destination[position : position + len(view)] = view
            position += len(view)


class _TensorSegment(msgspec.Struct, gc=False):
    """One tensor above MAX_GROUP_LENGTH."""

    tensors: _HostArrays | HostTensors
    index: int
    length: int

    def get_view(self) -> memoryview:
        return self.tensors.get_view(self.index)

    def copy_to(self, start: int, destination: memoryview) -> None:
        copy_bytes(destination, self.get_view()[start : start + len(destination)])


class _GroupSegment(msgspec.Struct, gc=False):
    """Consecutive small tensors."""

    tensors: _HostArrays | HostTensors
    indexes: slice
    length: int

    def list_parts(self) -> list[memoryview]:
        """Return nothing if copying the tensors costs less than their views."""
        indexes = range(self.indexes.start, self.indexes.stop)
        is_worth_views = self.length >= _MIN_LENGTH_FOR_PARTS * len(indexes)
        return list(map(self.tensors.get_view, indexes)) if is_worth_views else []

    def copy_to(self, start: int, destination: memoryview) -> None:
        end = start + len(destination)
        if len(destination) == self.length:
            self.tensors.copy_tensors(self.indexes, destination)
        else:
            content = memoryview(bytearray(self.length))
            self.tensors.copy_tensors(self.indexes, content)
            destination[:] = content[start:end]


class _Batch:
    """Consecutive tensors of one file."""

    def __init__(self, tensors: Sequence[FlatTensor], input_indexes: Mapping[str, int]) -> None:
        self._names = [tensor.name for tensor in tensors]
        self._input_indexes = [input_indexes[name] for name in self._names]
        self._dtypes = [tensor.dtype for tensor in tensors]
        self._has_complex_dtype = "C64" in self._dtypes
        self._has_packed_dtype = "F4" in self._dtypes  # Its stored shape is not the tensor's.
        self._shapes = [tensor.shape for tensor in tensors]
        self._matching_dtypes: list[Any] = [None] * len(tensors)  # numpy's or torch's objects.
        self._lengths = [tensor.content.length for tensor in tensors]
        self._groups = _group_small_tensors(self._lengths)

    def open_segments(self, input_values: Sequence[Any]) -> list[Segment] | None:
        """Return None if a dtype or a shape differs."""
        values = [input_values[index] for index in self._input_indexes]
        try:
            host_tensors = None if self._has_packed_dtype else self._open_host_tensors(values)
        except (ValueError, TypeError, RuntimeError):  # `flatten_tensor` names the tensor.
            host_tensors = None
        if host_tensors is not None:
            return [
                _TensorSegment(host_tensors, indexes.start, length)
                if length > MAX_GROUP_LENGTH
                else _GroupSegment(host_tensors, indexes, length)
                for indexes, length in self._groups
            ]
        tensors = list(map(flatten_tensor, self._names, values))
        if [*map(_get_dtype, tensors), *map(_get_shape, tensors)] != self._dtypes + self._shapes:
            return None
        return [tensor.content for tensor in tensors]

    def _open_host_tensors(self, values: list[Any]) -> _HostArrays | HostTensors | None:
        """Return None unless every tensor matches, and has its published bytes in host memory."""
        types = set(map(type, values))
        tensors: _HostArrays | HostTensors | None
        if types == {numpy.ndarray}:
            tensors = _HostArrays(values) if all(map(_is_c_contiguous, values)) else None
        else:
            tensors = open_host_tensors(values, types, self._lengths, self._has_complex_dtype)
        if tensors is None or not all(map(operator.eq, map(_get_shape, values), self._shapes)):
            return None
        if not all(map(operator.is_, map(_get_dtype, values), self._matching_dtypes)):
            dtypes = list(map(_get_dtype, values))
            is_big_endian = any(getattr(dtype, "byteorder", "") == ">" for dtype in set(dtypes))
            if is_big_endian or list(map(get_safetensors_dtype, dtypes)) != self._dtypes:
                return None
            self._matching_dtypes = dtypes
        return tensors


def _group_small_tensors(lengths: Iterable[int]) -> list[tuple[slice, int]]:
    """Return the indexes and the total length of each group."""
    groups: list[tuple[slice, int]] = []
    for index, length in enumerate(lengths):
        if groups and groups[-1][1] + length <= MAX_GROUP_LENGTH:
            indexes, group_length = groups[-1]
            groups[-1] = slice(indexes.start, index + 1), group_length + length
        else:
            groups.append((slice(index, index + 1), length))
    return groups


class TensorLayoutCache:
    """Holds no reference to any tensor."""

    def __init__(
        self, max_shard_size: int = MAX_SHARD_SIZE, partitioning: Partitioning = NO_PARTITIONING
    ) -> None:
        self._partitioning = partitioning
        self._max_shard_size = max_shard_size
        self._names: list[str] | None = None  # In the order of the input.
        self._model_format = ModelFormat()
        self._aliases: dict[str, str] = {}
        self._alias_indexes: list[int] = []
        self._files: list[tuple[SourceFile, list[_Batch]]] = []  # Each file without its tensors.

    def build_files(self, weights: Any, model_format: ModelFormat) -> list[SourceFile]:
        """Validate a mapping, or a collection of pairs. No content is read."""
        if model_format != self._model_format:
            self._names, self._model_format = None, model_format
        weights = model_format.convert_tensors(weights)
        if not isinstance(weights, Mapping):
            weights = dict(iterate_named_tensors(weights))
        names, values = list(weights), list(weights.values())
        files = self._reuse_layout(names, values) if names == self._names else None
        return files or self._create_layout(names, values)

    def _reuse_layout(self, names: list[str], values: list[Any]) -> list[SourceFile] | None:
        files = []
        for prefix, batches in self._files:
            segments = list(prefix.segments)
            for batch in batches:
                if (batch_segments := batch.open_segments(values)) is None:
                    return None
                segments += batch_segments
            files.append(prefix.replace_segments(segments))
        for index in self._alias_indexes:
            flatten_tensor(names[index], values[index])  # Raises if it has become invalid.
        aliases = find_aliases(names, values, self._model_format.may_tie)
        return files if aliases == self._aliases else None

    def _create_layout(self, names: list[str], values: list[Any]) -> list[SourceFile]:
        pairs = zip(names, values, strict=True)
        tensors, aliases = collect_tensors(pairs, may_tie=self._model_format.may_tie)
        shards, files = self._model_format.lay_out_tensors(
            tensors, aliases, self._max_shard_size, self._partitioning
        )
        input_indexes = {name: index for index, name in enumerate(names)}
        layouts = []
        for file, shard in zip(files, [*shards, []], strict=False):  # An index has no tensors.
            batches = [
                _Batch(shard[start : start + MAX_BATCH_TENSOR_COUNT], input_indexes)
                for start in range(0, len(shard), MAX_BATCH_TENSOR_COUNT)
            ]
            layouts.append((file.replace_segments(file.segments[:1]), batches))
        alias_indexes = [input_indexes[name] for name in aliases]
        self._names = None  # An interrupt must not leave half of each layout.
        self._aliases, self._alias_indexes, self._files = aliases, alias_indexes, layouts
        self._names = names
        return files

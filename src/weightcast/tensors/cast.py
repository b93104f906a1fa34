"""Casts and quantizes tensors block by block as they are read, so that no copy of one exists.

The rounding is that of `torch.Tensor.to`: to nearest even, and through float32. Reading a block
raises InvalidWeightsError if a finite value would become infinite.
"""

import fnmatch
import json
import logging
import re
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import cache
from typing import Any, Self

import msgspec
import numpy
from numpy.typing import NDArray

from weightcast.errors import ConfigurationError, InvalidWeightsError
from weightcast.format.model_files import CONFIGURATION_NAME
from weightcast.format.safetensors import DTYPE_BITS, DTYPE_NAMES
from weightcast.kernels.interface import BFLOAT16_NAN, CAST_STEP_SIZE
from weightcast.kernels.loader import get_kernels
from weightcast.tensors.device_segments import (
    DeviceCastSegment,
    TorchSegment,
    create_overflow_error,
)
from weightcast.tensors.file_selection import Patterns, list_patterns
from weightcast.tensors.flat_tensor import FlatTensor
from weightcast.tensors.quantization import Quantization, Shape
from weightcast.tensors.source import MemorySegment, Segment, SourceFile
from weightcast.tensors.validation import read_configuration

logger = logging.getLogger(__name__)

BLOCK_ELEMENT_COUNT = 1 << 17  # A block's intermediate values stay in the L2 cache.
_STORED_TYPES = {"F64": "<f8", "F32": "<f4", "F16": "<f2", "BF16": "<u2"}
_TARGET_DTYPES = {DTYPE_NAMES[dtype]: dtype for dtype in ("BF16", "F16", "F32")}
_INFINITY_BITS = {"BF16": 0x7F80, "F16": 0x7C00}
# The scales and offsets of fp8, compressed-tensors, ModelOpt, GPTQ, AWQ and bitsandbytes
# checkpoints, and the biases by which routers select experts.
_EXACT_NAME = re.compile(
    r"(?:weight|input|output|activation|[qkv]|kv|prob|\w+_proj)(?:_global)?_scale"
    r"(?:_inv|_2|_ub)?|\w+_zero_point|scales|(?:nested_)?(?:absmax|quant_map)|SCB"
    r"|e_score_correction(?:_bias)?|expert_bias"
)


def is_exempt_from_cast(name: str, keep_patterns: Iterable[str]) -> bool:
    """Return whether the tensor is a quantization scale, a router's bias, or matches a pattern."""
    is_exact = _EXACT_NAME.fullmatch(name.rpartition(".")[2]) is not None
    return is_exact or any(fnmatch.fnmatchcase(name, pattern) for pattern in keep_patterns)


@dataclass(frozen=True)
class TensorCast:
    """How a publish changes the dtypes of its input: first `dtype`, then `quantization`."""

    dtype: str | None = None  # A safetensors dtype. None casts nothing.
    keep_patterns: tuple[str, ...] = ()
    quantization: Quantization | None = None

    @classmethod
    def from_arguments(
        cls, dtype: object, keep_dtype: Patterns, quantization: object = None
    ) -> Self:
        """`dtype` is a name, or a dtype of torch or numpy."""
        patterns = list_patterns(keep_dtype)
        if not all(isinstance(pattern, str) and pattern for pattern in patterns):
            raise ConfigurationError(f"keep_dtype={patterns!r} are not patterns of tensor names")
        keep_patterns = tuple(sorted(patterns))
        if dtype is None and quantization is None:
            return cls()
        scheme = (
            None if quantization is None else Quantization.from_name(quantization, keep_patterns)
        )
        if dtype is None:
            return cls(None, keep_patterns, scheme)
        name = getattr(dtype, "__name__", None) or str(dtype).removeprefix("torch.")
        if name not in _TARGET_DTYPES:
            raise ConfigurationError(f"{dtype=} is not one of {', '.join(_TARGET_DTYPES)}")
        return cls(_TARGET_DTYPES[name], keep_patterns, scheme)

    @property
    def is_enabled(self) -> bool:
        return self.dtype is not None or self.quantization is not None

    def is_quantized(self, name: str, shape: Shape) -> bool:
        return self.quantization is not None and self.quantization.is_selected(name, shape)

    def get_row_alignment(self, name: str, shape: Shape) -> int:
        """A shard of the tensor can be converted alone if it has a multiple of this many rows."""
        if self.quantization is None or not self.is_quantized(name, shape):
            return 1
        return self.quantization.scheme.block_row_count

    def convert_tensor(self, tensor: FlatTensor) -> list[FlatTensor]:
        """Return the published tensor, and then its scales if it has any. No content is read."""
        tensor = self.cast_tensor(tensor)
        return self.quantization.quantize_tensor(tensor) if self.quantization else [tensor]

    def cast_tensor(self, tensor: FlatTensor) -> FlatTensor:
        """No content is read. Returns `tensor` itself if its dtype stays."""
        dtype = self.dtype or tensor.dtype
        if dtype == tensor.dtype or tensor.dtype not in _STORED_TYPES or self._is_kept(tensor.name):
            return tensor
        length = tensor.content.length * DTYPE_BITS[dtype] // DTYPE_BITS[tensor.dtype]
        content: Segment = (
            DeviceCastSegment(tensor.content, tensor.dtype, dtype, length, tensor.name)
            if isinstance(tensor.content, TorchSegment)
            else CastSegment(tensor.content, tensor.dtype, dtype, length, tensor.name)
        )
        return msgspec.structs.replace(tensor, dtype=dtype, content=content)

    def check_names(self, names: Collection[str], aliases: Mapping[str, str]) -> None:
        """Refuse to give a tied tensor two dtypes, and warn of a pattern without a match."""
        for alias, stored_name in aliases.items():
            if self._is_kept(alias) != self._is_kept(stored_name):
                raise InvalidWeightsError(
                    f"{alias!r} and {stored_name!r} are one tied tensor, but "
                    f"keep_dtype={list(self.keep_patterns)} matches only one of the names"
                )
        for pattern in self.keep_patterns:
            if not fnmatch.filter([*names, *aliases], pattern):
                _warn_of_unused_pattern(pattern)

    def update_configuration(
        self, files: list[SourceFile], shapes: Iterable[tuple[str, Shape]]
    ) -> list[SourceFile]:
        """Return `files` with the new formats in config.json, from which servers take theirs.

        `shapes` has the name and shape of each of the model's tensors.
        """
        if self.quantization is not None:
            files = self.quantization.update_configuration(files, shapes)
        if self.dtype is None:
            return files
        return [
            _replace_dtype(file, DTYPE_NAMES[self.dtype])
            if file.name == CONFIGURATION_NAME
            else file
            for file in files
        ]

    def _is_kept(self, name: str) -> bool:
        return is_exempt_from_cast(name, self.keep_patterns)


NO_CAST = TensorCast()


class CastSegment(msgspec.Struct, gc=False):
    source: Segment
    source_dtype: str
    dtype: str
    length: int
    name: str  # Of the tensor.

    def copy_to(self, start: int, destination: memoryview) -> None:
        length = self._round_in_kernel(start, destination)
        if length < len(destination):
            self._round_blocks(start + length, destination[length:])

    def _round_in_kernel(self, start: int, destination: memoryview) -> int:
        """Fill the start of `destination` with one release of the GIL, and return that length."""
        get_view = getattr(self.source, "get_view", None)
        is_supported = (self.source_dtype, self.dtype) == ("F32", "BF16") and start % 2 == 0
        if not is_supported or get_view is None or (kernels := get_kernels()) is None:
            return 0
        length = len(destination) - len(destination) % (CAST_STEP_SIZE // 2)
        values = get_view()[2 * start : 2 * (start + length)]
        if kernels.round_to_bfloat16(values, destination[:length]):
            raise create_overflow_error(self.name, DTYPE_NAMES[self.dtype])
        return length

    def _round_blocks(self, start: int, destination: memoryview) -> None:
        element_size, end = DTYPE_BITS[self.dtype] // 8, start + len(destination)
        end_index = -(-end // element_size)  # The range may begin or end within an element.
        for index in range(start // element_size, end_index, BLOCK_ELEMENT_COUNT):
            with numpy.errstate(all="ignore"):
                values = self._read_values(index, min(BLOCK_ELEMENT_COUNT, end_index - index))
                result = _round_float32(values.astype(numpy.float32, copy=False), self.dtype)
            if _has_overflow(values, result, self.dtype):
                raise create_overflow_error(self.name, DTYPE_NAMES[self.dtype])
            content = result.view(numpy.uint8)
            offset = index * element_size
            part = content[max(0, start - offset) : end - offset]
            position = max(0, offset - start)
            destination[position : position + len(part)] = part.data

    def _read_values(self, index: int, element_count: int) -> NDArray[Any]:
        element_size = DTYPE_BITS[self.source_dtype] // 8
        start, length = index * element_size, element_count * element_size
        if get_view := getattr(self.source, "get_view", None):
            content = get_view()[start : start + length]
        else:
            self.source.copy_to(start, content := numpy.empty(length, numpy.uint8).data)
        values = numpy.frombuffer(content, _STORED_TYPES[self.source_dtype])
        if self.source_dtype == "BF16":
            return (values.astype(numpy.uint32) << 16).view(numpy.float32)
        return values


def _has_overflow(values: NDArray[Any], result: NDArray[Any], dtype: str) -> bool:
    """Return whether `result`, the cast of `values` to `dtype`, has more infinite elements."""
    if (infinity_bits := _INFINITY_BITS.get(dtype)) is None:
        return values.itemsize > result.itemsize and bool(
            (numpy.isinf(result) & numpy.isfinite(values)).any()
        )
    # Without a temporary array, these find the greatest positive and negative magnitude.
    bits = result.view(numpy.uint16)
    if bits.view(numpy.int16).max() < infinity_bits and bits.max() < 0x8000 | infinity_bits:
        return False
    return bool(((bits & 0x7FFF == infinity_bits) & numpy.isfinite(values)).any())


def _round_float32(values: NDArray[numpy.float32], dtype: str) -> NDArray[Any]:
    if dtype != "BF16":
        return values.astype(_STORED_TYPES[dtype], copy=False)
    if (kernels := get_kernels()) and values.nbytes % CAST_STEP_SIZE == 0:
        result = numpy.empty(len(values), numpy.uint16)
        kernels.round_to_bfloat16(values.data, result.data)
        return result
    bits = values.view(numpy.uint32)
    rounded = bits >> 16
    rounded &= 1
    rounded += 0x7FFF
    rounded += bits
    rounded >>= 16
    result = rounded.astype(numpy.uint16)
    if numpy.isnan(values.max()):  # The carry may have turned a NaN into infinity or zero.
        result[numpy.isnan(values)] = BFLOAT16_NAN
    return result


def _replace_dtype(file: SourceFile, dtype_name: str) -> SourceFile:
    fields = read_configuration(file)
    models = [fields]
    for model in models:  # A multimodal model nests the configurations of its parts.
        models += [item for item in model.values() if type(item) is dict and "model_type" in item]
    outdated_keys = [
        (model, key)
        for model in models
        for key in ("dtype", "torch_dtype")
        if model.get(key) not in (None, dtype_name)
    ]
    if not outdated_keys:
        return file
    for model, key in outdated_keys:
        model[key] = dtype_name
    content = f"{json.dumps(fields, indent=2)}\n".encode()
    return file.replace_segments([MemorySegment.from_buffer(content)])


@cache  # Once per process, not once per publish.
def _warn_of_unused_pattern(pattern: str) -> None:
    logger.warning("keep_dtype matches no tensor: pattern=%r", pattern)

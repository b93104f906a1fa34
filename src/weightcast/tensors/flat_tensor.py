"""Conversion of the caller's tensors to dtype, shape and row-major little-endian bytes."""

import operator
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cache
from typing import Any

import msgspec
import numpy

from weightcast.errors import InvalidWeightsError
from weightcast.format.safetensors import (
    DTYPE_NAMES,
    MAX_DIMENSION_COUNT,
    METADATA_KEY,
    check_shape_size,
    compute_tensor_length,
)
from weightcast.tensors.source import MemorySegment, Segment
from weightcast.tensors.torch_tensors import describe_content, is_torch_tensor

_NUMPY_TYPES = (numpy.ndarray, numpy.generic)
_DTYPES = {name: dtype for dtype, name in DTYPE_NAMES.items()}


@dataclass(frozen=True)
class RawTensor:
    """A tensor given as bytes, for dtypes that numpy lacks: `RawTensor("BF16", (2, 3), data)`."""

    dtype: str  # A safetensors dtype.
    shape: tuple[int, ...]
    data: Any  # Any contiguous buffer, row-major and little-endian.


class FlatTensor(msgspec.Struct, gc=False):
    name: str
    dtype: str
    shape: tuple[int, ...]
    content: Segment
    partition: int | None = None
    rank: int = 0  # That uploads it.


def iterate_shapes(tensors: Iterable[Any]) -> Iterator[tuple[str, tuple[int, ...]]]:
    return ((tensor.name, tensor.shape) for tensor in tensors)


@cache
def get_safetensors_dtype(dtype: Any) -> str:
    """Translate a numpy or torch dtype. Raises ValueError if safetensors has no equivalent."""
    name = dtype.name if isinstance(dtype, numpy.dtype) else str(dtype).removeprefix("torch.")
    if name not in _DTYPES:
        raise ValueError(f"safetensors has no dtype for {dtype}")
    return _DTYPES[name]


def flatten_tensor(name: object, tensor: Any) -> FlatTensor:
    """Never casts. The result refers to the tensor's memory if that is contiguous."""
    if not isinstance(name, str) or name == METADATA_KEY or not name.isprintable():
        raise InvalidWeightsError(
            f"tensor {name=} is not a printable string other than {METADATA_KEY!r}"
        )
    try:
        if isinstance(tensor, _NUMPY_TYPES):
            return _flatten_array(name, tensor)
        if isinstance(tensor, RawTensor):
            return _flatten_raw_tensor(name, tensor)
        if is_torch_tensor(tensor):
            return _flatten_torch_tensor(name, tensor)
    except (ValueError, TypeError, RuntimeError, BufferError) as error:
        raise InvalidWeightsError(f"cannot publish tensor {name!r}: {error}") from error
    raise InvalidWeightsError(
        f"tensor {name!r} has type {type(tensor).__name__}; "
        "expected a numpy array, a torch tensor or a RawTensor"
    )


def _flatten_torch_tensor(name: str, tensor: Any) -> FlatTensor:
    dtype, shape = get_safetensors_dtype(tensor.dtype), tuple(tensor.shape)
    if dtype == "F4":
        if not shape:
            raise ValueError(f"a scalar of dtype={tensor.dtype} has no safetensors shape")
        shape = (*shape[:-1], 2 * shape[-1])
    return FlatTensor(name, dtype, shape, describe_content(tensor))


def _flatten_array(name: str, array: Any) -> FlatTensor:
    if type(array) is not numpy.ndarray and numpy.ma.is_masked(array):
        raise ValueError("it has masked elements, and safetensors stores no mask; use filled()")
    array = numpy.asarray(array)
    dtype = get_safetensors_dtype(array.dtype)
    if array.dtype.byteorder == ">":
        array = array.byteswap()
    return FlatTensor(
        name, dtype, array.shape, MemorySegment(array.ravel().view(numpy.uint8), array.nbytes)
    )


def _flatten_raw_tensor(name: str, tensor: RawTensor) -> FlatTensor:
    shape = tuple(map(operator.index, tensor.shape))
    if len(shape) > MAX_DIMENSION_COUNT or any(not 0 <= size < 1 << 63 for size in shape):
        raise ValueError(f"{shape=} is invalid")
    content = MemorySegment.from_buffer(tensor.data)
    if content.length != (expected_length := compute_tensor_length(tensor.dtype, shape)):
        raise ValueError(
            f"data has {content.length} bytes, but dtype={tensor.dtype} with {shape=} "
            f"has {expected_length}"
        )
    check_shape_size(tensor.dtype, shape)
    return FlatTensor(name, tensor.dtype, shape, content)

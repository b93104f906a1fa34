"""Segments whose bytes torch holds or computes on a device. Importing it does not import torch."""

import contextlib
import math
import sys
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

import numpy
from numpy.typing import NDArray

from weightcast.codec.base_ranges import copy_bytes
from weightcast.errors import InvalidWeightsError
from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.format.safetensors import DTYPE_NAMES
from weightcast.tensors.source import Segment, SegmentSlice, SourceFile


class TorchSegment(ABC):
    """Other threads are not ordered after the caller's stream: see `synchronize_devices`."""

    def __init__(self, device: Any, length: int, stream: Any = None) -> None:
        self._stream = stream
        self.device = device
        self.length = length

    @abstractmethod
    def read_tensor(self, start: int, length: int) -> Any:
        """Return at least one byte as a flat uint8 tensor on `device`.

        Only a cast that may overflow synchronizes.
        """

    def copy_to(self, start: int, destination: memoryview) -> None:
        for offset in range(0, len(destination), MAX_CHUNK_SIZE):
            part = destination[offset : offset + MAX_CHUNK_SIZE]
            with use_stream(self.device, self._stream):
                content = copy_to_host(self.read_tensor(start + offset, len(part)))
            copy_bytes(part, content.data)


class DeviceSegment(TorchSegment):
    def __init__(self, content: Any) -> None:
        """`content` is a flat uint8 tensor."""
        super().__init__(content.device, content.numel())
        self._content = content

    def read_tensor(self, start: int, length: int) -> Any:
        return self._content if length == self.length else self._content[start : start + length]


class DeviceCastSegment(TorchSegment):
    """Gives the bytes of a CastSegment, except for the sign and payload of an unusual NaN."""

    def __init__(
        self, source: TorchSegment, source_dtype: str, dtype: str, length: int, name: str
    ) -> None:
        super().__init__(source.device, length)
        self._name = name
        self._source = source
        self._dtypes = source_dtype, dtype

    def read_tensor(self, start: int, length: int) -> Any:
        import torch

        source_dtype, dtype = map(get_torch_dtype, self._dtypes)
        index, offset = divmod(start, dtype.itemsize)  # A range may begin within an element.
        source_length = -(-(offset + length) // dtype.itemsize) * source_dtype.itemsize
        source = self._source.read_tensor(index * source_dtype.itemsize, source_length)
        values = source.view(source_dtype).float().to(dtype)
        check_torch_overflow(self._name, source.view(source_dtype), values)
        values.nan_to_num_(math.nan, math.inf, -math.inf)  # Devices produce different NaNs.
        return values.view(torch.uint8)[offset : offset + length]


def check_torch_overflow(name: str, source: Any, result: Any) -> None:
    """Raise if the cast of the tensor `source` to `result` has turned a finite value infinite."""
    torch = sys.modules["torch"]
    if hasattr(result, "to_local"):  # Reducing a DTensor would be a collective.
        source, result = source.to_local(), result.to_local()
    if torch.finfo(source.dtype).max <= torch.finfo(result.dtype).max or not result.numel():
        return
    is_finite = torch.stack(result.aminmax()).isfinite().all()  # It allocates no mask.
    if not is_finite and (result.isinf() & source.isfinite()).any():
        raise create_overflow_error(name, str(result.dtype).removeprefix("torch."))


def create_overflow_error(name: str, dtype_name: str) -> InvalidWeightsError:
    return InvalidWeightsError(
        f"cannot cast tensor {name!r} to {dtype_name}: a finite value would become infinite. "
        "Use a dtype with a wider range, or exempt the tensor with keep_dtype"
    )


@contextlib.contextmanager
def use_stream(device: Any, stream: Any) -> Iterator[None]:
    """Select `stream` of a CUDA device. None is the default stream, which all threads share."""
    cuda = sys.modules["torch"].cuda
    if device.type != "cuda":
        yield
        return
    # By itself, `cuda.stream` creates a context on the thread's previous device when it exits.
    with cuda.device(device), cuda.stream(stream or cuda.default_stream(device)):
        yield


def copy_to_host(tensor: Any) -> NDArray[Any]:
    """From CUDA it goes to pinned memory, which torch caches and the device fills directly."""
    torch = sys.modules["torch"]
    output = torch.empty_like(tensor, device="cpu", pin_memory=tensor.is_cuda)
    return numpy.asarray(output.copy_(tensor))


def get_torch_dtype(dtype: str) -> Any:
    """Translate a safetensors dtype."""
    import torch

    return getattr(torch, DTYPE_NAMES[dtype])


def synchronize_devices(segments: Iterable[Segment]) -> None:
    """Wait for all queued work on the devices of `segments`. Then any thread may read them."""
    for device in {item.device for item in segments if isinstance(item, TorchSegment)}:
        sys.modules["torch"].get_device_module(device).synchronize(device)


def get_device(segment: Segment) -> Any:
    import torch

    return segment.device if isinstance(segment, TorchSegment) else torch.device("cpu")


def find_main_device(segments: Iterable[Segment]) -> Any:
    """Return the device that has most of the bytes."""
    host = sys.modules["torch"].device("cpu")
    sizes = Counter({host: 0})
    for segment in segments:
        sizes[segment.device if isinstance(segment, TorchSegment) else host] += segment.length
    return sizes.most_common(1)[0][0]


def copy_to_tensor(segment: Segment, start: int, destination: Any) -> None:
    """Like `Segment.copy_to`, but into a flat uint8 tensor and without synchronizing."""
    if isinstance(segment, SegmentSlice):
        copy_to_tensor(segment.segment, segment.offset + start, destination)
    elif isinstance(segment, SourceFile):
        for part in segment.split_range(start, destination):
            copy_to_tensor(*part)
    elif length := destination.numel():
        destination.copy_(read_tensor(segment, start, length), non_blocking=True)


def read_tensor(segment: Segment, start: int, length: int) -> Any:
    """Like `TorchSegment.read_tensor`, for any segment."""
    import torch

    if isinstance(segment, TorchSegment):
        return segment.read_tensor(start, length)
    content = torch.empty(length, dtype=torch.uint8, device="cpu")
    segment.copy_to(start, content.numpy().data)
    return content

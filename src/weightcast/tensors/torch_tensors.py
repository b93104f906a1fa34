"""Access to the bytes of torch tensors. It never imports torch: a caller with tensors has."""

import ctypes
import operator
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy
from numpy.typing import NDArray

from weightcast.codec.base_ranges import copy_bytes
from weightcast.errors import InvalidWeightsError
from weightcast.tensors.device_segments import DeviceSegment
from weightcast.tensors.source import MemorySegment, Segment

# A slice of this view is the cheapest way from an address to a buffer. It allocates nothing.
_ADDRESS_SPACE = memoryview((ctypes.c_char * sys.maxsize).from_address(0)).cast("B").toreadonly()
_FREED_MESSAGE = "a tensor's storage was freed while it was being published"


def is_torch_tensor(tensor: object) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(tensor, torch.Tensor)


def unwrap_tensor(name: str, tensor: Any) -> Any:
    """Return the plain tensor that a wrapper subclass stands for, and any other value as it is."""
    if not _is_wrapper(tensor):
        return tensor
    torch = sys.modules["torch"]
    cause: Exception | None = None
    try:
        # Only the subclass knows its values: it may scale its inner tensor, or still await it.
        with torch.no_grad():
            values = torch.empty(tensor.shape, dtype=tensor.dtype, device=tensor.device)
            values.copy_(tensor)
            content = view_as_bytes(values)
            for inner in _iterate_inner_tensors(tensor):
                is_similar = (inner.dtype, inner.shape) == (values.dtype, values.shape)
                if is_similar and torch.equal(view_as_bytes(inner), content):
                    return inner
    except Exception as error:  # The subclass's own code can raise any type.
        cause = error
    raise InvalidWeightsError(
        f"cannot publish tensor {name!r}: its type {type(tensor).__name__} holds no plain tensor "
        "with the same values. Dequantize it, or publish the saved checkpoint"
    ) from cause


def _is_wrapper(tensor: Any) -> bool:
    """A DTensor is none: each rank holds only a part of its values."""
    return (
        is_torch_tensor(tensor)
        and type(tensor).__torch_dispatch__ is not sys.modules["torch"].Tensor.__torch_dispatch__
        and not hasattr(tensor, "device_mesh")
        and any(map(is_torch_tensor, _list_attributes(tensor)))
    )


def _list_attributes(tensor: Any) -> list[Any]:
    names = (
        tensor.__tensor_flatten__()[0] if hasattr(tensor, "__tensor_flatten__") else vars(tensor)
    )
    return [getattr(tensor, name) for name in names]


def _iterate_inner_tensors(wrapper: Any) -> Iterator[Any]:
    for inner in filter(is_torch_tensor, _list_attributes(wrapper)):
        yield from _iterate_inner_tensors(inner) if _is_wrapper(inner) else [inner]


def view_as_bytes(tensor: Any) -> Any:
    """Return a tensor's values as a flat uint8 tensor; a copy only if they are strided."""
    dense = tensor.detach().resolve_conj().resolve_neg().contiguous()
    return dense.as_strided((dense.numel(),), (1,)).view(sys.modules["torch"].uint8)


def describe_content(tensor: Any) -> Segment:
    """Return the values in row-major order. Raises ValueError if the tensor has none."""
    torch = sys.modules["torch"]
    if hasattr(tensor, "device_mesh"):
        raise ValueError("it is a DTensor; publish from every rank with DistributedPublisher")
    if tensor.is_meta or tensor.layout != torch.strided:
        raise ValueError(f"device={tensor.device} with layout={tensor.layout} has no dense values")
    if not (length := tensor.nbytes):
        return MemorySegment.from_buffer(b"")
    if tensor.untyped_storage().nbytes() == 0:
        raise ValueError("its storage has been freed")
    if not tensor.is_cpu:
        return DeviceSegment(view_as_bytes(tensor))
    if not tensor.is_contiguous() or tensor.is_conj() or tensor.is_neg():
        tensor = view_as_bytes(tensor)
    storage = tensor.untyped_storage()
    offset = tensor.storage_offset() * tensor.itemsize
    segment = HostSegment(storage, offset, length)
    if not segment.is_in_bounds():
        raise ValueError(f"{type(tensor).__name__} does not keep its {length} bytes in its storage")
    return segment


class HostSegment(msgspec.Struct, gc=False):
    """A range of a CPU storage.

    `Tensor.numpy()` would permanently forbid resizing the storage, which breaks FSDP, and DLPack
    costs more per tensor than copying a small one.
    """

    storage: Any
    offset: int
    length: int

    def is_in_bounds(self) -> bool:
        return bool(self.storage.data_ptr() and self.offset + self.length <= self.storage.nbytes())

    def get_view(self) -> memoryview:
        """The result does not keep the storage alive."""
        if not self.is_in_bounds():
            raise InvalidWeightsError(_FREED_MESSAGE)
        address = self.storage.data_ptr() + self.offset
        return _ADDRESS_SPACE[address : address + self.length]

    def copy_to(self, start: int, destination: memoryview) -> None:
        copy_bytes(destination, self.get_view()[start : start + len(destination)])


class HostTensors(msgspec.Struct, gc=False):
    """What a HostSegment holds, for many tensors, without an object for each."""

    storages: list[Any]
    storage_addresses: list[int]
    addresses: list[int]
    lengths: list[int]

    def get_view(self, index: int) -> memoryview:
        self._check_storages(slice(index, index + 1))
        return _ADDRESS_SPACE[self.addresses[index] : self.addresses[index] + self.lengths[index]]

    def copy_tensors(self, indexes: slice, destination: memoryview) -> None:
        """Fill `destination` with the concatenation of the tensors at `indexes`."""
        self._check_storages(indexes)
        position = 0
        for address, length in zip(self.addresses[indexes], self.lengths[indexes], strict=True):
            end = position + length
            destination[position:end] = _ADDRESS_SPACE[address : address + length]
            position = end

    def _check_storages(self, indexes: slice) -> None:
        get_address = sys.modules["torch"].UntypedStorage.data_ptr
        if list(map(get_address, self.storages[indexes])) != self.storage_addresses[indexes]:
            raise InvalidWeightsError(_FREED_MESSAGE)


def open_host_tensors(
    tensors: Sequence[Any], types: set[type], lengths: list[int], has_complex_dtype: bool
) -> HostTensors | None:
    """Return None unless `describe_content` would use every tensor's storage as it is.

    `types` are those of `tensors`. The caller must check that `lengths` are their sizes in bytes.
    """
    torch = sys.modules.get("torch")
    if torch is None or not types <= {torch.Tensor, torch.nn.Parameter}:
        return None
    tensor_type, storage_type = torch.Tensor, torch.UntypedStorage
    if (
        not all(map(operator.attrgetter("is_cpu"), tensors))
        or not all(map(tensor_type.is_contiguous, tensors))
        or any(map(tensor_type.is_neg, tensors))
        or (has_complex_dtype and any(map(tensor_type.is_conj, tensors)))
    ):
        return None
    storages = list(map(tensor_type.untyped_storage, tensors))  # Raises for a sparse layout.
    storage_addresses = list(map(storage_type.data_ptr, storages))
    storage_starts = collect_integers(storage_addresses)
    storage_ends = storage_starts + collect_integers(map(storage_type.nbytes, storages))
    addresses = collect_integers(map(tensor_type.data_ptr, tensors))
    ends = addresses + collect_integers(lengths)
    is_in_bounds = (storage_starts > 0) & (storage_starts <= addresses) & (ends <= storage_ends)
    if not (is_in_bounds | (ends == addresses)).all():
        return None
    return HostTensors(storages, storage_addresses, addresses.tolist(), lengths)


def collect_integers(values: Iterable[int]) -> NDArray[numpy.int64]:
    return numpy.fromiter(values, numpy.int64)

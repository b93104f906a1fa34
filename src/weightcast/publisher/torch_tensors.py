"""Access to the bytes of torch tensors. It never imports torch: a caller with tensors has."""

import ctypes
import sys
import weakref
from collections.abc import MutableMapping
from typing import Any

import msgspec

from weightcast.errors import InvalidWeightsError
from weightcast.format.codec import MIN_LENGTH_TO_RELEASE_GIL
from weightcast.publisher.source import MemorySegment, Segment


def is_torch_tensor(tensor: object) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(tensor, torch.Tensor)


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
        content = view_as_bytes(tensor)
        # Other threads copy it, and they are not ordered after the caller's stream.
        torch.get_device_module(content.device).synchronize(content.device)
        return DeviceSegment(content, length)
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

    def copy_to(self, start: int, destination: memoryview) -> None:
        length = len(destination)
        assert 0 <= start <= start + length <= self.length, f"{start=} {length=} {self.length=}"
        if not self.is_in_bounds():
            raise InvalidWeightsError("a tensor's storage was freed while it was being published")
        address = self.storage.data_ptr() + self.offset + start
        if length < MIN_LENGTH_TO_RELEASE_GIL:
            destination[:] = ctypes.string_at(address, length)
        else:
            ctypes.memmove(ctypes.byref(ctypes.c_char.from_buffer(destination)), address, length)


class DeviceSegment(msgspec.Struct, gc=False):
    """A flat uint8 tensor on an accelerator, copied to the host range by range."""

    content: Any
    length: int

    def copy_to(self, start: int, destination: memoryview) -> None:
        torch = sys.modules["torch"]
        if destination:
            host_tensor = torch.frombuffer(destination, dtype=torch.uint8)
            host_tensor.copy_(self.content[start : start + len(destination)])


class TiedTensorIndex:
    """Recognizes a tensor that is the same view of the same memory as an earlier one.

    A generator may free a tensor, whose address is then reused, or refill one buffer. So the
    storage must still be alive, and must not have been written in between.
    """

    def __init__(self, *, may_keep_tensors: bool) -> None:
        self._first_names: dict[object, str] = {}
        self._storages: MutableMapping[object, Any] = (
            {} if may_keep_tensors else weakref.WeakValueDictionary()
        )

    def find_stored_name(self, name: str, tensor: Any) -> str:
        """Return the name under which the tensor was first seen; `name` if it is new."""
        # "format" has another meaning in a header's metadata.
        if not is_torch_tensor(tensor) or tensor.numel() == 0 or name == "format":
            return name
        storage = tensor.untyped_storage()
        write_count = None if tensor.is_inference() else tensor._version
        view = (tensor.storage_offset(), *tensor.shape, *tensor.stride(), id(tensor.dtype))
        key = (id(storage), write_count, tensor.is_conj(), tensor.is_neg(), *view)
        if key not in self._storages:
            self._storages[key] = storage
            self._first_names[key] = name
        return self._first_names[key]

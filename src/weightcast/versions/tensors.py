"""Zero-copy access to the tensors in a version's directory."""

import contextlib
import mmap
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from weightcast.errors import InvalidWeightsError
from weightcast.format.safetensors import (
    DTYPE_NAMES,
    SAFETENSORS_SUFFIX,
    decode_header,
    get_name_prefix,
)
from weightcast.system.mapped_file import map_without_descriptor

if TYPE_CHECKING:
    import numpy
    import torch


class TensorView(NamedTuple):
    """A tensor's bytes in a mapped file. The conversions share that memory."""

    dtype: str  # As safetensors names it, such as BF16.
    shape: tuple[int, ...]
    data: memoryview

    def to_numpy(self) -> "numpy.ndarray[Any, Any]":
        import numpy

        try:
            dtype = numpy.dtype(DTYPE_NAMES[self.dtype])
        except (KeyError, TypeError) as error:
            raise InvalidWeightsError(
                f"numpy has no dtype for {self.dtype}: use to_torch() or data"
            ) from error
        return numpy.frombuffer(self.data.toreadonly(), dtype).reshape(self.shape)

    def to_torch(self) -> "torch.Tensor":
        import torch

        dtype = getattr(torch, DTYPE_NAMES.get(self.dtype, ""), None)
        if dtype is None:
            raise InvalidWeightsError(f"torch has no dtype for {self.dtype}: use data")
        shape = self.shape
        if self.dtype == "F4":
            if shape[-1] % 2:
                raise InvalidWeightsError(f"torch cannot hold F4 values of {shape=}: use data")
            shape = (*shape[:-1], shape[-1] // 2)
        if not self.data:
            return torch.empty(shape, dtype=dtype)
        return torch.frombuffer(self.data, dtype=dtype).reshape(shape)


def map_safetensors_files(directory: Path, *, is_copy_on_write: bool) -> dict[str, memoryview]:
    """Map each safetensors file by relative name. It is unmapped with its last view.

    torch has no read-only tensors, hence `is_copy_on_write`: a write then changes only this
    process's copy of the page, never the file.
    """
    access = mmap.ACCESS_COPY if is_copy_on_write else mmap.ACCESS_READ
    files = {}
    for path in sorted(directory.rglob(f"*{SAFETENSORS_SUFFIX}")):
        with contextlib.suppress(IsADirectoryError), path.open("rb", buffering=0) as file:
            size = path.stat().st_size
            content = map_without_descriptor(file.fileno(), size, access) if size else b""
            files[str(path.relative_to(directory))] = memoryview(content)[:size]
    return files


def map_tensors(directory: Path) -> dict[str, TensorView]:
    """Return every tensor by name. One in a subdirectory is named `SUBDIRECTORY/NAME`."""
    return decode_tensors(map_safetensors_files(directory, is_copy_on_write=True))


def decode_tensors(files: Mapping[str, memoryview]) -> dict[str, TensorView]:
    tensors = {}
    for file_name, view in files.items():
        prefix = get_name_prefix(file_name)
        header = decode_header(view, len(view), file_name)
        for name, dtype, shape, offset, length in header.tensors:
            tensors[prefix + name] = TensorView(dtype, shape, view[offset : offset + length])
        for alias, stored_name in header.aliases.items():
            tensors.setdefault(prefix + alias, tensors[prefix + stored_name])
    return tensors

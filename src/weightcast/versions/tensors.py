"""Zero-copy access to the tensors in a version's directory."""

import contextlib
import mmap
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from weightcast.errors import InvalidWeightsError
from weightcast.format.safetensors import (
    SAFETENSORS_SUFFIX,
    decode_header,
    get_name_prefix,
)

if TYPE_CHECKING:
    import numpy
    import torch

# The safetensors dtype -> the name that torch uses, and numpy where it has the type.
_DTYPE_NAMES = {
    "BOOL": "bool",
    "BF16": "bfloat16",
    "C64": "complex64",
    "F8_E4M3": "float8_e4m3fn",
    "F8_E4M3FNUZ": "float8_e4m3fnuz",
    "F8_E5M2": "float8_e5m2",
    "F8_E5M2FNUZ": "float8_e5m2fnuz",
    "F8_E8M0": "float8_e8m0fnu",
    **{f"F{bits}": f"float{bits}" for bits in (16, 32, 64)},
    **{f"I{bits}": f"int{bits}" for bits in (8, 16, 32, 64)},
    **{f"U{bits}": f"uint{bits}" for bits in (8, 16, 32, 64)},
}


class TensorView(NamedTuple):
    """A tensor's bytes in a mapped file. The conversions share that memory."""

    dtype: str  # As safetensors names it, such as BF16.
    shape: tuple[int, ...]
    data: memoryview

    def to_numpy(self) -> "numpy.ndarray[Any, Any]":
        import numpy

        try:
            dtype = numpy.dtype(_DTYPE_NAMES[self.dtype])
        except (KeyError, TypeError) as error:
            raise InvalidWeightsError(
                f"numpy has no dtype for {self.dtype}: use to_torch() or data"
            ) from error
        return numpy.frombuffer(self.data.toreadonly(), dtype).reshape(self.shape)

    def to_torch(self) -> "torch.Tensor":
        import torch

        dtype = getattr(torch, _DTYPE_NAMES.get(self.dtype, ""), None)
        if dtype is None:
            raise InvalidWeightsError(f"torch has no dtype for {self.dtype}: use data")
        if not self.data:
            return torch.empty(self.shape, dtype=dtype)
        return torch.frombuffer(self.data, dtype=dtype).reshape(self.shape)


def map_safetensors_files(directory: Path, *, is_writable: bool) -> dict[str, memoryview]:
    """Map each safetensors file by relative name. It is unmapped with its last view.

    torch has no read-only tensors, so `is_writable` maps copy-on-write: a write changes only this
    process's copy of the page, never the file.
    """
    access = mmap.ACCESS_COPY if is_writable else mmap.ACCESS_READ
    files = {}
    for path in sorted(directory.rglob(f"*{SAFETENSORS_SUFFIX}")):
        with contextlib.suppress(IsADirectoryError), path.open("rb", buffering=0) as file:
            content = mmap.mmap(file.fileno(), 0, access=access) if path.stat().st_size else b""
            files[str(path.relative_to(directory))] = memoryview(content)
    return files


def map_tensors(directory: Path) -> dict[str, TensorView]:
    """Return every tensor by name. One in a subdirectory is named `SUBDIRECTORY/NAME`."""
    tensors = {}
    for file_name, view in map_safetensors_files(directory, is_writable=True).items():
        prefix = get_name_prefix(file_name)
        header = decode_header(view, len(view), file_name)
        for name, dtype, shape, offset, length in header.tensors:
            tensors[prefix + name] = TensorView(dtype, shape, view[offset : offset + length])
        for alias, stored_name in header.aliases.items():
            tensors.setdefault(prefix + alias, tensors[prefix + stored_name])
    return tensors

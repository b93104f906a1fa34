"""Casts a trainer's master weights on their own device, so that fewer bytes are copied from it."""

from collections.abc import Collection, Iterable, Iterator
from fnmatch import fnmatchcase

import torch

from weightcast.errors import ConfigurationError

NamedTensors = Iterable[tuple[str, torch.Tensor]]

_DTYPES = {"bfloat16": torch.bfloat16, "float16": torch.float16, "float32": torch.float32}


def parse_dtype(dtype: str | None) -> torch.dtype | None:
    if dtype is not None and dtype not in _DTYPES:
        raise ConfigurationError(f"{dtype=} is not one of {', '.join(_DTYPES)}")
    return None if dtype is None else _DTYPES[dtype]


def cast_tensors(
    tensors: NamedTensors, dtype: torch.dtype | None, keep_patterns: Collection[str]
) -> Iterator[tuple[str, torch.Tensor]]:
    """Integer and quantized tensors keep their dtype, as do names that match `keep_patterns`."""
    for name, tensor in tensors:
        is_kept = any(fnmatchcase(name, pattern) for pattern in keep_patterns)
        if dtype is not None and tensor.dtype in _DTYPES.values() and not is_kept:
            tensor = tensor.detach().to(dtype)
        yield name, tensor

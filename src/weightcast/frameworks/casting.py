"""Casts a trainer's master weights on their own device, so that fewer bytes are copied from it."""

from collections.abc import Collection, Iterable, Iterator

import torch

from weightcast.errors import ConfigurationError
from weightcast.tensors.cast import is_exempt_from_cast
from weightcast.tensors.device_segments import check_torch_overflow

NamedTensors = Iterable[tuple[str, torch.Tensor]]

_DTYPES = {"bfloat16": torch.bfloat16, "float16": torch.float16, "float32": torch.float32}


def parse_dtype(dtype: str | None) -> torch.dtype | None:
    if dtype is not None and dtype not in _DTYPES:
        raise ConfigurationError(f"{dtype=} is not one of {', '.join(_DTYPES)}")
    return None if dtype is None else _DTYPES[dtype]


def cast_tensors(
    tensors: NamedTensors, dtype: torch.dtype | None, keep_patterns: Collection[str]
) -> Iterator[tuple[str, torch.Tensor]]:
    """Integer and quantized tensors keep their dtype, as do those that `Publisher` exempts.

    Raises InvalidWeightsError if a finite value would become infinite.
    """
    for name, tensor in tensors:
        is_kept = is_exempt_from_cast(name, keep_patterns)
        if dtype is not None and tensor.dtype in _DTYPES.values() and not is_kept:
            source = tensor.detach()
            tensor = source.to(dtype)
            check_torch_overflow(name, source, tensor)
        yield name, tensor

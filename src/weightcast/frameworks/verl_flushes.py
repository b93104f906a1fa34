"""Encodes a version as the `delta_flush` messages that verl's SGLang loader applies in place.

The ranks of a server exchange each flush, so the number of flushes and their tensors' names depend
only on the version. Their content may differ: a rank without the previous version sends all values.
"""

import dataclasses
import json
from collections.abc import Iterator, Mapping

import numpy
import torch
from verl.checkpoint_engine.delta_sync.encode import DeltaParam, checksum

from weightcast.format.safetensors import DTYPE_NAMES
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.versions.tensors import TensorView

Flush = list[tuple[str, torch.Tensor]]

_BLOCK_ELEMENT_COUNT = 1 << 20
_MAX_CHANGED_SHARE = 1 / 4  # Each change costs a position of four bytes beside its value.
_MASKABLE_DTYPES = {"BF16": "u2", "F16": "u2", "F32": "u4"}  # The loader marks unchanged as NaN.
_POSITION_SIZE = 4


def split_into_buckets(tensors: Mapping[str, TensorView], bucket_size: int) -> Iterator[list[str]]:
    """Yield the names of each flush, whose values have one dtype."""
    names: list[str] = []
    size = 0
    for name, view in sorted(tensors.items(), key=lambda item: (item[1].dtype, item[0])):
        if names and (size + len(view.data) > bucket_size or view.dtype != tensors[names[0]].dtype):
            yield names
            names, size = [], 0
        names.append(name)
        size += len(view.data)
    yield names


def encode_flush(
    tensors: Mapping[str, TensorView], base: Mapping[str, TensorView], device: torch.device
) -> Flush:
    """Return copies on `device` of the changes from `base`, or else of all of `tensors`."""
    changes = _find_changes(tensors, base)
    parameters, all_positions, all_values = [], [], []
    value_count = 0
    for name, view in tensors.items():
        values = view.to_torch().view(-1)
        if changes is not None:
            if not len(positions := changes[name]):
                continue
            if (values := values.index_select(0, positions)).isnan().any():
                return encode_flush(tensors, {}, device)
            all_positions.append(positions)
        all_values.append(values)
        start, value_count = value_count, value_count + len(values)
        bounds = (
            (0, 0) if changes is None else (start * _POSITION_SIZE, value_count * _POSITION_SIZE)
        )
        fields = name, DTYPE_NAMES[view.dtype], list(view.shape), *bounds, _POSITION_SIZE
        parameters.append(dataclasses.asdict(DeltaParam(*fields, start, value_count)))
    positions = _join_on_device(all_positions, torch.int32, device).view(torch.uint8)
    values = _join_on_device(all_values, values.dtype, device)
    spec = {
        "encoding": "dense" if changes is None else "indices",
        "params": parameters,
        "checksum": checksum(positions, values),
    }
    spec_bytes = torch.frombuffer(bytearray(json.dumps(spec).encode()), dtype=torch.uint8)
    return [
        ("__delta_spec__", spec_bytes.to(device)),
        ("__positions__", positions),
        ("__values__", values),
    ]


def _find_changes(
    tensors: Mapping[str, TensorView], base: Mapping[str, TensorView]
) -> dict[str, torch.Tensor] | None:
    """Return the int32 indexes of the changed values, or None if they are unknown or dense."""
    blocks = {}
    for name, view in tensors.items():
        base_view, dtype = base.get(name), _MASKABLE_DTYPES.get(view.dtype)
        if not dtype or not base_view or (base_view.dtype, base_view.shape) != view[:2]:
            return None
        new, old = (numpy.frombuffer(item.data, dtype) for item in (view, base_view))
        if len(new) >= 1 << 31:
            return None
        for start in range(0, len(new), _BLOCK_ELEMENT_COUNT):
            block = slice(start, start + _BLOCK_ELEMENT_COUNT)
            blocks[name, start] = new[block], old[block]
    indexes = {}

    def compare_block(key: tuple[str, int]) -> None:
        new, old = blocks[key]
        indexes[key] = (new != old).nonzero()[0].astype(numpy.int32) + key[1]

    run_in_parallel(compare_block, blocks, MAX_THREAD_COUNT)
    value_count = sum(len(new) for new, _ in blocks.values())
    if sum(map(len, indexes.values())) > _MAX_CHANGED_SHARE * value_count:
        return None
    parts = {name: [numpy.empty(0, numpy.int32)] for name in tensors}
    for key in blocks:
        parts[key[0]].append(indexes[key])
    return {name: torch.from_numpy(numpy.concatenate(items)) for name, items in parts.items()}


def _join_on_device(
    parts: list[torch.Tensor], dtype: torch.dtype, device: torch.device
) -> torch.Tensor:
    """A final zero gives even an empty result memory that another process can map."""
    lengths = [*map(len, parts), 1]
    output = torch.zeros(sum(lengths), dtype=dtype, device=device)
    for destination, part in zip(torch.split(output, lengths), parts, strict=False):
        destination.copy_(part)
    return output

"""Lays out named tensors as safetensors files.

The layout depends only on the names, dtypes and shapes, so equal tensors have equal digests in any
order and from any framework, and each tensor keeps its offset from one version to the next.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from operator import attrgetter
from typing import Any

import msgspec

from weightcast.config import GIB
from weightcast.errors import InvalidWeightsError, LimitExceededError
from weightcast.format.model_files import INDEX_SUFFIX
from weightcast.format.safetensors import (
    DTYPE_BITS,
    MAX_HEADER_SIZE,
    Header,
    TensorSpec,
    compute_tensor_length,
    encode_header,
)
from weightcast.tensors.cast import NO_CAST, TensorCast
from weightcast.tensors.device_segments import synchronize_devices
from weightcast.tensors.flat_tensor import FlatTensor, flatten_tensor
from weightcast.tensors.source import MemorySegment, Segment, SourceFile, are_segments_equal
from weightcast.tensors.tied_tensors import (
    TiedTensorIndex,
    are_tied_by_convention,
    select_stored_names,
)
from weightcast.tensors.torch_tensors import unwrap_tensor

MAX_SHARD_SIZE = 4 * GIB

_TensorType = tuple[str, str, tuple[int, ...]]  # Name, dtype, shape.
_get_group = attrgetter("partition", "rank")
_get_tensor_type = attrgetter("name", "dtype", "shape")


def iterate_named_tensors(weights: Any) -> Iterator[tuple[Any, Any]]:
    """Yield the (name, tensor) pairs of a mapping or an iterable, and reject anything else."""
    pairs = weights.items() if isinstance(weights, Mapping) else weights
    if not isinstance(pairs, Iterable) or isinstance(pairs, bytes) or hasattr(pairs, "dtype"):
        raise InvalidWeightsError(
            f"weights has type {type(weights).__name__}; expected a path, a mapping from name to "
            "tensor, or an iterable of (name, tensor)"
        )
    names: set[str] = set()
    for pair in pairs:
        if not isinstance(pair, (tuple, list)) or len(pair) != 2 or not isinstance(pair[0], str):
            first_type = type(pair[0] if isinstance(pair, tuple) and pair else pair).__name__
            raise InvalidWeightsError(
                f"item {len(names)} of weights is not a (str, tensor) pair: found {first_type}"
            )
        if pair[0] in names:
            raise InvalidWeightsError(f"tensor name={pair[0]!r} occurs twice")
        names.add(pair[0])
        yield pair[0], unwrap_tensor(*pair)
    if not names:
        raise InvalidWeightsError("there is nothing to publish: weights contains no tensor")


def collect_tensors(
    weights: Any,
    store: Callable[[FlatTensor], Segment] | None = None,
    may_tie: Callable[[str], bool] = lambda name: True,
    cast: TensorCast = NO_CAST,
) -> tuple[list[FlatTensor], dict[str, str]]:
    """Return the distinct tensors, and the stored name for each other name of a tied tensor.

    `store` copies each tensor's content before the next is requested; without it none is read.
    """
    tensors: dict[str, FlatTensor] = {}
    first_names = {}
    tied_tensors = TiedTensorIndex(may_keep_tensors=store is None)
    for name, value in iterate_named_tensors(weights):
        tensor, *scales = cast.convert_tensor(flatten_tensor(name, value))
        can_tie = may_tie(name) and not scales
        first_name = tied_tensors.find_stored_name(name, value) if can_tie else name
        if store is not None:
            synchronize_devices([tensor.content])
        is_tied = first_name != name
        if is_tied and store is not None:
            # torch does not count every write, so a buffer that was refilled with equal values
            # looks like a tied tensor. Only the names distinguish them.
            is_tied = are_tied_by_convention(first_name, name) and (
                tensor.dtype != tensors[first_name].dtype  # `check_names` refuses it.
                or are_segments_equal(tensor.content, tensors[first_name].content)
            )
        if is_tied:
            first_names[name] = first_name
            continue
        for part in (tensor, *scales):
            if tensors.setdefault(part.name, part) is not part:
                raise InvalidWeightsError(f"tensor name={part.name!r} occurs twice")
            part.content = store(part) if store else part.content
    aliases = select_stored_names(first_names)
    cast.check_names(tensors, aliases)
    for name in aliases.keys() & tensors.keys():
        tensors[name].name = aliases[name]
    return list(tensors.values()), aliases


def split_into_shards(
    tensors: Iterable[FlatTensor], max_shard_size: int = MAX_SHARD_SIZE
) -> list[list[FlatTensor]]:
    """The tensors of a shard have one partition and one rank."""
    shards: list[list[FlatTensor]] = []
    shard_size = 0
    # Wider dtypes come first, so that every tensor is aligned although the format has no padding.
    tensors_by_name = sorted(tensors, key=attrgetter("name"))
    for tensor in sorted(
        tensors_by_name, key=lambda item: (_get_group(item), -DTYPE_BITS[item.dtype])
    ):
        if (
            not shards
            or shard_size + tensor.content.length > max_shard_size
            or _get_group(tensor) != _get_group(shards[-1][0])
        ):
            shards.append([])
            shard_size = 0
        shards[-1].append(tensor)
        shard_size += tensor.content.length
    return shards


def build_shard_files(
    shards: Sequence[Sequence[FlatTensor]], aliases: Mapping[str, str], stem: str = "model"
) -> list[SourceFile]:
    """Return one file per shard, in order, then a Hugging Face index if there are several."""
    shard_types = tuple(tuple(map(_get_tensor_type, shard)) for shard in shards)
    layouts, index = _lay_out_shards(shard_types, tuple(sorted(aliases.items())), stem)
    files = [
        SourceFile(
            name,
            [prefix, *(tensor.content for tensor in shard)],
            header,
            partition=shard[0].partition,
            rank=shard[0].rank,
        )
        for shard, (name, prefix, header) in zip(shards, layouts, strict=True)
    ]
    return files if len(files) == 1 else [*files, SourceFile(stem + INDEX_SUFFIX, [index])]


@lru_cache(maxsize=1)  # Successive versions almost always have the same tensors.
def _lay_out_shards(
    shards: tuple[tuple[_TensorType, ...], ...], aliases: tuple[tuple[str, str], ...], stem: str
) -> tuple[list[tuple[str, Segment, Header]], Segment]:
    """Return each shard's file name, encoded header and header; and the encoded index."""
    layouts = []
    for number, shard in enumerate(shards, 1):
        suffix = f"-{number:05}-of-{len(shards):05}" if len(shards) > 1 else ""
        layouts.append((f"{stem}{suffix}.safetensors", *_lay_out_shard(shard, aliases)))
    weight_map = {tensor.name: name for name, _, header in layouts for tensor in header.tensors}
    total_size = sum(tensor.length for _, _, header in layouts for tensor in header.tensors)
    index = msgspec.json.encode({"metadata": {"total_size": total_size}, "weight_map": weight_map})
    return layouts, MemorySegment.from_buffer(index)


def _lay_out_shard(
    tensors: tuple[_TensorType, ...], aliases: tuple[tuple[str, str], ...]
) -> tuple[Segment, Header]:
    names = {name for name, _, _ in tensors}
    own_aliases = {alias: name for alias, name in aliases if name in names}
    prefix = encode_header(tensors, own_aliases)
    if len(prefix) > MAX_HEADER_SIZE:
        raise LimitExceededError(
            f"the header of {len(tensors)} tensors exceeds {MAX_HEADER_SIZE} bytes"
        )
    specs = []
    offset = len(prefix)
    for name, dtype, shape in tensors:
        specs.append(TensorSpec(name, dtype, shape, offset, compute_tensor_length(dtype, shape)))
        offset += specs[-1].length
    return MemorySegment.from_buffer(prefix), Header(specs, own_aliases)

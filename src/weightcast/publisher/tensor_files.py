"""Lays out named tensors as safetensors files.

The layout depends only on the names, dtypes and shapes, so equal tensors have equal digests in any
order and from any framework, and each tensor keeps its offset from one version to the next.
"""

import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import msgspec

from weightcast.config import GIB
from weightcast.errors import InvalidWeightsError, LimitExceededError
from weightcast.format.safetensors import (
    DTYPE_BITS,
    MAX_HEADER_SIZE,
    Header,
    TensorSpec,
    encode_header,
)
from weightcast.publisher.source import MemorySegment, Segment, SourceFile
from weightcast.publisher.tensors import FlatTensor, flatten_tensor, is_torch_tensor
from weightcast.publisher.validation import INDEX_SUFFIX

MAX_SHARD_SIZE = 4 * GIB


class TiedTensorIndex:
    """Recognizes a torch tensor that is the same view of the same memory as an earlier one."""

    def __init__(self) -> None:
        self._first_uses: dict[object, tuple[str, weakref.ref[Any]]] = {}

    def find_stored_name(self, name: str, tensor: Any) -> str:
        """Return the name under which the tensor was first seen; `name` if it is new."""
        # "format" has another meaning in a header's metadata.
        if not is_torch_tensor(tensor) or tensor.numel() == 0 or name == "format":
            return name
        storage = tensor.untyped_storage()
        view = (tensor.storage_offset(), tensor.shape, tensor.stride(), tensor.dtype)
        # A generator may free a tensor, whose address is then reused, or refill one buffer.
        write_count = None if tensor.is_inference() else tensor._version
        key = (id(storage), view, tensor.is_conj(), tensor.is_neg(), write_count)
        first_use = self._first_uses.get(key)
        if first_use is not None and first_use[1]() is storage:
            return first_use[0]
        self._first_uses[key] = (name, weakref.ref(storage))
        return name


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
        if not isinstance(pair, tuple | list) or len(pair) != 2 or not isinstance(pair[0], str):
            first_type = type(pair[0] if isinstance(pair, tuple) and pair else pair).__name__
            raise InvalidWeightsError(
                f"item {len(names)} of weights is not a (str, tensor) pair: found {first_type}"
            )
        if pair[0] in names:
            raise InvalidWeightsError(f"tensor name={pair[0]!r} occurs twice")
        names.add(pair[0])
        yield pair[0], pair[1]
    if not names:
        raise InvalidWeightsError("there is nothing to publish: weights contains no tensor")


def collect_tensors(
    weights: Any, store: Callable[[Segment], Segment] | None = None
) -> tuple[list[FlatTensor], dict[str, str]]:
    """Return the distinct tensors, and the stored name for each other name of a tied tensor.

    `store` copies each tensor's content before the next is requested; without it none is read.
    """
    tensors: dict[str, FlatTensor] = {}
    aliases = {}
    tied_tensors = TiedTensorIndex()
    for name, value in iterate_named_tensors(weights):
        tensor = flatten_tensor(name, value)
        stored_name = tied_tensors.find_stored_name(name, value)
        # Writes through `.data` or numpy are not counted, so a copied tensor is compared too.
        if stored_name != name and (
            store is None or _are_equal(tensor.content, tensors[stored_name].content)
        ):
            aliases[name] = stored_name
        else:
            tensors[name] = tensor._replace(content=store(tensor.content)) if store else tensor
    return list(tensors.values()), aliases


def _are_equal(first: Segment, second: Segment, block_size: int = 1 << 20) -> bool:
    for start in range(0, first.length, block_size):
        first_block, second_block = (
            bytearray(min(block_size, first.length - start)) for _ in range(2)
        )
        first.copy_to(start, memoryview(first_block))
        second.copy_to(start, memoryview(second_block))
        if first_block != second_block:
            return False
    return True


def split_into_shards(
    tensors: Iterable[FlatTensor], max_shard_size: int = MAX_SHARD_SIZE
) -> list[list[FlatTensor]]:
    shards: list[list[FlatTensor]] = []
    shard_size = 0
    # Wider dtypes come first, so that every tensor is aligned although the format has no padding.
    for tensor in sorted(tensors, key=lambda tensor: (-DTYPE_BITS[tensor.dtype], tensor.name)):
        if not shards or shard_size + tensor.content.length > max_shard_size:
            shards.append([])
            shard_size = 0
        shards[-1].append(tensor)
        shard_size += tensor.content.length
    return shards


def build_shard_files(
    shards: Sequence[Sequence[FlatTensor]], aliases: Mapping[str, str]
) -> list[SourceFile]:
    """Return one file per shard, in order, then a Hugging Face index if there are several."""
    if len(shards) == 1:
        return [_build_shard_file("model.safetensors", shards[0], aliases)]
    files = []
    weight_map = {}
    for number, shard in enumerate(shards, 1):
        file_name = f"model-{number:05}-of-{len(shards):05}.safetensors"
        files.append(_build_shard_file(file_name, shard, aliases))
        weight_map.update({tensor.name: file_name for tensor in shard})
    total_size = sum(tensor.content.length for shard in shards for tensor in shard)
    index = msgspec.json.encode({"metadata": {"total_size": total_size}, "weight_map": weight_map})
    return [*files, SourceFile(f"model{INDEX_SUFFIX}", [MemorySegment(index)])]


def _build_shard_file(
    file_name: str, tensors: Sequence[FlatTensor], aliases: Mapping[str, str]
) -> SourceFile:
    names = {tensor.name for tensor in tensors} if aliases else ()
    own_aliases = {alias: name for alias, name in sorted(aliases.items()) if name in names}
    prefix = encode_header((tensor[:3] for tensor in tensors), own_aliases)
    if len(prefix) > MAX_HEADER_SIZE:
        raise LimitExceededError(
            f"the header of {len(tensors)} tensors exceeds {MAX_HEADER_SIZE} bytes"
        )
    specs = []
    offset = len(prefix)
    for name, dtype, shape, content in tensors:
        specs.append(TensorSpec(name, dtype, shape, offset, content.length))
        offset += content.length
    segments = [MemorySegment(prefix), *(tensor.content for tensor in tensors)]
    return SourceFile(file_name, segments, Header(specs, own_aliases))

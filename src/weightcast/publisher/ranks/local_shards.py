"""One rank's input to a distributed publish, as shards of the tensors that a checkpoint stores."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy
import torch
from blake3 import blake3
from torch import distributed
from torch.distributed.tensor import DTensor, Replicate, Shard

from weightcast.errors import InvalidWeightsError, RankFailedError
from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.publisher.ranks.shard_holders import HolderElection
from weightcast.publisher.ranks.shard_plan import Redistributions, TensorShard
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.tensors.cast import CastSegment, TensorCast
from weightcast.tensors.checkpoint_layout import TensorConversion
from weightcast.tensors.device_segments import TorchSegment, synchronize_devices
from weightcast.tensors.flat_tensor import FlatTensor, flatten_tensor
from weightcast.tensors.model_format import ModelFormat, get_shape
from weightcast.tensors.source import MemorySegment, Segment
from weightcast.tensors.spool import iterate_blocks
from weightcast.tensors.tensor_files import iterate_named_tensors
from weightcast.tensors.tied_tensors import find_aliases
from weightcast.tensors.torch_tensors import unwrap_tensor, view_as_bytes

_RowShard = tuple[Any, int, int]  # Consecutive rows, their index among the shards, the shard count.


class _PlannedTensor(NamedTuple):
    name: str
    value: Any
    conversion: TensorConversion
    placements: list[Any] | None  # None unless this rank must redistribute it.
    row_alignment: int  # Above 1 if it is gathered only because quantization blocks span shards.


class LocalShards:
    """After `add_generator`, `values` and `segments` have only the shards that this rank holds."""

    def __init__(self, model_format: ModelFormat, cast: TensorCast) -> None:
        self.shards: dict[str, TensorShard] = {}
        self.values: dict[str, Any] = {}  # None for the parts of a quantized tensor.
        self.segments: dict[str, Segment] = {}
        self.required_names: list[str] = []  # Of tensors that only other ranks may hold.
        self.redistributed_names: list[str] = []  # In the order of their collectives.
        self.item_error: InvalidWeightsError | None = None
        self._model_format = model_format
        self._cast = cast
        self._digests: dict[str, bytes] = {}
        self._tensors: list[_PlannedTensor] = []

    def open_collection(self, weights: Any) -> Redistributions:
        """Take tensors that stay valid during the call, and list the collectives that they need."""
        pairs = iterate_named_tensors(weights) if weights else ()
        self._tensors = [self._plan_tensor(*pair) for pair in pairs]
        names_by_group = defaultdict(list)
        for name, value, _, placements, _ in self._tensors:
            if placements:
                for dimension, placement in enumerate(value.placements):
                    if not placement.is_replicate():
                        names_by_group[value.device_mesh.get_group(dimension)].append(name)
        return Redistributions(
            distributed.get_rank(),
            [
                (tuple(distributed.get_process_group_ranks(group)), names)
                for group, names in names_by_group.items()
            ],
        )

    def add_collection(self) -> None:
        """Describe the tensors of `open_collection`. No content is read."""
        tensors, self._tensors = self._tensors, []
        # Redistribution is collective, so it precedes any check that may fail on one rank alone.
        # The ranks' mappings may differ in order, which would combine shards of different tensors.
        indexes = sorted(range(len(tensors)), key=lambda index: tensors[index].name)
        results = {index: self._redistribute_tensor(tensors[index]) for index in indexes}
        for index in range(len(tensors)):
            list(self._describe_shards(*results[index]))
        synchronize_devices(self.segments.values())
        names, values = list(self.values), list(self.values.values())
        for name, stored_name in find_aliases(names, values, self._model_format.may_tie).items():
            self.shards[name] = msgspec.structs.replace(self.shards[name], stored_name=stored_name)

    def add_generator(self, weights: Iterable[Any], election: HolderElection) -> None:
        """Copy or hash each tensor before the next is requested.

        An invalid item only sets `item_error`, because other ranks may wait inside the generator.
        """
        with election:
            for pair in weights.items() if isinstance(weights, Mapping) else weights:
                try:
                    self._add_item(*next(iterate_named_tensors([pair])), election)
                except InvalidWeightsError as error:
                    self.item_error = self.item_error or error
                self._drop_lost_shards(election)
        self._drop_lost_shards(election)

    def compute_digests(self, names: Sequence[str]) -> dict[str, bytes]:
        remaining_names = [name for name in names if name not in self._digests]
        run_in_parallel(self._hash_shard, remaining_names, MAX_THREAD_COUNT)
        return {name: self._digests[name] for name in names}

    def read_shard(self, name: str) -> Any:
        """Return the published bytes as a tensor in host memory; a copy only where needed."""
        if isinstance(segment := self.segments[name], CastSegment | TorchSegment):
            return torch.from_numpy(_copy_segment(segment).content)
        return view_as_bytes(self.values[name]).cpu()

    def _add_item(self, name: str, value: Any, election: HolderElection) -> None:
        tensor = self._plan_tensor(name, value)
        for shard in self._describe_shards(*self._redistribute_tensor(tensor, election)):
            synchronize_devices([self.segments[shard.name]])
            if election.needs_copy((shard.name, shard.shard_index), shard.length):
                self._copy_shard(shard.name)
            else:
                self._drop_shard(shard.name)

    def _drop_lost_shards(self, election: HolderElection) -> None:
        for name, _ in election.take_lost_keys():
            if self.item_error is None:  # Otherwise reading the shard may raise it again.
                self._drop_shard(name)

    def _redistribute_tensor(
        self, tensor: _PlannedTensor, election: HolderElection | None = None
    ) -> tuple[TensorConversion, _RowShard | None]:
        name, value, conversion, placements, row_alignment = tensor
        if isinstance(value, DTensor) and value.device_mesh.get_coordinate() is None:
            return conversion, None
        if placements:
            self.redistributed_names.append(name)
            if election is not None:
                election.wait_for_members(name, _list_member_ranks(value))
        row_shard = _get_row_shard(value, placements)
        if row_alignment > 1:
            row_shard = _copy_aligned_rows(row_shard[0], value.device_mesh, row_alignment)
        return conversion, row_shard

    def _plan_tensor(self, name: str, value: Any) -> _PlannedTensor:
        conversion = self._model_format.find_conversion(name, get_shape(value))
        alignment = self._cast.get_row_alignment(conversion.views[0].name, conversion.shape)
        if conversion.is_split or not _has_unaligned_shards(value, alignment):
            alignment = 1
        placements = _choose_placements(value, alignment > 1 or conversion.has_view_across_rows())
        return _PlannedTensor(name, value, conversion, placements, alignment)

    def _describe_shards(
        self, conversion: TensorConversion, row_shard: _RowShard | None
    ) -> Iterator[TensorShard]:
        if conversion.is_split or row_shard is None:
            self.required_names += [view.name for view in conversion.views]
        if row_shard is None:
            return
        (rows, index, count), first_row = row_shard, 0
        if conversion.is_split:  # Each expert is a whole tensor of the rank that has its row.
            first_row, index, count = index * math.ceil(conversion.shape[0] / count), 0, 1
        rows = unwrap_tensor(conversion.views[0].name, rows)
        for name, value in conversion.convert_rows(rows, first_row):
            tensor, *scales = self._cast.convert_tensor(flatten_tensor(name, value))
            shape = tensor.shape if count == 1 else (conversion.shape[0], *tensor.shape[1:])
            yield self._add_shard(tensor, shape, index, count, None if scales else value)
            for part in scales:
                row_count = shape[0] // self._cast.get_row_alignment(name, shape)
                yield self._add_shard(part, (row_count, part.shape[1]), index, count, None)

    def _add_shard(
        self, tensor: FlatTensor, shape: tuple[int, ...], index: int, count: int, value: Any
    ) -> TensorShard:
        if (name := tensor.name) in self.shards:
            raise InvalidWeightsError(f"tensor {name=} occurs twice")
        self.values[name], self.segments[name] = value, tensor.content
        length = tensor.content.length
        self.shards[name] = TensorShard(name, tensor.dtype, shape, index, count, length, name)
        return self.shards[name]

    def _copy_shard(self, name: str) -> None:
        self.segments[name] = segment = _copy_segment(self.segments[name])
        self.values[name] = torch.from_numpy(segment.content)

    def _drop_shard(self, name: str) -> None:
        self._hash_shard(name, blake3.AUTO)
        del self.values[name], self.segments[name]

    def _hash_shard(self, name: str, thread_count: int = 1) -> None:
        hasher = blake3(max_threads=thread_count)
        for block in iterate_blocks(self.segments[name]):
            hasher.update(block)
        self._digests[name] = hasher.digest()


def _copy_segment(segment: Segment) -> MemorySegment:
    content = numpy.empty(segment.length, numpy.uint8)

    def copy_block(start: int) -> None:
        segment.copy_to(start, content.data[start : start + MAX_CHUNK_SIZE])

    run_in_parallel(copy_block, range(0, segment.length, MAX_CHUNK_SIZE), MAX_THREAD_COUNT)
    return MemorySegment(content, segment.length)


def _choose_placements(value: Any, needs_all_rows: bool) -> list[Any] | None:
    """Return None unless this rank must redistribute `value`."""
    if not isinstance(value, DTensor) or value.device_mesh.get_coordinate() is None:
        return None
    placements: list[Any] = [item for item in value.placements if not item.is_replicate()]
    kinds = [(type(item), item) for item in placements]
    if not kinds or (kinds == [(Shard, Shard(0))] and not needs_all_rows):
        return None
    # torch selects a new shard by mesh coordinate, but orders shards by their global ranks.
    has_ascending_ranks = bool((value.device_mesh.mesh.diff() > 0).all())
    # It reshards a strided shard only together with a plain shard of the same dimension.
    has_plain_shards = all(
        (Shard, Shard(item.dim)) in kinds for item in placements if not item.is_partial()
    )
    can_shard = value.ndim and has_ascending_ranks and has_plain_shards and not needs_all_rows
    last_placement = Shard(0) if can_shard else Replicate()
    return [Replicate()] * (value.device_mesh.ndim - 1) + [last_placement]


def _has_unaligned_shards(value: Any, row_alignment: int) -> bool:
    """Return whether sharding its rows along some dimension of its mesh would divide a block."""
    if row_alignment == 1 or not isinstance(value, DTensor):
        return False
    is_sharded = not all(item.is_replicate() for item in value.placements)
    row_counts = (math.ceil(value.shape[0] / size) for size in value.device_mesh.shape)
    return is_sharded and any(row_count % row_alignment for row_count in row_counts)


def _copy_aligned_rows(tensor: Any, mesh: Any, row_alignment: int) -> _RowShard:
    """Return this rank's share of the blocks of a gathered `tensor`, which can then be freed."""
    index, count = mesh.get_local_rank(mesh.ndim - 1), mesh.size(mesh.ndim - 1)
    row_count = math.ceil(len(tensor) / (count * row_alignment)) * row_alignment
    return tensor.detach()[index * row_count :][:row_count].clone(), index, count


def _list_member_ranks(value: Any) -> list[int]:
    """Return the global ranks whose shards of `value` a redistribution combines with this one's."""
    pairs = zip(value.device_mesh.get_coordinate(), value.placements, strict=True)
    indexes = tuple(index if item.is_replicate() else slice(None) for index, item in pairs)
    return sorted(value.device_mesh.mesh[indexes].flatten().tolist())


def _get_row_shard(value: Any, placements: list[Any] | None) -> _RowShard:
    if not isinstance(value, DTensor):
        return value, 0, 1
    mesh = value.device_mesh
    with torch.no_grad():
        if placements:
            try:
                value = value.redistribute(placements=placements)
            except (RuntimeError, AssertionError) as error:
                raise RankFailedError(f"cannot redistribute a DTensor: {error}") from error
        local_value = value.to_local()
    local_value = local_value.wait() if hasattr(local_value, "wait") else local_value
    for mesh_dimension, placement in enumerate(value.placements):
        if placement.is_shard():
            return local_value, mesh.get_local_rank(mesh_dimension), mesh.size(mesh_dimension)
    return local_value, 0, 1

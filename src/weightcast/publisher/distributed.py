"""Publishing from every rank of a torch.distributed job, with one log entry for all of them.

Each tensor is assigned to one rank, which collects its shards and uploads it in that rank's own
safetensors file. A rank therefore copies, hashes and uploads about 1/N of the model.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import torch
from blake3 import blake3
from torch.distributed.tensor import DTensor, Replicate, Shard

from weightcast.config import GIB
from weightcast.errors import InvalidWeightsError, RankFailedError
from weightcast.format.manifest import FileSpec
from weightcast.publisher.gloo_group import GlooGroup
from weightcast.publisher.publisher import Publisher
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.shard_plan import (
    TensorPlan,
    TensorShard,
    find_replicated_names,
    plan_ownership,
)
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.snapshot_factory import build_source
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.tensors.checkpoint_layout import TensorConversion
from weightcast.tensors.flat_tensor import FlatTensor, flatten_tensor
from weightcast.tensors.input_files import InputFiles, PathLike
from weightcast.tensors.model_format import ModelFormat, get_shape
from weightcast.tensors.source import Segment, SkippedSegment, SourceFile
from weightcast.tensors.spool import iterate_blocks
from weightcast.tensors.tensor_files import (
    MAX_SHARD_SIZE,
    build_shard_files,
    iterate_named_tensors,
    split_into_shards,
)
from weightcast.tensors.tied_tensors import find_aliases
from weightcast.tensors.torch_tensors import view_as_bytes

_TRANSFER_BATCH_SIZE = 1 * GIB  # Of whole tensors; bounds the host copies of accelerator shards.


class _Inputs(NamedTuple):
    shards: list[TensorShard]
    required_names: list[str]


class _ExtraFiles(NamedTuple):
    specs: list[FileSpec]
    model_format: ModelFormat


class DistributedPublisher(Publisher):
    """A Publisher whose constructor and publish methods every rank calls, in the same order.

    `weights` is each rank's mapping: DTensors, tensors that only this rank has, or replicas. Every
    rank gets the same result, and rank 0 supplies `metadata`, `request_id` and `extra_files`.
    `ranks` defaults to the whole job. The other arguments are those of Publisher.
    """

    def __init__(self, *arguments: Any, ranks: Sequence[int] | None = None, **options: Any) -> None:
        self._group = self._gloo_group = GlooGroup(ranks)
        super().__init__(*arguments, **options)

    def _create_snapshot(
        self, weights: Any, extra_files: PathLike | None, request: PublishRequest
    ) -> Snapshot:
        """Always copies: the shards of other ranks arrive through a collective step."""
        group = self._gloo_group
        local_tensors = _LocalTensors()
        input_files = InputFiles(request.file_patterns)
        extra_source_files: list[SourceFile] = []
        snapshots: list[Snapshot] = []
        plans: list[TensorPlan] = []

        def open_extra_files() -> _ExtraFiles:
            extra_source_files[:] = input_files.open_files(None, extra_files)
            file_specs = [FileSpec(file.name, file.length) for file in extra_source_files]
            return _ExtraFiles(file_specs, ModelFormat.from_files(extra_source_files))

        def open_inputs() -> _Inputs:
            shards = local_tensors.describe_shards(weights, model_format)
            return _Inputs(shards, local_tensors.required_names)

        def hash_replicas() -> dict[str, bytes]:
            return local_tensors.compute_digests(find_replicated_names(shards_by_rank, group.rank))

        def copy_local_shards() -> None:
            required_names = (name for item in inputs for name in item.required_names)
            is_adapter = model_format.is_adapter(
                shard.name for shards in shards_by_rank for shard in shards
            )
            plans[:], aliases = plan_ownership(
                shards_by_rank, digests_by_rank, required_names, is_single_file=is_adapter
            )
            tensors_by_rank = _assign_tensors(plans, local_tensors, group.rank, group.size)
            if is_adapter:
                _, files = model_format.lay_out_tensors(tensors_by_rank[0], aliases, MAX_SHARD_SIZE)
                files[0].is_local = group.rank == 0
            else:
                files = _build_files(tensors_by_rank, aliases, group.rank)
            other_files = extra_source_files or [
                SourceFile(spec.name, [SkippedSegment(spec.size)], is_local=False)
                for spec in extra_specs
            ]
            source = build_source(files, other_files)
            snapshots.append(self._snapshots.allocate_snapshot(source, input_files))
            request.scale_default_timeout(snapshots[0].data.manifest.total_size)
            snapshots[0].copy_all()

        try:
            extra_specs, model_format = group.run_on_leader(open_extra_files, _ExtraFiles, request)
            inputs = group.run_on_all(open_inputs, _Inputs, request)
            shards_by_rank = [rank_inputs.shards for rank_inputs in inputs]
            digests_by_rank = group.run_on_all(hash_replicas, dict[str, bytes], request)
            group.run_on_all(copy_local_shards, None, request)
            _transfer_shards(plans, local_tensors, snapshots[0], group, request)
        except BaseException:
            input_files.close()
            for snapshot in snapshots:
                snapshot.release()
            raise
        return snapshots[0]


class _LocalTensors:
    def __init__(self) -> None:
        self.values: dict[str, Any] = {}
        self.segments: dict[str, Segment] = {}
        self.required_names: list[str] = []  # Of tensors that only other ranks may hold.

    def describe_shards(self, weights: Any, model_format: ModelFormat) -> list[TensorShard]:
        if not isinstance(weights, Mapping):
            raise InvalidWeightsError(
                f"weights has type {type(weights).__name__}; a distributed publish needs a mapping"
            )
        conversions = {
            name: model_format.find_conversion(str(name), get_shape(value))
            for name, value in weights.items()
        }
        # Redistribution is collective, so it precedes any check that may fail on one rank alone.
        row_shards = {
            name: _get_row_shard(value, needs_all_rows=conversions[name].has_view_across_rows())
            for name, value in weights.items()
            if not _is_remote(value)
        }
        shards: list[TensorShard] = []
        for name, _ in iterate_named_tensors(weights) if weights else ():
            conversion = conversions[name]
            if conversion.is_split or name not in row_shards:
                self.required_names += [view.name for view in conversion.views]
            if name in row_shards:
                shards += self._describe_shard(conversion, *row_shards[name])
        aliases = find_aliases(list(self.values), list(self.values.values()), model_format.may_tie)
        return [
            msgspec.structs.replace(shard, stored_name=aliases[shard.name])
            if shard.name in aliases
            else shard
            for shard in shards
        ]

    def _describe_shard(
        self, conversion: TensorConversion, rows: Any, index: int, count: int
    ) -> Iterator[TensorShard]:
        first_row = 0
        if conversion.is_split:  # Each expert is a whole tensor of the rank that has its row.
            first_row, index, count = index * math.ceil(conversion.shape[0] / count), 0, 1
        for name, value in conversion.convert_rows(rows, first_row):
            if name in self.values:
                raise InvalidWeightsError(f"tensor {name=} occurs twice")
            tensor = flatten_tensor(name, value)
            self.values[name], self.segments[name] = value, tensor.content
            shape = tensor.shape if count == 1 else (conversion.shape[0], *tensor.shape[1:])
            yield TensorShard(name, tensor.dtype, shape, index, count, tensor.content.length, name)

    def compute_digests(self, names: Sequence[str]) -> dict[str, bytes]:
        digests: dict[str, bytes] = {}

        def hash_shard(name: str) -> None:
            hasher = blake3()
            for block in iterate_blocks(self.segments[name]):
                hasher.update(block)
            digests[name] = hasher.digest()

        run_in_parallel(hash_shard, names, MAX_THREAD_COUNT)
        return digests


def _is_remote(value: Any) -> bool:
    return isinstance(value, DTensor) and value.device_mesh.get_coordinate() is None


def _get_row_shard(value: Any, *, needs_all_rows: bool) -> tuple[Any, int, int]:
    """Return this rank's consecutive rows, their index among the shards, and the shard count."""
    if not isinstance(value, DTensor):
        return value, 0, 1
    mesh = value.device_mesh
    split_placements = [item for item in value.placements if not item.is_replicate()]
    with torch.no_grad():
        kinds = [(type(item), item) for item in split_placements]
        if kinds and (needs_all_rows or kinds != [(Shard, Shard(0))]):
            last_placement = Shard(0) if value.ndim and not needs_all_rows else Replicate()
            placements = [Replicate()] * (mesh.ndim - 1) + [last_placement]
            try:
                value = value.redistribute(placements=placements)
            except RuntimeError as error:
                raise RankFailedError(f"cannot redistribute a DTensor: {error}") from error
        local_value = value.to_local()
    local_value = local_value.wait() if hasattr(local_value, "wait") else local_value
    for mesh_dimension, placement in enumerate(value.placements):
        if placement.is_shard():
            return local_value, mesh.get_local_rank(mesh_dimension), mesh.size(mesh_dimension)
    return local_value, 0, 1


def _assign_tensors(
    plans: Sequence[TensorPlan], local_tensors: _LocalTensors, own_rank: int, rank_count: int
) -> list[list[FlatTensor]]:
    """Return the tensors of each rank's files. The shards of other ranks are skipped."""
    tensors_by_rank: list[list[FlatTensor]] = [[] for _ in range(rank_count)]
    for plan in plans:
        segments = [
            local_tensors.segments[plan.name] if rank == own_rank else SkippedSegment(length)
            for rank, length in plan.sources
        ]
        content = SourceFile(plan.name, segments)
        tensors_by_rank[plan.owner_rank].append(
            FlatTensor(plan.name, plan.dtype, plan.shape, content)
        )
    return tensors_by_rank


def _build_files(
    tensors_by_rank: Sequence[Sequence[FlatTensor]], aliases: Mapping[str, str], own_rank: int
) -> list[SourceFile]:
    rank_shards = [
        (rank, shard)
        for rank, tensors in enumerate(tensors_by_rank)
        for shard in split_into_shards(tensors)
    ]
    files = build_shard_files([shard for _, shard in rank_shards], aliases)
    owner_ranks = [rank for rank, _ in rank_shards] + [0]  # The leader uploads the shard index.
    for file, owner_rank in zip(files, owner_ranks, strict=False):
        file.is_local = owner_rank == own_rank
    return files


def _transfer_shards(
    plans: Sequence[TensorPlan],
    local_tensors: _LocalTensors,
    snapshot: Snapshot,
    group: GlooGroup,
    request: PublishRequest,
) -> None:
    """Send each shard to its tensor's owner, which receives it straight into its snapshot."""
    locations = {
        tensor.name: (file.view, tensor.offset)
        for spec, file in zip(snapshot.data.manifest.files, snapshot.data.files, strict=True)
        if spec.name in snapshot.headers
        for tensor in snapshot.headers[spec.name].tensors
    }
    sends: list[tuple[int, Any]] = []
    receives: list[tuple[int, Any]] = []
    batch_size = 0
    for plan in plans:
        view, offset = locations[plan.name]
        for rank, length in plan.sources:
            if length and rank != plan.owner_rank:
                if group.rank == rank:
                    content = view_as_bytes(local_tensors.values[plan.name])
                    sends.append((plan.owner_rank, content.cpu()))
                elif group.rank == plan.owner_rank:
                    destination = view[offset : offset + length]
                    receives.append((rank, torch.frombuffer(destination, dtype=torch.uint8)))
            offset += length
            batch_size += length
        if batch_size >= _TRANSFER_BATCH_SIZE * group.size or plan is plans[-1]:
            group.transfer_tensors(sends, receives, request)
            sends, receives, batch_size = [], [], 0

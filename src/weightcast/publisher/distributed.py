"""Publishing from every rank of a torch.distributed job, with one log entry for all of them.

Each tensor is assigned to one rank, which collects its shards and uploads it in that rank's own
safetensors file. A rank therefore copies, hashes and uploads about 1/N of the model.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import torch
from blake3 import blake3
from torch.distributed.tensor import DTensor, Replicate, Shard

from weightcast.config import GIB
from weightcast.errors import InvalidWeightsError, RankFailedError
from weightcast.format.manifest import FileSpec
from weightcast.format.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.publisher.gloo_group import GlooGroup
from weightcast.publisher.input_files import InputFiles
from weightcast.publisher.publisher import PathLike, Publisher
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.shard_plan import Piece, TensorPlan, find_replicated_names, plan_ownership
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.source import Segment, SkippedSegment, Source, SourceFile
from weightcast.publisher.spool import _iterate_blocks
from weightcast.publisher.tensor_files import (
    build_shard_files,
    iterate_named_tensors,
    split_into_shards,
)
from weightcast.publisher.tensors import FlatTensor, flatten_tensor
from weightcast.publisher.torch_tensors import TiedTensorIndex, view_as_bytes

_TRANSFER_BATCH_SIZE = 1 * GIB  # Of whole tensors; bounds the host copies of accelerator shards.


class _Inputs(NamedTuple):
    pieces: list[Piece]
    remote_names: list[str]
    extra_files: list[FileSpec]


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
        input_files = InputFiles()
        extra_source_files: list[SourceFile] = []
        snapshots: list[Snapshot] = []
        plans: list[TensorPlan] = []

        def open_inputs() -> _Inputs:
            pieces = local_tensors.describe_pieces(weights)
            if extra_files is not None and group.rank == 0:
                extra_source_files[:] = input_files.open_path(Path(extra_files), skips_weights=True)
            file_specs = [FileSpec(file.name, file.length) for file in extra_source_files]
            return _Inputs(pieces, local_tensors.remote_names, file_specs)

        def hash_replicas() -> dict[str, bytes]:
            return local_tensors.compute_digests(find_replicated_names(pieces_by_rank, group.rank))

        def copy_local_pieces() -> None:
            remote_names = (name for rank_inputs in inputs for name in rank_inputs.remote_names)
            plans[:], aliases = plan_ownership(pieces_by_rank, digests_by_rank, remote_names)
            files = _build_files(plans, aliases, local_tensors, group.rank, group.size)
            files += extra_source_files or [
                SourceFile(spec.name, [SkippedSegment(spec.size)], is_local=False)
                for spec in inputs[0].extra_files
            ]
            snapshots.append(self._snapshots.allocate_snapshot(Source(files), input_files))
            request.scale_default_timeout(snapshots[0].data.manifest.total_size)
            snapshots[0].copy_all()

        try:
            inputs = group.run_on_all(open_inputs, _Inputs, request)
            pieces_by_rank = [rank_inputs.pieces for rank_inputs in inputs]
            digests_by_rank = group.run_on_all(hash_replicas, dict[str, bytes], request)
            group.run_on_all(copy_local_pieces, None, request)
            _transfer_pieces(plans, local_tensors, snapshots[0], group, request)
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
        self.remote_names: list[str] = []  # Of DTensors on meshes without this rank.

    def describe_pieces(self, weights: Any) -> list[Piece]:
        if not isinstance(weights, Mapping):
            raise InvalidWeightsError(
                f"weights has type {type(weights).__name__}; a distributed publish needs a mapping"
            )
        self.remote_names = [name for name, value in weights.items() if _is_remote(value)]
        weights = {name: value for name, value in weights.items() if not _is_remote(value)}
        # Redistribution is collective, so it precedes any check that may fail on one rank alone.
        shards = {name: _get_row_shard(value) for name, value in weights.items()}
        tied_tensors = TiedTensorIndex(may_keep_tensors=True)
        pieces = []
        for name, value in iterate_named_tensors(weights) if weights else ():
            local_value, piece_index, piece_count = shards[name]
            tensor = flatten_tensor(name, local_value)
            content = tensor.content
            self.values[name], self.segments[name] = local_value, content
            pieces.append(
                Piece(
                    name,
                    tensor.dtype,
                    tuple(value.shape) if isinstance(value, DTensor) else tensor.shape,
                    piece_index,
                    piece_count,
                    content.length,
                    tied_tensors.find_stored_name(name, local_value),
                )
            )
        return pieces

    def compute_digests(self, names: Sequence[str]) -> dict[str, bytes]:
        digests: dict[str, bytes] = {}

        def hash_piece(name: str) -> None:
            hasher = blake3()
            for block in _iterate_blocks(self.segments[name]):
                hasher.update(block)
            digests[name] = hasher.digest()

        run_in_parallel(hash_piece, names, MAX_THREAD_COUNT)
        return digests


def _is_remote(value: Any) -> bool:
    return isinstance(value, DTensor) and value.device_mesh.get_coordinate() is None


def _get_row_shard(value: Any) -> tuple[Any, int, int]:
    """Return this rank's consecutive rows, their index among the shards, and the shard count."""
    if not isinstance(value, DTensor):
        return value, 0, 1
    mesh = value.device_mesh
    split_placements = [item for item in value.placements if not item.is_replicate()]
    with torch.no_grad():
        if [(type(item), item) for item in split_placements] not in ([], [(Shard, Shard(0))]):
            placements = [Replicate()] * (mesh.ndim - 1) + [Shard(0) if value.ndim else Replicate()]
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


def _build_files(
    plans: Sequence[TensorPlan],
    aliases: Mapping[str, str],
    local_tensors: _LocalTensors,
    own_rank: int,
    rank_count: int,
) -> list[SourceFile]:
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


def _transfer_pieces(
    plans: Sequence[TensorPlan],
    local_tensors: _LocalTensors,
    snapshot: Snapshot,
    group: GlooGroup,
    request: PublishRequest,
) -> None:
    """Send each piece to its tensor's owner, which receives it straight into its snapshot."""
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

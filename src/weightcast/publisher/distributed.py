"""Publishing from every rank of a torch.distributed job, with one log entry for all of them.

Each tensor is assigned to one rank, which collects its shards and uploads it in that rank's own
safetensors file. A rank therefore copies, hashes and uploads about 1/N of the model.
"""

import contextlib
import itertools
import operator
from collections.abc import ItemsView, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import torch
from blake3 import blake3

from weightcast.config import GIB
from weightcast.errors import ConfigurationError, InvalidWeightsError
from weightcast.format.manifest import MAX_CHUNK_SIZE, ChunkRange, FileSpec
from weightcast.publisher.publisher import Publisher
from weightcast.publisher.ranks.device_exchange import (
    DeviceExchange,
    compute_device_digests,
    find_exchange_device,
)
from weightcast.publisher.ranks.gloo_group import GlooGroup
from weightcast.publisher.ranks.local_shards import LocalShards
from weightcast.publisher.ranks.shard_holders import HolderElection, ShardKey
from weightcast.publisher.ranks.shard_plan import (
    Redistributions,
    TensorPlan,
    TensorShard,
    check_redistribution_members,
    check_redistribution_order,
    find_replicated_names,
    plan_ownership,
    use_holders,
)
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.snapshot_factory import build_source
from weightcast.tensors.cast import TensorCast
from weightcast.tensors.flat_tensor import FlatTensor, iterate_shapes
from weightcast.tensors.input_files import InputFiles, PathLike
from weightcast.tensors.model_format import ModelFormat
from weightcast.tensors.source import Segment, SkippedSegment, Source, SourceFile
from weightcast.tensors.validation import check_tied_contents, locate_tied_tensors

_TRANSFER_BATCH_SIZE = 1 * GIB  # Of whole tensors; bounds the host copies of accelerator shards.


class _Inputs(NamedTuple):
    shards: list[TensorShard]
    required_names: list[str]
    redistributed_names: list[str]
    device_type: str | None  # Set if this rank may exchange its shards on that kind of device.


class _Contents(NamedTuple):
    replica_digests: dict[str, bytes]
    extra_specs: list[FileSpec]  # Only those of rank 0 count.


class _Layout(NamedTuple):
    digest: bytes
    has_exchange: bool  # The rank has the device memory for a DeviceExchange.


class _Arguments(NamedTuple):
    is_generator: bool
    model_format: ModelFormat  # Only that of rank 0 counts.
    cast: TensorCast
    source_ranks_digest: bytes
    model: str


class DistributedPublisher(Publisher):
    """A Publisher whose constructor and publish methods every rank calls, in the same order.

    `weights` is each rank's mapping or generator: DTensors, tensors that only this rank has, or
    replicas. Every rank gets the same result, and rank 0 supplies `metadata`, `request_id` and
    `extra_files`. `ranks` defaults to the whole job. The other arguments are those of Publisher.
    """

    def __init__(
        self,
        origins: str | Sequence[str] | None = None,
        *,
        ranks: Sequence[int] | None = None,
        **options: Any,
    ) -> None:
        self._group = self._gloo_group = GlooGroup(ranks, origins)
        self._source_ranks: dict[ShardKey, int] = {}  # Of the last publish from generators.
        self._may_exchange_on_device = options.get("device_copy") is True
        super().__init__(origins, **options)

    def _create_snapshot(
        self, weights: Any, extra_files: PathLike | None, request: PublishRequest
    ) -> Snapshot:
        """It copies the weights now if a rank needs the shards of others."""
        group = self._gloo_group
        input_files = InputFiles(request.file_patterns)
        extra_source_files: list[SourceFile] = []
        snapshots: list[Snapshot] = []
        plans: list[TensorPlan] = []
        source_ranks: dict[ShardKey, int] = {}
        previous_ranks, self._source_ranks = self._source_ranks, {}
        sources: list[Source] = []
        holder_ranks = device = None
        exchange: DeviceExchange | None = None

        def open_arguments() -> _Arguments:
            if group.rank == 0:
                extra_source_files[:] = input_files.open_files(None, extra_files)
            model_format = ModelFormat.from_files(extra_source_files)
            digest = blake3(msgspec.msgpack.encode(previous_ranks)).digest()
            model = self._config.model
            return _Arguments(_is_generator(weights), model_format, request.cast, digest, model)

        def open_inputs() -> _Inputs:
            nonlocal device
            if holder_ranks is None:
                check_redistribution_members(redistributions)
                local_shards.add_collection()
                if self._may_exchange_on_device:
                    device = find_exchange_device(local_shards.segments.values(), group.size)
            if local_shards.item_error is not None:
                raise local_shards.item_error
            return _Inputs(
                list(local_shards.shards.values()),
                local_shards.required_names,
                local_shards.redistributed_names,
                device and device.type,
            )

        def describe_contents() -> _Contents:
            check_redistribution_order(item.redistributed_names for item in inputs)
            if group.rank == 0:
                shapes = iterate_shapes(itertools.chain(*shards_by_rank))
                extra_source_files[:] = cast.update_configuration(extra_source_files, shapes)
            names = find_replicated_names(shards_by_rank, group.rank)
            specs = [file.spec for file in extra_source_files]
            if device is None:
                return _Contents(local_shards.compute_digests(names), specs)
            replicas = {name: local_shards.segments[name] for name in names}
            return _Contents(compute_device_digests(replicas, device), specs)

        def lay_out_shards() -> _Layout:
            """Each rank computes the layout for itself."""
            nonlocal exchange
            plans[:], aliases = plan_ownership(
                shards_by_rank,
                [item.replica_digests for item in contents],
                (name for item in inputs for name in item.required_names),
                is_single_file=model_format.is_adapter(
                    shard.name for shards in shards_by_rank for shard in shards
                ),
                partitioning=self._snapshots.partitioning,
            )
            request.cast.check_names([plan.name for plan in plans], aliases)
            if holder_ranks is not None:
                source_ranks.update(
                    ((plan.name, index), rank)
                    for plan in plans
                    for index, (rank, _) in enumerate(plan.sources)
                )
                plans[:] = use_holders(plans, holder_ranks, shards_by_rank)
            if device is not None and _has_remote_shards(plans):
                with contextlib.suppress(torch.OutOfMemoryError):
                    exchange = DeviceExchange(plans, local_shards.segments, device)
            received = exchange.received_segments if exchange else {}
            tensors = [_describe_tensor(item, local_shards, group.rank, received) for item in plans]
            files = self._snapshots.lay_out_tensors(tensors, aliases, model_format)
            for file in files:
                file.is_local = file.rank == group.rank
            other_files = extra_source_files or [
                SourceFile(spec.name, [SkippedSegment(spec.size)], is_local=False)
                for spec in contents[0].extra_specs
            ]
            sources.append(source := build_source(files, other_files))
            request.scale_default_timeout(source.total_size)
            layout = msgspec.msgpack.encode((source.file_specs, source.headers), order="sorted")
            return _Layout(blake3(layout).digest(), exchange is not None)

        def read_source() -> None:
            if needs_host_transfer:
                snapshots.append(Snapshot(sources[0], input_files, self._snapshots.memory_pool))
                snapshots[0].copy_all()
            else:
                snapshots.append(self._snapshots.allocate_snapshot(sources[0], input_files))

        try:
            arguments = group.run_on_all(open_arguments, _Arguments, request)
            model_format, cast = arguments[0].model_format, arguments[0].cast
            if len(models := sorted({item.model for item in arguments})) > 1:
                raise ConfigurationError(f"model differs between the ranks: {models}")
            if len({item.source_ranks_digest for item in arguments}) > 1:
                previous_ranks = {}  # An interrupt has let only some ranks update theirs.
            if any(item.cast != cast for item in arguments):
                raise ConfigurationError(
                    "dtype, keep_dtype or quantization differs between the ranks"
                )
            local_shards = LocalShards(model_format, cast)
            try:
                if any(item.is_generator for item in arguments):
                    election = HolderElection(group, request, previous_ranks)
                    local_shards.add_generator(weights, election)
                    holder_ranks = election.table.ranks
                else:
                    redistributions = group.run_on_all(
                        lambda: local_shards.open_collection(weights), Redistributions, request
                    )
                inputs = group.run_on_all(open_inputs, _Inputs, request)
            except BaseException as error:
                # If a rank has skipped an asynchronous collective, later ones would mix tensors.
                if local_shards.redistributed_names and not isinstance(error, InvalidWeightsError):
                    group.disconnect(error)
                raise
            shards_by_rank = [rank_inputs.shards for rank_inputs in inputs]
            if len({item.device_type for item in inputs}) > 1:
                device = None
            contents = group.run_on_all(describe_contents, _Contents, request)
            layouts = group.run_on_all(lay_out_shards, _Layout, request)
            if len({item.digest for item in layouts}) > 1:
                raise ConfigurationError(
                    "partition_count or partition_of differs between the ranks"
                )
            needs_host_transfer = _has_remote_shards(plans)
            if exchange is not None and all(item.has_exchange for item in layouts):
                group.run_transfer(exchange.transfer_shards, request)
                needs_host_transfer = False
            group.run_on_all(read_source, None, request)
            if needs_host_transfer:
                _transfer_shards(plans, local_shards, snapshots[0], group, request)
            if model_format.ties_output_head:
                _compare_tied_tensors(sources[0], snapshots[0], group, request)
        except BaseException:
            input_files.close()
            for snapshot in snapshots:
                snapshot.release()
            raise
        self._source_ranks = source_ranks
        return snapshots[0]


def _is_generator(weights: Any) -> bool:
    """Return whether a tensor may become invalid when the next is requested."""
    if isinstance(weights, str) or not isinstance(weights, Iterable):
        raise InvalidWeightsError(
            f"weights has type {type(weights).__name__}; a distributed publish needs a mapping "
            "from name to tensor, or an iterable of (name, tensor)"
        )
    return not isinstance(weights, Mapping | Sequence | ItemsView)


def _has_remote_shards(plans: Sequence[TensorPlan]) -> bool:
    return any(rank != plan.owner_rank for plan in plans for rank, _ in plan.sources)


def _describe_tensor(
    plan: TensorPlan, local_shards: LocalShards, own_rank: int, received: Mapping[ShardKey, Segment]
) -> FlatTensor:
    """The shards of other ranks are skipped, unless they are `received` on the device."""
    segments = [
        local_shards.segments[plan.name]
        if rank == own_rank
        else received.get((plan.name, index), SkippedSegment(length))
        for index, (rank, length) in enumerate(plan.sources)
    ]
    content = SourceFile(plan.name, segments)
    return FlatTensor(plan.name, plan.dtype, plan.shape, content, rank=plan.owner_rank)


def _transfer_shards(
    plans: Sequence[TensorPlan],
    local_shards: LocalShards,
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
                    sends.append((plan.owner_rank, local_shards.read_shard(plan.name)))
                elif group.rank == plan.owner_rank:
                    destination = view[offset : offset + length]
                    receives.append((rank, torch.frombuffer(destination, dtype=torch.uint8)))
            offset += length
            batch_size += length
        if batch_size >= _TRANSFER_BATCH_SIZE * group.size or plan is plans[-1]:
            group.transfer_tensors(sends, receives, request)
            sends, receives, batch_size = [], [], 0


def _compare_tied_tensors(
    source: Source, snapshot: Snapshot, group: GlooGroup, request: PublishRequest
) -> None:
    """Raise on every rank if a stored output head differs from the embedding that it is tied to."""

    def hash_own_tensors() -> dict[str, bytes]:
        digests = {}
        for file_index, tensor in tensors:
            if source.files[file_index].is_local:
                hasher = blake3()
                byte_range = ChunkRange(file_index, tensor.offset, tensor.length)
                for part in byte_range.split_range(MAX_CHUNK_SIZE):
                    snapshot.read_range(part, content := memoryview(bytearray(part.length)))
                    hasher.update(content)
                digests[tensor.name] = hasher.digest()
        return digests

    if tensors := locate_tied_tensors(source):
        digests_by_rank = group.run_on_all(hash_own_tensors, dict[str, bytes], request)
        digests = {name: digest for items in digests_by_rank for name, digest in items.items()}
        check_tied_contents(digests, operator.eq)

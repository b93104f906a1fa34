"""One rank of the distributed tests: rank_program.py SCENARIO RANK RANK_COUNT WORK_DIRECTORY"""

import asyncio
import json
import os
import signal
import sys
import threading
from contextlib import nullcontext, suppress
from itertools import chain
from pathlib import Path
from unittest import mock

import safetensors.torch
import torch
from torch import distributed
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.placement_types import _StridedShard

import weightcast
from weightcast.publisher.device_window import DeviceWindow
from weightcast.publisher.file_pool import FilePool
from weightcast.publisher.log_writer import LogWriter
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.pipeline import Pipeline
from weightcast.publisher.ranks.device_exchange import DeviceExchange
from weightcast.publisher.ranks.gloo_group import GlooGroup
from weightcast.publisher.ranks.local_shards import LocalShards
from weightcast.publisher.ranks.shard_holders import HolderElection
from weightcast.publisher.snapshot import Snapshot

scenario, work_directory = sys.argv[1], Path(sys.argv[4])
rank, rank_count = int(sys.argv[2]), int(sys.argv[3])
distributed.init_process_group(
    "gloo", init_method=f"file://{work_directory}/store", rank=rank, world_size=rank_count
)
mesh = init_device_mesh("cpu", (rank_count,))
torch.manual_seed(0)
model = torch.nn.Sequential(
    torch.nn.Embedding(1001, 512),
    *(torch.nn.Linear(512, 512) for _ in range(8)),
    torch.nn.Linear(512, 2),  # Leaves the last rank an empty shard.
    torch.nn.Linear(2, 512),
    torch.nn.Linear(512, 1001, bias=False),
).bfloat16()
model[-1].weight = model[0].weight
fully_shard(model, mesh=mesh)
weights = model.state_dict() | {
    "columns": distribute_tensor(torch.arange(35.0).reshape(5, 7), mesh, [Shard(1)]),
    "replica": torch.tensor([383]),
    f"stage{rank}": torch.full((3,), rank),
}
sub_mesh_tensor = torch.arange(12.0).reshape(4, 3)
weights["sub_mesh"] = distribute_tensor(sub_mesh_tensor, DeviceMesh("cpu", [1, 2]), [Shard(1)])
results = []


def publish(publisher, weights, **options):
    initial_bytes = publisher.encoded_bytes
    try:
        outcome = publisher.publish_async(weights, **options).result().version
    except (weightcast.WeightcastError, RuntimeError) as error:
        outcome = f"{type(error).__name__}: {error}"
    results.append({"outcome": outcome, "encoded_bytes": publisher.encoded_bytes - initial_bytes})


def publish_synchronously(publisher, weights):
    with suppress(weightcast.RankFailedError, RuntimeError):
        publisher.publish(weights, allow_schema_change=True)


def raise_device_error(*_):
    raise RuntimeError("device error")


def publish_with_error(publisher, owner, method_name, **options):
    """On rank 1, the method raises an exception that is not a WeightcastError."""
    with mock.patch.object(owner, method_name, raise_device_error) if rank == 1 else nullcontext():
        publish(publisher, weights, **options)


def publish_with_interrupt(publisher, weights, owner, method_name, interrupted_ranks):
    """SIGINT arrives in the method's first call."""
    method, pending_ranks = getattr(owner, method_name), set(interrupted_ranks)

    def interrupt_method(*arguments):
        if rank in pending_ranks:
            pending_ranks.clear()
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            if owner is LogWriter:
                return asyncio.sleep(100)
        return method(*arguments)

    with (
        mock.patch.object(owner, method_name, interrupt_method),
        mock.patch("weightcast.publisher.ranks.gloo_group.TIMEOUT_MARGIN_SECONDS", 100),
        suppress(KeyboardInterrupt, weightcast.WeightcastError),
    ):
        publisher.publish(weights)


def train_one_step():
    for parameter in model.parameters():  # torch 2.6 cannot run an FSDP2 model on a CPU.
        parameter.grad = torch.ones_like(parameter)
    torch.optim.AdamW(model.parameters(), lr=1e-6).step()


def save_expected_weights():
    full_tensors = {
        name: (value.full_tensor() if isinstance(value, DTensor) else value).clone()
        for name, value in (weights | {"sub_mesh": sub_mesh_tensor}).items()
    }
    safetensors.torch.save_file(full_tensors, work_directory / f"expected{rank}.safetensors")


def generate_full_tensors():
    """As verl does: each item is a collective, and is valid only until the next is requested."""
    for name, value in model.state_dict().items():
        yield name, (tensor := value.full_tensor().clone())
        tensor.zero_()


def generate_until_error():
    yield "first", torch.ones(3)
    raise_device_error()


def publish_generators():
    """Versions 2 to 6 have equal tensors. Each result has the bytes that this rank kept."""
    others = {name: value for name, value in weights.items() if name not in model.state_dict()}
    add_generator, held_bytes = LocalShards.add_generator, [0]

    def count_held_bytes(self, *arguments):
        add_generator(self, *arguments)
        held_bytes[0] = sum(segment.length for segment in self.segments.values())

    with (
        weightcast.DistributedPublisher(partition_count=2) as publisher,
        mock.patch.object(LocalShards, "add_generator", count_held_bytes),
    ):
        for items in (
            generate_full_tensors(),
            generate_full_tensors(),
            (item for item in generate_full_tensors() if rank == 0),
            (item for item in generate_full_tensors() if rank == 0),
            chain([("bad", [1])] * (rank == 1), generate_full_tensors()),
            model.state_dict().items(),
            model.state_dict().items(),
        ):
            publish(publisher, chain(items, others.items()), timeout_seconds=120)
            results[-1]["held_bytes"] = held_bytes[0]
    with weightcast.DistributedPublisher(partition_count=2 + rank) as publisher:
        publish(publisher, weights)
    save_expected_weights()


def publish_quantized_shards():
    """Versions 2 to 5 are fp8-block, and 6 to 9 int8-channel."""
    tensors = torch.load(work_directory / "model.pt")
    rows, columns = (
        {n: distribute_tensor(t, mesh, [Shard(dimension % t.ndim)]) for n, t in tensors.items()}
        for dimension in (0, -1)
    )
    options = {"extra_files": work_directory / "model", "allow_schema_change": True}
    for name in ("fp8-block", "int8-channel"):
        with weightcast.DistributedPublisher(quantization=name) as publisher:
            for items in (rows, iter(rows.items()), columns, tensors):
                publish(publisher, items, **options)
    with weightcast.DistributedPublisher(quantization=name if rank else None) as publisher:
        publish(publisher, rows, **options)


def publish_from_device(device):
    """After each of versions 2 to 6, every hundredth column grows by 1."""
    device_mesh, transfer_tensors = (
        DeviceMesh.from_group(distributed.group.WORLD, device.type),
        GlooGroup.transfer_tensors,
    )
    tensors = {
        name: item.to(device) for name, item in torch.load(work_directory / "tensors.pt").items()
    }
    rows = {
        name: DTensor.from_local(item, device_mesh, [Replicate()]).redistribute(
            placements=[Shard(0)]
        )
        for name, item in tensors.items()
    }
    rows["replica"] = tensors["replica"]
    out_of_memory = mock.Mock(side_effect=torch.OutOfMemoryError)
    with (
        weightcast.DistributedPublisher(device_copy=True) as publisher,
        mock.patch.object(GlooGroup, "transfer_tensors", autospec=True) as host_transfer,
    ):
        host_transfer.side_effect = transfer_tensors
        for fault in (None, None, (DeviceExchange, "__init__"), None, (DeviceWindow, "capture")):
            host_transfer.reset_mock()
            with mock.patch.object(*fault, out_of_memory) if fault and rank == 1 else nullcontext():
                future = publisher.publish_async(rows, allow_schema_change=True)
            for item in rows.values():
                (item.to_local() if isinstance(item, DTensor) else item)[:, ::100] += 1
            results.append({"outcome": future.result().version, "on_host": host_transfer.called})
        rows["replica"][-1, -1] += rank == 2
        publish(publisher, rows)


with weightcast.DistributedPublisher() as publisher:
    publish(publisher, weights)
    train_one_step()
    if scenario == "success":
        publish(publisher, weights | {"replica": torch.tensor([0] * 500_000 + [rank])})
        publish(publisher, weights | ({"bad": [1]} if rank == 1 else {}))
        publish(publisher, weights | {"added": torch.ones(1)})
        publish(publisher, weights, request_id="step-2")
        publish(publisher, weights, request_id="step-2")
        save_expected_weights()
        train_one_step()
        with weightcast.DistributedPublisher() as restarted_publisher:
            publish(restarted_publisher, weights)
    elif scenario == "errors":
        publish_with_error(publisher, Snapshot, "copy_all")
        publish(publisher, weights, metadata={"value": object() if rank == 0 else 0})
        future = publisher.publish_async(weights | {"added": torch.ones(1)})
        if rank == 0:  # One rank that retrieves the error is enough.
            future.exception()
        publish(publisher, weights)
        publisher.publish_async(weights | {"added": torch.ones(1)})
        publish(publisher, weights)
        publish_with_error(publisher, Snapshot, "set_manifest")
        distributed.barrier()  # Rank 1 keeps its publisher open until the others have failed.
        publish(publisher, weights)
    elif scenario == "model_format":
        for name in ("model", "adapter"):
            tensors = torch.load(work_directory / f"{name}.pt")
            publish(
                publisher,
                {n: distribute_tensor(tensor, mesh, [Shard(0)]) for n, tensor in tensors.items()},
                extra_files=work_directory / name if rank == 0 else None,
                allow_schema_change=True,
            )
    elif scenario == "generators":
        publish_generators()
    elif scenario == "recovery":
        publish(publisher, generate_until_error() if rank == 1 else {})
        publish(publisher, iter(weights.items()))
        publish(publisher, generate_until_error())
        with mock.patch.object(FilePool, "acquire", raise_device_error) if rank else nullcontext():
            publish_synchronously(publisher, {f"stage{rank}": torch.ones(3)})
        publish(publisher, weights)
    elif scenario == "interrupts":
        signal.signal(signal.SIGINT, signal.default_int_handler)
        weights["columns"] = weights["columns"].full_tensor()  # No rank may skip a redistribution.
        weights["sub_mesh"] = sub_mesh_tensor
        for interrupted_ranks in ([0], range(rank_count)):
            for items, owner, method_name in (
                (weights, GlooGroup, "_gather_bytes"),
                (weights, LocalShards, "add_collection"),
                (iter(weights.items()), HolderElection, "needs_copy"),
                (weights, LocalShards, "read_shard"),
                (weights, LogWriter, "commit"),
            ):
                publish_with_interrupt(publisher, items, owner, method_name, interrupted_ranks)
        # Rank 0 alone does not record the holders of this publish's shards.
        publish_with_interrupt(publisher, iter(weights.items()), LogWriter, "commit", [0])
        if rank == 0:
            publisher._source_ranks = {}
        publish(publisher, iter(weights.items()), timeout_seconds=60)
        save_expected_weights()
    elif scenario == "order":
        tensors = {"first": torch.arange(36.0).reshape(6, 6), "second": torch.zeros(6, 6)}
        items = [(name, distribute_tensor(t, mesh, [Shard(1)])) for name, t in tensors.items()]
        publish(publisher, dict(items[::-1] if rank else items), allow_schema_change=True)
        publish(publisher, iter(items[::-1] if rank else items))
    elif scenario == "descending_mesh":
        descending_mesh = DeviceMesh("cpu", [list(reversed(range(rank_count)))])
        tensor = torch.arange(36.0).reshape(6, 6)
        value = DTensor.from_local(tensor, descending_mesh, [Shard(1), Replicate()])
        assert torch.equal(value.full_tensor(), tensor)
        publish(publisher, {"value": value}, allow_schema_change=True)
    elif scenario == "strided_rows":
        rows = torch.arange(64.0).reshape(2, 2, 2, 8)[:, rank // 2].reshape(4, 8)
        placements = [_StridedShard(0, split_factor=2), Replicate()]
        square_mesh = init_device_mesh("cpu", (2, 2))
        value = DTensor.from_local(rows, square_mesh, placements, shape=(8, 8), stride=(8, 1))
        publish(publisher, {"value": value}, allow_schema_change=True)
        # torch 2.6 asserts that a strided shard is even.
        with mock.patch.object(DTensor, "redistribute", side_effect=AssertionError("uneven")):
            publish(publisher, {"value": value})
    elif scenario == "omitted_tensor":
        omitted_names = {"columns"} if rank == 1 else set()
        remaining = {name: value for name, value in weights.items() if name not in omitted_names}
        publish(publisher, remaining, timeout_seconds=30)
        publish(publisher, [*weights.items(), *[("columns", torch.ones(1))] * (rank == 1)])
        publish(publisher, weights)
    elif scenario == "omitted_item":
        square_mesh = init_device_mesh("cpu", (2, 2))
        tensor = torch.arange(16.0).reshape(4, 4)
        blocks = "blocks", distribute_tensor(tensor, square_mesh, [Shard(1), Shard(0)])
        columns = "columns", distribute_tensor(tensor, square_mesh, [Replicate(), Shard(1)])
        # Ranks 2 and 3 have only replicas of the columns.
        items = [blocks, *[columns] * (rank < 2), ("sub_mesh", weights["sub_mesh"])]
        options = {"allow_schema_change": True, "timeout_seconds": 100}
        publish(publisher, iter([blocks] * (rank != 3)), **options)
        publish(publisher, iter(items), **options)
    elif scenario == "cast":
        options = {"keep_dtype": "col*", "allow_schema_change": True}
        publish(publisher, weights, dtype="float16", **options)
        publish(publisher, iter(weights.items()), dtype="float16", **options)
        publish(publisher, weights, dtype="float16" if rank else None, **options)
        save_expected_weights()
    elif scenario == "overflow":
        for last_value in (7e4, 1.0):
            tensor = torch.tensor([1.0] * 5 + [last_value])
            rows = {"value": distribute_tensor(tensor, mesh, [Shard(0)])}
            stages = {f"stage{rank}": tensor[2 * rank :][:2]}
            for items in (rows, iter(rows.items()), iter([("value", tensor)]), stages):
                publish(publisher, items, dtype="float16", allow_schema_change=True)
    elif scenario == "tied_head":
        embedding = torch.arange(36.0).reshape(6, 6)
        options = {"extra_files": work_directory / "model", "allow_schema_change": True}
        for head in (embedding.clamp(max=34), embedding.clone()):
            tensors = {"model.embed_tokens.weight": embedding, "lm_head.weight": head}
            rows = {n: distribute_tensor(tensor, mesh, [Shard(0)]) for n, tensor in tensors.items()}
            stages = dict(list(tensors.items())[rank : rank + 1])
            for items in (rows, iter(rows.items()), tensors, stages):
                publish(publisher, items, **options)
    elif scenario == "quantization":
        publish_quantized_shards()
    elif scenario.startswith("device="):
        publish_from_device(torch.device(scenario.removeprefix("device=")))
    elif scenario == "different_models":
        with weightcast.DistributedPublisher(model="other" if rank else "default") as other:
            publish(other, weights)
    elif scenario == "skipped_call":
        if rank == 1:
            with suppress(weightcast.ConfigurationError):
                publisher.publish(weights, timeout_seconds=-1)
        publish(publisher, weights)
    else:
        if rank == 1 and scenario == "death_before_snapshot":
            os._exit(9)
        if rank == 1 and scenario == "death_with_chunks_unsent":
            Pipeline.send_windows = lambda *_, **options: None
            OriginUpload.wait_until_durable = lambda *_: os._exit(9)
        publish(publisher, weights)
print(json.dumps(results), flush=True)
if "death" not in scenario:
    distributed.barrier()
    distributed.destroy_process_group()

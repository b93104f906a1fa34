"""One rank of the distributed tests: rank_program.py SCENARIO RANK RANK_COUNT WORK_DIRECTORY"""

import json
import os
import sys
from pathlib import Path

import safetensors.torch
import torch
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Shard, distribute_tensor

import weightcast
from weightcast.publisher.pipeline import UploadPipeline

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
results = []


def publish(publisher, weights, **options):
    initial_bytes = publisher.encoded_bytes
    try:
        outcome = publisher.publish_async(weights, **options).result().version
    except weightcast.WeightcastError as error:
        outcome = f"{type(error).__name__}: {error}"
    results.append({"outcome": outcome, "encoded_bytes": publisher.encoded_bytes - initial_bytes})


def train_one_step():
    model(torch.arange(16)).float().square().mean().backward()
    torch.optim.AdamW(model.parameters(), lr=1e-6).step()


def save_expected_weights():
    full_tensors = {
        name: (value.full_tensor() if isinstance(value, DTensor) else value).clone()
        for name, value in weights.items()
    }
    safetensors.torch.save_file(full_tensors, work_directory / f"expected{rank}.safetensors")


with weightcast.DistributedPublisher() as publisher:
    publish(publisher, weights)
    train_one_step()
    if scenario == "success":
        publish(publisher, weights | {"replica": torch.tensor([rank])})
        publish(publisher, weights | ({"bad": [1]} if rank == 1 else {}))
        publish(publisher, weights | {"added": torch.ones(1)})
        publish(publisher, weights, request_id="step-2")
        publish(publisher, weights, request_id="step-2")
        save_expected_weights()
    else:
        if rank == 1 and scenario == "death_before_snapshot":
            os._exit(9)
        if rank == 1 and scenario == "death_with_chunks_unsent":
            UploadPipeline._add_chunk = lambda *_: None
            UploadPipeline.add_deferred_chunks = lambda _: os._exit(9)
        publish(publisher, weights)
print(json.dumps(results), flush=True)
if scenario == "success":
    distributed.barrier()
    distributed.destroy_process_group()

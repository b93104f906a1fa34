"""Time of a publish from Gloo ranks, against gathering the model and publishing it from one.

python benchmarks/distributed_publish.py --rank-count 4 --size-mib 256
"""

import argparse
import os
import statistics
import tempfile
import time

import torch
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Shard

import weightcast
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster


def run_rank(rank: int, arguments: argparse.Namespace, store_path: str) -> None:
    rank_count = arguments.rank_count
    distributed.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=rank_count)
    mesh = init_device_mesh("cpu", (rank_count,))
    element_count = arguments.size_mib * MIB // 2 // arguments.tensor_count // rank_count
    shards = [torch.randn(element_count).bfloat16() for _ in range(arguments.tensor_count)]
    weights = {
        f"layer{index}": DTensor.from_local(shard, mesh, [Shard(0)])
        for index, shard in enumerate(shards)
    }

    def publish_gathered(publisher: weightcast.Publisher) -> None:
        full_tensors = {name: tensor.full_tensor() for name, tensor in weights.items()}
        if rank == 0:
            publisher.publish(full_tensors)

    methods = {
        "full_tensor, then rank 0": (weightcast.Publisher, publish_gathered),
        "DistributedPublisher": (weightcast.DistributedPublisher, lambda p: p.publish(weights)),
    }
    for name, (create_publisher, publish) in methods.items():
        samples = []
        with create_publisher() as publisher:
            for _ in range(2 + arguments.repeat_count):
                for shard in shards:
                    shard.view(torch.int16)[torch.randint(len(shard), (len(shard) // 100,))] += 1
                time.sleep(1)
                distributed.barrier()
                start_seconds = time.perf_counter()
                publish(publisher)
                samples.append(time.perf_counter() - start_seconds)
        if rank == 0:
            warm_samples = samples[2:]
            print(
                f"{name:26} {statistics.median(warm_samples):.3f} s (max {max(warm_samples):.3f})"
            )
    distributed.barrier()
    distributed.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rank-count", type=int, default=4)
    parser.add_argument("--size-mib", type=int, default=256)
    parser.add_argument("--tensor-count", type=int, default=300)
    parser.add_argument("--repeat-count", type=int, default=5)
    arguments = parser.parse_args()
    spec = ClusterSpec(agent_count=0, gateway_count=0)
    with LocalCluster(spec) as cluster, tempfile.TemporaryDirectory() as directory:
        os.environ.update(cluster.variables, GLOO_SOCKET_IFNAME="lo", OMP_NUM_THREADS="1")
        torch.multiprocessing.spawn(
            run_rank, (arguments, f"{directory}/store"), arguments.rank_count
        )


if __name__ == "__main__":
    main()

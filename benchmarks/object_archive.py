"""Publish, restart, late-join and fetch times of Gloo ranks, with or without an archive URL.

python benchmarks/object_archive.py --size-mib 1024 [--archive-url s3://BUCKET/UNUSED_PREFIX]
"""

import argparse
import os
import statistics
import tempfile
import time

import torch
from torch import distributed

import weightcast
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

TENSOR_MIB = 16


def run_rank(rank: int, arguments: argparse.Namespace, store_path: str) -> None:
    rank_count = arguments.rank_count
    distributed.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=rank_count)
    weights = {
        f"rank{rank}.layer{index}": (0.02 * torch.randn(TENSOR_MIB * MIB // 2)).bfloat16()
        for index in range(arguments.size_mib // rank_count // TENSOR_MIB)
    }

    def measure(name: str, publisher: weightcast.Publisher, count: int, is_dense: bool) -> None:
        samples = []
        for _ in range(count):
            for words in (tensor.view(torch.int16) for tensor in weights.values()):
                words[... if is_dense else torch.randint(len(words), (len(words) // 100,))] += 1
            time.sleep(arguments.interval_seconds)
            distributed.barrier()
            start_seconds = time.perf_counter()
            publisher.publish(weights)
            samples.append(time.perf_counter() - start_seconds)
        if rank == 0:
            print(f"{name:26} {statistics.median(samples):.2f} s (max {max(samples):.2f})")

    with weightcast.DistributedPublisher() as publisher:
        measure("first publish", publisher, 1, is_dense=True)
        measure("dense", publisher, 2, is_dense=True)
        measure("sparse", publisher, arguments.delta_count, is_dense=False)
    with weightcast.DistributedPublisher() as publisher:
        measure("sparse, after a restart", publisher, 1, is_dense=False)
    distributed.barrier()
    distributed.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--archive-url")
    parser.add_argument("--rank-count", type=int, default=4)
    parser.add_argument("--size-mib", type=int, default=512)
    parser.add_argument("--delta-count", type=int, default=20)
    parser.add_argument("--interval-seconds", type=float, default=1.0)
    arguments = parser.parse_args()
    spec = ClusterSpec(agent_count=0, gateway_count=0, archive_url=arguments.archive_url)
    with LocalCluster(spec) as cluster, tempfile.TemporaryDirectory() as directory:
        os.environ.update(cluster.variables, GLOO_SOCKET_IFNAME="lo", OMP_NUM_THREADS="1")
        torch.multiprocessing.spawn(
            run_rank, (arguments, f"{directory}/store"), arguments.rank_count
        )
        start_seconds = time.perf_counter()
        cluster.wait_until_serving([cluster.add_agent(worker_count=0)])
        print(f"{'late host, without peers':26} {time.perf_counter() - start_seconds:.2f} s")
        url_arguments = ["--archive-url", spec.archive_url] if spec.archive_url else []
        start_seconds = time.perf_counter()
        cluster.run_command(
            "fetch", "latest", f"{directory}/files", *url_arguments
        ).check_returncode()
        print(f"{'fetch':26} {time.perf_counter() - start_seconds:.2f} s")


if __name__ == "__main__":
    main()

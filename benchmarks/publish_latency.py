"""Time in `publish` and `publish_async` by kind of input, against three origins on loopback.

python benchmarks/publish_latency.py --size-mib 256 --tensor-counts 10 300 50000 --cores 0 1
"""

import argparse
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy
import safetensors.numpy
import torch

import weightcast
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster


def measure_seconds(function: Callable[[], object]) -> float:
    start_seconds = time.perf_counter()
    function()
    return time.perf_counter() - start_seconds


def format_samples(samples: list[float]) -> str:
    median, maximum = statistics.median(samples) * 1e3, max(samples) * 1e3
    return f"{median:.1f} ({maximum:.0f})"


def measure_input(kind: str, tensor_count: int, arguments: argparse.Namespace) -> None:
    generator = numpy.random.default_rng(0)
    words = generator.integers(0, 1 << 16, arguments.size_mib * MIB // 2, numpy.uint16)
    destination = words.copy()
    parts = numpy.array_split(words, tensor_count)
    arrays = {f"layers.{index}.weight": part for index, part in enumerate(parts)}
    tensors = {name: torch.from_numpy(part).view(torch.bfloat16) for name, part in arrays.items()}
    samples: dict[str, list[float]] = {"memcpy": [], "blocked": [], "publish": []}

    def make_next_version() -> Any:
        change_count = int(len(words) * arguments.changed_fraction)
        words[generator.integers(0, len(words), change_count)] += 1
        if kind == "directory":
            safetensors.numpy.save_file(arrays, Path(directory, "model.safetensors"))
        inputs = {"numpy": arrays, "torch": tensors, "iterator": iter(tensors.items())}
        return inputs.get(kind, directory)

    with weightcast.Publisher() as publisher, tempfile.TemporaryDirectory() as directory:
        publisher.publish(make_next_version(), allow_schema_change=True)
        time.sleep(2)  # Lets the kernels compile.
        for _ in range(arguments.repeat_count):
            samples["memcpy"].append(measure_seconds(lambda: numpy.copyto(destination, words)))
            weights = make_next_version()
            start_seconds = time.perf_counter()
            future = publisher.publish_async(weights)
            samples["blocked"].append(time.perf_counter() - start_seconds)
            future.result()
            weights = make_next_version()
            samples["publish"].append(measure_seconds(lambda w=weights: publisher.publish(w)))
    columns = (f"{format_samples(values):>16}" for values in samples.values())
    print(f"{kind:10}{tensor_count:8}", *columns, flush=True)


def main() -> None:
    kinds = ["numpy", "torch", "directory", "iterator"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=256)
    parser.add_argument("--tensor-counts", type=int, nargs="+", default=[300])
    parser.add_argument("--kinds", nargs="+", choices=kinds, default=kinds)
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--repeat-count", type=int, default=5)
    parser.add_argument("--cores", type=int, nargs="+", help="The publisher's cores.")
    arguments = parser.parse_args()
    with LocalCluster(ClusterSpec(agent_count=0, gateway_count=0)) as cluster:
        os.environ.update(cluster.variables)
        if arguments.cores:
            os.sched_setaffinity(0, arguments.cores)
        print("Milliseconds: median (maximum)")
        print(
            f"{'input':10}{'tensors':>8} {'one memcpy':>16} {'publish_async':>16} {'publish':>16}"
        )
        for kind in arguments.kinds:
            for tensor_count in arguments.tensor_counts:
                measure_input(kind, tensor_count, arguments)


if __name__ == "__main__":
    main()

"""Times sparse updates of a learner whose tensors are on a device, on loopback.

    python benchmarks/device_update.py --device cuda:0 --size-gb 15
    python benchmarks/device_update.py --device cpu --size-gb 0.5

Each figure is `median (minimum-maximum)`, in seconds from calling `publish_async`. `blocked` ends
when the call has returned and the device is idle, and `verified` when another process's
DeviceVersions, on the same device, has the version. `write` is its time to patch and verify it.
The last version of each case is checked against
a publish of the same tensors from host memory.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import torch
from targets import format_spread

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

TIMEOUT_SECONDS = 120
# An agent that shared the learner's cores would pace the update.
ALL_CORES = sorted(os.sched_getaffinity(0))
LEARNER_CORES, HOST_CORES = ALL_CORES[: -(-len(ALL_CORES) // 2)], ALL_CORES[len(ALL_CORES) // 2 :]
WARMUP_COUNT = 3  # A host fills its slots, and the receiver its copies.
CASES: dict[str, dict[str, Any]] = {
    "device-copy": {"device_copy": True},
    "no-device-copy": {"device_copy": False},
    "fp8-block": {"device_copy": True, "quantization": "fp8-block"},
    "int8-channel": {"device_copy": True, "quantization": "int8-channel"},
}
# In units of a quarter of the hidden size, as in Qwen3-8B.
LAYER_SHAPES = {
    **dict.fromkeys(("self_attn.q_proj", "self_attn.o_proj"), (4, 4)),
    **dict.fromkeys(("self_attn.k_proj", "self_attn.v_proj"), (1, 4)),
    **dict.fromkeys(("mlp.gate_proj", "mlp.up_proj"), (12, 4)),
    "mlp.down_proj": (4, 12),
}


def create_weights(size_bytes: float, unit: int, device: torch.device) -> dict[str, torch.Tensor]:
    layer_bytes = 2 * unit**2 * sum(rows * columns for rows, columns in LAYER_SHAPES.values())
    shapes: dict[str, tuple[int, ...]] = {}
    for index in range(max(1, round(size_bytes / layer_bytes))):
        for name, (rows, columns) in LAYER_SHAPES.items():
            shapes[f"model.layers.{index}.{name}.weight"] = rows * unit, columns * unit
        for name in ("input_layernorm", "post_attention_layernorm"):
            shapes[f"model.layers.{index}.{name}.weight"] = (4 * unit,)
    return {
        name: torch.empty(shape, dtype=torch.bfloat16, device=device).normal_(0, 0.02)
        for name, shape in shapes.items()
    }


def train_step(weights: dict[str, torch.Tensor], changed_fraction: float) -> None:
    """Move random values to a neighbor."""
    for tensor in weights.values():
        words = tensor.view(torch.int16).view(-1)
        count = round(changed_fraction * len(words))
        words[torch.randint(len(words), (count,), device=words.device)] ^= 1


def receive_versions(connection: Connection, agent_directory: Path, device: torch.device) -> None:
    with weightcast.DeviceVersions(agent_directory, device) as versions:
        while version := connection.recv():
            versions.wait_for_version(version, timeout_seconds=TIMEOUT_SECONDS)
            with versions.pin_current_version() as pin:
                connection.send((time.monotonic(), pin.write_seconds))


@contextlib.contextmanager
def start_receiver(agent_directory: Path, device: torch.device) -> Iterator[Connection]:
    connection, other_end = multiprocessing.Pipe()
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=receive_versions, args=(other_end, agent_directory, device))
    os.sched_setaffinity(0, HOST_CORES)  # Processes and threads inherit it.
    with other_end:
        process.start()
    os.sched_setaffinity(0, LEARNER_CORES)
    try:
        yield connection
    finally:
        process.kill()
        process.join()
        os.sched_setaffinity(0, ALL_CORES)


def measure_case(
    name: str, weights: dict[str, torch.Tensor], arguments: argparse.Namespace
) -> None:
    device_module = torch.get_device_module(arguments.device)
    samples: dict[str, list[float]] = defaultdict(list)
    version_numbers = itertools.count(1)
    spec = ClusterSpec(
        origin_count=arguments.origin_count,
        agent_count=int(arguments.receiver),
        workers_per_agent=0,
        gateway_count=0,
        host_cores=HOST_CORES,
        agent_arguments=["--max-resident-versions=2"],
    )
    with (
        LocalCluster(spec) as cluster,
        contextlib.ExitStack() as resources,
        tempfile.TemporaryDirectory() as directory,
    ):
        os.environ.update(cluster.variables)
        Path(directory, "config.json").write_text("{}")
        receivers = [
            resources.enter_context(start_receiver(agent.data_directory, arguments.device))
            for agent in cluster.agents
        ]
        with weightcast.Publisher(**CASES[name]) as publisher:

            def run_update() -> dict[str, float]:
                train_step(weights, arguments.changed_fraction)
                device_module.synchronize(arguments.device)
                version = next(version_numbers)
                for receiver in receivers:
                    receiver.send(version)
                start_bytes, start_seconds = publisher.encoded_bytes, time.monotonic()
                future = publisher.publish_async(weights, extra_files=directory)
                device_module.synchronize(arguments.device)
                figures = {"blocked": time.monotonic() - start_seconds}
                future.result()
                figures["commit"] = time.monotonic() - start_seconds
                for receiver in receivers:
                    end_seconds, figures["write"] = receiver.recv()
                    figures["verified"] = end_seconds - start_seconds
                return figures | {"delta_GB": (publisher.encoded_bytes - start_bytes) / 1e9}

            print(f"{name}, first version:", {k: round(v, 3) for k, v in run_update().items()})
            time.sleep(3)  # Lets the kernels compile.
            for _ in range(WARMUP_COUNT):
                run_update()
            if arguments.profile:
                with torch.profiler.profile() as profile:
                    run_update()
                print(profile.key_averages().table("self_device_time_total", row_limit=12))
            for _ in range(arguments.repeat_count):
                for key, value in run_update().items():
                    samples[key].append(value)
            print(name, *(f"{k} {format_spread(v)};" for k, v in samples.items()), flush=True)
            digest = publisher.publish(weights, extra_files=directory).digest
        resources.close()
        if name in arguments.checked_cases:
            host_weights = {key: tensor.cpu() for key, tensor in weights.items()}
            with weightcast.Publisher(**CASES[name] | {"device_copy": False}) as publisher:
                assert publisher.publish(host_weights, extra_files=directory).digest == digest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", type=torch.device, default="cpu")
    parser.add_argument("--size-gb", type=float, default=0.5)
    parser.add_argument("--hidden-size", type=int, default=4096, help="A multiple of 512.")
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--repeat-count", type=int, default=5)
    parser.add_argument("--origin-count", type=int, default=1, help="Each stores the model.")
    parser.add_argument("--receiver", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES)[:3])
    parser.add_argument("--checked-cases", nargs="*", choices=CASES, default=list(CASES))
    parser.add_argument("--profile", action="store_true", help="List one update's operations.")
    arguments = parser.parse_args()
    weights = create_weights(arguments.size_gb * 1e9, arguments.hidden_size // 4, arguments.device)
    size_gb = sum(tensor.nbytes for tensor in weights.values()) / 1e9
    print(f"{size_gb:.2f} GB in {len(weights)} tensors on {arguments.device}", flush=True)
    for name in arguments.cases:
        measure_case(name, weights, arguments)


if __name__ == "__main__":
    main()

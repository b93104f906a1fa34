"""Times sparse updates of an engine's memory, with a real origin and agent on loopback.

    python benchmarks/engine_update.py --device cuda:0 --size-gb 15
    python benchmarks/engine_update.py --device cpu --size-gb 2

`fleet` is the time from `publish` to a pin of `DeviceVersions`, with the learner on the same
device. `rank` times the parts of one patcher, and then the pause of each peer's method on the same
changes, reimplemented here. Each figure is `median (minimum-maximum)`.
"""

import argparse
import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterator

import torch
from device_update import create_weights, train_step
from targets import format_spread

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.patcher.bits import view_bits
from weightcast.patcher.checkpoint import Checkpoint
from weightcast.patcher.patcher import Patcher
from weightcast.patcher.placement import RegionPlacement, get_region

WARMUP_COUNT = 3  # Allocates the slots, and compiles the kernels.

Tensors = dict[str, torch.Tensor]


class Benchmark:
    def __init__(
        self, options: argparse.Namespace, publisher: weightcast.Publisher, agent_directory: str
    ) -> None:
        self.options, self.publisher, self.agent_directory = options, publisher, agent_directory
        self.weights = create_weights(
            options.size_gb * 1e9, options.hidden_size // 4, options.device
        )
        self.samples: dict[str, list[float]] = defaultdict(list)
        size_gb = sum(tensor.nbytes for tensor in self.weights.values()) / 1e9
        print(f"{size_gb:.2f} GB in {len(self.weights)} tensors on {options.device}", flush=True)
        publisher.publish(self.weights)

    def synchronize_device(self) -> None:
        torch.get_device_module(self.options.device).synchronize(self.options.device)

    def run_steps(self, title: str) -> Iterator[None]:
        for index in range(WARMUP_COUNT + self.options.repeat_count):
            if index == WARMUP_COUNT:
                self.samples.clear()
            train_step(self.weights, self.options.changed_fraction)
            self.synchronize_device()
            yield
        print(title)
        for name, values in self.samples.items():
            print(f"  {name} {format_spread(values)}", flush=True)
        self.samples.clear()

    @contextlib.contextmanager
    def measure_time(self, name: str, size_bytes: int = 0) -> Iterator[None]:
        self.synchronize_device()
        start_seconds, start_cpu_seconds = time.perf_counter(), time.process_time()
        yield
        self.synchronize_device()
        self.samples[f"{name}_ms"].append(1e3 * (time.perf_counter() - start_seconds))
        if size_bytes:
            cpu_seconds = time.process_time() - start_cpu_seconds
            self.samples[f"{name}_cpu_ms_per_gb"].append(1e12 * cpu_seconds / size_bytes)

    def measure_fleet(self, max_resident_versions: int) -> None:
        arguments = self.agent_directory, self.options.device, max_resident_versions
        with weightcast.DeviceVersions(*arguments) as versions:
            versions.wait_for_version()
            for _ in self.run_steps(f"fleet, {max_resident_versions=}"):
                with self.measure_time("publish_to_pin"):
                    with self.measure_time("publish_to_commit"):
                        version = self.publisher.publish(self.weights).version
                    versions.wait_for_version(version)
                with versions.pin_current_version() as pin:
                    self.samples["write_and_verify_ms"].append(1e3 * pin.write_seconds)
                    self.samples["repaired_bytes"].append(pin.update_result.repaired_bytes)
                    assert_equal_tensors(pin.tensors, self.weights)

    def select_shard(self, tensors: Tensors) -> Tensors:
        """Return the first rank's part under tensor parallelism."""
        return {
            name: tensor.chunk(self.options.shard_count, int("o_proj" in name or "down" in name))[0]
            for name, tensor in tensors.items()
        }

    def measure_rank(self) -> None:
        sources = self.select_shard(self.weights)
        engine = {name: source.new_zeros(source.shape) for name, source in sources.items()}
        peer_engine = {name: tensor.clone() for name, tensor in engine.items()}
        patcher = Patcher(
            [
                RegionPlacement(name, engine[name], name, get_region(sources[name]))
                for name in engine
            ],
            self.options.thread_count,
        )
        with weightcast.LocalVersions(self.agent_directory) as versions:
            for _ in self.run_steps(f"rank, {patcher.size_bytes / 1e9:.2f} GB"):
                versions.wait_for_version(self.publisher.publish(self.weights).version)
                with versions.pin_current_version() as pin:
                    with self.measure_time("staging", patcher.size_bytes):
                        update = patcher.stage_update(checkpoint := Checkpoint(pin.directory))
                        update.wait()
                    with self.measure_time("pause", patcher.size_bytes):
                        result = patcher.apply_update(update)
                    with self.measure_time("one_read", patcher.size_bytes):
                        assert not patcher.find_different_names(update)
                    self.samples["repaired_bytes"].append(result.repaired_bytes)
                    assert_equal_tensors(engine, sources)
                    if not self.options.skip_peers:
                        self.measure_peers(
                            peer_engine, engine, self.select_shard(checkpoint.tensors)
                        )
        patcher.close()

    def measure_peers(self, engine: Tensors, expected: Tensors, files: Tensors) -> None:
        """The patches are already on the device. None of these methods reads the result."""
        is_first = not any(tensor.any() for tensor in engine.values())
        patches = {}
        for name, tensor in {} if is_first else engine.items():
            indexes = (view_bits(tensor) != view_bits(expected[name])).view(-1).nonzero().view(-1)
            patches[name] = indexes, expected[name].view(-1)[indexes]

        def scatter_and_sum(name: str) -> torch.Tensor:  # prime-rl.
            (indexes, values), bits = patches[name], view_bits(engine[name]).view(-1)
            difference = view_bits(values).sum() - bits[indexes].sum()
            bits.scatter_(0, indexes, view_bits(values))
            return difference

        def copy_through_mask(name: str) -> None:  # verl, and vLLM's checkpoint patches.
            tensor = engine[name].view(-1)
            masked = torch.full_like(tensor, torch.nan).index_copy_(0, *patches[name])
            torch.where(masked.isnan(), tensor, masked, out=tensor)

        methods: dict[str, Callable[[str], object]] = {
            "peer_scatter_and_incremental_sum": scatter_and_sum,
            "peer_nan_mask": copy_through_mask,
            "peer_full_reload": lambda name: engine[name].copy_(files[name]),
        }
        for method_name, update_tensor in list(methods.items())[2 * is_first :]:
            with self.measure_time(method_name):
                for name in engine:
                    update_tensor(name)


def assert_equal_tensors(actual: Tensors, expected: Tensors) -> None:
    for name, tensor in expected.items():
        assert torch.equal(view_bits(actual[name]), view_bits(tensor)), name


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", type=torch.device, default="cpu")
    parser.add_argument("--size-gb", type=float, default=2.0)
    parser.add_argument("--hidden-size", type=int, default=4096, help="A multiple of 8.")
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--repeat-count", type=int, default=5)
    parser.add_argument("--cases", nargs="+", choices=["rank", "fleet"], default=["rank", "fleet"])
    parser.add_argument("--thread-count", type=int, default=8, help="Of the rank.")
    parser.add_argument("--shard-count", type=int, default=1, help="Of which the rank has one.")
    parser.add_argument("--skip-peers", action="store_true")
    options = parser.parse_args()
    spec = ClusterSpec(
        origin_count=1,
        agent_count=1,
        workers_per_agent=0,
        gateway_count=0,
        agent_arguments=["--max-resident-versions=2"],
    )
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            benchmark = Benchmark(options, publisher, cluster.agents[0].data_directory)
            if "rank" in options.cases:
                benchmark.measure_rank()
            for count in (1, 2) if "fleet" in options.cases else ():
                benchmark.measure_fleet(count)


if __name__ == "__main__":
    main()

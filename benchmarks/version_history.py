"""Measures the undo log on real processes: the time of a rebuild, and a host's memory.

    python benchmarks/version_history.py rebuild --model-mib 8345 --host-cores 0 1 2 3 4 5 6 7
    python benchmarks/version_history.py memory --model-mib 256

Every update changes 1% of the values. Each figure is `median (minimum-maximum)`.
"""

import argparse
import asyncio
import contextlib
import os
import re
import time
from collections.abc import AsyncIterator
from pathlib import Path

from targets import format_spread

import weightcast
from weightcast.config import MIB
from weightcast.devtools.bench.synthetic_model import SyntheticModel
from weightcast.devtools.bench.workload import ModelSpec, UpdateKind
from weightcast.devtools.cluster.local import SHARED_MEMORY_DIRECTORY, ClusterSpec, LocalCluster

SETTLE_SECONDS = 3.0


class Learner:
    def __init__(self, cluster: LocalCluster, publisher: weightcast.Publisher, size: int) -> None:
        self.cluster, self.size, self.version = cluster, size, 0
        self._publisher, self._model = publisher, SyntheticModel(ModelSpec(size_bytes=size))

    async def publish_update(self) -> None:
        """Return once the host has activated it."""
        await asyncio.to_thread(self._model.apply_update, UpdateKind.SPARSE)
        published = await asyncio.to_thread(self._publisher.publish, self._model.get_tensors())
        self.version = published.version
        # `LocalVersions` would count as a process that maps the files.
        pattern = rf"activated version={self.version}\b"
        async with asyncio.timeout(600):
            while not re.search(pattern, self.cluster.agents[0].read_log()):
                await asyncio.sleep(0.1)


@contextlib.asynccontextmanager
async def open_learner(
    options: argparse.Namespace, **spec_fields: object
) -> AsyncIterator[Learner]:
    spec = ClusterSpec(
        origin_count=1,
        agent_count=1,
        gateway_count=0,
        host_cores=options.host_cores,
        disk_directory=SHARED_MEMORY_DIRECTORY,
        **spec_fields,  # type: ignore[arg-type]
    )
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            yield Learner(cluster, publisher, options.model_mib * MIB)


async def measure_rebuild(options: argparse.Namespace) -> None:
    """Request a version `--distance` behind the only other one that the host has in a slot."""
    request_seconds = []
    async with open_learner(options, agent_arguments=["--max-resident-versions=2"]) as learner:
        for _ in range(options.distance):
            await learner.publish_update()
        async with weightcast.Client() as client:
            for _ in range(options.repeat_count):
                await learner.publish_update()
                await asyncio.sleep(SETTLE_SECONDS)
                start_seconds = time.monotonic()
                version = learner.version - options.distance
                await client.generate("a", max_tokens=1, weight_version=version)
                request_seconds.append(time.monotonic() - start_seconds)
        log = learner.cluster.agents[0].read_log()
    rebuild_seconds = list(map(float, re.findall(r"rebuilt version=\d+ seconds=([\d.]+)", log)))
    print(f"rebuild_seconds {format_spread(rebuild_seconds)}")
    print(f"request_seconds {format_spread(request_seconds)}")
    print(f"archive_read_count {log.count('reloading from the archive')}")


def read_host_bytes(learner: Learner) -> int:
    """Return the size of the slots' files and the agent's private memory."""
    agent = learner.cluster.agents[0]
    private_kib = re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{agent.pid}/status").read_text())
    while True:
        with contextlib.suppress(FileNotFoundError):  # A slot was renamed.
            sizes = [path.stat().st_blocks * 512 for path in agent.data_directory.rglob("*")]
            return sum(sizes) + 1024 * int(private_kib[0])


async def measure_memory(options: argparse.Namespace) -> None:
    """Keep a request running on each of the last `--version-count` versions."""
    arguments = ["--max-loaded-versions=1", "--step-interval-seconds=0.2"]
    worker_count, samples = options.version_count + 2, []
    streams: list[asyncio.Task[object]] = []

    async def sample_memory() -> None:
        while True:
            if learner.version > options.version_count:
                samples.append((read_host_bytes(learner) - idle_bytes) / learner.size)
            await asyncio.sleep(0.1)

    async with open_learner(
        options, workers_per_agent=worker_count, worker_arguments=arguments
    ) as learner:
        idle_bytes, sampler = read_host_bytes(learner), asyncio.create_task(sample_memory())
        async with weightcast.Client() as client:
            for _ in range(options.version_count + options.repeat_count):
                await learner.publish_update()
                await asyncio.sleep(options.interval_seconds)
                request = client.generate("a", max_tokens=10**5, min_weight_version=learner.version)
                streams.append(asyncio.create_task(request))
                if len(streams) > options.version_count:
                    streams.pop(0).cancel()
                await asyncio.sleep(SETTLE_SECONDS)
            print(f"running_request_count {sum(not stream.done() for stream in streams)}")
            for task in (sampler, *streams):
                task.cancel()
    print(f"copies {format_spread(samples)}, beside {idle_bytes / MIB:.0f} MiB of an idle agent")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["rebuild", "memory"])
    parser.add_argument("--model-mib", type=int, default=1024)
    parser.add_argument("--host-cores", type=int, nargs="*", default=[])
    parser.add_argument("--distance", type=int, default=7)
    parser.add_argument("--version-count", type=int, default=10)
    parser.add_argument("--interval-seconds", type=float, default=5.0)
    parser.add_argument("--repeat-count", type=int, default=5)
    options = parser.parse_args()
    asyncio.run((measure_rebuild if options.case == "rebuild" else measure_memory)(options))


if __name__ == "__main__":
    main()

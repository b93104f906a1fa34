"""Times tags and settings through the command, Python and HTTP, and measures `keep_every`."""

import argparse
import asyncio
import os
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from statistics import median

import aiohttp
import numpy
from msgspec.structs import replace

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.log.client import LogClient
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

MODEL_BYTES = 4 << 20

durations: defaultdict[str, list[float]] = defaultdict(list)


def measure_call(name: str, function: Callable[[], object]) -> None:
    start_seconds = time.monotonic()
    function()
    durations[name].append(time.monotonic() - start_seconds)


async def add_tags(cluster: LocalCluster, count: int) -> None:
    tags = tuple((f"evaluation-candidate-{index:06}", 1) for index in range(count))
    async with OriginConnections(cluster.config, Role.PUBLISH) as origins:
        await LogClient(origins).update_registry(lambda item: replace(item, tags=tags), 60)


async def measure_requests(cluster: LocalCluster, version: int) -> None:
    headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
    async with aiohttp.ClientSession(cluster.gateway_url, headers=headers) as http:
        for name, value in [("number", version), ("tag", "best")] * 100:
            body = {"prompt": "a", "max_tokens": 1, "weight_version": value}
            start_seconds = time.monotonic()
            async with http.post("/v1/completions", json=body) as response:
                assert (await response.json())["weight_version"] == version
            durations[f"HTTP request with a {name}"].append(time.monotonic() - start_seconds)


def measure_operations(cluster: LocalCluster, tag_count: int, model_count: int) -> None:
    weights = {"weight": numpy.zeros(1024, numpy.uint8)}
    for index in range(1, model_count):
        with weightcast.Publisher(model=f"model{index}") as publisher:
            publisher.publish(weights)
    with weightcast.Publisher() as publisher:
        publisher.publish(weights)
        asyncio.run(add_tags(cluster, tag_count))
        for _ in range(30):
            measure_call("publish", partial(publisher.publish, weights))
            measure_call("tag_version", partial(weightcast.tag_version, "latest", "best"))
            measure_call("list_tags", weightcast.list_tags)
            measure_call("remove_tag", partial(weightcast.remove_tag, "best"))
            measure_call("update_settings", partial(weightcast.update_settings, keep_every=5))
    for command in ("tag latest best", "tags", "untag best", "config set keep_every 5") * 3:
        run_command = partial(cluster.run_command, *command.split())
        measure_call(f"weightcast {command}", lambda run=run_command: run().check_returncode())
    asyncio.run(measure_requests(cluster, weightcast.tag_version("latest", "best")))


def measure_kept_bytes(cluster: LocalCluster, keep_every: int, changed_share: float) -> None:
    """The archive's limit is too low for any history, so it has only what it must keep."""
    generator = numpy.random.default_rng(0)
    values = generator.integers(1 << 16, size=MODEL_BYTES // 2, dtype=numpy.uint16)
    weightcast.update_settings(keep_every=keep_every)
    sizes = []
    with weightcast.Publisher() as publisher:
        for _ in range(2):
            for _ in range(4 * keep_every):
                values[generator.random(len(values)) < changed_share] += 1
                publisher.publish({"weight": values})
            time.sleep(15)
            paths = os.walk(cluster.spec.archive_url.removeprefix("file://"))
            sizes.append(sum(os.path.getsize(f"{d}/{n}") for d, _, names in paths for n in names))
    print(f"archive bytes per kept version: {(sizes[1] - sizes[0]) / 4 / MODEL_BYTES:.2f} x size")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tag-count", type=int, default=0)
    parser.add_argument("--model-count", type=int, default=1)
    parser.add_argument("--on-storage", action="store_true", help="Use a file:// archive URL.")
    parser.add_argument("--keep-every", type=int, help="Measure its space on storage instead.")
    parser.add_argument("--changed-share", type=float, default=0.01)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        has_url = arguments.on_storage or arguments.keep_every
        spec = ClusterSpec(
            agent_count=0 if arguments.keep_every else 1,
            gateway_count=0 if arguments.keep_every else 1,
            archive_url=f"file://{directory}" if has_url else None,
            init_arguments=["--max-pin-seconds=1"] if arguments.keep_every else [],
            origin_arguments=[f"--archive-limit-bytes={MODEL_BYTES}"]
            if arguments.keep_every
            else [],
        )
        with LocalCluster(spec) as cluster:
            os.environ.update(cluster.environment)
            if arguments.keep_every:
                measure_kept_bytes(cluster, arguments.keep_every, arguments.changed_share)
            else:
                measure_operations(cluster, arguments.tag_count, arguments.model_count)
    for name, values in durations.items():
        print(f"{name}: median {1e3 * median(values):.1f} ms, maximum {1e3 * max(values):.1f} ms")


if __name__ == "__main__":
    main()

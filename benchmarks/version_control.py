"""Times version selection and rollback through HTTP, Python and the CLI, on a local cluster."""

import argparse
import asyncio
import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Iterator
from statistics import median

import aiohttp
import numpy

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

EVICTION_WAIT_SECONDS = 3.0

durations: defaultdict[str, list[float]] = defaultdict(list)


@contextlib.contextmanager
def measure_duration(name: str) -> Iterator[None]:
    start_seconds = time.monotonic()
    yield
    durations[name].append(time.monotonic() - start_seconds)


async def run_benchmark(cluster: LocalCluster, model_bytes: int) -> None:
    generator = numpy.random.default_rng(0)
    headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
    gateway_address = cluster.gateways[0].address

    async def complete(address: str, expected_digest: str, **fields: int) -> None:
        body = {"prompt": "a", "max_tokens": 1, **fields}
        async with http.post(f"http://{address}/v1/completions", json=body) as response:
            result = await response.json()
        assert result.get("weight_digest") == expected_digest, result

    async def wait_for_workers(published: weightcast.PublishedVersion) -> None:
        for worker in cluster.workers:
            await complete(worker.address, published.digest, min_weight_version=published.version)

    async def publish_dense_version() -> weightcast.PublishedVersion:
        weights = {"weight": generator.integers(1 << 63, size=model_bytes // 8)}
        with measure_duration("dense publish, until every worker serves it"):
            await wait_for_workers(published := await asyncio.to_thread(publisher.publish, weights))
        return published

    async with aiohttp.ClientSession(headers=headers) as http, weightcast.Client() as client:
        with weightcast.Publisher() as publisher:
            for _ in range(3):
                first, second, _, previous, head = [await publish_dense_version() for _ in range(5)]
                for name in ("seed", "min_weight_version", "weight_version") * 20:
                    with measure_duration(f"HTTP request with {name}"):
                        await complete(gateway_address, head.digest, **{name: head.version})
                    with measure_duration(f"Client request with {name}"):
                        await client.generate("a", max_tokens=1, **{name: head.version})
                await asyncio.sleep(EVICTION_WAIT_SECONDS)
                with measure_duration(
                    "rollback to the previous version, until every worker serves it"
                ):
                    with measure_duration("roll_back_to"):
                        published = weightcast.roll_back_to(previous.version)
                    await wait_for_workers(published)
                with measure_duration(
                    "rollback to a resident version, until every worker serves it"
                ):
                    await wait_for_workers(weightcast.roll_back_to(published.version))
                with measure_duration(
                    "rollback to an archived version, until every worker serves it"
                ):
                    await wait_for_workers(weightcast.roll_back_to(second.version))
                with measure_duration("first request on an archived version"):
                    await complete(gateway_address, first.digest, weight_version=first.version)
                with measure_duration("weightcast rollback"):
                    cluster.run_command("rollback", str(head.version))
                with measure_duration("revoke_version"):
                    weightcast.revoke_version(first.version)
                with measure_duration("weightcast revoke"):
                    cluster.run_command("revoke", str(second.version))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model-mib", type=int, default=256)
    parser.add_argument("--agent-count", type=int, default=2)
    arguments = parser.parse_args()
    with LocalCluster(ClusterSpec(agent_count=arguments.agent_count, origin_count=1)) as cluster:
        os.environ.update(cluster.environment)
        asyncio.run(run_benchmark(cluster, arguments.model_mib << 20))
    for name, values in durations.items():
        print(f"{name}: median {median(values):.4f} s, range {min(values):.4f}-{max(values):.4f} s")


if __name__ == "__main__":
    main()

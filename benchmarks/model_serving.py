"""Measures requests, `status` and the idle cost of a host that holds 1 or many named models.

One agent and one worker hold every model. Every output is verified.

    python benchmarks/model_serving.py --model-count 1 --model-count 100
"""

import argparse
import asyncio
import json
import os
import random
import statistics
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import aiohttp
import numpy
import uvloop

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess

IDLE_SECONDS = 10.0
SEQUENTIAL_REQUEST_COUNT = 1000
CONCURRENT_REQUEST_COUNT = 6000
CONCURRENCY = 64

Request = Callable[[str], Awaitable[object]]


def publish_model(model: str, seed: int) -> weightcast.PublishedVersion:
    weights = {"weight": numpy.random.default_rng(seed).integers(0, 256, 1 << 20, numpy.uint8)}
    with weightcast.Publisher(model=model) as publisher:
        return publisher.publish(weights)


def measure_process(process: ServerProcess) -> tuple[float, int, int]:
    """Return its CPU seconds, private MiB and thread count."""
    directory = Path(f"/proc/{process.pid}")
    status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
    ticks = sum(map(int, (directory / "stat").read_text().rpartition(")")[2].split()[11:13]))
    private_mib = int(status["RssAnon"].split()[0]) // 1024
    return ticks / os.sysconf("SC_CLK_TCK"), private_mib, int(status["Threads"])


async def measure_idle_cost(cluster: LocalCluster) -> dict[str, object]:
    processes = [cluster.origins[0], *cluster.agents, *cluster.workers, *cluster.gateways]
    start_seconds = [measure_process(process)[0] for process in processes]
    await asyncio.sleep(IDLE_SECONDS)
    costs: dict[str, object] = {}
    for process, start in zip(processes, start_seconds, strict=True):
        seconds, private_mib, thread_count = measure_process(process)
        core_count = round((seconds - start) / IDLE_SECONDS, 3)
        costs[process.name] = {"cores": core_count, "mib": private_mib, "threads": thread_count}
    return costs


async def time_requests(request: Request, models: Sequence[str]) -> dict[str, float]:
    durations = []
    for model in models:
        start_seconds = time.perf_counter()
        await request(model)
        durations.append(1000 * (time.perf_counter() - start_seconds))
    return {"median_ms": round(statistics.median(durations), 2), "max_ms": round(max(durations), 1)}


async def measure_interface(request: Request, models: Sequence[str]) -> dict[str, object]:
    weights = [1 / rank for rank in range(1, len(models) + 1)]
    choices = random.Random(0).choices(models, weights, k=CONCURRENT_REQUEST_COUNT)
    first = await time_requests(request, models)
    later = await time_requests(request, choices[:SEQUENTIAL_REQUEST_COUNT])
    start_seconds = time.perf_counter()
    await asyncio.gather(
        *(time_requests(request, choices[index::CONCURRENCY]) for index in range(CONCURRENCY))
    )
    rate = round(len(choices) / (time.perf_counter() - start_seconds))
    return {"first": first, "later": later, "requests_per_second": rate}


async def measure_cluster(cluster: LocalCluster, models: Sequence[str]) -> dict[str, object]:
    digests = {model: publish_model(model, seed).digest for seed, model in enumerate(models)}
    for model in models:
        cluster.wait_until_serving(cluster.workers, model)
    results: dict[str, object] = {}
    headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
    async with aiohttp.ClientSession(headers=headers) as session, weightcast.Client() as client:

        async def post(server: ServerProcess, model: str, **fields: object) -> None:
            body = {"model": model, "prompt": "a", "max_tokens": 4, **fields}
            async with session.post(f"http://{server.address}/v1/completions", json=body) as reply:
                response: dict[str, Any] = await reply.json()
            assert response.get("weight_digest") == digests.get(model), response

        async def generate(model: str) -> None:
            completion = await client.generate("a", max_tokens=4, model=model)
            assert completion.weight_digest == digests[model]

        async def update(model: str) -> None:
            published = await asyncio.to_thread(publish_model, model, random.getrandbits(32))
            digests[model] = published.digest
            await post(cluster.workers[0], model, min_weight_version=published.version)

        async def run_status(_: str) -> None:
            assert (await asyncio.to_thread(cluster.run_command, "status")).returncode == 0

        gateway, worker = cluster.gateways[0], cluster.workers[0]
        results["worker"] = await measure_interface(lambda model: post(worker, model), models)
        results["gateway"] = await measure_interface(lambda model: post(gateway, model), models)
        results["idle"] = await measure_idle_cost(cluster)
        results["client"] = await measure_interface(generate, models)
        if models != ["default"]:
            results["unknown"] = await time_requests(lambda m: post(gateway, m), ["unknown"] * 10)
        results["publish_to_token"] = await time_requests(update, [models[0]] * 10)
        results["status"] = await time_requests(run_status, [""] * 3)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "--model-count", type=int, action="append", help="0 is the default model alone."
    )
    for count in parser.parse_args().model_count or [0, 1, 100]:
        models = [f"model{index}" for index in range(count)] or ["default"]
        with LocalCluster(ClusterSpec(agent_count=1, models=models)) as cluster:
            os.environ.update(cluster.variables)
            results = uvloop.run(measure_cluster(cluster, models))
        print(json.dumps({"model_count": count, **results}), flush=True)


if __name__ == "__main__":
    main()

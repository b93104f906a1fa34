"""Measures what gateways sustain, and what they add to a request sent straight to a worker.

Origins, agents and gateways are the real processes. Workers run the real worker code, but many
share a process so that thousands fit on one machine. Every output is verified.

    python benchmarks/gateway_capacity.py --worker-count 2000 --concurrency 2000 --stream
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import os
import random
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import msgspec
import uvloop

import weightcast
from weightcast.config import MIB, ClusterConfig
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.engines.standin import StandinEngine, compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.format.safetensors import encode_header
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.worker.executor import Executor
from weightcast.worker.process import serve_worker

STEP_READ_BYTES = 64  # Small, so that the workers are not the limit.
PROMPT_COUNT = 200


@dataclass
class LoadResult:
    """Covers the measured window only."""

    token_count: int = 0
    event_count: int = 0
    error_count: int = 0
    latencies_seconds: list[float] = field(default_factory=list)


def run_workers(
    config: ClusterConfig, directory: Path, addresses: list[str], step_interval_seconds: float
) -> None:
    async def serve() -> None:
        engine, stop = StandinEngine(step_interval_seconds, STEP_READ_BYTES), asyncio.Event()
        parent = multiprocessing.parent_process()
        asyncio.get_running_loop().add_reader(parent.sentinel, os._exit, 1)
        await asyncio.gather(
            *(
                serve_worker(
                    config, address, [Executor(directory, engine, address, 65536)], 0, stop
                )
                for address in addresses
            )
        )

    raise_descriptor_limit()
    uvloop.run(serve())


async def generate_load(
    arguments: argparse.Namespace,
    urls: list[str],
    api_key: str,
    cases: list[tuple[bytes, list[int]]],
    start_seconds: float,
    seed: int,
) -> LoadResult:
    result, generator = LoadResult(), random.Random(seed)
    cumulative_weights = list(itertools.accumulate(1 / (1 + i) for i in range(len(cases))))

    async def send_requests(session: aiohttp.ClientSession, url: str) -> None:
        await asyncio.sleep(generator.uniform(0, arguments.warmup_seconds / 2))
        while True:
            body, expected = generator.choices(cases, cum_weights=cumulative_weights)[0]
            request_seconds, token_ids = time.monotonic(), []
            async with session.post(url, data=body) as response:
                async for line in response.content:
                    if line.startswith((b"{", b"data: {")):
                        event = msgspec.json.decode(line.removeprefix(b"data: "))
                        batch = event["choices"][0]["token_ids"] if "choices" in event else []
                        token_ids += batch
                        if time.monotonic() >= start_seconds:
                            result.event_count += 1
                            result.token_count += len(batch)
            result.error_count += token_ids != expected
            if time.monotonic() >= start_seconds:
                result.latencies_seconds.append(time.monotonic() - request_seconds)

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {api_key}"},
        read_bufsize=1 << 22,
    ) as session:
        tasks = [
            asyncio.create_task(send_requests(session, urls[index % len(urls)]))
            for index in range(seed, arguments.concurrency, arguments.client_count)
        ]
        timeout_seconds = start_seconds + arguments.duration_seconds - time.monotonic()
        failed_tasks, _ = await asyncio.wait(tasks, timeout=timeout_seconds)
        for task in tasks:
            task.cancel()
        for task in failed_tasks:
            task.result()
    return result


def run_load(*arguments) -> LoadResult:
    raise_descriptor_limit()
    return uvloop.run(generate_load(*arguments))


def create_cases(arguments: argparse.Namespace, directory: Path) -> list[tuple[bytes, list[int]]]:
    """Return request bodies with lognormal lengths, and their expected tokens."""
    weights, generator = StandinWeights.from_directory(directory), random.Random(0)
    cases = []
    for index in range(PROMPT_COUNT):
        prompt = f"{index} " + "word " * 100
        length = max(
            1, round(arguments.median_tokens * generator.lognormvariate(0, arguments.sigma))
        )
        body = {"prompt": prompt, "max_tokens": length, "seed": 0, "stream": arguments.stream}
        expected = compute_tokens(weights, prompt, 0, length, STEP_READ_BYTES)
        cases.append((json.dumps(body).encode(), expected))
    return cases


def start_workers(
    cluster: LocalCluster, arguments: argparse.Namespace, stack: ExitStack
) -> list[str]:
    network = cluster.network
    addresses = [
        network.allocate_address(network.local_host) for _ in range(arguments.worker_count)
    ]
    for index, agent in enumerate(cluster.agents):
        process = multiprocessing.Process(
            target=run_workers,
            args=(
                cluster.config,
                agent.data_directory,
                addresses[index :: len(cluster.agents)],
                arguments.step_interval_seconds,
            ),
        )
        process.start()
        stack.callback(process.kill)
    return addresses


async def wait_for_workers(cluster: LocalCluster, worker_count: int) -> None:
    async with asyncio.timeout(120), aiohttp.ClientSession() as session:
        for gateway in cluster.gateways:
            while True:
                async with session.get(f"http://{gateway.address}/health") as response:
                    if (await response.json())["admitting_worker_count"] == worker_count:
                        break
                await asyncio.sleep(0.2)


def publish_model(cluster: LocalCluster) -> Path:
    config, directory = cluster.config, cluster.disk_directory / "model"
    directory.mkdir()
    header = encode_header([("weight", "U8", (MIB,))])
    (directory / "model.safetensors").write_bytes(header + random.Random(0).randbytes(MIB))
    with weightcast.Publisher(config.origins, publish_token=config.publish_token) as publisher:
        publisher.publish(directory)
    return directory


def list_process_ids(parent_id: int) -> list[int]:
    children = Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text()
    return [parent_id, *map(int, children.split())]


def read_gateway_usage(cluster: LocalCluster) -> tuple[float, float]:
    """Return the gateways' total CPU seconds and resident MiB."""
    cpu_seconds = resident_mib = 0.0
    for process_id in (i for gateway in cluster.gateways for i in list_process_ids(gateway.pid)):
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        cpu_seconds += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        resident_mib += int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20
    return cpu_seconds, resident_mib


def measure_capacity(arguments: argparse.Namespace) -> dict[str, float]:
    spec = ClusterSpec(
        agent_count=min(arguments.host_count, arguments.worker_count),
        workers_per_agent=0,
        gateway_count=arguments.gateway_count,
        log_directory=arguments.log_directory,
    )
    with LocalCluster(spec) as cluster, ExitStack() as stack:
        config, model_directory = cluster.config, publish_model(cluster)
        addresses = start_workers(cluster, arguments, stack)
        asyncio.run(wait_for_workers(cluster, arguments.worker_count))
        cases = create_cases(arguments, model_directory)
        if not arguments.direct:
            addresses = [gateway.address for gateway in cluster.gateways]
        urls = [f"http://{address}/v1/completions" for address in addresses]
        client_count = min(arguments.client_count, arguments.concurrency)
        pool = stack.enter_context(ProcessPoolExecutor(client_count))
        start_seconds = time.monotonic() + arguments.warmup_seconds
        futures = [
            pool.submit(run_load, arguments, urls, config.api_key, cases, start_seconds, seed)
            for seed in range(client_count)
        ]
        time.sleep(start_seconds - time.monotonic())
        start_cpu_seconds, _ = read_gateway_usage(cluster)
        time.sleep(arguments.duration_seconds)
        end_cpu_seconds, resident_mib = read_gateway_usage(cluster)
        results = [future.result() for future in futures]
    latencies = [latency for result in results for latency in result.latencies_seconds]
    percentiles = statistics.quantiles(latencies, n=100)
    duration_seconds, cpu_seconds = arguments.duration_seconds, end_cpu_seconds - start_cpu_seconds
    token_count = sum(result.token_count for result in results)
    return {
        "requests_per_second": len(latencies) / duration_seconds,
        "tokens_per_second": token_count / duration_seconds,
        "events_per_second": sum(result.event_count for result in results) / duration_seconds,
        "latency_p50_ms": 1e3 * percentiles[49],
        "latency_p99_ms": 1e3 * percentiles[98],
        "gateway_cores": cpu_seconds / duration_seconds,
        "gateway_cpu_us_per_request": 1e6 * cpu_seconds / len(latencies),
        "gateway_cpu_us_per_token": 1e6 * cpu_seconds / token_count,
        "gateway_resident_mib": resident_mib,
        "error_count": sum(result.error_count for result in results),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--gateway-count", type=int, default=1)
    parser.add_argument("--worker-count", type=int, default=4)
    parser.add_argument("--host-count", type=int, default=4, help="agents, and worker processes")
    parser.add_argument("--client-count", type=int, default=3, help="load processes")
    parser.add_argument("--concurrency", type=int, default=256, help="requests in flight")
    parser.add_argument("--median-tokens", type=int, default=16)
    parser.add_argument("--sigma", type=float, default=1.0, help="of the lognormal lengths")
    parser.add_argument("--step-interval-seconds", type=float, default=0.0)
    parser.add_argument("--stream", action="store_true")
    parser.add_argument("--direct", action="store_true", help="bypass the gateways")
    parser.add_argument("--warmup-seconds", type=float, default=4.0)
    parser.add_argument("--duration-seconds", type=float, default=8.0)
    parser.add_argument("--log-directory", type=Path, help="keeps the servers' logs")
    figures = measure_capacity(parser.parse_args())
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))
    return 1 if figures["error_count"] else 0


if __name__ == "__main__":
    multiprocessing.set_start_method("spawn")
    raise SystemExit(main())

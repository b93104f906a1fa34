"""Opens many streams at once on one gateway, as the start of an RL batch does.

Each run starts a new gateway on cores of its own, leaves it idle, and sends it two bursts. Workers
and clients share the other cores. Every first token is verified. The variants run alternately.

    python benchmarks/gateway_burst.py --baseline COMMIT --process-counts 1 0
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import re
import statistics
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import uvloop
from gateway_capacity import (
    STEP_READ_BYTES,
    list_process_ids,
    publish_model,
    read_gateway_usage,
    start_workers,
    wait_for_workers,
)

from weightcast.config import parse_address
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.engines.standin import compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.system.runtime import raise_descriptor_limit

BODY = json.dumps({"prompt": "hello", "seed": 0, "max_tokens": 1000, "stream": True})
FIRST_TOKEN_PATTERN = re.compile(rb'"token_ids":\[(\d+)[,\]]')
BURST_TIMEOUT_SECONDS = 90
STEADY_SECONDS = 2


class FirstTokenReader(asyncio.Protocol):
    """`result` is the arrival time and the first token, which is None after an error."""

    def __init__(self) -> None:
        self.result = asyncio.get_running_loop().create_future()
        self._content = b""

    def data_received(self, data: bytes) -> None:
        if not self.result.done():
            self._content += data
            if (match := FIRST_TOKEN_PATTERN.search(self._content)) or b'"error"' in self._content:
                self.result.set_result((time.monotonic(), match and int(match[1])))


def run_client(address: str, request: bytes, stream_count: int, barrier) -> list[tuple]:
    """Waits at `barrier` before the burst, after its last first token, and before closing."""

    async def open_stream() -> tuple:
        loop = asyncio.get_running_loop()
        transport, reader = await loop.create_connection(FirstTokenReader, *parse_address(address))
        transport.write(request)
        return transport, await reader.result

    async def run_burst() -> list[tuple]:
        barrier.wait()
        streams = await asyncio.gather(*(open_stream() for _ in range(stream_count)))
        for _ in range(2):
            await asyncio.to_thread(barrier.wait)
        for transport, _ in streams:
            transport.abort()
        return [result for _, result in streams]

    gc.disable()
    return uvloop.run(asyncio.wait_for(run_burst(), BURST_TIMEOUT_SECONDS))


def read_machine_ticks() -> list[int]:
    return list(map(int, Path("/proc/stat").read_text().split()[1:9]))


def measure_burst(cluster, arguments, pool, barrier, expected_token: int) -> dict[str, float]:
    request = (
        f"POST /v1/completions HTTP/1.1\r\nHost: gateway\r\nContent-Length: {len(BODY)}\r\n"
        f"Authorization: Bearer {cluster.config.api_key}\r\n\r\n{BODY}"
    ).encode()
    stream_count = arguments.stream_count // arguments.client_count
    futures = [
        pool.submit(run_client, cluster.gateways[0].address, request, stream_count, barrier)
        for _ in range(arguments.client_count)
    ]
    while barrier.n_waiting < len(futures) and not any(future.done() for future in futures):
        time.sleep(0.05)
    start_cpu_seconds, start_ticks = read_gateway_usage(cluster)[0], read_machine_ticks()
    start_seconds = time.monotonic()
    barrier.wait()
    barrier.wait()
    burst_cpu_seconds = read_gateway_usage(cluster)[0]
    ticks = [end - start for start, end in zip(start_ticks, read_machine_ticks(), strict=True)]
    time.sleep(STEADY_SECONDS)
    end_cpu_seconds, resident_mib = read_gateway_usage(cluster)
    barrier.wait()
    results = [result for future in futures for result in future.result()]
    latencies_seconds = [seconds - start_seconds for seconds, _ in results]
    return {
        "p50_seconds": statistics.median(latencies_seconds),
        "max_seconds": max(latencies_seconds),
        "cpu_seconds": burst_cpu_seconds - start_cpu_seconds,
        "steady_cores": (end_cpu_seconds - burst_cpu_seconds) / STEADY_SECONDS,
        "process_count": len(list_process_ids(cluster.gateways[0].pid)),
        "resident_mib": resident_mib,
        "machine_idle": ticks[3] / sum(ticks),
        "machine_steal": ticks[7] / sum(ticks),
        "error_count": sum(token != expected_token for _, token in results),
    }


def list_variants(arguments: argparse.Namespace, directory: Path) -> list[tuple]:
    """Return each variant's name, and its additional gateway arguments and environment."""
    variants = [
        (f"process_count={count}", ["--process-count", str(count)], {})
        if count
        else ("default", [], {})
        for count in arguments.process_counts
    ]
    if arguments.baseline:
        archive = subprocess.check_output(["git", "archive", arguments.baseline, "src"])
        subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
        variants.insert(0, ("baseline", [], {"PYTHONPATH": str(directory / "src")}))
    return variants


def compare_variants(arguments: argparse.Namespace) -> int:
    """Print one line per burst, and return the number of wrong or missing first tokens."""
    cores, error_count = sorted(os.sched_getaffinity(0)), 0
    os.sched_setaffinity(0, cores[arguments.gateway_core_count :] or cores)
    spec = ClusterSpec(agent_count=arguments.host_count, workers_per_agent=0)
    with LocalCluster(spec) as cluster, ExitStack() as stack:
        weights = StandinWeights.from_directory(publish_model(cluster))
        (expected_token,) = compute_tokens(weights, "hello", 0, 1, STEP_READ_BYTES)
        start_workers(cluster, arguments, stack)
        manager = stack.enter_context(multiprocessing.Manager())
        barrier = manager.Barrier(arguments.client_count + 1, timeout=BURST_TIMEOUT_SECONDS)
        pool = stack.enter_context(ProcessPoolExecutor(arguments.client_count))
        (gateway,) = cluster.gateways
        command, environment = gateway.command, gateway.environment
        gateway.cores = cores[: arguments.gateway_core_count]
        variants = list_variants(arguments, cluster.disk_directory)
        for name, options, variables in arguments.run_count * variants:
            gateway.command, gateway.environment = command + options, environment | variables
            gateway.terminate()
            gateway.restart()
            cluster.wait_until_listening([gateway])
            asyncio.run(wait_for_workers(cluster, arguments.worker_count))
            for burst, idle_seconds in enumerate([arguments.idle_seconds, 3], 1):
                time.sleep(idle_seconds)
                figures = measure_burst(cluster, arguments, pool, barrier, expected_token)
                error_count += figures["error_count"]
                figures = {key: round(value, 2) for key, value in figures.items()}
                print(json.dumps({"variant": name, "burst": burst} | figures), flush=True)
    return error_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--baseline", help="a commit whose gateway speaks today's protocols")
    parser.add_argument("--process-counts", type=int, nargs="*", default=[0], help="0: the default")
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--gateway-core-count", type=int, default=8)
    parser.add_argument("--worker-count", type=int, default=2000)
    parser.add_argument("--host-count", type=int, default=16, help="agents, and worker processes")
    parser.add_argument("--client-count", type=int, default=4, help="load processes")
    parser.add_argument("--stream-count", type=int, default=8000)
    parser.add_argument("--step-interval-seconds", type=float, default=0.5)
    parser.add_argument("--idle-seconds", type=float, default=10.0, help="before the first burst")
    raise_descriptor_limit()
    return 1 if compare_variants(parser.parse_args()) else 0


if __name__ == "__main__":
    multiprocessing.set_start_method("spawn")
    raise SystemExit(main())

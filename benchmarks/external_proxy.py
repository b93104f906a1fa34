"""Measures what a worker with the external engine adds to calling its server directly.

    LLAMA_SERVER=/path/to/llama-server python -m benchmarks.external_proxy

The server is llama.cpp with a two-layer model, so fast that the proxy's cost is visible. With
--mock it is a mock of vLLM with an accelerator's pattern: many streams, each with a step per 20 ms.
The routes alternate, and each figure is the median of the repetitions. Every output is compared.
"""

import argparse
import asyncio
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
import uvloop

import weightcast
from tests.support.mock_server import create_weights, encode_files
from tests.support.tiny_gguf import find_llama_server, write_tiny_gguf
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

LLAMA_ARGUMENTS = (
    "-m {directory}/model.gguf --alias {name} --host 127.0.0.1 --port {port} "
    "--threads 1 --parallel 16 --ctx-size 16384 --log-disable"
)
MOCK_ARGUMENTS = "{directory} --served-model-name {name} --step-interval-seconds 0.02 --port {port}"
SAMPLING = {"temperature": 0, "top_k": 0, "top_p": 1.0, "min_p": 0.0}


class Workload(NamedTuple):
    name: str
    concurrency: int
    request_count: int  # Per client.
    max_tokens: int
    prompt: str | list[int]


LLAMA_WORKLOADS = (
    Workload("first token, IDs", 1, 100, 1, [1, 270, 271]),
    Workload("first token, text", 1, 100, 1, "hello"),
    Workload("1 stream", 1, 2, 800, "hello"),
    Workload("16 streams", 16, 1, 150, "hello"),
)
MOCK_WORKLOADS = (Workload("256 streams", 256, 1, 150, [1, 2, 3]),)


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def run_client(
    session: aiohttp.ClientSession, url: str, workload: Workload, is_direct: bool
) -> list[bytes]:
    """Return the raw responses, so that parsing is not timed."""
    body = SAMPLING | {"prompt": workload.prompt, "max_tokens": workload.max_tokens, "stream": True}
    body["return_token_ids"] = is_direct  # A worker always returns those of the output.
    responses = []
    for _ in range(workload.request_count):
        async with session.post(url, json=body, raise_for_status=True) as response:
            responses.append(await response.read())
    return responses


def parse_token_ids(response: bytes) -> list[int]:
    events = [msgspec.json.decode(x[6:]) for x in response.splitlines() if x[:7] == b"data: {"]
    batches = (e["choices"][0]["token_ids"] if "choices" in e else e["tokens"] for e in events)
    return [token_id for batch in batches for token_id in batch]


async def measure_routes(
    cluster: LocalCluster, direct_url: str, workloads: Sequence[Workload], repeat_count: int
) -> None:
    worker = cluster.workers[0]
    routes = {
        "direct": direct_url,
        "worker": f"http://{worker.address}/v1/completions",
        "gateway": f"{cluster.gateway_url}/v1/completions",
    }
    headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
    print(f"{'workload':18} {'route':8} {'us/token':>9} {'range':>13} {'worker CPU us/token':>20}")
    for workload in workloads:
        token_count = workload.concurrency * workload.request_count * workload.max_tokens
        durations, cpu_times, first_token_ids = defaultdict(list), defaultdict(float), set()
        for route, url in list(routes.items()) * repeat_count:
            # llama.cpp closes its connection after each stream.
            connector = aiohttp.TCPConnector(limit=0, force_close=route == "direct")
            async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
                start_seconds, start_cpu_seconds = time.perf_counter(), read_cpu_seconds(worker.pid)
                clients = [
                    run_client(session, url, workload, route == "direct")
                    for _ in range(workload.concurrency)
                ]
                results = await asyncio.gather(*clients)
            durations[route].append((time.perf_counter() - start_seconds) / token_count * 1e6)
            cpu_times[route] += (read_cpu_seconds(worker.pid) - start_cpu_seconds) * 1e6
            for token_ids in (parse_token_ids(item) for result in results for item in result):
                assert len(token_ids) == workload.max_tokens, f"{route=} {len(token_ids)=}"
                first_token_ids.add(tuple(token_ids[:8]))  # Batching may change later ones.
        assert len(first_token_ids) == 1, f"outputs differ: {first_token_ids}"
        for route, values in durations.items():
            print(
                f"{workload.name:18} {route:8} {statistics.median(values):9.0f} "
                f"{f'{min(values):.0f}-{max(values):.0f}':>13} "
                f"{cpu_times[route] / token_count / repeat_count:20.1f}"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeat-count", type=int, default=5)
    parser.add_argument("--mock", action="store_true", help="use the mock of vLLM")
    options = parser.parse_args()
    if options.mock:
        server_type, path, workloads = "vllm", "/v1/completions", MOCK_WORKLOADS
        template = f"{sys.executable} -m tests.support.mock_server {MOCK_ARGUMENTS}"
    elif program := find_llama_server():
        server_type, path, workloads = "llama.cpp", "/completion", LLAMA_WORKLOADS
        template = f"{program} {LLAMA_ARGUMENTS}"
    else:
        parser.error("llama-server is not on PATH; set LLAMA_SERVER")
    worker_template = (
        template.replace("--port {port}", "--uds {socket}") if options.mock else template
    )
    arguments = (
        "--engine=external",
        "--server-type",
        server_type,
        "--server-command",
        worker_template,
    )
    spec = ClusterSpec(origin_count=1, agent_count=1, worker_arguments=arguments)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory() as directory, LocalCluster(spec) as cluster:
        if options.mock:
            for name, content in encode_files(create_weights(1)).items():
                Path(directory, name).write_bytes(content)
        else:
            write_tiny_gguf(Path(directory), seed=1)
        command = template.format(directory=directory, port=port, name="direct").split()
        subprocess.Popen(command, process_group=cluster.reaper.process_group)
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            publisher.publish(directory)
        cluster.wait_until_serving()
        direct_url = f"http://127.0.0.1:{port}{path}"
        uvloop.run(measure_routes(cluster, direct_url, workloads, options.repeat_count))


if __name__ == "__main__":
    main()

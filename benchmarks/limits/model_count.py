"""Creates adapters, requests each through each gateway, and restarts one origin.

Each gateway redials the origin for each adapter at least once a second, with a TLS handshake,
until the origin has opened that adapter. The control restarts it after the gateways have stopped.

    scripts/run-isolated python benchmarks/limits/model_count.py OUTPUT_DIRECTORY

`--adapter-count 1023 --gateway-count 1` also reaches the limits on models and on the base's tags.
The exit status is 1 if the origins are not healthy again within `--timeout-seconds`.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
from model_load import (
    BASE_MODEL,
    STEP_READ_BYTES,
    create_oracle,
    create_tensors,
    list_processes,
    read_usage,
    start_cluster,
)

import weightcast
from weightcast.devtools.cluster.local import LocalCluster
from weightcast.engines.standin import compute_tokens
from weightcast.system.runtime import raise_descriptor_limit


def publish_adapter(directory: Path, index: int, base_version: int = 1) -> str:
    try:
        with weightcast.Publisher(model=f"lora{index}") as publisher:
            tensors, base = create_tensors(True, index), (BASE_MODEL, base_version)
            publisher.publish(tensors, base=base, extra_files=directory / "adapter")
    except weightcast.WeightcastError as error:
        return repr(error)[:200]
    return "published"


async def request_adapters(cluster: LocalCluster, indexes: range) -> Counter[str]:
    results: Counter[str] = Counter()
    remaining = itertools.product(indexes, cluster.gateways)

    async def send_requests(http: aiohttp.ClientSession) -> None:
        for index, gateway in remaining:
            body = {"model": f"lora{index}", "prompt": "p", "max_tokens": 2, "seed": 1}
            async with http.post(
                f"https://{gateway.address}/v1/completions", json=body
            ) as response:
                reply = await response.json()
            if "error" in reply:
                results[reply["error"]["code"]] += 1
                continue
            base, adapter = create_oracle(False, 0), create_oracle(True, index)
            expected = compute_tokens(base, "p", 1, 2, STEP_READ_BYTES, adapter)
            assert reply["choices"][0]["token_ids"] == expected, reply
            results["verified"] += 1

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=cluster.config.tls.client_context),
        headers={"Authorization": f"Bearer {cluster.config.api_key}"},
    ) as http:
        await asyncio.gather(*(send_requests(http) for _ in range(4)))
    return results


def measure_step(cluster: LocalCluster, name: str, operation):
    before = {pid: read_usage(pid)[0] for pid in list_processes(cluster, []).values()}
    start_seconds = time.monotonic()
    result = operation()
    seconds = time.monotonic() - start_seconds
    print(f"{name}: {seconds:.1f} s, {result}\n ", end="")
    for process_name, pid in list_processes(cluster, []).items():
        cpu_seconds, *sizes = read_usage(pid)
        cores = (cpu_seconds - before.get(pid, 0)) / seconds
        print(f" {process_name}={cores:.2f}/" + "/".join(map(str, sizes)), end="")
    print(flush=True)
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--adapter-count", type=int, default=100)
    parser.add_argument("--gateway-count", type=int, default=24)
    parser.add_argument("--timeout-seconds", type=float, default=70.0)
    parser.add_argument("--storage", action="store_true")
    options = parser.parse_args()
    directory, count = options.output_directory, options.adapter_count
    raise_descriptor_limit()

    def create_adapters() -> Counter[str]:
        with ThreadPoolExecutor(2) as pool:
            return Counter(pool.map(lambda i: publish_adapter(directory, i), range(count)))

    def send_requests(indexes: range) -> Counter[str]:
        return asyncio.run(request_adapters(cluster, indexes))

    def wait_for_origins() -> bool:
        deadline = time.monotonic() + options.timeout_seconds
        while not all(map(cluster.is_healthy, cluster.origins)):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.5)
        return True

    def restart_origin() -> bool:
        """The origin gets a core of its own."""
        own_core, *other_cores = sorted(os.sched_getaffinity(0))
        for process in filter(lambda item: item.is_running, cluster.processes):
            for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), other_cores)
        cluster.origins[0].cores = [own_core]
        cluster.origins[0].restart()
        is_healthy = wait_for_origins()
        times = Path(f"/proc/{cluster.origins[0].pid}/schedstat").read_text().split()
        print(
            "seconds that its loop ran, and waited for a core:", [int(t) / 1e9 for t in times[:2]]
        )
        return is_healthy

    def stop_gateways() -> bool:
        for gateway in cluster.gateways:
            gateway.kill()
        return wait_for_origins()

    with start_cluster(
        directory,
        has_tls=True,
        has_storage=options.storage,
        agent_count=1,
        gateway_count=options.gateway_count,
        worker_arguments=[f"--step-read-bytes={STEP_READ_BYTES}"],
    ) as cluster:
        with weightcast.Publisher() as publisher:
            for _ in range(2):
                publisher.publish(create_tensors(False, 0))
        print("after each step, by process: cores/MiB/threads/descriptors")
        steps = {
            "create": create_adapters,
            "one more adapter": lambda: publish_adapter(directory, count, 2),
            "move to base 2": lambda: [publish_adapter(directory, i, 2) for i in range(3)],
            "request": lambda: send_requests(range(3, count)),
            "idle": lambda: time.sleep(5),
            "restart": restart_origin,
            "stop the gateways": stop_gateways,
            "control restart": restart_origin,
        }
        results = {name: measure_step(cluster, name, step) for name, step in steps.items()}
    return 0 if results["restart"] else 1


if __name__ == "__main__":
    sys.exit(main())

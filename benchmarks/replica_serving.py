"""One replica on this machine under load: its step rate, its CPU time and its activation delay.

The delay is from the last host's activation of a version to the replica's first token on it.

python benchmarks/replica_serving.py --partition-count 16 --request-count 300
"""

import argparse
import asyncio
import json
import time
from contextlib import ExitStack
from statistics import median

import aiohttp
import numpy as np

import weightcast
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks

TOKEN_COUNT = 200
STEADY_SECONDS = 10.0
PUBLISH_GAP_SECONDS = 1.0
MEAN_PAUSE_GAP_SECONDS = 0.2
TENSORS_PER_PARTITION = 2


def read_cpu_seconds(process_id: int) -> float:
    with open(f"/proc/{process_id}/schedstat") as file:  # Of the event loop's thread.
        return int(file.read().split()[0]) / 1e9


async def measure_replica(cluster: LocalCluster, options: argparse.Namespace, stack: ExitStack):
    config, leader = cluster.config, cluster.workers[0]
    publisher = stack.enter_context(
        weightcast.Publisher(
            config.origins,
            publish_token=config.publish_token,
            fleet_token=config.fleet_token,
            partition_count=options.partition_count,
        )
    )
    generator = np.random.default_rng(0)
    tensors = {
        f"{index:03}": generator.integers(
            0, 256, options.partition_mib * MIB // TENSORS_PER_PARTITION, np.uint8
        )
        for index in range(TENSORS_PER_PARTITION * options.partition_count)
    }
    activation_times: dict[int, float] = {}  # The latest, by version.
    for agent in cluster.agents:
        versions = stack.enter_context(weightcast.LocalVersions(agent.data_directory))
        versions.add_activation_callback(lambda v: activation_times.update({v: get_boot_seconds()}))
    publisher.publish(tensors)
    cluster.wait_until_serving()

    async with aiohttp.ClientSession(
        f"http://{leader.address}",
        headers={"Authorization": f"Bearer {config.api_key}"},
        connector=aiohttp.TCPConnector(limit=0),
    ) as session:

        async def request_tokens(token_count: int, min_version: int = 1) -> None:
            body = {"prompt": "prompt", "max_tokens": token_count}
            headers = {"X-Weightcast-Min-Version": str(min_version)}
            async with session.post("/v1/completions", json=body, headers=headers) as response:
                await response.read()

        async def request_forever() -> None:
            await request_tokens(int(generator.integers(1, TOKEN_COUNT)))
            while True:
                await request_tokens(TOKEN_COUNT)

        async def pause_members() -> None:
            while options.pause_seconds:
                member = cluster.workers[generator.integers(1, options.partition_count)]
                member.pause()
                await asyncio.sleep(options.pause_seconds)
                member.resume()
                await asyncio.sleep(generator.exponential(MEAN_PAUSE_GAP_SECONDS))

        async def read_statistics() -> dict:
            async with session.get("/v1/statistics") as response:
                return await response.json()

        async def read_counters() -> np.ndarray:
            cpu_seconds = [read_cpu_seconds(worker.pid) for worker in cluster.workers]
            step_count = (await read_statistics())["step_count"]
            return np.array([time.monotonic(), step_count, *cpu_seconds])

        clients = [asyncio.create_task(request_forever()) for _ in range(options.request_count)]
        clients.append(asyncio.create_task(pause_members()))
        await asyncio.sleep(1.0)
        first_counters = await read_counters()
        await asyncio.sleep(STEADY_SECONDS)
        changes = await read_counters() - first_counters
        step_rate, *core_shares = changes[1:] / changes[0]
        for version in range(2, 2 + options.version_count):
            probe = asyncio.create_task(request_tokens(1, version))
            for tensor in tensors.values():
                tensor[::100] += 1
            await asyncio.to_thread(publisher.publish, tensors)
            await probe
            await asyncio.sleep(PUBLISH_GAP_SECONDS)
        first_steps = (await read_statistics())["versions"][1:]
        await cancel_tasks(clients)
    delays = [
        row["first_step_boot_seconds"] - activation_times[row["version"]] for row in first_steps
    ]
    return {
        "steps_per_second": round(step_rate),
        "leader_core_share": round(core_shares[0], 3),
        "max_member_core_share": round(max(core_shares[1:], default=0), 3),
        "median_delay_milliseconds": round(1000 * median(delays), 1),
        "max_delay_milliseconds": round(1000 * max(delays), 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--partition-count", type=int, default=16)
    parser.add_argument("--partition-mib", type=int, default=16)
    parser.add_argument("--request-count", type=int, default=300)
    parser.add_argument("--step-interval-seconds", type=float, default=0.05)
    parser.add_argument("--version-count", type=int, default=10)
    parser.add_argument("--pause-seconds", type=float, default=0, help="of a random member")
    options = parser.parse_args()
    spec = ClusterSpec(
        origin_count=1,
        agent_count=options.partition_count,
        partition_count=options.partition_count,
        gateway_count=0,
        worker_arguments=[f"--step-interval-seconds={options.step_interval_seconds}"],
    )
    with LocalCluster(spec) as cluster, ExitStack() as stack:
        print(json.dumps(asyncio.run(measure_replica(cluster, options, stack))))


if __name__ == "__main__":
    main()

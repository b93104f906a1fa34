"""Prefix-cache hits and load imbalance of the gateway's routing, on skewed multi-turn traffic.

The gateways and workers are real. The stand-in engine has no prefix cache, so each worker's cache
is simulated from the `worker_id` of the responses. Prompts that start with random tokens have no
common prefix, which gives the baseline: routing by load alone.
"""

import argparse
import asyncio
import random
import statistics
import time
from collections import Counter, OrderedDict, defaultdict

import aiohttp
import numpy as np

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

BLOCK_TOKEN_COUNT = 64
SYSTEM_PROMPT_LENGTHS = (300, 800, 2000, 0)
TASK_COUNT = 2000
TASK_WEIGHTS = [1 / rank for rank in range(1, TASK_COUNT + 1)]
WARMUP_SECONDS = 3.0


class PrefixCache:
    def __init__(self, token_capacity):
        self.block_capacity = token_capacity // BLOCK_TOKEN_COUNT
        self.blocks = OrderedDict()

    def insert_tokens(self, token_ids):
        """Return how many of the tokens were cached."""
        keys, key = [], 0
        for end in range(BLOCK_TOKEN_COUNT, len(token_ids) + 1, BLOCK_TOKEN_COUNT):
            keys.append(key := hash((key, *token_ids[end - BLOCK_TOKEN_COUNT : end])))
        hit_count = sum(key in self.blocks for key in keys)
        for key in reversed(keys):
            self.blocks[key] = None
            self.blocks.move_to_end(key)
        while len(self.blocks) > self.block_capacity:
            self.blocks.popitem(last=False)
        return hit_count * BLOCK_TOKEN_COUNT


def draw_tokens(generator, count):
    return list(generator.randbytes(int(count)))


class Workload:
    def __init__(self, cluster, http_session, mode, options, seed):
        self.urls = [f"http://{gateway.address}/v1" for gateway in cluster.gateways]
        self.http_session, self.mode, self.options, self.seed = http_session, mode, options, seed
        self.caches = defaultdict(lambda: PrefixCache(options.cache_tokens))
        self.fleet_cache = PrefixCache(options.cache_tokens * options.worker_count)
        self.token_counts = Counter()
        self.intervals = []
        self.start_seconds = time.monotonic() + WARMUP_SECONDS
        self.end_seconds = self.start_seconds + options.seconds

    async def send_request(self, generator, route, body, headers):
        url = f"{generator.choice(self.urls)}/{route}"
        async with self.http_session.post(url, json=body, headers=headers) as response:
            return await response.json()

    async def run_client(self, index):
        generator = random.Random(f"{self.seed} {index}")
        while time.monotonic() < self.end_seconds:
            (task,) = generator.choices(range(TASK_COUNT), TASK_WEIGHTS)
            system_length = SYSTEM_PROMPT_LENGTHS[task % len(SYSTEM_PROMPT_LENGTHS)]
            task_generator = random.Random(f"{self.mode} {self.seed} {task}")
            context = draw_tokens(random.Random(system_length), system_length)
            context += draw_tokens(task_generator, 1 + 400 * task_generator.lognormvariate(0, 1))
            headers = {}
            if self.mode == "sessions":
                session = await self.send_request(generator, "sessions", {}, {})
                headers["X-Weightcast-Session"] = session["session_id"]
            for _ in range(min(40, 1 + int(5 * generator.lognormvariate(0, 0.8)))):
                if time.monotonic() < self.end_seconds:
                    await self.run_turn(generator, context, headers)
                    context += draw_tokens(generator, 150 * generator.lognormvariate(0, 1))

    async def run_turn(self, generator, context, headers):
        salt = draw_tokens(generator, 8 if self.mode == "baseline" else 0)
        max_tokens = min(200, 1 + int(10 * generator.lognormvariate(0, 1)))
        body = {"prompt": salt + context, "max_tokens": max_tokens}
        start_seconds = time.monotonic()
        response = await self.send_request(generator, "completions", body, headers)
        self.intervals.append((response["worker_id"], start_seconds, time.monotonic()))
        counts = {"prompt": len(context), "requests": 1}
        context += response["choices"][0]["token_ids"]
        counts["hit"] = self.caches[response["worker_id"]].insert_tokens(context)
        counts["limit"] = self.fleet_cache.insert_tokens(context)
        if start_seconds > self.start_seconds:
            self.token_counts.update(counts)

    def format_result(self):
        ratios = []
        for now in np.arange(self.start_seconds, self.end_seconds, 0.25):
            loads = Counter(worker for worker, start, end in self.intervals if start <= now < end)
            ratios.append(max(loads.values()) / (loads.total() / self.options.worker_count))
        counts = self.token_counts
        return (
            f"{self.mode:9} requests={counts['requests']} "
            f"hit_rate={counts['hit'] / counts['prompt']:.1%} "
            f"shared_cache_hit_rate={counts['limit'] / counts['prompt']:.1%} "
            f"max_over_mean_load: median={statistics.median(ratios):.2f} worst={max(ratios):.2f}"
        )


async def run_workloads(cluster, options):
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {cluster.config.api_key}"},
        raise_for_status=True,
    ) as http_session:
        for seed in range(options.repeat_count):
            for mode in options.modes:
                workload = Workload(cluster, http_session, mode, options, seed)
                await asyncio.gather(*map(workload.run_client, range(options.concurrency)))
                print(workload.format_result(), flush=True)


def main():
    modes = ["baseline", "prefixes", "sessions"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-count", type=int, default=16)
    parser.add_argument("--gateway-count", type=int, default=1)
    parser.add_argument("--concurrency", type=int, default=256)
    parser.add_argument("--cache-tokens", type=int, default=200_000, help="per worker")
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes)
    options = parser.parse_args()
    spec = ClusterSpec(
        origin_count=1,
        agent_count=1,
        workers_per_agent=options.worker_count,
        gateway_count=options.gateway_count,
        worker_arguments=["--step-interval-seconds=0.05", "--step-read-bytes=64"],
    )
    with LocalCluster(spec) as cluster:
        config = cluster.config
        with weightcast.Publisher(config.origins, publish_token=config.publish_token) as publisher:
            publisher.publish({"weight": np.arange(1 << 16)})
        cluster.wait_until_serving()
        asyncio.run(run_workloads(cluster, options))


if __name__ == "__main__":
    main()

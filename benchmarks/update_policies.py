"""Measures fleet throughput across updates under three policies, on one real local cluster.

    python benchmarks/update_policies.py --link-mbit 1000 --output policies.json

weightcast: nothing intervenes.
drain-then-swap: once a version is committed, a worker gets no new request until its requests in
    flight have finished. The transfer itself overlaps generation.
pause-the-fleet: every worker is stopped from the publish call until the commit, and then carries
    on with its requests. A real pause would also have to wait for the slowest host.
"""

import argparse
import asyncio
import json
import random
import sys
import time
from pathlib import Path

import aiohttp
import uvloop

from weightcast.config import MIB
from weightcast.devtools.bench.activation import LEARNER_TIMEOUT_SECONDS
from weightcast.devtools.bench.child_process import ChildProcess
from weightcast.devtools.bench.http_client import create_session, format_url
from weightcast.devtools.bench.learner import PrepareUpdate, PublishTiming, PublishUpdate
from weightcast.devtools.bench.load import (
    REQUEST_TIMEOUT_SECONDS,
    RETRY_DELAY_SECONDS,
    generate_requests,
)
from weightcast.devtools.bench.report import create_console, create_table
from weightcast.devtools.bench.throughput import (
    SAMPLE_INTERVAL_SECONDS,
    FleetCounters,
    find_worst_window,
)
from weightcast.devtools.bench.workload import LoadSpec, ModelSpec, UpdateKind
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.errors import WeightcastError

POLICIES = ("weightcast", "drain-then-swap", "pause-the-fleet")
LOAD = LoadSpec(concurrency=16, max_tokens=500)  # Per worker.
WARMUP_SECONDS = 2.0
BASELINE_SECONDS = 5.0


class WorkerLoad:
    """One worker's share of a closed-loop load, which can be drained."""

    def __init__(self, session: aiohttp.ClientSession, url: str, index: int) -> None:
        self.error_count = 0
        self._session = session
        self._url = url
        self._requests = generate_requests(LOAD, index)
        self._in_flight_count = 0
        self._is_admitting = asyncio.Event()
        self._is_admitting.set()

    def start_draining(self) -> None:
        if self._in_flight_count:
            self._is_admitting.clear()

    async def send_requests(self) -> None:
        await asyncio.sleep(random.random())
        while await self._is_admitting.wait():
            self._in_flight_count += 1
            async with self._session.post(self._url, json=next(self._requests)) as response:
                await response.read()
            self._in_flight_count -= 1
            if not self._in_flight_count:
                self._is_admitting.set()
            if response.status != 200:
                self.error_count += 1
                await asyncio.sleep(RETRY_DELAY_SECONDS)


async def publish_update(learner: ChildProcess) -> PublishTiming:
    message = PublishUpdate(is_blocking=False, timeout_seconds=LEARNER_TIMEOUT_SECONDS)
    return await learner.call(message, PublishTiming, LEARNER_TIMEOUT_SECONDS)


async def prepare_update(learner: ChildProcess, model_mib: int, kind: UpdateKind) -> None:
    message = PrepareUpdate(ModelSpec(size_bytes=model_mib * MIB), kind)
    await learner.call(message, type(None), LEARNER_TIMEOUT_SECONDS)


async def measure_policy(
    policy: str, cluster: LocalCluster, learner: ChildProcess, options: argparse.Namespace
) -> dict[str, object]:
    workers = [worker.address for worker in cluster.workers]
    # Draining is per worker, so that policy sends its requests straight to the workers.
    is_direct = policy == "drain-then-swap"
    addresses = workers if is_direct else [cluster.gateways[0].address] * len(workers)
    async with create_session(cluster.config, REQUEST_TIMEOUT_SECONDS) as session:
        counters = FleetCounters(cluster.config, session, workers)
        await counters.collect(workers)
        loads = [
            WorkerLoad(session, format_url(cluster.config, address, "/v1/completions"), index)
            for index, address in enumerate(addresses)
        ]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(load.send_requests()) for load in loads * LOAD.concurrency]
            await prepare_update(learner, options.model_mib, options.update)
            await asyncio.sleep(WARMUP_SECONDS)
            start_seconds = time.monotonic()
            await asyncio.sleep(BASELINE_SECONDS)
            publish_times = []
            for _ in range(options.version_count):
                paused_workers = cluster.workers if policy == "pause-the-fleet" else []
                for worker in paused_workers:
                    worker.pause()
                timing = await publish_update(learner)
                for worker in paused_workers:
                    worker.resume()
                for load in loads if is_direct else ():
                    load.start_draining()
                publish_times.append(timing.start_seconds - start_seconds)
                await prepare_update(learner, options.model_mib, options.update)
                end_seconds = timing.start_seconds + options.publish_interval_seconds
                await asyncio.sleep(end_seconds - time.monotonic())
            end_seconds = time.monotonic()
            await counters.collect(workers)
            for task in tasks:
                task.cancel()
    rates = counters.compute_rates(workers, start_seconds, end_seconds)
    baseline_count = round(BASELINE_SECONDS / SAMPLE_INTERVAL_SECONDS)
    shares = rates / rates[:baseline_count].mean()
    return {
        "policy": policy,
        "mean_share": shares[baseline_count:].mean(),
        "worst_window_share": find_worst_window(shares[baseline_count:]),
        "error_count": sum(load.error_count for load in loads),
        "publish_seconds": publish_times,
        "interval_seconds": SAMPLE_INTERVAL_SECONDS,
        "shares": shares.round(4).tolist(),
    }


async def measure_policies(cluster: LocalCluster, options: argparse.Namespace) -> list[dict]:
    host, process_group = cluster.network.add_host(), cluster.reaper.process_group
    learner = ChildProcess(
        "weightcast.devtools.bench.learner", host, cluster.environment, process_group
    )
    try:
        for _ in range(3):  # Touches every slot once.
            await prepare_update(learner, options.model_mib, UpdateKind.DENSE)
            await publish_update(learner)
        cluster.wait_until_serving()
        return [await measure_policy(policy, cluster, learner, options) for policy in POLICIES]
    finally:
        learner.close()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--agent-count", type=int, default=8)
    parser.add_argument("--link-mbit", type=float, help="use namespaces; requires root")
    parser.add_argument("--model-mib", type=int, default=256)
    parser.add_argument("--update", type=UpdateKind, default=UpdateKind.DENSE)
    parser.add_argument("--version-count", type=int, default=3)
    parser.add_argument("--publish-interval-seconds", type=float, default=15.0)
    parser.add_argument("--output", type=Path, help="write the series to this JSON file")
    options = parser.parse_args()
    spec = ClusterSpec(
        agent_count=options.agent_count,
        link_mbit=options.link_mbit,
        worker_arguments=("--step-interval-seconds", "0.02"),
    )
    with LocalCluster(spec) as cluster:
        results = uvloop.run(measure_policies(cluster, options))
    table = create_table("Throughput across updates", "Policy", "Mean", "Worst 1 s", "Errors")
    for result in results:
        shares = (f"{result[name]:.1%}" for name in ("mean_share", "worst_window_share"))
        table.add_row(result["policy"], *shares, str(result["error_count"]))
    create_console().print(table)
    if options.output:
        options.output.write_text(json.dumps({"policies": results}))


if __name__ == "__main__":
    try:
        main()
    except WeightcastError as error:
        sys.exit(f"error: {error}")

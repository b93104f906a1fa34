"""Measures fleet throughput across updates under three policies, each on a real local cluster.

    python benchmarks/update_policies.py --link-mbit 1000 --output policies.json

weightcast: nothing intervenes. Every output is audited.
drain-then-swap: once a version is committed, a worker gets no new request until its requests in
    flight have finished. The transfer itself overlaps generation.
pause-the-fleet: every worker is stopped from the publish call until the commit, and
    then carries on with its requests. A real pause would also have to wait for the slowest host.

version_allocation.py measures engines that hold one version.
"""

import argparse
import asyncio
import json
import random
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp
import numpy as np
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
DEFAULTS = {
    "agent_count": 8,
    "workers_per_agent": 1,
    "concurrency": 16,
    "model_mib": 256,
    "version_count": 3,
    "publish_interval_seconds": 15.0,
    "step_interval_seconds": 0.02,
}
WARMUP_SECONDS = 2.0
BASELINE_SECONDS = 5.0


class WorkerLoad:
    """One worker's share of a closed-loop load, which can be drained."""

    def __init__(
        self, session: aiohttp.ClientSession, url: str, index: int, options: argparse.Namespace
    ) -> None:
        self.error_counts: Counter[str] = Counter()
        self.records: list[dict] = []
        self._session = session
        self._url = url
        spec = LoadSpec(concurrency=options.concurrency, max_tokens=500, seed=options.seed)
        self._requests = generate_requests(spec, index)
        self._in_flight_count = 0
        self._is_admitting = asyncio.Event()
        self._is_admitting.set()

    def start_draining(self) -> None:
        if self._in_flight_count:
            self._is_admitting.clear()

    async def send_requests(self) -> None:
        await asyncio.sleep(random.random())
        while await self._is_admitting.wait():
            request = next(self._requests)
            self._in_flight_count += 1
            async with self._session.post(self._url, json=request) as response:
                body = await response.json()
            self._in_flight_count -= 1
            if not self._in_flight_count:
                self._is_admitting.set()
            if response.status == 200:
                self.records.append({"request": request, "response": body})
            else:
                self.error_counts[body["error"]["code"]] += 1
                await asyncio.sleep(RETRY_DELAY_SECONDS)


async def publish_update(learner: ChildProcess) -> PublishTiming:
    message = PublishUpdate(is_blocking=False, timeout_seconds=LEARNER_TIMEOUT_SECONDS)
    return await learner.call(message, PublishTiming, LEARNER_TIMEOUT_SECONDS)


async def prepare_update(learner: ChildProcess, model_mib: int, kind: UpdateKind) -> None:
    message = PrepareUpdate(ModelSpec(size_bytes=model_mib * MIB), kind)
    await learner.call(message, type(None), LEARNER_TIMEOUT_SECONDS)


def audit_outputs(cluster: LocalCluster, loads: list[WorkerLoad]) -> int:
    path = cluster.disk_directory / "records.jsonl"
    lines = [json.dumps(record) + "\n" for load in loads for record in load.records]
    path.write_text("".join(lines))
    if (result := cluster.run_command("audit", path, timeout_seconds=1200)).returncode:
        raise WeightcastError(f"the audit failed: {result.stdout} {result.stderr}")
    return len(lines)


async def measure_policy(
    policy: str, cluster: LocalCluster, learner: ChildProcess, options: argparse.Namespace
) -> dict[str, object]:
    for _ in range(3):  # Touches every slot once.
        await prepare_update(learner, options.model_mib, UpdateKind.DENSE)
        await publish_update(learner)
    workers = [worker.address for worker in cluster.workers]
    # Draining is per worker, so that policy sends its requests straight to the workers.
    is_direct = policy == "drain-then-swap"
    addresses = workers if is_direct else [cluster.gateways[0].address] * len(workers)
    publish_times = {}
    async with (
        create_session(cluster.config, REQUEST_TIMEOUT_SECONDS) as session,
        asyncio.TaskGroup() as group,
    ):
        await asyncio.to_thread(cluster.wait_until_serving)
        counters = FleetCounters(cluster.config, session, workers)
        await counters.collect(workers)
        urls = [format_url(cluster.config, address, "/v1/completions") for address in addresses]
        loads = [WorkerLoad(session, url, index, options) for index, url in enumerate(urls)]
        tasks = [group.create_task(load.send_requests()) for load in loads * options.concurrency]
        await prepare_update(learner, options.model_mib, options.update)
        await asyncio.sleep(WARMUP_SECONDS)
        start_seconds = time.monotonic()
        await asyncio.sleep(BASELINE_SECONDS)
        for _ in range(options.version_count):
            paused_workers = cluster.workers if policy == "pause-the-fleet" else []
            for worker in paused_workers:
                worker.pause()
            timing = await publish_update(learner)
            for worker in paused_workers:
                worker.resume()
            for load in loads if is_direct else ():
                load.start_draining()
            publish_times[timing.version] = timing.start_seconds
            await prepare_update(learner, options.model_mib, options.update)
            await counters.collect(workers)
            end_seconds = timing.start_seconds + options.publish_interval_seconds
            await asyncio.sleep(end_seconds - time.monotonic())
        await counters.collect(workers)
        for task in tasks:
            task.cancel()
    rates = counters.compute_rates(workers, start_seconds, end_seconds)
    baseline_count = round(BASELINE_SECONDS / SAMPLE_INTERVAL_SECONDS)
    shares = rates / rates[:baseline_count].mean()
    result = {
        "policy": policy,
        "mean_share": shares[baseline_count:].mean(),
        "interval_mean_shares": [
            round(part.mean(), 4)
            for part in np.array_split(shares[baseline_count:], options.version_count)
        ],
        "worst_window_share": find_worst_window(shares[baseline_count:]),
        "error_counts": sum((load.error_counts for load in loads), Counter()),
        "publish_seconds": [seconds - start_seconds for seconds in publish_times.values()],
        "interval_seconds": SAMPLE_INTERVAL_SECONDS,
        "shares": shares.round(4).tolist(),
    }
    if policy == "weightcast":
        result["audited_count"] = await asyncio.to_thread(audit_outputs, cluster, loads)
    return result


def create_cluster_spec(options: argparse.Namespace) -> ClusterSpec:
    arguments = [
        f"--step-interval-seconds={options.step_interval_seconds}",
        f"--max-concurrent-requests={options.max_concurrent_requests}",
    ]
    return ClusterSpec(
        agent_count=options.agent_count,
        workers_per_agent=options.workers_per_agent,
        link_mbit=options.link_mbit,
        worker_arguments=arguments,
    )


async def run_policy(policy: str, options: argparse.Namespace) -> dict:
    with LocalCluster(create_cluster_spec(options)) as cluster:
        host, process_group = cluster.network.add_host(), cluster.reaper.process_group
        learner = ChildProcess(
            "weightcast.devtools.bench.learner", host, cluster.environment, process_group
        )
        try:
            return await measure_policy(policy, cluster, learner, options)
        finally:
            learner.close()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, value in DEFAULTS.items():
        option = f"--{name.replace('_', '-')}"
        parser.add_argument(option, type=type(value), default=value, help=f"default: {value}")
    parser.add_argument("--max-concurrent-requests", type=int, default=4096, help="of a worker")
    parser.add_argument("--link-mbit", type=float, help="use namespaces; requires root")
    parser.add_argument("--update", type=UpdateKind, default=UpdateKind.DENSE)
    parser.add_argument("--policy", choices=POLICIES, action="append", help="default: all")
    parser.add_argument("--seed", type=int, default=0, help="of the requests")
    parser.add_argument("--output", type=Path, help="write the series to this JSON file")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    results = [uvloop.run(run_policy(policy, options)) for policy in options.policy or POLICIES]
    if options.output:
        options.output.write_text(json.dumps({"policies": results}))
    columns = "Policy", "Mean", "Worst interval", "Worst 1 s", "Errors"
    table = create_table("Throughput across updates", *columns)
    for result in results:
        shares = (
            result["mean_share"],
            min(result["interval_mean_shares"]),
            result["worst_window_share"],
        )
        errors = ", ".join(f"{count} {code}" for code, count in result["error_counts"].items())
        table.add_row(result["policy"], *(f"{share:.1%}" for share in shares), errors or "none")
    create_console().print(table)


if __name__ == "__main__":
    try:
        main()
    except WeightcastError as error:
        sys.exit(f"error: {error}")

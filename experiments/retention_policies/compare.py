"""Compares retention policies on real processes and one workload; prints a JSON line per run.

    python experiments/retention_policies/compare.py --run-count 3

The workload is a run with a version every 90 s and log-normal trajectories (median 30 s, at most
600 s, 20 in flight per worker), with time scaled so that a version comes every `interval_seconds`.
The longest trajectories span 8 versions. Every output is recomputed.
"""

import argparse
import asyncio
import json
import math
import random
import statistics
import sys
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import uvloop
from policies import POLICIES

import weightcast
from weightcast.devtools.cluster import local
from weightcast.engines.standin import compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.fleet.status import summarize_totals
from weightcast.fleet.view import FleetView
from weightcast.format.safetensors import encode_header
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

STEP_SECONDS = 0.04
STEP_READ_BYTES = 256
WEIGHT_SIZE = 4 << 20
REQUESTS_PER_HOST = 20
LENGTH_SIGMA = 1.2
# In publish intervals.
MEDIAN_LENGTH, LONG_LENGTH, MAX_LENGTH = 30 / 90, 300 / 90, 600 / 90
WARM_UP_VERSION_COUNT = 4


@dataclass
class Trajectory:
    seed: int
    max_tokens: int
    version: int = 0
    last_head_version: int = 0
    token_ids: list[int] = field(default_factory=list)
    max_gap_seconds: float = 0.0
    error_code: str = ""


def create_weights(version: int) -> bytes:
    return random.Random(version).randbytes(WEIGHT_SIZE)


class Run:
    def __init__(self, cluster: local.LocalCluster, options: argparse.Namespace, seed: int) -> None:
        self._cluster = cluster
        self._options = options
        self._random = random.Random(seed)
        self._steps_per_interval = options.interval_seconds / STEP_SECONDS
        self._trajectories: list[Trajectory] = []
        self._imbalances: list[float] = []
        self._max_resident_count = 0
        self._head_version = 0

    async def measure(self) -> dict[str, object]:
        config = self._cluster.config
        secrets = {"fleet_token": config.fleet_token}
        with weightcast.Publisher(
            config.origins, publish_token=config.publish_token, **secrets
        ) as self._publisher:
            await self._publish()
            await asyncio.to_thread(self._cluster.wait_until_serving)
            await asyncio.sleep(3)  # The origins' rosters settle.
            async with (
                OriginConnections(config, Role.FLEET) as origins,
                weightcast.Client(config.origins, api_key=config.api_key, **secrets) as client,
            ):
                view = FleetView(origins)
                tasks = [asyncio.create_task(c) for c in (view.run(), self._publish_forever(view))]
                await self._generate_load(client)
                await asyncio.sleep(1)  # The last counters arrive.
                for task in tasks:
                    task.cancel()
                return self._summarize(view)

    async def _publish(self) -> None:
        tensor = weightcast.RawTensor("U8", (WEIGHT_SIZE,), create_weights(self._head_version + 1))
        published = await asyncio.to_thread(self._publisher.publish, {"weight": tensor})
        self._head_version = published.version

    async def _publish_forever(self, view: FleetView) -> None:
        """Publishing goes on until the last trajectory ends, so none has an easier time."""
        deadline = time.monotonic()
        while True:
            deadline += self._options.interval_seconds
            while time.monotonic() < deadline:
                await asyncio.sleep(0.1)
                self._sample_hosts(view)
            await self._publish()

    def _sample_hosts(self, view: FleetView) -> None:
        if WARM_UP_VERSION_COUNT < self._head_version <= self._options.version_count:
            loads = [sum(w.active_count for w in r.state.workers) for r in view.hosts.values()]
            self._imbalances.append(max(loads) / statistics.mean(loads))
        for agent in self._cluster.agents:
            version_count = len(list(agent.data_directory.glob("versions/*")))
            self._max_resident_count = max(self._max_resident_count, version_count)

    async def _generate_load(self, client: weightcast.Client) -> None:
        options = self._options
        mean_seconds = options.interval_seconds * MEDIAN_LENGTH * math.exp(LENGTH_SIGMA**2 / 2)
        arrival_rate = REQUESTS_PER_HOST * options.host_count / mean_seconds
        arrival_seconds = time.monotonic()
        end_seconds = arrival_seconds + options.version_count * options.interval_seconds
        async with asyncio.TaskGroup() as tasks:
            while arrival_seconds < end_seconds:
                length = self._random.lognormvariate(math.log(MEDIAN_LENGTH), LENGTH_SIGMA)
                max_tokens = math.ceil(min(length, MAX_LENGTH) * self._steps_per_interval)
                self._trajectories.append(Trajectory(len(self._trajectories), max_tokens))
                tasks.create_task(self._generate(client, self._trajectories[-1]))
                arrival_seconds += self._random.expovariate(arrival_rate)
                await asyncio.sleep(arrival_seconds - time.monotonic())

    async def _generate(self, client: weightcast.Client, trajectory: Trajectory) -> None:
        previous_seconds = time.monotonic()
        try:
            async for batch in client.stream(
                "task", max_tokens=trajectory.max_tokens, seed=trajectory.seed
            ):
                assert trajectory.version in (0, batch.weight_version)
                trajectory.version = batch.weight_version
                trajectory.token_ids += batch.token_ids
                gap_seconds = time.monotonic() - previous_seconds
                trajectory.max_gap_seconds = max(trajectory.max_gap_seconds, gap_seconds)
                previous_seconds += gap_seconds
        except weightcast.GenerationError as error:
            trajectory.error_code = error.code
        trajectory.last_head_version = self._head_version

    def _count_wrong_outputs(self) -> int:
        header = encode_header([("weight", "U8", (WEIGHT_SIZE,))])
        weights = {
            version: StandinWeights({"w.safetensors": memoryview(header + create_weights(version))})
            for version in range(1, self._head_version + 1)
        }
        wrong_count = 0
        for item in self._trajectories:
            token_count = len(item.token_ids) if item.error_code else item.max_tokens
            wrong_count += token_count > 0 and item.token_ids != compute_tokens(
                weights[item.version], "task", item.seed, token_count, STEP_READ_BYTES
            )
        return wrong_count

    def _summarize(self, view: FleetView) -> dict[str, object]:
        items = self._trajectories
        totals = summarize_totals(list(view.hosts.values()), view.head_version)
        completed = [item for item in items if not item.error_code]
        long_items = [i for i in items if i.max_tokens > LONG_LENGTH * self._steps_per_interval]
        useful_step_count = sum(item.max_tokens for item in completed)
        return {
            "trajectory_count": len(items),
            "error_counts": Counter(item.error_code for item in items if item.error_code),
            "long_count": len(long_items),
            "long_completed_share": statistics.mean(not i.error_code for i in long_items),
            "discarded_step_share": 1 - useful_step_count / totals.step_count,
            "handoffs_per_trajectory": totals.handoff_count / len(items),
            "imbalance_median": statistics.median(self._imbalances),
            "imbalance_max": max(self._imbalances),
            "max_token_gap_seconds": max(item.max_gap_seconds for item in completed),
            "max_version_span": max(i.last_head_version - i.version + 1 for i in completed),
            "max_resident_count": self._max_resident_count,
            "reload_count": sum(a.read_log().count("reloading") for a in self._cluster.agents),
            "wrong_output_count": self._count_wrong_outputs(),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--policy", action="append", choices=POLICIES, dest="policies")
    parser.add_argument("--host-count", type=int, default=16)
    parser.add_argument("--max-resident-versions", type=int, default=3)
    parser.add_argument("--version-count", type=int, default=16)
    parser.add_argument("--interval-seconds", type=float, default=2.0)
    parser.add_argument("--run-count", type=int, default=1)
    parser.add_argument("--log-directory", type=Path)
    options = parser.parse_args()
    spec = local.ClusterSpec(
        agent_count=options.host_count,
        gateway_count=0,
        agent_arguments=[f"--max-resident-versions={options.max_resident_versions}"],
        worker_arguments=[
            f"--step-interval-seconds={STEP_SECONDS}",
            f"--step-read-bytes={STEP_READ_BYTES}",
        ],
        log_directory=options.log_directory,
    )
    launcher_path = str(Path(__file__).with_name("policies.py"))
    for seed in range(options.run_count):
        for policy in options.policies or POLICIES:
            local.WEIGHTCAST_COMMAND = (sys.executable, launcher_path, policy)
            with local.LocalCluster(spec) as cluster:
                figures = uvloop.run(Run(cluster, options, seed).measure())
            figures = {k: round(v, 4) if isinstance(v, float) else v for k, v in figures.items()}
            labels = {"policy": policy, "host_count": options.host_count, "seed": seed}
            print(json.dumps(labels | figures), flush=True)


if __name__ == "__main__":
    main()

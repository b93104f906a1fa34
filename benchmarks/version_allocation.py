"""Measures what old versions cost a fleet across updates, on a real local cluster.

    python benchmarks/version_allocation.py --help
    python benchmarks/version_allocation.py load-0.1 workers-16 --output-directory results

The scenarios and seeds run at once, each as a cluster of its own. The script uses only interfaces
that release 0.2.0.dev0 had too, so an earlier checkout's environment can run it for comparison.

Request lengths are log-normal, with a median of a third of the publish interval. Each token of a
prompt or of a handed-off output stops its engine for 0.2% of a step, as at 20,000 prefill tokens a
second and 25 ms a step. A worker takes 1.3 times the mean number of requests. The first requests
start in the steady state: their prompts include the output that they would have by then. Every
output is audited.
"""

import argparse
import asyncio
import gc
import itertools
import json
import math
import multiprocessing
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from threading import Barrier, BrokenBarrierError

import aiohttp
import msgspec
import numpy as np
import uvloop
from update_policies import audit_outputs, prepare_update, publish_update

from weightcast.api.responses import assemble_stream
from weightcast.devtools.bench.child_process import ChildProcess
from weightcast.devtools.bench.http_client import create_session, format_url
from weightcast.devtools.bench.load import (
    LENGTH_SIGMA,
    REQUEST_TIMEOUT_SECONDS,
    RETRY_DELAY_SECONDS,
    generate_requests,
)
from weightcast.devtools.bench.throughput import (
    SAMPLE_INTERVAL_SECONDS,
    FleetCounters,
    compute_window_means,
    find_worst_window,
)
from weightcast.devtools.bench.workload import LoadSpec, UpdateKind
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.errors import ConnectionFailedError
from weightcast.fleet.status import read_fleet_status
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

CAPACITY_OVER_MEAN = 1.3
STEP_SECONDS = 0.1
PREFILL_SHARE_OF_STEP = 0.002
MODEL_MIB = 4
WARMUP_SECONDS_PER_REQUEST = 0.75  # Of one worker. It prefills the first requests in 0.25 s each.
MIN_WARMUP_SECONDS = 15.0
BASELINE_SECONDS = 10.0
DEADLINE_SECONDS = 30.0
BARRIER_TIMEOUT_SECONDS = 600.0
FLEET_SAMPLE_SECONDS = 0.5
SESSION_TURN_COUNT = 4
MAX_PART_COUNT = 8  # Of the run, each with its own worst second.
REFUSAL_CODES = {"overloaded", "not_ready", "version_lag_exceeded", "lease_expired"}


@dataclass(frozen=True)
class Scenario:
    host_count: int = 16
    workers_per_host: int = 4
    requests_per_worker: int = 20
    load_seconds: tuple[float, ...] = (1.8,)  # Of the workers in turn. Empty: many versions each.
    version_count: int = 4
    interval_seconds: float = 90.0
    max_interval_count: int = 7  # The longest trajectory.
    long_client_count: int = 0  # Further clients, whose trajectories all have that length.
    session_share: float = 0.0  # Of the trajectories: sessions that are idle half of the time.
    dense_period: int = 0  # Each such update is dense, and the others are sparse.
    kill_after_version_count: int = 0  # The busiest host dies 10 s after that many publishes.
    gateway_process_count: int = 1
    # One request in this many is streamed. This process cannot read 40,000 events a second.
    stream_stride: int = 1
    is_control: bool = False  # Nothing is published, so the result is the measurement's noise.

    @property
    def warmup_seconds(self) -> float:
        return max(WARMUP_SECONDS_PER_REQUEST * self.requests_per_worker, MIN_WARMUP_SECONDS)

    @property
    def capacity(self) -> int:
        return math.ceil(CAPACITY_OVER_MEAN * self.requests_per_worker)


LONG_SPANS = {
    "workers_per_host": 1,
    "version_count": 90,
    "interval_seconds": 4.0,
    "max_interval_count": 40,
    "session_share": 0.5,
}
SCENARIOS = {
    "load-0.1": Scenario(load_seconds=(0.1,)),
    "load-1.8": Scenario(),
    "load-10": Scenario(load_seconds=(10.0,)),
    "workers-16": Scenario(host_count=4),
    "requests-64": Scenario(requests_per_worker=64, gateway_process_count=4, stream_stride=16),
    "control": Scenario(is_control=True),
    "mixed": Scenario(load_seconds=(0.1, 1.8, 0.5, 10.0, 1.0), session_share=0.25, dense_period=2),
    "host-killed": Scenario(kill_after_version_count=2),
    "span-2-hosts": Scenario(host_count=2, load_seconds=(), long_client_count=8, **LONG_SPANS),
    "span-64-hosts": Scenario(
        host_count=64, requests_per_worker=4, load_seconds=(), long_client_count=40, **LONG_SPANS
    ),
    "span-2-engines": Scenario(
        host_count=2, load_seconds=(0.1,), long_client_count=8, **LONG_SPANS
    ),
}


class Clients:
    """A closed-loop load of streamed requests through one gateway."""

    def __init__(self, cluster: LocalCluster, session: aiohttp.ClientSession, scenario: Scenario):
        self.records: list[dict] = []
        self.error_counts: Counter[str] = Counter()
        self.request_counts: Counter[int] = Counter()  # In flight, by version, as the streams show.
        self.last_start_times: dict[int, float] = {}  # Of a new trajectory, by its version.
        self.stall_seconds: list[float] = []  # Each request's longest wait for an event.
        self.version_spans: list[int] = []  # Of the finished trajectories.
        self.head_version = 0
        self.pauses: list[tuple[float, float]] = []  # Of this process: the start and the duration.
        self.refused_count = 0  # Clients that wait to repeat a refused request.
        self.is_measuring = False
        self._url = format_url(cluster.config, cluster.gateways[0].address, "/v1")
        self._session = session
        self._request_numbers = itertools.count()
        self._scenario = scenario
        step_count = round(scenario.interval_seconds / STEP_SECONDS)
        self._median_tokens = step_count // 3
        self._max_tokens = scenario.max_interval_count * step_count

    async def run_client(self, index: int, seed: int, long_share: float | None = None) -> None:
        """`long_share` delays a client with the longest trajectories by that share of one."""
        generator = random.Random(f"client {seed} {index}")
        spec = LoadSpec(
            concurrency=1, median_tokens=self._median_tokens, max_tokens=self._max_tokens, seed=seed
        )
        requests = generate_requests(spec, index)
        await asyncio.sleep(5 * generator.random())
        if long_share is None:
            await self._run_steady_state_request(next(requests), generator)
        else:
            delay_seconds = long_share * self._max_tokens * STEP_SECONDS
            await asyncio.sleep(self._scenario.warmup_seconds + delay_seconds)
        for request in requests:
            request["prompt"] = request["prompt"][: self._median_tokens // 2]
            if long_share is not None:
                request["max_tokens"] = self._max_tokens
            is_session = generator.random() < self._scenario.session_share
            run_trajectory = self._run_session if is_session else self._run_request
            if version := await run_trajectory(request):
                self.version_spans.append(self.head_version - version + 1)

    async def measure_pauses(self) -> None:
        """While this process pauses, no finished request is replaced, so throughput falls."""
        while True:
            due_seconds = time.monotonic() + STEP_SECONDS
            await asyncio.sleep(STEP_SECONDS)
            self.pauses.append((due_seconds, time.monotonic() - due_seconds))

    async def _run_steady_state_request(self, request: dict, generator: random.Random) -> None:
        """A request in flight has a length-biased length, and a uniform share of it is done."""
        length = 0.0
        while generator.random() * self._max_tokens >= length:
            length = generator.lognormvariate(math.log(self._median_tokens), LENGTH_SIGMA)
            length = min(length, self._max_tokens)
        done_count = int(generator.random() * length)
        request["prompt"] = request["prompt"][: self._median_tokens // 2] + "." * done_count
        await self._run_request(request | {"max_tokens": math.ceil(length) - done_count})

    async def _run_session(self, request: dict) -> int:
        start_seconds = time.monotonic()
        async with self._session.post(f"{self._url}/sessions") as response:
            body = await response.json()
        if "error" in body:
            return await self._record_error(body["error"]["code"])
        self._record_start(version := body["weight_version"], start_seconds)
        token_count = math.ceil(request["max_tokens"] / (2 * SESSION_TURN_COUNT - 1))
        for turn_index in range(SESSION_TURN_COUNT):
            await asyncio.sleep(token_count * STEP_SECONDS if turn_index else 0)
            prompt = request["prompt"] + "." * (turn_index * token_count)
            turn = request | {"prompt": prompt, "max_tokens": token_count}
            if not (version := await self._run_request(turn, body["session_id"])):
                break
        async with self._session.delete(f"{self._url}/sessions/{body['session_id']}"):
            return version

    async def _run_request(self, request: dict, session_id: str = "") -> int:
        """Repeat it while it is refused. Return its version, or 0 after an abort."""
        request = request | {
            "stream": next(self._request_numbers) % self._scenario.stream_stride == 0
        }
        while "error" in (body := await self._stream_events(request, session_id)):
            await self._record_error(code := body["error"]["code"])
            if code not in REFUSAL_CODES:
                return 0
        self.records.append({"request": request, "response": body})
        return body["weight_version"]

    async def _stream_events(self, request: dict, session_id: str) -> dict:
        headers = {"X-Weightcast-Session": session_id} if session_id else {}
        events, times, version = [], [time.monotonic()], 0
        is_measured = self.is_measuring
        try:
            url = f"{self._url}/completions"
            async with self._session.post(url, json=request, headers=headers) as response:
                if response.status != 200 or not request["stream"]:
                    return await response.json()
                async for line in response.content:
                    if line.startswith(b"data: {"):
                        events.append(msgspec.json.decode(line.removeprefix(b"data: ")))
                        if not (is_measured or self.is_measuring):
                            times.clear()
                        times.append(time.monotonic())
                        if not version and (version := events[0].get("weight_version", 0)):
                            self.request_counts[version] += self._scenario.stream_stride
                            if not session_id and is_measured:
                                self._record_start(version, times[0])
        except asyncio.CancelledError:
            if request["stream"]:
                times.append(time.monotonic())  # It may be in its longest stall.
            raise
        finally:
            self.request_counts[version] -= bool(version) * self._scenario.stream_stride
            self.stall_seconds.append(float(np.diff(times).max(initial=0.0)))
        return assemble_stream(events)

    def _record_start(self, version: int, start_seconds: float) -> None:
        self.last_start_times[version] = max(self.last_start_times.get(version, 0), start_seconds)

    async def _record_error(self, code: str) -> int:
        self.error_counts[code] += self.is_measuring
        self.refused_count += 1
        await asyncio.sleep(RETRY_DELAY_SECONDS)
        self.refused_count -= 1
        return 0


def start_cluster(cluster: LocalCluster, scenario: Scenario) -> None:
    for index, worker in enumerate(cluster.workers):
        if load_index := index % max(len(scenario.load_seconds), 1):
            worker.terminate()
            worker.command.append(f"--load-seconds={scenario.load_seconds[load_index]}")
            worker.start()
    cluster.wait_until_serving()


async def sample_fleet(
    origins: OriginConnections, clients: Clients, capacity: int, samples: list[dict]
) -> None:
    """A request that is neither running nor refused waits in the gateway or in a worker's queue."""
    while True:
        await asyncio.sleep(FLEET_SAMPLE_SECONDS)
        try:
            status = await read_fleet_status(origins)
        except ConnectionFailedError:  # This process has paused for longer than a call's timeout.
            continue
        workers = [worker for host in status.hosts for worker in host.workers]
        head_version = status.head_version
        old_counts = [n for version, n in clients.request_counts.items() if version < head_version]
        samples.append(
            {
                "seconds": time.monotonic(),
                "running": sum(min(w["active_count"], capacity) for w in workers),
                "refused": clients.refused_count,
                "loading_workers": status.totals.loading_worker_count,
                "late_workers": sum(
                    w["serving_version"] < head_version or bool(w["kept_version"]) for w in workers
                ),
                "needed_late_workers": sum(math.ceil(count / capacity) for count in old_counts),
                "handoffs": status.totals.handoff_count,
            }
        )


def describe_second(start_seconds: float, samples: list[dict], clients: Clients) -> dict:
    """Return the fleet's state in that second, and the longest pause of this process near it."""
    sample = min(samples, key=lambda sample: abs(sample["seconds"] - start_seconds - 1))
    pauses = (n for start, n in clients.pauses if start - 1 < start_seconds < start + n + 1)
    return sample | {"driver_pause": round(max(pauses, default=0.0), 2)}


async def kill_busiest_host(cluster: LocalCluster, counters: FleetCounters) -> None:
    await counters.collect(list(counters.histories))

    def count_requests(agent) -> int:
        workers = cluster.get_agent_workers(agent)
        return sum(counters.histories[worker.address].latest.active_count for worker in workers)

    agent = max(cluster.agents, key=count_requests)
    for process in (*cluster.get_agent_workers(agent), agent):
        process.kill()


async def measure_scenario(
    scenario: Scenario, seed: int, cluster: LocalCluster, learner: ChildProcess, barrier: Barrier
) -> dict:
    await prepare_update(learner, MODEL_MIB, UpdateKind.DENSE)
    await publish_update(learner)
    await asyncio.to_thread(start_cluster, cluster, scenario)
    workers = [worker.address for worker in cluster.workers]
    publish_times, late_counts, samples = {}, [], []
    async with (
        create_session(cluster.config, REQUEST_TIMEOUT_SECONDS) as session,
        OriginConnections(cluster.config, Role.FLEET) as origins,
        asyncio.TaskGroup() as group,
    ):
        counters = FleetCounters(cluster.config, session, workers)
        await counters.collect(workers)
        clients = Clients(cluster, session, scenario)
        count, long_count = len(workers) * scenario.requests_per_worker, scenario.long_client_count
        shares = [None] * count + [index / long_count for index in range(long_count)]
        tasks = [group.create_task(clients.run_client(i, seed, s)) for i, s in enumerate(shares)]
        await asyncio.sleep(scenario.warmup_seconds)
        tasks.append(group.create_task(clients.measure_pauses()))
        tasks.append(group.create_task(sample_fleet(origins, clients, scenario.capacity, samples)))
        clients.is_measuring, start_seconds = True, time.monotonic()
        end_seconds = baseline_end_seconds = start_seconds + BASELINE_SECONDS
        if scenario.is_control:
            end_seconds += scenario.version_count * scenario.interval_seconds
        for number in () if scenario.is_control else range(1, scenario.version_count + 1):
            is_dense = scenario.dense_period and not number % scenario.dense_period
            kind = UpdateKind.DENSE if is_dense else UpdateKind.SPARSE
            await prepare_update(learner, MODEL_MIB, kind)
            await asyncio.sleep(end_seconds - time.monotonic())
            timing = await publish_update(learner)
            clients.head_version = timing.version
            publish_times[timing.version] = timing.start_seconds
            end_seconds = timing.start_seconds + scenario.interval_seconds
            if number == scenario.kill_after_version_count:
                await asyncio.sleep(10)
                await kill_busiest_host(cluster, counters)
            if samples and scenario.interval_seconds > DEADLINE_SECONDS:
                await asyncio.sleep(timing.start_seconds + DEADLINE_SECONDS - time.monotonic())
                late_counts.append(
                    (samples[-1]["late_workers"], samples[-1]["needed_late_workers"])
                )
            await counters.collect(workers)
        await asyncio.sleep(end_seconds - time.monotonic())
        await counters.collect(workers)
        for task in tasks:
            task.cancel()
    with suppress(BrokenBarrierError):  # An audit takes every core from the other scenarios.
        await asyncio.to_thread(barrier.wait)
    baseline = counters.compute_rates(workers, start_seconds, baseline_end_seconds).mean()
    shares = counters.compute_rates(workers, baseline_end_seconds, end_seconds) / baseline
    parts = np.array_split(shares, min(scenario.version_count, MAX_PART_COUNT))
    for sample in samples:
        sample["seconds"] -= baseline_end_seconds
    clients.pauses = [(start - baseline_end_seconds, n) for start, n in clients.pauses]
    worst_start_seconds = compute_window_means(shares).argmin() * SAMPLE_INTERVAL_SECONDS
    errors = +clients.error_counts
    old_start_seconds = [
        seconds - publish_times[version + 1]
        for version, seconds in clients.last_start_times.items()
        if version + 1 in publish_times
    ]
    return {
        "worst_second": round(find_worst_window(shares), 3),
        "worst_seconds": [round(find_worst_window(part), 3) for part in parts],
        "worst_second_state": describe_second(worst_start_seconds, samples, clients),
        "mean": round(shares.mean(), 3),
        "baseline_steps_per_second": round(baseline),
        "aborts": {code: count for code, count in errors.items() if code not in REFUSAL_CODES},
        "refusals": sum(count for code, count in errors.items() if code in REFUSAL_CODES),
        "max_stall": round(max(clients.stall_seconds), 1),
        "p99_stall": round(np.quantile(clients.stall_seconds, 0.99), 1),
        "last_old_start": round(max(old_start_seconds, default=0.0), 1),
        "max_driver_pause": round(max(seconds for _, seconds in clients.pauses), 2),
        "late_and_needed": late_counts,
        "handoffs": sum(history.latest.handoff_count for history in counters.histories.values()),
        "longest_spans": sum(span >= scenario.max_interval_count for span in clients.version_spans),
        "audited": await asyncio.to_thread(audit_outputs, cluster, [clients]),
        "series": {"shares": shares.round(4).tolist(), "fleet": samples, "pauses": clients.pauses},
    }


def run_scenario(
    scenario: Scenario, seed: int, log_directory: Path | None, barrier: Barrier
) -> dict:
    gc.disable()  # A collection visits every output that is kept for the audit, for up to 7 s.
    arguments = [
        f"--step-interval-seconds={STEP_SECONDS}",
        f"--prefill-seconds-per-token={PREFILL_SHARE_OF_STEP * STEP_SECONDS}",
        f"--max-concurrent-requests={scenario.capacity}",
        "--step-read-bytes=1024",
    ]
    if scenario.load_seconds:
        arguments += ["--max-loaded-versions=1", f"--load-seconds={scenario.load_seconds[0]}"]
    spec = ClusterSpec(
        agent_count=scenario.host_count,
        workers_per_agent=scenario.workers_per_host,
        worker_arguments=arguments,
        gateway_arguments=[f"--process-count={scenario.gateway_process_count}"],
        log_directory=log_directory,
    )
    with LocalCluster(spec) as cluster:
        host, process_group = cluster.network.add_host(), cluster.reaper.process_group
        learner = ChildProcess(
            "weightcast.devtools.bench.learner", host, cluster.environment, process_group
        )
        try:
            return uvloop.run(measure_scenario(scenario, seed, cluster, learner, barrier))
        except Exception:
            barrier.abort()  # The other scenarios would wait for this one.
            raise
        finally:
            learner.close()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, nargs="+", default=[0], help="of the requests")
    parser.add_argument("--version-count", type=int, help="instead of each scenario's own")
    parser.add_argument("--output-directory", type=Path, help="for each scenario's series and logs")
    options = parser.parse_args()
    directory = options.output_directory
    fields = {"version_count": options.version_count} if options.version_count else {}
    runs = {
        f"{name}-seed-{seed}": (name, seed) for name in options.scenarios for seed in options.seed
    }
    with multiprocessing.Manager() as manager, ProcessPoolExecutor(len(runs)) as pool:
        barrier = manager.Barrier(len(runs), timeout=BARRIER_TIMEOUT_SECONDS)
        futures = {
            name: pool.submit(
                run_scenario,
                replace(SCENARIOS[scenario_name], **fields),
                seed,
                directory and directory / name,
                barrier,
            )
            for name, (scenario_name, seed) in runs.items()
        }
        for name, future in futures.items():
            result = future.result()
            if directory:
                (directory / f"{name}.json").write_text(json.dumps(result))
            del result["series"]
            print(name, json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

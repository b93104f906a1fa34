"""Drives real origins and gateways with light hosts and sessions, and reports what that costs.

    python -m benchmarks.control_plane_scale --host-count 10000

Sessions are divided evenly among the followers, of which a few are real gateway processes. The full
size needs about 32 cores. Counts that are not given are in proportion to `--host-count`.

Each phase prints one line. After the start, sessions run throughout, and each phase publishes a
version at its beginning: just after its fault, if it has one.
"""

import argparse
import asyncio
import contextlib
import json
import math
import os
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import uvloop

import weightcast
from benchmarks.control_plane import driver
from weightcast.devtools.bench.child_process import ChildProcess
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.fleet.view import FleetView
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

FULL_HOST_COUNT = 10_000
HOSTS_PER_DRIVER = 400
LIGHT_GATEWAYS_PER_DRIVER = 24
START_TIMEOUT_SECONDS = 120.0
WARM_UP_SECONDS = 5.0
SAMPLE_SECONDS = 0.05
PHASES = ("publish", "kill-planner", "kill-origin", "start-origin", "kill-hosts")
_COUNT_NAMES = (
    "lease_lapse_count",
    "parent_change_count",
    "plan_change_count",
    "worker_load_count",
)


def read_cpu_seconds(stat_path: str) -> float:
    with contextlib.suppress(OSError):
        fields = Path(stat_path).read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return 0.0


def list_child_ids(process_id: int) -> list[int]:
    path = Path(f"/proc/{process_id}/task/{process_id}/children")
    return list(map(int, path.read_text().split())) if path.exists() else []


def summarize_stalls(sorted_seconds: list[float]) -> list[float]:
    """Return the median, the 99th percentile and the maximum."""
    shares = (0.5, 0.99, 1) if sorted_seconds else ()
    return [round(sorted_seconds[int(share * (len(sorted_seconds) - 1))], 2) for share in shares]


class Benchmark:
    def __init__(self, cluster: LocalCluster, options: argparse.Namespace) -> None:
        self._cluster = cluster
        self._options = options
        self._view = FleetView(OriginConnections(cluster.config, Role.FLEET))
        self._view.add_host_callback(self._count_departure)
        self._departure_count = 0
        self._max_view_age_seconds = 0.0
        self._drivers: list[ChildProcess] = []

    async def run(self) -> None:
        tasks = [asyncio.create_task(self._view.run()), asyncio.create_task(self._sample_view())]
        config = self._cluster.config
        try:
            with weightcast.Publisher(
                config.origins, fleet_token=config.fleet_token, publish_token=config.publish_token
            ) as self._publisher:
                await self._publish()
                await self._start_fleet()
                for phase in self._options.phases:
                    await self._run_phase(phase)
        finally:
            for task in tasks:
                task.cancel()
            for child in self._drivers:
                child.close()

    async def _start_fleet(self) -> None:
        options, gateways = self._options, [gateway.address for gateway in self._cluster.gateways]
        async with self._measure("start"):
            await self._start_drivers(options.host_count, HOSTS_PER_DRIVER, driver.StartHosts)
            async with asyncio.timeout(START_TIMEOUT_SECONDS):
                while sum(r.state.is_admitting for r in self._view.hosts.values()) < (
                    options.host_count
                ):
                    await asyncio.sleep(0.25)
        await asyncio.sleep(WARM_UP_SECONDS)
        rate = options.sessions_per_minute / 60 / options.follower_count
        await self._start_drivers(
            options.follower_count - len(gateways),
            LIGHT_GATEWAYS_PER_DRIVER,
            lambda _, count: driver.StartLightGateways(count, rate),
        )
        message = driver.StartSessions(gateways, rate * len(gateways))
        await self._start_drivers(1, 1, lambda *_: message)
        await asyncio.sleep(WARM_UP_SECONDS)

    async def _run_phase(self, phase: str) -> None:
        origin = self._cluster.origins[0]  # The planner, whenever it is complete.
        async with self._measure(phase) as figures:
            start_seconds = time.monotonic()
            if phase == "kill-planner":
                os.kill(next(iter(list_child_ids(origin.pid)), origin.pid), signal.SIGKILL)
            elif phase == "kill-origin":
                origin.send_signal(signal.SIGKILL)
            elif phase == "start-origin":
                origin.start()
            elif phase == "kill-hosts":
                await asyncio.to_thread(self._drivers.pop(0).close)
            try:
                await self._publish()
            except weightcast.WeightcastError as error:
                figures["publish_error"] = type(error).__name__
            figures["publish_seconds"] = time.monotonic() - start_seconds
            await asyncio.sleep(start_seconds + self._options.phase_seconds - time.monotonic())
            notice_seconds = max(r.hosts.notice_seconds for r in await self._read_reports())
            figures["last_notice_seconds"] = notice_seconds - start_seconds

    async def _start_drivers(
        self, total_count: int, max_count: int, create_message: Callable[[int, int], Any]
    ) -> None:
        cluster = self._cluster
        calls: list[Awaitable[driver.DriverReport]] = []
        for first_index in range(0, total_count, max_count):
            child = ChildProcess(
                driver.__name__,
                cluster.network.local_host,
                cluster.environment,
                cluster.reaper.process_group,
            )
            self._drivers.append(child)
            message = create_message(first_index, min(max_count, total_count - first_index))
            calls.append(child.call(message, driver.DriverReport, START_TIMEOUT_SECONDS))
        await asyncio.gather(*calls)

    async def _publish(self) -> None:
        weights = {"weight": weightcast.RawTensor("U8", (65536,), os.urandom(65536))}
        await asyncio.to_thread(self._publisher.publish, weights, timeout_seconds=30)

    async def _sample_view(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_SECONDS)
            self._max_view_age_seconds = max(self._max_view_age_seconds, self._view.age_seconds)

    def _count_departure(self, _address: str, report: object) -> None:
        self._departure_count += report is None

    async def _read_reports(self, takes_outcomes: bool = False) -> list[driver.DriverReport]:
        message = driver.ReadReport(takes_outcomes)
        calls = (child.call(message, driver.DriverReport, 60.0) for child in self._drivers)
        return await asyncio.gather(*calls)

    def _read_cpu_seconds(self) -> dict[str, dict[int, float]]:
        """By group and process ID. The log's loop is an origin's main thread."""
        origin_ids = [origin.pid for origin in self._cluster.origins if origin.is_running]
        gateway_ids = [gateway.pid for gateway in self._cluster.gateways]
        groups = {
            "log_loop": origin_ids,
            "planner": [child for pid in origin_ids for child in list_child_ids(pid)],
            "gateway": gateway_ids,
        }
        return {
            name: {pid: read_cpu_seconds(f"/proc/{pid}/task/{pid}/stat") for pid in process_ids}
            for name, process_ids in groups.items()
        }

    @contextlib.asynccontextmanager
    async def _measure(self, phase: str) -> AsyncIterator[dict[str, Any]]:
        previous_reports = dict(zip(self._drivers, await self._read_reports(True), strict=True))
        previous_cpu, start_seconds = self._read_cpu_seconds(), time.monotonic()
        start_idle_seconds = float(Path("/proc/uptime").read_text().split()[1])
        self._departure_count, self._max_view_age_seconds = 0, 0.0
        figures: dict[str, Any] = {"phase": phase}
        yield figures
        figures["seconds"] = seconds = time.monotonic() - start_seconds
        idle_seconds = float(Path("/proc/uptime").read_text().split()[1]) - start_idle_seconds
        figures["idle_cores"] = idle_seconds / seconds
        for name, cpu in self._read_cpu_seconds().items():
            cores = [(cpu[pid] - previous_cpu[name].get(pid, 0.0)) / seconds for pid in cpu]
            cores = [sum(cores)] if name == "gateway" else cores
            figures[f"{name}_cores"] = [round(item, 2) for item in cores]
        reports = dict(zip(self._drivers, await self._read_reports(True), strict=True))
        for name in _COUNT_NAMES:
            figures[name] = sum(
                getattr(report.hosts, name)
                - (getattr(previous_reports[child].hosts, name) if previous_reports else 0)
                for child, report in reports.items()
            )
        stalls = [sorted(report.sessions.stall_seconds) for report in reports.values()]
        all_stalls = sorted(seconds for item in stalls for seconds in item)
        error_counts = (Counter(report.sessions.error_counts) for report in reports.values())
        figures |= {
            "link_count": sum(report.hosts.link_count for report in reports.values()),
            "departure_count": self._departure_count,
            "max_view_age_seconds": self._max_view_age_seconds,
            "sessions_per_minute": round(60 * len(all_stalls) / seconds),
            "stall_seconds": summarize_stalls(all_stalls),
            "http_stall_seconds": summarize_stalls(stalls[-1]),  # Of the real gateways.
            "session_errors": sum(error_counts, Counter()),
        }
        rounded = {k: round(v, 2) if isinstance(v, float) else v for k, v in figures.items()}
        print(json.dumps(rounded), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--host-count", type=int, default=FULL_HOST_COUNT)
    parser.add_argument("--follower-count", type=int, help="With the gateways.")
    parser.add_argument("--gateway-count", type=int)
    parser.add_argument("--sessions-per-minute", type=int)
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    parser.add_argument("--phase-seconds", type=float, default=30.0)
    parser.add_argument("--log-directory", type=Path)
    options = parser.parse_args()
    full_counts = {"follower_count": 128, "gateway_count": 8, "sessions_per_minute": 400_000}
    for name, count in full_counts.items():
        if getattr(options, name) is None:
            setattr(options, name, math.ceil(count * options.host_count / FULL_HOST_COUNT))
    spec = ClusterSpec(
        agent_count=0,
        gateway_count=options.gateway_count,
        gateway_arguments=["--process-count", "1"],
        log_directory=options.log_directory,
    )

    async def run_benchmark(cluster: LocalCluster) -> None:
        # In a deployment the origins have their own machines, so nothing else may delay them.
        for gateway in cluster.gateways:
            os.setpriority(os.PRIO_PROCESS, gateway.pid, driver.NICENESS)
        await Benchmark(cluster, options).run()

    with LocalCluster(spec) as cluster:
        uvloop.run(run_benchmark(cluster))


if __name__ == "__main__":
    main()

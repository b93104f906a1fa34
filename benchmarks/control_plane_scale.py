"""Drives three real origins with thousands of lightweight agents, and reports the origins' cost.

    python -m benchmarks.control_plane_scale --host-count 10000

A lightweight agent runs the real connections, log follower (leases, commit notices), upload
notices, heartbeats and retention controller. It has no weights: a download is a delay of up to a
second, and its pins are numbers. The phases are a simultaneous start, idling, publishing, a restart
of the origin that plans, and the loss of one driver's share of the hosts.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import statistics
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import msgspec
import uvloop

import weightcast
from tests.support.fleet import SimulatedHost
from weightcast.agent.fleet_reporter import FleetReporter
from weightcast.agent.log_follower import LogFollower
from weightcast.agent.retention import RetentionController
from weightcast.agent.staging import StagedUploads
from weightcast.config import load_config
from weightcast.devtools.bench.child_process import ChildProcess, serve_calls
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.fleet.messages import ReadRosterSummary, RosterSummary
from weightcast.fleet.status import summarize_versions
from weightcast.fleet.view import FleetView
from weightcast.log.entry import LogEntry
from weightcast.system.runtime import get_boot_seconds
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

HOSTS_PER_DRIVER = 400  # With 8 s leases, 1,250 agents saturate one core and their leases lapse.
PINS_PER_HOST = 20
PIN_SURVIVAL_SHARE = 0.4  # Of a version's requests, from one activation to the next.
MAX_PIN_SPAN = 8
PHASE_TIMEOUT_SECONDS = 180.0


class StartAgents(msgspec.Struct, tag=True):
    first_index: int
    count: int


class ReadAgents(msgspec.Struct, tag=True):
    pass


class DriverReport(msgspec.Struct):
    notice_seconds: float = 0.0  # When an agent last learned of a commit.
    lease_lapse_count: int = 0
    reload_count: int = 0
    sources_change_count: int = 0
    plan_change_count: int = 0


class LightweightAgent:
    def __init__(self, index: int, report: DriverReport) -> None:
        # Only a name in the roster: nothing connects to it.
        self._host = SimulatedHost(f"127.200.{index // 250}.{index % 250 + 1}:7000")
        self._host.admission_deadline = 0.0
        self._report = report
        self._head_changed = asyncio.Event()
        origins = OriginConnections(load_config(), Role.FLEET)
        StagedUploads(origins, lambda: None)
        self._follower = LogFollower(origins, self._record_head, self._record_admission)
        self._retention = RetentionController(self._host, self._reload_version)
        self._reporter = FleetReporter(
            origins, self._host.address, "", self._host, self._record_sources, self._record_plan
        )

    async def run(self) -> None:
        await asyncio.gather(
            self._follower.run(),
            self._reporter.run(),
            self._retention.run(),
            self._follow_head(),
            self._count_steps(),
        )

    async def _follow_head(self) -> None:
        host = self._host
        while await self._head_changed.wait():
            self._head_changed.clear()
            version = self._follower.head.version
            await self._retention.free_slot()
            await asyncio.sleep(random.random())
            await self._retention.free_slot()
            for old_version, pin_count in list(host.pin_counts.items()):
                survives = [random.random() < PIN_SURVIVAL_SHARE for _ in range(pin_count)]
                host.set_pin_count(
                    old_version, sum(survives) * (version - old_version < MAX_PIN_SPAN)
                )
            host.add_version(version, PINS_PER_HOST)
            self._follower.set_serving_version(version)

    async def _count_steps(self) -> None:
        """Makes every heartbeat differ from the last, as it does under load."""
        while True:
            await asyncio.sleep(2 * random.random())
            self._host.step_count += 1

    async def _reload_version(self, version: int) -> None:
        self._report.reload_count += 1
        await self._host.reload_version(version)

    def _record_head(self, _entry: LogEntry) -> None:
        self._report.notice_seconds = time.monotonic()
        self._head_changed.set()

    def _record_admission(self, deadline_boot_seconds: float, _refusal_code: str) -> None:
        self._report.lease_lapse_count += 0 < self._host.admission_deadline < get_boot_seconds()
        self._host.admission_deadline = deadline_boot_seconds

    def _record_sources(self, _sources: tuple[str, ...]) -> None:
        self._report.sources_change_count += 1

    def _record_plan(self, plan: Any) -> None:
        self._report.plan_change_count += 1
        self._retention.set_plan(plan)


def run_driver() -> None:
    report, tasks = DriverReport(), []

    async def handle_message(message: StartAgents | ReadAgents) -> DriverReport:
        if isinstance(message, StartAgents):
            for index in range(message.first_index, message.first_index + message.count):
                tasks.append(asyncio.create_task(LightweightAgent(index, report).run()))
        for task in tasks:
            if task.done():
                task.result()
        return report

    serve_calls(StartAgents | ReadAgents, handle_message)


def read_process_usage(pid: int) -> tuple[float, int]:
    """Return CPU seconds and resident bytes."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu_seconds, int(fields[21]) * os.sysconf("SC_PAGE_SIZE")


async def wait_until(predicate: Callable[[], Any]) -> None:
    async with asyncio.timeout(PHASE_TIMEOUT_SECONDS):
        while not predicate():
            await asyncio.sleep(0.1)


class Benchmark:
    def __init__(self, cluster: LocalCluster, options: argparse.Namespace) -> None:
        self._cluster = cluster
        self._options = options
        self._origins = OriginConnections(cluster.config, Role.FLEET)
        self._view = FleetView(self._origins)  # As a gateway follows the fleet.
        self._view.add_host_callback(self._count_departure)
        self._departure_count = 0
        self._drivers: list[ChildProcess] = []

    async def run(self) -> None:
        view_task = asyncio.create_task(self._view.run())
        config = self._cluster.config
        try:
            with weightcast.Publisher(
                config.origins, fleet_token=config.fleet_token, publish_token=config.publish_token
            ) as self._publisher:
                await self._publish()
                await self._run_phases()
        finally:
            view_task.cancel()
            for driver in self._drivers:
                driver.close()

    async def _run_phases(self) -> None:
        options = self._options
        async with self._measure("start"):
            await self._start_drivers()
            await wait_until(lambda: self._count_serving_hosts(1) == options.host_count)
        await asyncio.sleep(options.idle_seconds / 2)
        async with self._measure("idle"):
            await asyncio.sleep(options.idle_seconds)
        async with self._measure("publish") as figures:
            figures |= await self._publish_versions()
        async with self._measure("origin restart") as figures:
            start_seconds = time.monotonic()
            self._cluster.origins[0].restart()
            await self._wait_for_roster(options.host_count)
            figures["roster_complete_seconds"] = time.monotonic() - start_seconds
            await asyncio.sleep(options.idle_seconds)
        if len(self._drivers) > 1:
            async with self._measure("host loss") as figures:
                start_seconds = time.monotonic()
                await asyncio.to_thread(self._drivers.pop(0).close)
                remaining_count = options.host_count - HOSTS_PER_DRIVER
                await wait_until(lambda: len(self._view.hosts) == remaining_count)
                figures["view_updated_seconds"] = time.monotonic() - start_seconds
                await asyncio.sleep(options.idle_seconds / 2)

    async def _start_drivers(self) -> None:
        cluster, host_count, calls = self._cluster, self._options.host_count, []
        for first_index in range(0, host_count, HOSTS_PER_DRIVER):
            driver = ChildProcess(
                "benchmarks.control_plane_scale",
                cluster.network.local_host,
                cluster.environment | {"WEIGHTCAST_BENCHMARK_DRIVER": "1"},
                cluster.reaper.process_group,
            )
            self._drivers.append(driver)
            message = StartAgents(first_index, min(HOSTS_PER_DRIVER, host_count - first_index))
            calls.append(driver.call(message, DriverReport, PHASE_TIMEOUT_SECONDS))
        await asyncio.gather(*calls)

    async def _publish(self) -> int:
        weights = {"weight": weightcast.RawTensor("U8", (65536,), os.urandom(65536))}
        return (await asyncio.to_thread(self._publisher.publish, weights)).version

    async def _publish_versions(self) -> dict[str, Any]:
        publish_seconds, notice_seconds = [], []
        for _ in range(self._options.version_count):
            start_seconds = time.monotonic()
            version = await self._publish()
            publish_seconds.append(time.monotonic() - start_seconds)
            await asyncio.sleep(start_seconds + self._options.interval_seconds - time.monotonic())
            await wait_until(
                lambda v=version: self._count_serving_hosts(v) == self._options.host_count
            )
            last_seconds = max(r.notice_seconds for r in await self._read_drivers())
            notice_seconds.append(last_seconds - start_seconds)
        versions = summarize_versions(list(self._view.hosts.values()), {})
        return {
            "publish_median_seconds": statistics.median(publish_seconds),
            "publish_max_seconds": max(publish_seconds),
            "last_notice_median_seconds": statistics.median(notice_seconds),
            "last_notice_max_seconds": max(notice_seconds),
            "retainer_counts": {row.version: row.retaining_host_count for row in versions},
        }

    async def _wait_for_roster(self, host_count: int) -> None:
        async with asyncio.timeout(PHASE_TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(weightcast.WeightcastError):
                    summary = await self._origins[0].call(
                        ReadRosterSummary(), RosterSummary, timeout_seconds=10
                    )
                    if summary.host_count == host_count:
                        return
                await asyncio.sleep(0.1)

    def _count_serving_hosts(self, version: int) -> int:
        states = (report.state for report in self._view.hosts.values())
        return sum(state.is_admitting and state.current_version == version for state in states)

    def _count_departure(self, _address: str, report: object) -> None:
        self._departure_count += report is None

    async def _read_drivers(self) -> list[DriverReport]:
        return [await d.call(ReadAgents(), DriverReport, 60.0) for d in self._drivers]

    @contextlib.asynccontextmanager
    async def _measure(self, phase: str) -> AsyncIterator[dict[str, Any]]:
        origins = self._cluster.origins
        reports_before = dict(zip(self._drivers, await self._read_drivers(), strict=True))
        cpu_before = {origin.pid: read_process_usage(origin.pid)[0] for origin in origins}
        start_seconds, self._departure_count = time.monotonic(), 0
        figures: dict[str, Any] = {}
        yield figures
        seconds = time.monotonic() - start_seconds
        usages = {origin.pid: read_process_usage(origin.pid) for origin in origins}
        reports = dict(zip(self._drivers, await self._read_drivers(), strict=True))
        result = {
            "host_count": self._options.host_count,
            "phase": phase,
            "seconds": seconds,
            "origin_cores": [
                round((cpu - cpu_before.get(pid, 0)) / seconds, 2)
                for pid, (cpu, _) in usages.items()
            ],
            "origin_resident_mib": max(size for _, size in usages.values()) >> 20,
            "departure_count": self._departure_count,
        }
        for name in DriverReport.__struct_fields__[1:]:
            result[name] = sum(
                getattr(report, name) - getattr(reports_before.get(driver), name, 0)
                for driver, report in reports.items()
            )
        result |= figures
        rounded = {k: round(v, 3) if isinstance(v, float) else v for k, v in result.items()}
        print(json.dumps(rounded), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--host-count", type=int, default=10_000)
    parser.add_argument("--version-count", type=int, default=6)
    parser.add_argument("--interval-seconds", type=float, default=15.0)
    parser.add_argument("--idle-seconds", type=float, default=15.0)
    parser.add_argument("--log-directory", type=Path)
    options = parser.parse_args()
    spec = ClusterSpec(agent_count=0, gateway_count=0, log_directory=options.log_directory)

    async def run_benchmark(cluster: LocalCluster) -> None:
        await Benchmark(cluster, options).run()

    with LocalCluster(spec) as cluster:
        uvloop.run(run_benchmark(cluster))


if __name__ == "__main__":
    run_driver() if os.environ.get("WEIGHTCAST_BENCHMARK_DRIVER") else main()

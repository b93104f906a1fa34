"""The demo: a short benchmark on a local cluster that fits this machine, with a live display."""

import asyncio
import dataclasses
import time
from collections import deque

import aiohttp
from rich.console import Console, Group
from rich.live import Live
from rich.spinner import Spinner
from rich.table import Table
from rich.text import Text

from weightcast.config import MIB
from weightcast.devtools.bench.driver import HTTP_TIMEOUT_SECONDS, BenchDriver, Progress
from weightcast.devtools.bench.faults import FAULT_LEASE_SECONDS, RelayFaults
from weightcast.devtools.bench.http_client import create_session
from weightcast.devtools.bench.report import describe_version
from weightcast.devtools.bench.results import BenchResult
from weightcast.devtools.bench.target import describe_local_cluster
from weightcast.devtools.bench.throughput import FleetCounters
from weightcast.devtools.bench.workload import (
    LoadSpec,
    ModelSpec,
    PlannedUpdate,
    UpdateKind,
    Workload,
)
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.resources import find_resource_shortage
from weightcast.errors import InsufficientSpaceError
from weightcast.system.tasks import create_logged_task

UPDATES = (
    PlannedUpdate(UpdateKind.DENSE),
    PlannedUpdate(UpdateKind.DENSE, has_fault=True),
    PlannedUpdate(UpdateKind.DENSE),
    *[PlannedUpdate(UpdateKind.SPARSE)] * 4,
)
ARCHIVED_COPY_COUNT = 6
SLOT_COUNT = 3
MIN_AGENT_COUNT = 2
MIN_MODEL_BYTES = MIB
REQUESTS_PER_WORKER = 8
REFRESH_INTERVAL_SECONDS = 0.25
SPARKLINE_CHARACTERS = " ▁▂▃▄▅▆▇█"


def fit_to_machine(agent_count: int, model_bytes: int, console: Console) -> tuple[ClusterSpec, int]:
    """Halve the model, and then the hosts, until they fit. Return the spec and the model size."""
    spec = ClusterSpec(
        agent_count=agent_count,
        init_arguments=("--lease-seconds", str(FAULT_LEASE_SECONDS)),
        worker_arguments=("--step-interval-seconds", "0.02"),
    )
    first_shortage = None
    while shortage := find_resource_shortage(spec, model_bytes, SLOT_COUNT, ARCHIVED_COPY_COUNT):
        first_shortage = first_shortage or shortage
        if model_bytes // 2 >= MIN_MODEL_BYTES:
            model_bytes //= 2
        elif spec.agent_count // 2 >= MIN_AGENT_COUNT:
            spec = dataclasses.replace(spec, agent_count=spec.agent_count // 2)
        else:
            raise InsufficientSpaceError(f"even the smallest demo does not fit: {shortage}")
    if first_shortage:
        console.print(f"Scaling down: {first_shortage}.", style="yellow")
    return spec, model_bytes


class DemoDisplay:
    """On a terminal, a live table of the hosts. Elsewhere, one line per phase."""

    def __init__(self, console: Console, cluster: LocalCluster) -> None:
        self._console = console
        self._cluster = cluster
        self._spinner = Spinner("dots")
        self._rates: deque[float] = deque([0.0], maxlen=48)

    def report_progress(self, progress: Progress) -> None:
        if not isinstance(progress, str):
            self._console.print(describe_version(progress), soft_wrap=True)
        elif self._console.is_terminal:
            self._spinner.update(text=Text(progress))
        else:
            self._console.print(progress)

    async def run(self, session: aiohttp.ClientSession) -> None:
        if not self._console.is_terminal:
            return
        workers = [worker.address for worker in self._cluster.workers]
        counters = FleetCounters(self._cluster.config, session, workers)
        with Live(console=self._console, transient=True, auto_refresh=False) as live:
            while True:
                await counters.collect(workers)
                now = time.monotonic()
                self._rates.append(counters.compute_rates(workers, now - 0.6, now - 0.05).mean())
                live.update(self._render(counters), refresh=True)
                await asyncio.sleep(REFRESH_INTERVAL_SECONDS)

    def _render(self, counters: FleetCounters) -> Group:
        table = Table("Host", "Relay", "New requests get", "In flight", "Handed off", box=None)
        for agent, worker in zip(self._cluster.agents, self._cluster.workers, strict=True):
            relay = Text("running", "green") if agent.is_running else Text("killed", "bold red")
            state = counters.histories[worker.address].latest
            if state is None or not state.current_version:
                table.add_row(agent.name, relay, "-")
                continue
            version = state.current_version
            table.add_row(
                agent.name,
                relay,
                Text(f"version {version}", ("cyan", "magenta", "yellow")[version % 3]),
                str(state.active_count),
                str(state.handoff_count),
            )
        scale = (len(SPARKLINE_CHARACTERS) - 1) / max(1.0, *self._rates)
        sparkline = "".join(SPARKLINE_CHARACTERS[round(rate * scale)] for rate in self._rates)
        throughput = Text(f" {self._rates[-1]:7,.0f} steps/s {sparkline}")
        return Group(Text(), table, Text(), throughput, Text(), self._spinner)


async def drive_demo(cluster: LocalCluster, model_bytes: int, console: Console) -> BenchResult:
    workload = Workload(
        model=ModelSpec(size_bytes=model_bytes),
        load=LoadSpec(concurrency=REQUESTS_PER_WORKER * len(cluster.workers), max_tokens=600),
        updates=UPDATES,
        baseline_seconds=3.0,
    )
    display = DemoDisplay(console, cluster)
    faults = RelayFaults(cluster, share=0.5 / len(cluster.agents), seed=0)  # One relay.
    driver = BenchDriver(describe_local_cluster(cluster), workload, display.report_progress, faults)
    async with create_session(cluster.config, HTTP_TIMEOUT_SECONDS) as session:
        display_task = create_logged_task(display.run(session))
        try:
            return await driver.run()
        finally:
            display_task.cancel()
            await asyncio.wait([display_task])

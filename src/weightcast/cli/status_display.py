"""Displays the fleet's status in a bounded number of lines, whatever the size of the fleet."""

import asyncio
import contextlib
import json
import sys
import time
from collections import deque
from collections.abc import Iterable, Mapping

import msgspec
from rich.console import Console, Group, RenderableType
from rich.filesize import decimal
from rich.live import Live
from rich.table import Table
from rich.text import Text

from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.errors import WeightcastError
from weightcast.fleet.model_status import read_cluster_status
from weightcast.fleet.status import (
    FailureStatus,
    FleetStatus,
    HostStatus,
    ModelStatus,
    read_fleet_status,
)
from weightcast.system.diagnostics import escape_unprintable
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

WATCH_INTERVAL_SECONDS = 1.0
THROUGHPUT_SAMPLE_COUNT = 6
MAX_ROW_COUNT = 10  # Of each table.
MAX_LISTED_ADDRESS_COUNT = 3
MAX_FAILURE_ROW_COUNT = 3


async def show_status(
    config: ClusterConfig, *, json_output: bool, watch: bool, lists_models: bool = False
) -> None:
    """Print the status once, or until cancelled. Only a failure of the first read raises."""
    console = Console()
    is_live = watch and console.is_terminal and not json_output
    samples: deque[tuple[float, FleetStatus]] = deque(maxlen=THROUGHPUT_SAMPLE_COUNT)
    async with contextlib.AsyncExitStack() as stack:
        origins = await stack.enter_async_context(OriginConnections(config, Role.FLEET))
        live = stack.enter_context(Live(console=console, auto_refresh=False)) if is_live else None
        while True:
            try:
                status = await (read_cluster_status if lists_models else read_fleet_status)(origins)
            except WeightcastError as error:
                if not samples:
                    raise
                if live is not None:
                    live.update(Text(escape_unprintable(str(error)), style="red"), refresh=True)
                else:
                    print(escape_unprintable(str(error)), file=sys.stderr, flush=True)
            else:
                samples.append((time.monotonic(), status))
                if json_output:
                    print(json.dumps(msgspec.to_builtins(status)), flush=True)
                elif live is not None:
                    screen = render_screen(console, status, _compute_step_rate(samples))
                    live.update(screen, refresh=True)
                else:
                    console.print(render_status(status, _compute_step_rate(samples)))
            if not watch:
                return
            await asyncio.sleep(WATCH_INTERVAL_SECONDS)


def _compute_step_rate(samples: deque[tuple[float, FleetStatus]]) -> float | None:
    """Return None while workers join or leave, because their counters do so with them."""
    (start_seconds, first), (end_seconds, last) = samples[0], samples[-1]
    step_count = last.totals.step_count - first.totals.step_count
    if first is last or first.totals.worker_count != last.totals.worker_count or step_count < 0:
        return None
    return step_count / (end_seconds - start_seconds)


def render_screen(
    console: Console, status: FleetStatus, steps_per_second: float | None
) -> RenderableType:
    """Return the rendering with the most rows that fits the height of `console`."""
    for row_count in range(MAX_ROW_COUNT, 0, -1):
        screen = render_status(status, steps_per_second, row_count)
        if len(console.render_lines(screen)) <= console.height:
            break
    return screen


def render_status(
    status: FleetStatus, steps_per_second: float | None = None, row_count: int = MAX_ROW_COUNT
) -> RenderableType:
    parts: list[RenderableType] = [_render_summary(status, steps_per_second, row_count)]
    if status.models:
        parts += ["", _render_models(status.models, row_count)]
        return Group(*parts)
    if status.versions:
        parts += ["", _render_versions(status, row_count)]
    if status.hosts:
        parts += ["", _render_hosts(status, row_count)]
    return Group(*parts)


def _render_summary(status: FleetStatus, steps_per_second: float | None, row_count: int) -> Table:
    totals = status.totals
    grid = Table.grid(padding=(0, 2))
    grid.add_column(style="bold", no_wrap=True)
    grid.add_column(overflow="fold")

    def add_row(label: str, value: str, style: str = "") -> None:
        grid.add_row(label, Text(escape_unprintable(value), style=style))

    if status.model != DEFAULT_MODEL:
        add_row("Model", status.model)
    if status.models:
        add_row("Models", f"{len(status.models):,}; `weightcast status --model NAME` has details")
    elif not status.is_initialized:
        add_row("Head", "the cluster is not initialized: run `weightcast init`", "yellow")
    elif not status.head_version:
        add_row("Head", "no version is published")
    else:
        style = "red" if totals.max_lag > status.max_version_lag else ""
        add_row("Head", f"version {status.head_version}, maximum lag {totals.max_lag}", style)
    if lease_wait := next(
        (origin.lease_wait for origin in status.origins if origin.lease_wait), ""
    ):
        add_row("Publish", lease_wait, "yellow")
    failure_count = min(row_count, MAX_FAILURE_ROW_COUNT)
    failures = _list_model_failures(status.models) if status.models else status.failures
    for failure in failures[:failure_count]:
        other_count = len(failure.reporters) - 1
        reporters = failure.reporters[0] + f" and {other_count:,} more" * bool(other_count)
        add_row("Failing", f"{reporters}: {failure.error}", "red")
    if (hidden_count := len(failures) - failure_count) > 0:
        add_row("", f"{hidden_count:,} other errors are in --json", "red")
    unready_origins = [origin for origin in status.origins if origin.state != "ready"]
    ready_count = len(status.origins) - len(unready_origins)
    add_row("Origins", f"{ready_count} of {len(status.origins)} ready")
    for origin in unready_origins:
        description = f"{origin.address} {origin.state}" + f": {origin.error}" * bool(origin.error)
        add_row("", description, "yellow" if origin.state == "starting" else "red")
    if status.models:
        return grid
    add_row("Hosts", f"{totals.host_count:,}, {totals.admitting_host_count:,} admitting")
    if totals.refusing_host_counts:
        add_row("Refusing", _format_counts(totals.refusing_host_counts), "yellow")
    if status.replicas:
        admitting_count = sum(replica.is_admitting for replica in status.replicas)
        add_row("Replicas", f"{len(status.replicas):,}, {admitting_count:,} admitting")
    replica_errors = [f"{r.name}: {text}" for r in status.replicas if (text := r.describe_errors())]
    for replica_error in replica_errors[:failure_count]:
        add_row("", replica_error, "red")
    if (hidden_count := len(replica_errors) - failure_count) > 0:
        add_row("", f"{hidden_count:,} other replicas with errors are in --json", "red")
    if status.departed_hosts:
        latest = ", ".join(status.departed_hosts[-MAX_LISTED_ADDRESS_COUNT:])
        add_row("Departed", f"{len(status.departed_hosts):,}, latest {latest}", "yellow")
    add_row(
        "Workers",
        f"{totals.worker_count:,}, {totals.admitting_worker_count:,} admitting, "
        f"{totals.loading_worker_count:,} loading, {totals.draining_worker_count:,} draining"
        + f", {totals.keeping_worker_count:,} keeping old versions"
        * bool(totals.keeping_worker_count),
        "" if totals.admitting_worker_count or not totals.worker_count else "red",
    )
    if totals.own_engine_count:
        add_row("Own engines", f"{totals.own_engine_count:,}")
    add_row(
        "Requests",
        f"{totals.active_count:,} running of {totals.capacity:,}, "
        f"{totals.completed_count:,} completed, {totals.handoff_count:,} handed off",
    )
    if steps_per_second is not None:
        add_row("Throughput", f"{steps_per_second:,.0f} steps/s")
    add_row("Aborts", _format_counts(totals.abort_counts), "red" if totals.abort_counts else "")
    largest_size = max((host.resident_bytes for host in status.hosts), default=0)
    add_row("Memory", f"{decimal(totals.resident_bytes)}, up to {decimal(largest_size)} on a host")
    return grid


def _list_model_failures(models: list[ModelStatus]) -> list[FailureStatus]:
    return [FailureStatus(m.error, [f"model {m.name}"]) for m in models if m.error] + [
        FailureStatus(failure.error, [f"model {model.name}, {item}" for item in failure.reporters])
        for model in models
        for failure in model.failures
    ]


def _render_models(models: list[ModelStatus], row_count: int) -> Table:
    has_own_engines = any(model.totals and model.totals.own_engine_count for model in models)
    table = _create_table(
        ["Model", "Version", "Lag", "Hosts", "Workers", "Admitting"]
        + ["Engines"] * has_own_engines
        + ["Requests", "Memory", "Base"]
    )
    table.columns[0].justify = table.columns[-1].justify = "left"

    def has_problem(model: ModelStatus) -> bool:
        is_refusing = model.totals is not None and bool(model.totals.refusing_host_counts)
        return is_refusing or bool(model.error or model.failures)

    def rank_model(model: ModelStatus) -> tuple[bool, int]:
        return not has_problem(model), -model.totals.host_count if model.totals else 1

    for model in sorted(models, key=rank_model)[:row_count]:
        cells = ["-"] * (6 + has_own_engines)
        if (totals := model.totals) is not None:
            counts = (
                totals.max_lag,
                totals.host_count,
                totals.worker_count,
                totals.admitting_worker_count,
                *[totals.own_engine_count] * has_own_engines,
                totals.active_count,
            )
            cells = [*(f"{count:,}" for count in counts), decimal(totals.resident_bytes)]
        cells = [model.name, str(model.head_version or "-"), *cells, model.base_model]
        style = "yellow" if has_problem(model) else ""
        table.add_row(*(Text(escape_unprintable(cell)) for cell in cells), style=style)
    if (hidden_count := len(models) - row_count) > 0:
        table.caption = f"Failing and large fleets first; {hidden_count:,} more in --json"
    return table


def _render_versions(status: FleetStatus, row_count: int) -> Table:
    has_keepers = bool(status.totals.keeping_worker_count)
    has_own_engines = bool(status.totals.own_engine_count)
    table = _create_table(
        ["Version", "Lag", "Workers", "Hosts", "Retaining", "Evicting", "Pins", "Sessions"]
        + ["Keepers"] * has_keepers
        + ["Engines"] * has_own_engines
    )
    for row in reversed(status.versions[-row_count:]):
        counts = (
            status.head_version - row.version,
            row.serving_worker_count,
            row.resident_host_count,
            row.retaining_host_count,
            row.evicting_host_count,
            row.pin_count,
            row.session_count,
            *[row.keeping_worker_count] * has_keepers,
            *[row.own_engine_count] * has_own_engines,
        )
        table.add_row(str(row.version), *(f"{count:,}" for count in counts))
    if (hidden_count := len(status.versions) - row_count) > 0:
        table.caption = f"{hidden_count:,} older versions are in --json"
    return table


def _render_hosts(status: FleetStatus, row_count: int) -> Table:
    table = _create_table(["Host", "Version", "Lag", "Workers", "Version:pins", "State"])
    for column in (table.columns[0], *table.columns[-2:]):
        column.justify = "left"
    table.columns[0].no_wrap = table.columns[-1].no_wrap = True
    for host in sorted(status.hosts, key=_rank_by_severity)[:row_count]:
        cells = (
            host.address
            + f" ({host.zone})" * bool(host.zone)
            + f" {host.replica}:{host.partition}" * bool(host.replica),
            str(host.current_version or "-"),
            str(host.lag),
            str(len(host.workers)),
            " ".join(
                f"{resident['version']}:{resident['pin_count']}" for resident in host.versions
            ),
            "admitting" if host.is_admitting else host.refusal_code,
        )
        style = "" if host.is_admitting and not host.lag else "yellow"
        table.add_row(*(Text(escape_unprintable(cell)) for cell in cells), style=style)
    if (hidden_count := len(status.hosts) - row_count) > 0:
        table.caption = f"Refusing, lagging and busy hosts first; {hidden_count:,} more in --json"
    return table


def _rank_by_severity(host: HostStatus) -> tuple[bool, int, int]:
    return host.is_admitting, -host.lag, -host.pin_count


def _create_table(headers: Iterable[str]) -> Table:
    table = Table(box=None, pad_edge=False, caption_justify="left")
    for header in headers:
        table.add_column(header, justify="right", overflow="fold")
    return table


def _format_counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{count:,} {code}" for code, count in counts.items()) or "none"

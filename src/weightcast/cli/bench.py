"""`weightcast bench`. Results are compared across releases, so its workload options are stable."""

import os
import re
from pathlib import Path
from typing import Annotated, Any

import typer

from weightcast.cli.options import JsonOption, LogDirectoryOption, OriginsOption
from weightcast.config import MIB, load_config
from weightcast.devtools.bench.workload import (
    Layout,
    ModelSpec,
    UpdateKind,
    Workload,
    plan_load,
    plan_updates,
)
from weightcast.errors import ConfigurationError, InsufficientSpaceError

# The panels of the help text.
UPDATES, LOAD, LOCAL, RUNNING = "Updates", "Load", "A new local cluster", "A running cluster"


def create_option(panel: str, description: str, **settings: Any) -> Any:
    return typer.Option(help=description, rich_help_panel=panel, **settings)


def parse_list(option: str, text: str, *, may_be_empty: bool = False) -> list[str]:
    """Split `A,B,...`, or the content of the file that `@PATH` names. `#` starts a comment."""
    try:
        content = Path(text[1:]).read_text("utf-8-sig") if text.startswith("@") else text
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{option} {text} is not UTF-8 text: {error}") from error
    items = re.sub("#.*", "", content).replace(",", " ").split()
    if text and not (items or may_be_empty):
        raise ConfigurationError(f"{option} {text} is an empty list")
    return items


def parse_cores(text: str) -> list[int]:
    parts = parse_list("--host-cores", text)
    try:
        ranges = [[int(bound) for bound in part.split("-", 1)] for part in parts]
    except ValueError:
        raise ConfigurationError(f"--host-cores {text!r} is not a list such as 0-7,12") from None
    return [core for bounds in ranges for core in range(bounds[0], min(bounds[-1], 8192) + 1)]


def run_bench(
    model_mib: Annotated[int, create_option(UPDATES, "The model's size.", min=1)] = 256,
    layout: Annotated[
        Layout, create_option(UPDATES, "bf16 only, mixed precision, or mixture of experts.")
    ] = Layout.BF16,
    tensor_count: Annotated[
        int, create_option(UPDATES, "Of uneven sizes; moe adds 24 expert tensors to each.", min=1)
    ] = 200,
    update: Annotated[
        list[UpdateKind] | None, create_option(UPDATES, "Repeatable. Default: dense, then sparse.")
    ] = None,
    version_count: Annotated[int, create_option(UPDATES, "Of each kind.", min=1)] = 5,
    changed_fraction: Annotated[
        float, create_option(UPDATES, "Of the elements, in a sparse update.", min=0, max=1)
    ] = 0.01,
    publish_interval_seconds: Annotated[float, create_option(UPDATES, "A minimum.", min=0)] = 3.0,
    max_publishing_seconds: Annotated[
        float | None, create_option(UPDATES, "Start no update after this time.", min=1)
    ] = None,
    blocking_publish: Annotated[
        bool, create_option(UPDATES, "Call publish instead of publish_async.")
    ] = False,
    activation_timeout_seconds: Annotated[
        float, create_option(UPDATES, "A slower healthy worker fails the run.", min=1)
    ] = 120.0,
    seed: Annotated[int, create_option(UPDATES, "Of the weights, load and faults.", min=0)] = 0,
    step_interval_seconds: Annotated[
        float, create_option(LOAD, "The workers' pacing; 0 saturates their cores.", min=0)
    ] = 0.02,
    concurrency_per_worker: Annotated[
        int | None, create_option(LOAD, "Requests in flight. Default: 16, or 4 saturating.", min=1)
    ] = None,
    requests_per_second: Annotated[
        float | None, create_option(LOAD, "Open-loop arrivals instead.", min=0.1)
    ] = None,
    median_tokens: Annotated[
        int | None, create_option(LOAD, "Default: 50, or 2,000 saturating.", min=1)
    ] = None,
    max_tokens: Annotated[int | None, create_option(LOAD, "Default: 20 medians.", min=1)] = None,
    stream: Annotated[bool, create_option(LOAD, "Request streamed responses.")] = False,
    load_process_count: Annotated[
        int | None, create_option(LOAD, "Default: by the load, up to 8.", min=1)
    ] = None,
    warmup_seconds: Annotated[
        float | None, create_option(LOAD, "Default: 2, or the longest request if open-loop.", min=0)
    ] = None,
    baseline_seconds: Annotated[float, create_option(LOAD, "Without publishes.", min=1)] = 5.0,
    audit_stride: Annotated[int, create_option(LOAD, "Audit one output in this many.", min=1)] = 1,
    agent_count: Annotated[int, create_option(LOCAL, "The number of hosts.", min=1)] = 8,
    workers_per_agent: Annotated[int, create_option(LOCAL, "On each host.", min=1)] = 1,
    origin_count: Annotated[int, create_option(LOCAL, "Log replicas.", min=1)] = 3,
    gateway_count: Annotated[int, create_option(LOCAL, "The load uses all.", min=1)] = 1,
    max_resident_versions: Annotated[int, create_option(LOCAL, "Slots per host.")] = 3,
    link_mbit: Annotated[
        float | None, create_option(LOCAL, "Use namespaces at this rate; requires root.", min=1)
    ] = None,
    zone_count: Annotated[int, create_option(LOCAL, "Origins are in the first.", min=1)] = 1,
    zone_link_mbit: Annotated[float | None, create_option(LOCAL, "Between zones.", min=1)] = None,
    host_cores: Annotated[
        str, create_option(LOCAL, "Such as 0-15: divided among the hosts, and used by them only.")
    ] = "",
    slow_relay_share: Annotated[
        float, create_option(LOCAL, "Hosts that upload at a quarter rate.", min=0, max=1)
    ] = 0.0,
    failed_relay_share: Annotated[
        float, create_option(LOCAL, "Agents killed or paused halfway per update.", min=0, max=1)
    ] = 0.0,
    lease_seconds: Annotated[
        float | None, create_option(LOCAL, "Default: 60, or 8 with failed relays.", min=0)
    ] = None,
    gateways: Annotated[
        str, create_option(RUNNING, "HOST:PORT,... or @FILE. Drive that cluster instead.")
    ] = "",
    workers: Annotated[
        str, create_option(RUNNING, "HOST:PORT,... or @FILE. Default: the roster at the start.")
    ] = "",
    exclude: Annotated[
        str, create_option(RUNNING, "Workers or hosts on your fault schedule, or @FILE.")
    ] = "",
    origins: OriginsOption = None,
    output: Annotated[
        Path | None, typer.Option(dir_okay=False, help="Also write the JSON to this file.")
    ] = None,
    records: Annotated[
        Path | None, typer.Option(dir_okay=False, help="Keep the audit records in this file.")
    ] = None,
    log_directory: LogDirectoryOption = None,
    json_output: JsonOption = False,
) -> None:
    """Measure activation time and throughput under load, and verify every output."""
    import contextlib

    import msgspec
    import uvloop

    from weightcast.devtools.bench.driver import BenchDriver, Progress
    from weightcast.devtools.bench.faults import FAULT_LEASE_SECONDS, RelayFaults, throttle_relays
    from weightcast.devtools.bench.report import create_console, describe_version, print_report
    from weightcast.devtools.bench.target import describe_local_cluster, describe_running_cluster
    from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
    from weightcast.devtools.cluster.resources import find_resource_shortage
    from weightcast.system.runtime import raise_descriptor_limit

    if gateways and (slow_relay_share or failed_relay_share or host_cores or zone_link_mbit):
        raise ConfigurationError("faults, --host-cores and zones need a local cluster")
    if not gateways and (workers or exclude or origins):
        raise ConfigurationError("--workers, --exclude and --origins require --gateways")
    for path in (output, records):
        if path is not None:
            path.touch()  # Fails now rather than after the run.
    updates = plan_updates(update, version_count, has_faults=failed_relay_share > 0)
    progress_console = create_console(stderr=True)

    def report_progress(progress: Progress) -> None:
        text = progress if isinstance(progress, str) else describe_version(progress)
        progress_console.print(text, soft_wrap=True)

    raise_descriptor_limit()
    with contextlib.ExitStack() as stack:
        faults = None
        if gateways:
            lists = (
                parse_list("--gateways", gateways),
                parse_list("--workers", workers),
                parse_list("--exclude", exclude, may_be_empty=True),
            )
            target = uvloop.run(describe_running_cluster(load_config(origins), *lists, link_mbit))
        else:
            lease_seconds = lease_seconds or (FAULT_LEASE_SECONDS if failed_relay_share else 60.0)
            spec = ClusterSpec(
                origin_count=origin_count,
                agent_count=agent_count,
                workers_per_agent=workers_per_agent,
                gateway_count=gateway_count,
                init_arguments=("--lease-seconds", str(lease_seconds)),
                agent_arguments=("--max-resident-versions", str(max_resident_versions)),
                worker_arguments=("--step-interval-seconds", str(step_interval_seconds)),
                link_mbit=link_mbit,
                zone_count=zone_count,
                zone_link_mbit=zone_link_mbit,
                host_cores=parse_cores(host_cores),
                log_directory=log_directory,
            )
            copy_count = 2 + sum(planned.kind is not UpdateKind.SPARSE for planned in updates)
            size_bytes = model_mib * MIB
            if shortage := find_resource_shortage(
                spec, size_bytes, max_resident_versions, copy_count
            ):
                raise InsufficientSpaceError(shortage)
            other_cores = os.sched_getaffinity(0) - set(spec.host_cores)
            control_core = max(other_cores) if host_cores and len(other_cores) > 1 else None
            if control_core is not None:  # No process of the cluster may inherit it.
                os.sched_setaffinity(0, os.sched_getaffinity(0) - {control_core})
            report_progress(f"Starting {origin_count} origins and {agent_count} hosts")
            cluster = stack.enter_context(LocalCluster(spec))
            if other_cores := os.sched_getaffinity(0) - set(spec.host_cores):
                os.sched_setaffinity(0, other_cores)
            for agent in throttle_relays(cluster, slow_relay_share, seed):
                report_progress(f"{agent.name} uploads at a quarter rate")
            faults = RelayFaults(cluster, failed_relay_share, seed) if failed_relay_share else None
            target = describe_local_cluster(cluster, control_core)

        load = plan_load(
            len(target.workers),
            is_paced=step_interval_seconds > 0,
            concurrency_per_worker=concurrency_per_worker,
            requests_per_second=requests_per_second,
            median_tokens=median_tokens,
            max_tokens=max_tokens,
            process_count=load_process_count,
            is_streamed=stream,
            seed=seed,
        )
        if warmup_seconds is None:
            # Open-loop throughput grows until the longest requests begin to finish.
            longest_seconds = load.max_tokens * step_interval_seconds if requests_per_second else 0
            warmup_seconds = max(2.0, longest_seconds)
        workload = Workload(
            model=ModelSpec(
                size_bytes=model_mib * MIB,
                layout=layout,
                tensor_count=tensor_count,
                changed_fraction=changed_fraction,
                seed=seed,
            ),
            load=load,
            updates=updates,
            publish_interval_seconds=publish_interval_seconds,
            warmup_seconds=warmup_seconds,
            baseline_seconds=baseline_seconds,
            activation_timeout_seconds=activation_timeout_seconds,
            is_publish_blocking=blocking_publish,
            max_publishing_seconds=max_publishing_seconds,
            audit_stride=audit_stride,
        )
        result = uvloop.run(BenchDriver(target, workload, report_progress, faults, records).run())

    encoded_result = msgspec.json.encode(result).decode()
    if output is not None:
        output.write_text(encoded_result + "\n")
    if json_output:
        print(encoded_result)
    print_report(create_console(stderr=json_output), result)
    raise typer.Exit(1 if result.failures else 0)

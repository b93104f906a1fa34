"""`weightcast cluster up`."""

import contextlib
import os
import shlex
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from weightcast.cli.options import (
    JsonOption,
    LogDirectoryOption,
    ModelsOption,
    NewArchiveUrlOption,
    PreviousClusterStoppedOption,
)
from weightcast.config import load_config
from weightcast.errors import ConfigurationError

if TYPE_CHECKING:
    from weightcast.devtools.cluster.process import ServerProcess

STOP_TIMEOUT_SECONDS = 5.0

run_cluster = typer.Typer(help="Run a cluster on this machine.", no_args_is_help=True)


def check_replaceable(path: Path) -> None:
    """Refuse a device, a pipe or a link such as /dev/stdout, which would be replaced by a file."""
    if path.is_symlink() or (path.exists() and not path.is_file()):
        raise ConfigurationError(f"--environment-file {path} exists and is not a regular file")
    if not os.access(path.parent, os.W_OK):
        raise ConfigurationError(f"--environment-file {path} is not in a writable directory")


def write_private_file(path: Path, text: str) -> None:
    """`path` appears with mode 0600 and all of `text`, so a script can wait for its existence."""
    with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
        file.write(text)
    os.replace(file.name, path)


@run_cluster.command("up")
def start_cluster(
    agent_count: Annotated[int, typer.Option(min=1, help="The number of hosts.")] = 2,
    workers_per_agent: Annotated[int, typer.Option(min=0, help="Workers on each host.")] = 1,
    partition_count: Annotated[
        int, typer.Option(min=1, help="The number of hosts in a replica.")
    ] = 1,
    origin_count: Annotated[int, typer.Option(min=1, help="The number of origins.")] = 3,
    gateway_count: Annotated[int, typer.Option(min=1, help="The number of gateways.")] = 1,
    models: ModelsOption = None,
    max_resident_versions: Annotated[int, typer.Option(help="Slots per host and model.")] = 3,
    archive_limit_bytes: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="The limit of each origin's archive.",
            show_default="together, half of the free space in $TMPDIR",
        ),
    ] = None,
    archive_url: NewArchiveUrlOption = None,
    previous_cluster_stopped: PreviousClusterStoppedOption = False,
    engine: Annotated[str, typer.Option(help="The workers' engine.")] = "standin",
    step_interval_seconds: Annotated[float, typer.Option(min=0, help="As for `worker`.")] = 0.0,
    lease_seconds: Annotated[float, typer.Option(min=0, help="As for `init`.")] = 60.0,
    worker_arguments: Annotated[str, typer.Option(help="More options for each worker.")] = "",
    ip_address: Annotated[str, typer.Option(help="The IPv4 address to listen on.")] = "127.0.0.1",
    environment_file: Annotated[
        Path | None, typer.Option(dir_okay=False, help="Also keep the export lines in this file.")
    ] = None,
    log_directory: LogDirectoryOption = None,
    json_output: JsonOption = False,
) -> None:
    """Start origins, hosts and gateways with new secrets, and print how to connect.

    Runs until Ctrl-C or SIGTERM, then removes every process. Versions remain only at --archive-url.
    """
    import json

    from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster, describe_exit
    from weightcast.system.runtime import get_stop_signals

    if agent_count % partition_count:
        raise ConfigurationError(f"{agent_count=} is not a multiple of {partition_count=}")
    if environment_file is not None:
        check_replaceable(environment_file)
    try:
        extra_arguments = shlex.split(worker_arguments)
    except ValueError as error:
        raise ConfigurationError(f"cannot parse {worker_arguments=}: {error}") from error
    if archive_limit_bytes is None and archive_url is None:
        free_bytes = shutil.disk_usage(tempfile.gettempdir()).free
        archive_limit_bytes = max(1, free_bytes // (2 * origin_count))

    def stop_cluster(cluster: LocalCluster) -> None:
        if archive_url:  # The next cluster waits for the hosts in the last heartbeats.
            _stop_servers(cluster.workers, cluster.agents, cluster.origins)

    spec = ClusterSpec(
        partition_count=partition_count,
        origin_count=origin_count,
        agent_count=agent_count,
        workers_per_agent=workers_per_agent,
        gateway_count=gateway_count,
        models=models or (),
        init_arguments=(
            "--lease-seconds",
            str(lease_seconds),
            *["--previous-cluster-stopped"] * previous_cluster_stopped,
        ),
        origin_arguments=("--archive-limit-bytes", str(archive_limit_bytes))
        if archive_limit_bytes
        else (),
        archive_url=archive_url,
        agent_arguments=("--max-resident-versions", str(max_resident_versions)),
        worker_arguments=(
            *("--engine", engine, "--step-interval-seconds", str(step_interval_seconds)),
            *extra_arguments,
        ),
        tls=load_config(origins=()).tls,
        ip_address=ip_address,
        log_directory=log_directory,
        on_failed_start=stop_cluster,
    )
    for signal_number in get_stop_signals():
        signal.signal(signal_number, _exit_once)
    with LocalCluster(spec) as cluster, contextlib.ExitStack() as stack:
        stack.callback(stop_cluster, cluster)
        variables = cluster.variables | {"WEIGHTCAST_GATEWAY_URL": cluster.gateway_url}
        exports = "".join(
            f"export {name}={shlex.quote(text)}\n" for name, text in variables.items()
        )
        if environment_file is not None:
            write_private_file(environment_file, exports)
            cluster.reaper.register_file(environment_file)
        if json_output:
            processes = [
                {"name": process.name, "address": process.address, "pid": process.pid}
                for process in cluster.processes
            ]
            print(json.dumps({"environment": variables, "processes": processes}), flush=True)
        else:
            usage = USAGE.format(
                log_directory=cluster.log_directory, memory_directory=cluster.memory_directory
            )
            print(exports + usage, flush=True)
        running = cluster.processes
        while True:
            time.sleep(0.5)
            for process in [process for process in running if not process.is_running]:
                running.remove(process)
                print(describe_exit(process), file=sys.stderr)


def _exit_once(*_: object) -> None:
    """A further signal would kill the origins before they have recorded their stop."""
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    sys.exit(0)


def _stop_servers(*groups: "list[ServerProcess]") -> None:
    for processes in groups:
        deadline_seconds = time.monotonic() + STOP_TIMEOUT_SECONDS
        for process in processes:
            process.send_signal(signal.SIGTERM)
        for process in processes:
            process.wait_for_exit(max(0.0, deadline_seconds - time.monotonic()))
            process.kill()  # An agent removes its host record only if no worker is connected.


USAGE = """
# The cluster is running; Ctrl-C removes it. Logs: {log_directory}
# The agents' directories are in {memory_directory}
# Paste the lines above into another shell, then:
#   weightcast publish PATH
#   weightcast status
#   curl $WEIGHTCAST_GATEWAY_URL/v1/completions -H "Authorization: Bearer $WEIGHTCAST_API_KEY" \\
#       --json '{{"prompt": "hello", "max_tokens": 4}}'"""

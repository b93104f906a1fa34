"""`weightcast demo`."""

from typing import Annotated

import typer

from weightcast.cli.options import LogDirectoryOption


def run_demo(
    agent_count: Annotated[int, typer.Option(min=2, help="The number of hosts.")] = 8,
    model_mib: Annotated[int, typer.Option(min=1, help="The model's size.")] = 256,
    log_directory: LogDirectoryOption = None,
) -> None:
    """Start a cluster, publish under load, kill a relay, audit every output and clean up."""
    import dataclasses

    import uvloop

    from weightcast.config import MIB
    from weightcast.devtools.bench.demo import drive_demo, fit_to_machine
    from weightcast.devtools.bench.report import create_console, print_report
    from weightcast.devtools.cluster.local import LocalCluster

    console = create_console()
    spec, model_bytes = fit_to_machine(agent_count, model_mib * MIB, console)
    console.print(
        f"Starting {spec.origin_count} origins, {spec.agent_count} hosts and a gateway for a "
        f"{model_bytes / MIB:g} MiB model. The demo takes about a minute.",
        style="bold",
    )
    with LocalCluster(dataclasses.replace(spec, log_directory=log_directory)) as cluster:
        result = uvloop.run(drive_demo(cluster, model_bytes, console))
    print_report(console, result, has_version_table=False)
    raise typer.Exit(1 if result.failures else 0)

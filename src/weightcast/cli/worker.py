"""`weightcast worker`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from weightcast.cli.options import AdvertiseOption, ListenOption, OriginsOption


def run_worker(
    listen: ListenOption,
    agent_directory: Annotated[
        Path, typer.Option(metavar="DIRECTORY", help="The data directory of this host's agent.")
    ],
    engine: Annotated[str, typer.Option(help="The inference engine.")] = "standin",
    step_interval_seconds: Annotated[
        float, typer.Option(min=0, help="Stand-in engine: minimum time between a request's steps.")
    ] = 0.0,
    step_read_bytes: Annotated[
        int, typer.Option(min=1, help="Stand-in engine: bytes of weights that each step reads.")
    ] = 65536,
    max_concurrent_requests: Annotated[
        int, typer.Option(min=1, help="Requests beyond this are refused with `overloaded`.")
    ] = 4096,
    drain_timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long requests may continue after SIGTERM.")
    ] = 10.0,
    advertise: AdvertiseOption = None,
    origins: OriginsOption = None,  # Accepted like every server's; only the agent dials origins.
) -> None:
    """Serve HTTP inference on the versions that this host's agent holds."""
    from weightcast.config import load_config, select_advertised_address
    from weightcast.engines.registry import EngineOptions, create_engine
    from weightcast.runtime import run_service
    from weightcast.worker.executor import Executor
    from weightcast.worker.process import serve_worker

    config = load_config(origins)
    address = select_advertised_address(listen, advertise)
    options = EngineOptions(
        step_interval_seconds=step_interval_seconds, step_read_bytes=step_read_bytes
    )

    async def serve(stop: asyncio.Event) -> None:
        executor = Executor(
            agent_directory, create_engine(engine, options), address, max_concurrent_requests
        )
        await serve_worker(config, listen, executor, drain_timeout_seconds, stop)

    run_service(serve)

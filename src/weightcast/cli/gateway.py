"""`weightcast gateway`."""

from functools import partial
from typing import Annotated

import typer

from weightcast.cli.options import AdvertiseOption, ListenOption, OriginsOption
from weightcast.config import MIB
from weightcast.gateway.limits import MAX_PROCESS_COUNT, RoutingLimits


def run_gateway(
    listen: ListenOption,
    origins: OriginsOption = None,
    advertise: AdvertiseOption = None,  # Accepted like every server's; nothing dials a gateway.
    zone: Annotated[
        str, typer.Option(help="Prefer the workers of agents with this --zone. Default: none.")
    ] = RoutingLimits.zone,
    max_concurrent_requests: Annotated[
        int, typer.Option(min=1, help="Requests beyond this are refused with `overloaded`.")
    ] = RoutingLimits.max_concurrent_requests,
    worker_timeout_seconds: Annotated[
        float,
        typer.Option(
            help="Requests leave a worker that is silent for this long; half if its host is too."
        ),
    ] = RoutingLimits.worker_timeout_seconds,
    admission_timeout_seconds: Annotated[
        float, typer.Option(help="How long a new request waits while no worker admits it.")
    ] = RoutingLimits.admission_timeout_seconds,
    resume_timeout_seconds: Annotated[
        float,
        typer.Option(help="How long a request waits for its version; longer than a reload takes."),
    ] = RoutingLimits.resume_timeout_seconds,
    drain_timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long requests may continue after SIGTERM.")
    ] = 10.0,
    process_count: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=MAX_PROCESS_COUNT,
            help="Processes behind the port. Default: grows with the fleet and the load.",
        ),
    ] = None,
    max_request_memory_bytes: Annotated[
        int | None,
        typer.Option(
            min=MIB,
            max=1 << 62,
            help="For prompts and unsent outputs. Default: half of the available memory.",
        ),
    ] = None,
) -> None:
    """Serve the HTTP API for the whole fleet, resuming requests on their own version."""
    from weightcast.config import load_config
    from weightcast.gateway.process import serve_gateway
    from weightcast.system.runtime import run_service

    limits = RoutingLimits(
        max_concurrent_requests,
        worker_timeout_seconds,
        admission_timeout_seconds,
        resume_timeout_seconds,
        zone,
    )
    arguments = load_config(origins), listen, limits, drain_timeout_seconds
    run_service(
        partial(
            serve_gateway,
            *arguments,
            process_count=process_count,
            max_request_memory_bytes=max_request_memory_bytes,
        )
    )

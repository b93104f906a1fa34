"""`weightcast origin`."""

import contextlib
import os
import time
from pathlib import Path
from typing import Annotated

import typer

from weightcast.cli.options import AdvertiseOption, ListenOption, OriginsOption
from weightcast.system.threads import ThreadLimitError, start_daemon_thread

THREAD_JOIN_TIMEOUT_SECONDS = 1.0


def _exit_after_join_timeout() -> None:
    """Python joins every thread. Abandoning a storage call is as safe as a crash."""
    time.sleep(THREAD_JOIN_TIMEOUT_SECONDS)
    os._exit(0)


def run_origin(
    listen: ListenOption,
    data_directory: Annotated[
        Path, typer.Option(help="Holds the log and the archive; it must be on durable storage.")
    ],
    origins: OriginsOption = None,
    advertise: AdvertiseOption = None,
    archive_limit_bytes: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="Old versions are dropped to keep the archive within this size.",
            show_default="half of the available space",
        ),
    ] = None,
) -> None:
    """Run one replica of the manifest log and the archive."""
    import asyncio

    from weightcast.config import load_config, select_advertised_address
    from weightcast.origin.process import serve_origin
    from weightcast.system.heap import configure_server_heap
    from weightcast.system.runtime import run_service

    config = load_config(origins)
    address = advertise or listen
    if address not in config.origins:
        address = select_advertised_address(listen, advertise)
    configure_server_heap()

    async def serve(stop: asyncio.Event) -> None:
        await serve_origin(config, listen, address, data_directory, archive_limit_bytes, stop)
        with contextlib.suppress(ThreadLimitError):
            start_daemon_thread(_exit_after_join_timeout, "exit-timeout")

    run_service(serve)

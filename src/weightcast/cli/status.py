"""The `status` command."""

import contextlib
from typing import Annotated

import typer

from weightcast.cli.options import JsonOption, OriginsOption


def run_status(
    json_output: JsonOption = False,
    watch: Annotated[
        bool,
        typer.Option("--watch", help="Refresh every second; with --json, print a line each time."),
    ] = False,
    model: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Show this model in detail.", show_default="all models"),
    ] = None,
    origins: OriginsOption = None,
) -> None:
    """Show the fleet: versions served, lag, pins, memory, hand-offs and aborts."""
    import uvloop

    from weightcast.cli.status_display import show_status
    from weightcast.config import load_config

    with contextlib.suppress(KeyboardInterrupt) if watch else contextlib.nullcontext():
        config = load_config(origins, model=model)
        uvloop.run(
            show_status(config, json_output=json_output, watch=watch, lists_models=model is None)
        )

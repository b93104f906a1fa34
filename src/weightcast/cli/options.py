"""Options that several commands share. Secrets are never options: `ps` would show them."""

from pathlib import Path
from typing import Annotated

import typer

OriginsOption = Annotated[
    str | None,
    typer.Option(
        "--origins",
        metavar="HOST:PORT,...",
        help="The origin list, the same everywhere. Default: $WEIGHTCAST_ORIGINS.",
        show_default=False,
    ),
]
ListenOption = Annotated[
    str, typer.Option("--listen", metavar="HOST:PORT", help="The address to listen on.")
]
AdvertiseOption = Annotated[
    str | None,
    typer.Option(
        "--advertise",
        metavar="HOST:PORT",
        help="The address that other processes connect to. Default: --listen.",
        show_default=False,
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON on standard output.")]
LogDirectoryOption = Annotated[
    Path | None,
    typer.Option(file_okay=False, help="Keep the local processes' logs in this directory."),
]

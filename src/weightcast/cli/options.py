"""Options that several commands share. Secrets are never options: `ps` would show them."""

from pathlib import Path
from typing import Annotated

import typer

from weightcast.errors import InvalidMetadataError

MAX_OPTION_VALUE = 1 << 31  # For a count or a duration that a message or a timer must hold.

OriginsOption = Annotated[
    str | None,
    typer.Option(
        "--origins",
        metavar="HOST:PORT,...",
        help="The origin list, the same everywhere. Default: $WEIGHTCAST_ORIGINS.",
        show_default=False,
    ),
]
ArchiveUrlOption = Annotated[
    str | None,
    typer.Option(
        "--archive-url",
        metavar="URL",
        help="Read the archive at this URL, with the provider's credentials. No cluster is needed.",
        show_default=False,
    ),
]
NewArchiveUrlOption = Annotated[
    str | None,
    typer.Option(
        "--archive-url",
        metavar="URL",
        help="Keep the archive at s3://BUCKET/PREFIX, gs://BUCKET/PREFIX, az://CONTAINER/PREFIX or "
        "file:///SHARED_DIRECTORY. An archive that a finished cluster left there is continued.",
        show_default="the origins' disks",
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


def parse_metadata(items: list[str]) -> dict[str, str]:
    metadata: dict[str, str] = {}
    for item in items:
        key, separator, value = item.partition("=")
        if not (key and separator):
            raise InvalidMetadataError(f"--metadata {item!r} is not KEY=VALUE")
        if key in metadata:
            raise InvalidMetadataError(f"--metadata repeats {key=}")
        metadata[key] = value
    return metadata

"""`weightcast tag`."""

from typing import Annotated

import typer

from weightcast.cli.options import (
    MajorityTimeoutOption,
    ModelOption,
    OriginsOption,
    VersionArgument,
    parse_version,
)
from weightcast.cli.output import print_result
from weightcast.config import DEFAULT_MODEL


def run_tag(
    version: VersionArgument,
    name: Annotated[
        str, typer.Argument(help="A letter, then at most 127 letters, digits, '.', '_' or '-'.")
    ],
    move: Annotated[
        bool,
        typer.Option(
            "--move", help="Take the name from another version, which the archive may then drop."
        ),
    ] = False,
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
    timeout_seconds: MajorityTimeoutOption = 30.0,
) -> None:
    """Name a version, and keep it in the archive until `weightcast untag`."""
    from weightcast.publisher.tags import tag_version

    number = tag_version(
        parse_version(version),
        name,
        move=move,
        model=model,
        timeout_seconds=timeout_seconds,
        origins=origins,
    )
    print_result(f"tagged version {number} as {name}")

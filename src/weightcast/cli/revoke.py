"""`weightcast revoke`."""

from typing import Annotated

import typer

from weightcast.cli.options import ModelOption, OriginsOption, parse_version
from weightcast.cli.output import print_result
from weightcast.config import DEFAULT_MODEL


def run_revoke(
    version: Annotated[
        str, typer.Argument(help="A version or tag, but not the head or one that it repeats.")
    ],
    timeout_seconds: Annotated[
        float, typer.Option(help="How long to wait for every host to confirm.")
    ] = 60.0,
    assume_stopped: Annotated[
        list[str] | None,
        typer.Option(
            metavar="HOST",
            help="Declare that a lost host's workers have stopped, and do not wait for it. "
            "HOST is as the error names it. Repeatable.",
        ),
    ] = None,
    previous_cluster_stopped: Annotated[
        bool,
        typer.Option(
            "--previous-cluster-stopped",
            help="Declare that every origin and host from before a crash or a takeover has "
            "stopped, or is connected to these origins.",
        ),
    ] = False,
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
) -> None:
    """End a version's requests and sessions, and never serve it again."""
    from weightcast.publisher.revocation import revoke_version

    revoke_version(
        parse_version(version),
        timeout_seconds=timeout_seconds,
        assume_stopped=assume_stopped or (),
        previous_cluster_stopped=previous_cluster_stopped,
        model=model,
        origins=origins,
    )
    print_result(f"revoked version {version}")

"""`weightcast revoke`."""

from typing import Annotated

import typer

from weightcast.cli.options import OriginsOption


def run_revoke(
    version: Annotated[int, typer.Argument(min=1, help="Any version but the head.")],
    timeout_seconds: Annotated[
        float, typer.Option(help="How long to wait for every host to confirm.")
    ] = 60.0,
    origins: OriginsOption = None,
) -> None:
    """End a version's requests and sessions, and never serve it again."""
    from weightcast.publisher.revocation import revoke_version

    revoke_version(version, timeout_seconds=timeout_seconds, origins=origins)
    print(f"revoked version {version}")

"""`weightcast certificates`."""

import shlex
from pathlib import Path
from typing import Annotated

import typer


def run_certificates(
    directory: Annotated[
        Path, typer.Argument(file_okay=False, help="An authority that is already in it is reused.")
    ],
    hosts: Annotated[
        list[str],
        typer.Argument(help="The advertised host names or IP addresses, or `*.DOMAIN.TLD`."),
    ],
    name: Annotated[
        str, typer.Option(help="Writes NAME.pem and NAME.key. Existing host names stay.")
    ] = "server",
    validity_days: Annotated[
        int, typer.Option(min=1, max=3650, help="The certificate's lifetime.")
    ] = 365,
) -> None:
    """Create a private authority and a server certificate, and print the TLS variables."""
    from weightcast.transport.certificates import create_certificates

    tls = create_certificates(directory.absolute(), hosts, name, validity_days)
    paths = {"CA": tls.ca_file, "CERTIFICATE": tls.certificate_file, "KEY": tls.key_file}
    for kind, path in paths.items():
        print(f"export WEIGHTCAST_TLS_{kind}_FILE={shlex.quote(str(path))}")

"""`weightcast sync`."""

from typing import Annotated

import typer

from weightcast.cli.options import OriginsOption
from weightcast.cli.output import print_result
from weightcast.config import load_config
from weightcast.errors import ConfigurationError


def run_sync(
    address: Annotated[str, typer.Argument(help="The origin, as HOST:PORT in the origin list.")],
    origins: OriginsOption = None,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for that origin.")
    ] = 600.0,
) -> None:
    """Wait until one origin has stored every confirmed version, revocation, tag and setting.

    Run it before you back up that origin's data directory.
    """
    import uvloop

    from weightcast.archive.sync import sync_origin

    config = load_config(origins)
    if address not in config.require_origins():
        raise ConfigurationError(f"{address} is not in the origin list {','.join(config.origins)}")
    index = config.origins.index(address)
    for model, version in uvloop.run(sync_origin(config, index, timeout_seconds)).items():
        if version:
            print_result(f"{address} has stored model {model} up to version {version}")

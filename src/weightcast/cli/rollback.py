"""`weightcast rollback`."""

import json
from typing import Annotated

import typer

from weightcast.cli.options import JsonOption, ModelOption, OriginsOption, parse_version
from weightcast.cli.output import print_result
from weightcast.config import DEFAULT_MODEL


def run_rollback(
    version: Annotated[str, typer.Argument(help="The version or tag whose content to serve.")],
    request_id: Annotated[
        str | None, typer.Option(help="A retry with the same ID appends only once.")
    ] = None,
    timeout_seconds: Annotated[float | None, typer.Option(help="Default: 300.")] = None,
    json_output: JsonOption = False,
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
) -> None:
    """Append an archived version's content as the next version. The learner keeps running."""
    from weightcast.publisher.rollback import roll_back_to

    published = roll_back_to(
        parse_version(version),
        request_id=request_id,
        timeout_seconds=timeout_seconds,
        model=model,
        origins=origins,
    )
    if json_output:
        print_result(json.dumps({"version": published.version, "digest": published.digest}))
    else:
        print_result(
            f"published version {published.version} with the content of version "
            f"{published.rollback_version}, digest {published.digest}"
        )

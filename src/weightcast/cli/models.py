"""`weightcast models`."""

import dataclasses
import json
from typing import Annotated

import typer

from weightcast.cli.options import JsonOption, OriginsOption
from weightcast.system.diagnostics import escape_unprintable


def run_models(
    origins: OriginsOption = None,
    json_output: JsonOption = False,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for a majority of the origins.")
    ] = 15.0,
) -> None:
    """List the models and their newest versions, read from a majority of the origins."""
    from weightcast.catalog.listing import list_models

    models = list_models(origins=origins, timeout_seconds=timeout_seconds)
    if json_output:
        print(json.dumps([dataclasses.asdict(model) for model in models]))
        return
    row_format = (
        f"{{:{max(len(model.name) for model in models)}}}  {{:>7}}  {{:16.16}}  {{:24}}  {{}}"
    )
    print(row_format.format("MODEL", "VERSION", "DIGEST", "PUBLISHED", "BASE"))
    for model in models:
        values = model.name, model.version, model.digest, model.published_at
        text = f"{model.base_model}:{model.base_version}" if model.base_model else "-"
        if model.error:
            text += f"  (unavailable: {model.error})"
        print(escape_unprintable(row_format.format(*(value or "-" for value in values), text)))

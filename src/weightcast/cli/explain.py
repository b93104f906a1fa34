"""`weightcast explain`."""

from typing import Annotated

import typer

from weightcast.cli.options import (
    MAX_OPTION_VALUE,
    JsonOption,
    ModelOption,
    OriginsOption,
    VersionArgument,
    parse_version,
)
from weightcast.config import DEFAULT_MODEL, load_config
from weightcast.system.diagnostics import escape_unprintable


def run_explain(
    version: VersionArgument,
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
    json_output: JsonOption = False,
    timeout_seconds: Annotated[
        float,
        typer.Option(
            min=0, max=MAX_OPTION_VALUE, help="How long to wait for the origins, and for all hosts."
        ),
    ] = 120.0,
) -> None:
    """Show where the time of one update went, and what the slowest hosts waited for."""
    import msgspec
    import uvloop

    from weightcast.timeline.display import format_explanation
    from weightcast.timeline.explanation import explain_records
    from weightcast.timeline.reader import read_records

    config = load_config(origins, model=model)
    records = uvloop.run(read_records(config, parse_version(version), timeout_seconds))
    explanation = explain_records(config.model, records)
    if json_output:
        print(msgspec.json.encode(explanation).decode())
    else:
        print("\n".join(map(escape_unprintable, format_explanation(explanation))))

"""`weightcast versions`."""

import json
from typing import Annotated

import typer

from weightcast.cli.options import ArchiveUrlOption, JsonOption, OriginsOption, parse_metadata
from weightcast.system.diagnostics import escape_unprintable

SHORT_DIGEST_LENGTH = 16


def run_versions(
    metadata: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=VALUE", help="List only the versions that have it. Repeatable."),
    ] = None,
    origins: OriginsOption = None,
    archive_url: ArchiveUrlOption = None,
    json_output: JsonOption = False,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for a majority of the origins.")
    ] = 15.0,
) -> None:
    """List the published versions, read from a majority of the origins or from --archive-url."""
    from weightcast.publisher.lookup import find_versions

    entries = find_versions(
        parse_metadata(metadata or []),
        origins=origins,
        archive_url=archive_url,
        timeout_seconds=timeout_seconds,
    )
    if json_output:
        records = [
            {"version": entry.version, "digest": entry.digest, "metadata": entry.metadata}
            for entry in entries
        ]
        print(json.dumps(records))
    elif not entries:
        print("No version has that metadata." if metadata else "No version is published.")
    else:
        print(f"VERSION  {'DIGEST':{SHORT_DIGEST_LENGTH}}  METADATA")
        for entry in entries:
            text = json.dumps(entry.metadata, ensure_ascii=False) if entry.metadata else ""
            row = f"{entry.version:7}  {entry.digest[:SHORT_DIGEST_LENGTH]}  {text}"
            print(escape_unprintable(row.rstrip()))

"""`weightcast versions`."""

import json
from typing import Annotated

import typer

from weightcast.cli.options import ArchiveUrlOption, JsonOption, OriginsOption
from weightcast.config import load_config
from weightcast.system.diagnostics import escape_unprintable

SHORT_DIGEST_LENGTH = 16


def run_versions(
    origins: OriginsOption = None,
    archive_url: ArchiveUrlOption = None,
    json_output: JsonOption = False,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for a majority of the origins.")
    ] = 15.0,
) -> None:
    """List the published versions, read from a majority of the origins or from --archive-url."""
    import uvloop

    from weightcast.archive.access import open_archive
    from weightcast.log.entry import LogEntry

    async def read_entries() -> list[LogEntry]:
        async with open_archive(load_config(origins), archive_url) as (log, _):
            return await log.read_entries(timeout_seconds=timeout_seconds)

    entries = uvloop.run(read_entries())
    if json_output:
        records = [
            {"version": entry.version, "digest": entry.digest, "metadata": entry.metadata}
            for entry in entries
        ]
        print(json.dumps(records))
    elif not entries:
        print("No version is published.")
    else:
        print(f"VERSION  {'DIGEST':{SHORT_DIGEST_LENGTH}}  METADATA")
        for entry in entries:
            metadata = json.dumps(entry.metadata, ensure_ascii=False) if entry.metadata else ""
            row = f"{entry.version:7}  {entry.digest[:SHORT_DIGEST_LENGTH]}  {metadata}"
            print(escape_unprintable(row.rstrip()))

"""`weightcast versions`."""

import json
from typing import Annotated

import typer

from weightcast.cli.options import JsonOption, OriginsOption
from weightcast.config import load_config
from weightcast.system.diagnostics import escape_unprintable

SHORT_DIGEST_LENGTH = 16


def run_versions(
    origins: OriginsOption = None,
    json_output: JsonOption = False,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for a majority of the origins.")
    ] = 15.0,
) -> None:
    """List the published versions, read from a majority of the origins."""
    import uvloop

    from weightcast.log.client import LogClient
    from weightcast.log.entry import LogEntry
    from weightcast.transport.persistent import OriginConnections
    from weightcast.transport.router import Role

    async def read_entries() -> list[LogEntry]:
        async with OriginConnections(load_config(origins), Role.FLEET) as connections:
            return await LogClient(connections).read_entries(timeout_seconds=timeout_seconds)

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

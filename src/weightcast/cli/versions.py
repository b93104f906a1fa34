"""`weightcast versions`."""

import json
from typing import Annotated

import typer

from weightcast.cli.options import ArchiveUrlOption, JsonOption, OriginsOption, parse_metadata
from weightcast.system.diagnostics import escape_unprintable

ROW_FORMAT = "{:>7}  {:16.16}  {:24}  {:>15}  {}"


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
            {
                "version": entry.version,
                "digest": entry.digest,
                "metadata": entry.metadata,
                "publisher_epoch": entry.publisher_epoch,
                "published_at": entry.published_at,
                "request_id": entry.request_id,
                "rollback_version": entry.rollback_version,
            }
            for entry in entries
        ]
        print(json.dumps(records))
    elif not entries:
        print("No version has that metadata." if metadata else "No version is published.")
    else:
        print(ROW_FORMAT.format("VERSION", "DIGEST", "PUBLISHED", "PUBLISHER EPOCH", "METADATA"))
        for entry in entries:
            text = json.dumps(entry.metadata, ensure_ascii=False) if entry.metadata else ""
            if entry.rollback_version:
                text = f"(rollback to {entry.rollback_version}) {text}"
            row = ROW_FORMAT.format(
                entry.version, entry.digest, entry.published_at or "-", entry.publisher_epoch, text
            )
            print(escape_unprintable(row.rstrip()))

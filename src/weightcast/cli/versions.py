"""`weightcast versions`."""

import json
from typing import Annotated

import typer

from weightcast.cli.options import (
    ArchiveUrlOption,
    JsonOption,
    MajorityTimeoutOption,
    ModelOption,
    OriginsOption,
    parse_metadata,
)
from weightcast.config import DEFAULT_MODEL, load_config
from weightcast.system.diagnostics import escape_unprintable

ROW_FORMAT = "{:>7}  {:16.16}  {:24}  {:>15}  {:>9}  {:>9}  {:>10}  {}"
HEADINGS = "VERSION", "DIGEST", "PUBLISHED", "PUBLISHER EPOCH", "SIZE", "DELTA", "ACTIVATION"


def run_versions(
    metadata: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=VALUE", help="List only the versions that have it. Repeatable."),
    ] = None,
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
    archive_url: ArchiveUrlOption = None,
    json_output: JsonOption = False,
    timeout_seconds: MajorityTimeoutOption = 15.0,
) -> None:
    """List the published versions, read from a majority of the origins or from --archive-url."""
    import uvloop
    from rich.filesize import decimal

    from weightcast.publisher.lookup import find_versions
    from weightcast.timeline.reader import read_activation_times

    entries = find_versions(
        parse_metadata(metadata or []),
        model=model,
        origins=origins,
        archive_url=archive_url,
        timeout_seconds=timeout_seconds,
    )
    durations = {}
    if entries and archive_url is None:
        durations = uvloop.run(read_activation_times(load_config(origins, model=model)))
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
                "tags": entry.tags,
                "size_bytes": entry.size_bytes,
                "delta_bytes": entry.delta_bytes,
                "activation_seconds": durations.get(entry.version),
            }
            for entry in entries
        ]
        print(json.dumps(records))
    elif not entries:
        print("No version has that metadata." if metadata else "No version is published.")
    else:
        print(ROW_FORMAT.format(*HEADINGS, "METADATA"))
        for entry in entries:
            text = json.dumps(entry.metadata, ensure_ascii=False) if entry.metadata else ""
            if entry.rollback_version:
                text = f"(rollback to {entry.rollback_version}) {text}"
            if entry.tags:
                text = f"(tags: {', '.join(entry.tags)}) {text}"
            row = ROW_FORMAT.format(
                entry.version,
                entry.digest,
                entry.published_at or "-",
                entry.publisher_epoch,
                *("-" if n is None else decimal(n) for n in (entry.size_bytes, entry.delta_bytes)),
                f"{durations[entry.version]:.3f} s" if entry.version in durations else "-",
                text,
            )
            print(escape_unprintable(row.rstrip()))

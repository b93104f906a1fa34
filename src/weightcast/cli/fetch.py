"""`weightcast fetch`"""

import json
from pathlib import Path
from typing import Annotated

import typer

from weightcast.cli.options import (
    ArchiveUrlOption,
    JsonOption,
    ModelOption,
    OriginsOption,
    VersionArgument,
    parse_version,
)
from weightcast.cli.output import print_result
from weightcast.cli.progress import run_with_progress
from weightcast.config import DEFAULT_MODEL


def run_fetch(
    version: VersionArgument,
    output_directory: Annotated[Path, typer.Argument(help="Created if missing; must be empty.")],
    overwrite: Annotated[
        bool,
        typer.Option("--overwrite", help="Accept a non-empty directory; replace same-named files."),
    ] = False,
    json_output: JsonOption = False,
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
    archive_url: ArchiveUrlOption = None,
) -> None:
    """Write a verified copy of a version's files."""
    from weightcast.archive.fetch import fetch_version
    from weightcast.config import load_config

    config, number = load_config(origins, model=model), parse_version(version)
    entry, manifest = run_with_progress(
        "Fetching",
        lambda on_progress: fetch_version(
            config,
            number,
            output_directory,
            archive_url=archive_url,
            overwrite=overwrite,
            on_progress=on_progress,
        ),
    )
    if json_output:
        files = [file.name for file in manifest.files]
        print_result(json.dumps({"version": entry.version, "digest": entry.digest, "files": files}))
    else:
        print_result(
            f"fetched version {entry.version} ({manifest.total_size:,} bytes), "
            f"digest {entry.digest}"
        )

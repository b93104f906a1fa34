"""`weightcast tags`."""

import json

from weightcast.cli.options import (
    ArchiveUrlOption,
    JsonOption,
    MajorityTimeoutOption,
    ModelOption,
    OriginsOption,
)
from weightcast.config import DEFAULT_MODEL


def run_tags(
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
    archive_url: ArchiveUrlOption = None,
    json_output: JsonOption = False,
    timeout_seconds: MajorityTimeoutOption = 15.0,
) -> None:
    """List the tags, read from a majority of the origins or from --archive-url."""
    from weightcast.publisher.tags import list_tags

    tags = list_tags(
        model=model, archive_url=archive_url, timeout_seconds=timeout_seconds, origins=origins
    )
    if json_output:
        print(json.dumps(tags))
    elif not tags:
        print("No version is tagged.")
    else:
        for name, version in [("TAG", "VERSION"), *tags.items()]:
            print(f"{version:>7}  {name}")

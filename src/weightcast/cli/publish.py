"""`weightcast publish`"""

import contextlib
import json
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated

import typer

from weightcast.cli.options import JsonOption, OriginsOption
from weightcast.errors import InvalidMetadataError


def parse_metadata(items: list[str]) -> dict[str, str]:
    metadata: dict[str, str] = {}
    for item in items:
        key, separator, value = item.partition("=")
        if not (key and separator):
            raise InvalidMetadataError(f"--metadata {item!r} is not KEY=VALUE")
        if key in metadata:
            raise InvalidMetadataError(f"--metadata repeats {key=}")
        metadata[key] = value
    return metadata


@contextlib.contextmanager
def show_progress(get_fraction: Callable[[], float]) -> Iterator[None]:
    """Draw a progress bar on standard error if that is a terminal."""
    if not sys.stderr.isatty():
        yield
        return
    from rich.console import Console
    from rich.live import Live
    from rich.progress import Progress, TimeElapsedColumn

    progress = Progress(*Progress.get_default_columns(), TimeElapsedColumn())
    task_id = progress.add_task("Publishing", total=1.0)

    def render_progress() -> Progress:
        progress.update(task_id, completed=get_fraction())
        return progress

    with Live(get_renderable=render_progress, console=Console(stderr=True), transient=True):
        yield


def run_publish(
    path: Annotated[Path, typer.Argument(help="A file or directory; links are followed.")],
    metadata: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=VALUE", help="Stored in the log as text. Repeatable."),
    ] = None,
    allow_schema_change: Annotated[
        bool,
        typer.Option("--allow-schema-change", help="Accept other tensor names, shapes or dtypes."),
    ] = False,
    request_id: Annotated[
        str | None, typer.Option(help="A retry with the same ID publishes once.")
    ] = None,
    timeout_seconds: Annotated[
        float | None, typer.Option(help="Default: 300 plus 100 per GB.")
    ] = None,
    json_output: JsonOption = False,
    origins: OriginsOption = None,
) -> None:
    """Publish a file or directory as the next version, taking over from any older publisher."""
    from weightcast.publisher.publisher import Publisher

    parsed_metadata = parse_metadata(metadata or [])
    with Publisher(origins, preallocate=False) as publisher:
        with show_progress(publisher.get_uploaded_fraction):
            published = publisher.publish(
                path,
                metadata=parsed_metadata,
                allow_schema_change=allow_schema_change,
                timeout_seconds=timeout_seconds,
                request_id=request_id,
            )
        if json_output:
            print(json.dumps(vars(published)), flush=True)
        else:
            print(f"published version {published.version}, digest {published.digest}", flush=True)

"""`weightcast publish`"""

import glob
import json
import signal
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any

import typer

from weightcast.cli.options import (
    JsonOption,
    ModelOption,
    OriginsOption,
    parse_metadata,
    parse_version,
)
from weightcast.cli.output import print_result
from weightcast.cli.progress import show_progress
from weightcast.config import DEFAULT_MODEL, check_model_name
from weightcast.errors import ConfigurationError


def _parse_base(text: str) -> tuple[str, int | str]:
    model, _, version = text.partition(":")
    if not (model and version):
        raise ConfigurationError(f"--base {text!r:.200} is not MODEL:VERSION, such as default:1")
    return check_model_name(model), parse_version(version)


def run_publish(
    path: Annotated[
        str,
        typer.Argument(
            help="A file, or a directory, of which the weights, configuration and tokenizer are "
            "published. Links are followed."
        ),
    ],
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
    include: Annotated[
        list[str] | None,
        typer.Option(metavar="PATTERN", help="Also publish the matching files. Repeatable."),
    ] = None,
    exclude: Annotated[
        list[str] | None,
        typer.Option(metavar="PATTERN", help="Omit the matching files. Repeatable."),
    ] = None,
    dtype: Annotated[
        str | None,
        typer.Option(help="Cast floating-point tensors to bfloat16, float16 or float32."),
    ] = None,
    keep_dtype: Annotated[
        list[str] | None,
        typer.Option(
            metavar="PATTERN", help="Neither cast nor quantize the matching tensors. Repeatable."
        ),
    ] = None,
    quantization: Annotated[
        str | None, typer.Option(help="Publish a checkpoint in fp8-block or int8-channel format.")
    ] = None,
    partition_count: Annotated[
        int, typer.Option(min=1, help="Spread the tensors over this many hosts of each replica.")
    ] = 1,
    dry_run: Annotated[
        bool,
        typer.Option("--dry-run", help="Validate and list the files only. Needs no cluster."),
    ] = False,
    watch: Annotated[
        bool,
        typer.Option(
            "--watch", help="Keep publishing each subdirectory of PATH in which the marker appears."
        ),
    ] = False,
    marker: Annotated[
        str, typer.Option(metavar="NAME", help="The file that marks a checkpoint as complete.")
    ] = "STABLE",
    json_output: JsonOption = False,
    model: ModelOption = DEFAULT_MODEL,
    base: Annotated[
        str | None,
        typer.Option(metavar="MODEL:VERSION", help="Publish a LoRA adapter of this version."),
    ] = None,
    origins: OriginsOption = None,
) -> None:
    """Publish a file or directory as the next version, taking over from any older publisher."""
    from weightcast.cli.publish_dry_run import print_selected_files
    from weightcast.config import load_config
    from weightcast.format.model_files import BASE_MODEL_NAME
    from weightcast.publisher.request import PublishedVersion
    from weightcast.system.diagnostics import configure_logging
    from weightcast.tensors.cast import TensorCast
    from weightcast.tensors.file_selection import FilePatterns, may_select_name
    from weightcast.watcher.checkpoint_queue import CheckpointQueue
    from weightcast.watcher.watch import (
        CheckpointWatcher,
        WatchPublisher,
        read_head_request_id,
        read_log_entries,
        read_revoked_versions,
    )

    given_metadata = parse_metadata(metadata or [])
    base_version = None if base is None else _parse_base(base)
    if not path:  # An unset shell variable must not publish the working directory.
        raise ConfigurationError("PATH is empty")
    if watch and request_id is not None:
        raise ConfigurationError("--watch derives each request ID itself; omit --request-id")
    if watch and dry_run:
        raise ConfigurationError("--dry-run takes one checkpoint's directory; omit --watch")
    if watch and marker and not Path(marker).is_absolute() and not may_select_name(marker, include):
        exclude = [*(exclude or []), glob.escape(marker)]  # So that no warning names it.
    if base is not None and dry_run:  # As a publish does.
        exclude = [*(exclude or []), BASE_MODEL_NAME]
    patterns = FilePatterns.from_arguments(include, exclude)
    cast = TensorCast.from_arguments(dtype, keep_dtype, quantization)
    if dry_run:
        print_selected_files(path, patterns, cast, partition_count, json_output=json_output)
        return

    def publish_path(
        path: Path | str, request_id: str | None, metadata: dict[str, Any]
    ) -> PublishedVersion:
        with show_progress("Publishing", publisher.get_uploaded_fraction):
            return publisher.publish(
                path,
                metadata=metadata | given_metadata,
                base=base_version,
                allow_schema_change=allow_schema_change,
                timeout_seconds=timeout_seconds,
                request_id=request_id,
                include=include,
                exclude=exclude,
                dtype=dtype,
                keep_dtype=keep_dtype,
            )

    with WatchPublisher(
        origins,
        model=model,
        preallocate=watch,
        partition_count=partition_count,
        quantization=quantization,
    ) as publisher:
        results: Iterable[PublishedVersion]
        if watch:
            configure_logging()
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
            config = load_config(origins, model=model)
            queue = CheckpointQueue(
                Path(path),
                marker,
                patterns,
                lambda: read_head_request_id(config),
                lambda: read_revoked_versions(config),
            )
            publisher.verify_input = queue.verify_selected_files
            if queue.restore_history(read_log_entries(config)):
                publisher.acquire_epoch()
            results = CheckpointWatcher(queue, publish_path).publish_forever()
        else:
            results = [publish_path(path, request_id, {})]
        for published in results:
            summary = f"published version {published.version}, digest {published.digest}"
            print_result(json.dumps(vars(published)) if json_output else summary)

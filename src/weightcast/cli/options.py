"""Options that several commands share. Secrets are never options: `ps` would show them."""

from pathlib import Path
from typing import Annotated

import typer

from weightcast.config import DEFAULT_MODEL, check_model_name, load_config, parse_address
from weightcast.errors import ConfigurationError, InvalidMetadataError

MAX_OPTION_VALUE = 1 << 31  # For a count or a duration that a message or a timer must hold.


def check_server_address(parameter: typer.CallbackParam, address: str | None) -> str | None:
    """Refuse clear text beyond loopback before the server opens its data or starts an engine."""
    from weightcast.transport.plaintext import check_server_host

    if address:
        action = f"use {parameter.opts[0]} {address}"
        check_server_host(load_config(origins=()), parse_address(address)[0], action)
    return address


OriginsOption = Annotated[
    str | None,
    typer.Option(
        "--origins",
        metavar="HOST:PORT,...",
        help="The origin list, the same everywhere. Default: $WEIGHTCAST_ORIGINS.",
        show_default=False,
    ),
]
ModelOption = Annotated[
    str,
    typer.Option("--model", metavar="NAME", help="The model's name.", callback=check_model_name),
]
ModelsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--model",
        metavar="NAME",
        help="A model to hold. Repeatable.",
        show_default=DEFAULT_MODEL,
        callback=lambda names: [*dict.fromkeys(map(check_model_name, names or ()))],
    ),
]
ArchiveUrlOption = Annotated[
    str | None,
    typer.Option(
        "--archive-url",
        metavar="URL",
        help="Read the archive at this URL, with the provider's credentials. No cluster is needed.",
        show_default=False,
    ),
]
PreviousClusterStoppedOption = Annotated[
    bool,
    typer.Option(
        "--previous-cluster-stopped",
        help="Declare that the origins that last used --archive-url have stopped, if they could "
        "not record that there.",
    ),
]
NewArchiveUrlOption = Annotated[
    str | None,
    typer.Option(
        "--archive-url",
        metavar="URL",
        help="Keep the archive at s3://BUCKET/PREFIX, gs://BUCKET/PREFIX, az://CONTAINER/PREFIX or "
        "file:///SHARED_DIRECTORY. An archive that a finished cluster left there is continued.",
        show_default="the origins' disks",
    ),
]
ListenOption = Annotated[
    str,
    typer.Option(
        "--listen",
        metavar="HOST:PORT",
        help="The address to listen on. Beyond loopback it needs TLS.",
        callback=check_server_address,
    ),
]
AdvertiseOption = Annotated[
    str | None,
    typer.Option(
        "--advertise",
        metavar="HOST:PORT",
        help="The address that other processes connect to. Default: --listen.",
        callback=check_server_address,
        show_default=False,
    ),
]
HeadVersionsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--head-version",
        metavar="[MODEL=]VERSION",
        help="The version of the backup to serve as --next-version. Repeat it for other models.",
        show_default="each model's newest",
    ),
]
OnlyDefaultModelOption = Annotated[
    bool,
    typer.Option(
        "--only-default-model",
        help="Declare that the cluster has never had a named model, even after the backup. "
        "Without it, the restored cluster refuses requests whose `model` is an unknown name.",
    ),
]
VersionArgument = Annotated[str, typer.Argument(help="A version number, a tag, or 'latest'.")]
MajorityTimeoutOption = Annotated[
    float, typer.Option(min=0, help="How long to wait for a majority of the origins.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON on standard output.")]
LogDirectoryOption = Annotated[
    Path | None,
    typer.Option(file_okay=False, help="Keep the local processes' logs in this directory."),
]


def parse_head_versions(items: list[str] | None) -> dict[str, int]:
    versions: dict[str, int] = {}
    for item in items or ():
        model, separator, text = item.rpartition("=")
        model = check_model_name(model) if separator else DEFAULT_MODEL
        if not (text.isdecimal() and len(text) < 17 and int(text)) or model in versions:
            raise ConfigurationError(
                f"--head-version {item!r:.100} is not [MODEL=]VERSION with a VERSION of at least 1 "
                "and at most 16 digits, or repeats a model"
            )
        versions[model] = int(text)
    return versions


def parse_version(text: str) -> int | str:
    from weightcast.log.registry import check_version_name

    if text.isdecimal() and len(text) < 19:
        return int(text)
    try:
        check_version_name(text)
    except ConfigurationError:
        raise ConfigurationError(
            f"VERSION={text!r:.200} is neither a version number, nor a tag name, nor 'latest'"
        ) from None
    return text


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

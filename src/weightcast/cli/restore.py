"""`weightcast restore`."""

from pathlib import Path
from typing import Annotated

import typer

from weightcast.cli.options import HeadVersionsOption, OnlyDefaultModelOption, parse_head_versions
from weightcast.cli.output import print_result
from weightcast.config import DEFAULT_MODEL


def run_restore(
    backup_directory: Annotated[
        Path, typer.Argument(help="A copy of an origin's data directory, or a stopped origin's.")
    ],
    data_directory: Annotated[
        Path, typer.Option(help="The new data directory of one origin. It must be empty or absent.")
    ],
    next_version: Annotated[
        int,
        typer.Option(
            help="The number under which to serve each model's head. It must be above every "
            "version that was ever published in any model. The numbers that it skips name nothing."
        ),
    ],
    head_versions: HeadVersionsOption = None,
    omit_model: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME", help="Leave out a model that the backup has lost. Repeatable."
        ),
    ] = None,
    drop_damaged_versions: Annotated[
        bool,
        typer.Option(
            "--drop-damaged-versions", help="Give up the versions that the backup has lost."
        ),
    ] = False,
    origin_count: Annotated[
        int | None,
        typer.Option(min=1, help="The length of the new origin list.", show_default="unchanged"),
    ] = None,
    only_default_model: OnlyDefaultModelOption = False,
) -> None:
    """Prepare one stopped origin from a backup. The others start empty, and `init` completes it."""
    import uvloop

    from weightcast.origin.restore import restore_backup

    settings, entries = uvloop.run(
        restore_backup(
            backup_directory,
            data_directory,
            next_version,
            parse_head_versions(head_versions),
            origin_count,
            omit_model or (),
            may_drop_versions=drop_damaged_versions,
            has_only_default_model=only_default_model,
        )
    )
    print_result(
        f"Prepared {data_directory}: cluster_id={settings.cluster_id} "
        f"origin_count={settings.origin_count}"
    )
    for model, entry in sorted(entries.items()):
        prefix = "" if entries.keys() == {DEFAULT_MODEL} else f"{model}: "
        print_result(
            f"{prefix}Version {entry.version} has the content of version {entry.rollback_version}, "
            f"digest {entry.digest}. Versions after {entry.parent_version} are lost."
            if entry
            else f"{prefix}The backup has no version, so the next one is version {next_version}."
        )
    if entries.keys() == {DEFAULT_MODEL} and not only_default_model:
        print_result(
            "Requests whose `model` is not `default` will get 404. If the cluster has never had "
            "a named model, restore again with --only-default-model to accept any name."
        )
    print_result(
        "Models and revocations after the backup, and all sessions, are lost. Repeat any such "
        "revocation.\nIf a version above is one of those revoked, restore again into an empty "
        "directory, with another --head-version.\n"
        "Start one origin on this directory and the others on empty ones, then run "
        "`weightcast init`."
    )

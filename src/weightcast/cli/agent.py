"""`weightcast agent`."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from weightcast.cli.options import (
    MAX_OPTION_VALUE,
    AdvertiseOption,
    ListenOption,
    ModelsOption,
    OriginsOption,
)
from weightcast.config import DEFAULT_ADAPTER_CACHE_BYTES, DEFAULT_MODEL


def run_agent(
    listen: ListenOption,
    data_directory: Annotated[
        Path, typer.Option(help="Holds all of this host's weights; normally on tmpfs.")
    ],
    origins: OriginsOption = None,
    advertise: AdvertiseOption = None,
    models: ModelsOption = None,
    memory_limit_bytes: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="For the slots, histories and payload caches of all models.",
            show_default="what the machine permits",
        ),
    ] = None,
    max_resident_versions: Annotated[
        int,
        typer.Option(
            min=2,
            max=MAX_OPTION_VALUE,
            help="Each model's slots, counting the one being downloaded.",
        ),
    ] = 3,
    history_bytes: Annotated[
        int | None,
        typer.Option(
            min=0,
            help="Memory for each model's undo log, which rebuilds recent versions.",
            show_default="a third of a version",
        ),
    ] = None,
    adapter_cache_bytes: Annotated[
        int, typer.Option(min=0, help="Memory for the LoRA adapters of each model.")
    ] = DEFAULT_ADAPTER_CACHE_BYTES,
    zone: Annotated[str, typer.Option(help="Hosts relay only to hosts of the same zone.")] = "",
    partition: Annotated[
        str,
        typer.Option(
            metavar="INDEX/COUNT",
            help="Hold only this partition of each version. INDEX counts from 0.",
            show_default="the whole version",
        ),
    ] = "0/1",
    replica: Annotated[
        str, typer.Option(metavar="NAME", help="Shared by the hosts that serve one copy together.")
    ] = "",
    whole_versions: Annotated[
        bool,
        typer.Option(
            "--whole-versions",
            help="Hold every tensor despite --partition, as tensor parallelism across hosts needs.",
        ),
    ] = False,
) -> None:
    """Receive, relay and hold versions for the workers of this host."""
    from weightcast.agent.process import serve_agent
    from weightcast.config import load_config, select_advertised_address
    from weightcast.format.partition import Partition, validate_replica_name
    from weightcast.system.heap import configure_server_heap
    from weightcast.system.runtime import run_service

    held_partition = Partition.parse(partition)
    validate_replica_name(replica, held_partition)
    address = select_advertised_address(listen, advertise)
    config = load_config(origins)
    configure_server_heap()
    run_service(
        partial(
            serve_agent,
            config,
            listen,
            address,
            data_directory,
            max_resident_versions,
            zone,
            partition=held_partition,
            replica=replica,
            history_bytes=history_bytes,
            holds_whole_versions=whole_versions,
            models=models or [DEFAULT_MODEL],
            memory_limit_bytes=memory_limit_bytes,
            adapter_cache_bytes=adapter_cache_bytes,
        )
    )

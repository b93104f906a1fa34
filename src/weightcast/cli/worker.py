"""`weightcast worker`."""

import asyncio
import logging
from pathlib import Path
from typing import Annotated, Any

import typer

from weightcast.cli.options import (
    MAX_OPTION_VALUE,
    AdvertiseOption,
    ListenOption,
    ModelsOption,
    OriginsOption,
)
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import ConfigurationError


def _create_server_option(description: str, *names: str, **settings: Any) -> Any:
    return typer.Option(*names, help=description, rich_help_panel="External engine", **settings)


def run_worker(
    listen: ListenOption,
    agent_directory: Annotated[
        Path, typer.Option(metavar="DIRECTORY", help="The data directory of this host's agent.")
    ],
    models: ModelsOption = None,
    engine: Annotated[str, typer.Option(help="standin, transformers or external.")] = "standin",
    device: Annotated[
        str, typer.Option(help="Transformers engine: cpu, or a GPU such as cuda:0.")
    ] = "cpu",
    step_interval_seconds: Annotated[
        float, typer.Option(min=0, help="Stand-in engine: minimum time between a request's steps.")
    ] = 0.0,
    step_read_bytes: Annotated[
        int, typer.Option(min=1, help="Stand-in engine: bytes of weights that each step reads.")
    ] = 65536,
    load_seconds: Annotated[
        float, typer.Option(min=0, help="Stand-in engine: minimum time to load a version.")
    ] = 0.0,
    prefill_seconds_per_token: Annotated[
        float,
        typer.Option(
            min=0, help="Stand-in engine: how long each prompt or resumed token stops all steps."
        ),
    ] = 0.0,
    max_loaded_versions: Annotated[
        int | None,
        typer.Option(min=1, help="Versions that the engine holds. With 1, it reloads in place."),
    ] = None,
    max_loaded_adapters: Annotated[
        int,
        typer.Option(min=1, max=1024, help="Adapters that the engine holds. Others take turns."),
    ] = 16,
    reload_drain_seconds: Annotated[
        float, typer.Option(min=0, help="How long requests that cannot move may delay a reload.")
    ] = 10.0,
    reload_deadline_seconds: Annotated[
        float,
        typer.Option(help="Reload in place within this time of a publish, even without a plan."),
    ] = 30.0,
    max_concurrent_requests: Annotated[
        int,
        typer.Option(
            min=1, max=MAX_OPTION_VALUE, help="Requests beyond this are refused with `overloaded`."
        ),
    ] = 4096,
    drain_timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long requests may continue after SIGTERM.")
    ] = 10.0,
    server_type: Annotated[str, _create_server_option("llama.cpp, vllm or sglang.")] = "",
    server_command: Annotated[
        str,
        _create_server_option(
            "Starts one server per version. Needs {directory}, {name}, and {port} or {socket}."
        ),
    ] = "",
    server_url: Annotated[
        str, _create_server_option("A running server on this host: unix:/PATH or http://HOST:PORT.")
    ] = "",
    server_adapters: Annotated[
        bool, _create_server_option("Load versions as LoRA adapters instead.", "--server-adapters")
    ] = False,
    server_timeout_seconds: Annotated[
        float,
        _create_server_option(
            "A server without a reply or a token has failed.", min=0.1, max=MAX_OPTION_VALUE
        ),
    ] = 120.0,
    load_timeout_seconds: Annotated[
        float, _create_server_option("A longer load has failed and is retried.", min=0.1)
    ] = 600.0,
    ignore_weights: Annotated[
        list[str] | None,
        _create_server_option(
            "Tensors or files that the server need not use, such as 'v_head.*'. Repeatable.",
            metavar="PATTERN",
        ),
    ] = None,
    allow_unverified_reload: Annotated[bool, typer.Option(hidden=True)] = False,
    reload_stagger_seconds: Annotated[float | None, typer.Option(hidden=True)] = None,
    reload_group: Annotated[str | None, typer.Option(hidden=True)] = None,
    advertise: AdvertiseOption = None,
    origins: OriginsOption = None,  # Accepted like every server's; only the agent dials origins.
) -> None:
    """Serve HTTP inference on the versions that this host's agent holds."""
    from weightcast.config import load_config, select_advertised_address
    from weightcast.engines.registry import EngineOptions, ServerOptions, create_engine
    from weightcast.system.runtime import run_service
    from weightcast.worker.executor import Executor
    from weightcast.worker.process import serve_worker

    models = models or [DEFAULT_MODEL]
    if len(models) > 1 and engine == "external":
        raise ConfigurationError(
            f"--engine external serves one model, but --model names {', '.join(models)}: run one "
            "worker and one server for each"
        )
    config = load_config(origins)
    address = select_advertised_address(listen, advertise)
    options = EngineOptions(
        step_interval_seconds=step_interval_seconds,
        step_read_bytes=step_read_bytes,
        load_seconds=load_seconds,
        prefill_seconds_per_token=prefill_seconds_per_token,
        max_loaded_versions=max_loaded_versions,
        max_loaded_adapters=max_loaded_adapters,
        device=device,
        drain_seconds=reload_drain_seconds,
        server=ServerOptions(
            server_type=server_type,
            command=server_command,
            url=server_url,
            loads_adapters=server_adapters,
            timeout_seconds=server_timeout_seconds,
            load_timeout_seconds=load_timeout_seconds,
            ignored_weights=tuple(ignore_weights or ()),
        ),
    )

    async def serve(stop: asyncio.Event) -> None:
        if (reload_stagger_seconds, reload_group) != (None, None):
            logging.getLogger(__name__).warning(
                "--reload-stagger-seconds and --reload-group are ignored: the plan decides both"
            )
        executors = [
            Executor(
                agent_directory,
                create_engine(engine, options),
                address,
                max_concurrent_requests,
                reload_deadline_seconds,
                model,
            )
            for model in models
        ]
        await serve_worker(config, listen, executors, drain_timeout_seconds, stop)

    run_service(serve)

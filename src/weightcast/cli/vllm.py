"""`weightcast vllm`"""

import json
import sys
from importlib.util import find_spec
from typing import Annotated

import typer

from weightcast.cli.options import ModelOption
from weightcast.cli.server_launch import (
    AgentDirectoryOption,
    SocketOption,
    TimeoutOption,
    prepare_launch,
)
from weightcast.config import DEFAULT_MODEL, get_model_directory
from weightcast.errors import ConfigurationError

_PLUGIN_PACKAGE = "weightcast.engines.vllm_plugin"


def run_vllm(
    agent_directory: AgentDirectoryOption,
    socket: SocketOption,
    arguments: Annotated[
        list[str] | None, typer.Argument(help="After `--`: further options of `vllm serve`.")
    ] = None,
    timeout_seconds: TimeoutOption = 3600.0,
    model: ModelOption = DEFAULT_MODEL,
) -> None:
    """Start vLLM with the weightcast plugin on this host's current version.

    On a host of a replica, it starts the node whose rank is the host's partition index.
    """
    from weightcast.engines.vllm_plugin.protocol import PLUGIN_ARGUMENTS, create_vllm_variables

    if find_spec("vllm") is None:
        raise ConfigurationError(f"vLLM is not installed for {sys.executable}")
    agent_directory = get_model_directory(agent_directory, model)
    launch, arguments = prepare_launch(agent_directory, socket, timeout_seconds), arguments or []
    launch.require_option("--master-addr", arguments)
    if launch.node_rank:
        entry = [f"{_PLUGIN_PACKAGE}.headless", "--headless"]
    else:
        entry = ["vllm.entrypoints.launchers.api_server.entry", "--uds", str(launch.socket_path)]
        entry += ["--middleware", f"{_PLUGIN_PACKAGE}.shutdown.StoppedEngineMiddleware"]
    loader_settings = json.dumps({"agent_directory": str(agent_directory.absolute())})
    command = [
        *(sys.executable, "-P", "-m", *entry, "--model", str(launch.model_directory)),
        *("--nnodes", str(launch.node_count), "--node-rank", str(launch.node_rank)),
        *(*PLUGIN_ARGUMENTS, "--model-loader-extra-config", loader_settings, *arguments),
    ]
    launch.run_server(command, launch.environment | create_vllm_variables(arguments))

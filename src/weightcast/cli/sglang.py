"""`weightcast sglang`"""

import os
import secrets
import shutil
import sys
from importlib.util import find_spec
from pathlib import Path
from socket import SO_REUSEADDR, SOL_SOCKET
from socket import socket as Socket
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
from weightcast.engines.sglang_plugin import protocol
from weightcast.errors import ConfigurationError


def _copy_headers(agent_directory: Path, model_directory: Path) -> None:
    """SGLang selects some models' quantization by the dtypes there. Reading a tensor would fail."""
    from weightcast.engines.rank.start_version import pin_start_directory
    from weightcast.format.safetensors import parse_data_offset

    with pin_start_directory(str(agent_directory)) as directory:
        for path in directory.glob("*.safetensors.index.json"):
            shutil.copyfile(path, model_directory / path.name)
        for path in directory.glob("*.safetensors"):
            with path.open("rb") as file:
                header_bytes = parse_data_offset(file.read(8), path.stat().st_size, path.name)
                (model_directory / path.name).write_bytes(os.pread(file.fileno(), header_bytes, 0))


def reserve_port() -> Socket:
    """Bind a loopback port, which only a socket with SO_REUSEADDR, as SGLang's, can then share."""
    reservation = Socket()
    reservation.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    reservation.set_inheritable(True)
    return reservation


def run_sglang(
    agent_directory: AgentDirectoryOption,
    socket: SocketOption,
    arguments: Annotated[
        list[str] | None, typer.Argument(help="After `--`: further options of `sglang serve`.")
    ] = None,
    timeout_seconds: TimeoutOption = 3600.0,
    model: ModelOption = DEFAULT_MODEL,
) -> None:
    """Start SGLang with the weightcast plugin on this host's current version.

    On a host of a replica, it starts the node whose rank is the host's partition index.
    """
    if find_spec("sglang") is None:
        raise ConfigurationError(f"SGLang is not installed for {sys.executable}")
    agent_directory = get_model_directory(agent_directory, model)
    launch, arguments = prepare_launch(agent_directory, socket, timeout_seconds), arguments or []
    launch.require_option("--dist-init-addr", arguments)
    _copy_headers(agent_directory, launch.model_directory)
    reservation = reserve_port()  # SGLang warms itself up over TCP.
    command = [
        *(sys.executable, "-P", "-m", "sglang.launch_server"),
        *("--model-path", str(launch.model_directory)),
        *("--host", "127.0.0.1", "--port", str(reservation.getsockname()[1])),
        *("--nnodes", str(launch.node_count), "--node-rank", str(launch.node_rank), *arguments),
    ]
    variables = {
        protocol.AGENT_DIRECTORY_VARIABLE: str(agent_directory.absolute()),
        protocol.SOCKET_VARIABLE: str(launch.socket_path),
        protocol.ADMIN_KEY_VARIABLE: secrets.token_hex(16),
    }
    launch.run_server(command, protocol.add_sglang_variables(launch.environment | variables))

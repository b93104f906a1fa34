"""`weightcast vllm`"""

import json
import os
import shutil
import sys
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated

import typer

from weightcast.errors import ConfigurationError
from weightcast.system.directories import lock_directory


def run_vllm(
    agent_directory: Annotated[
        Path, typer.Option(metavar="DIRECTORY", help="The data directory of this host's agent.")
    ],
    socket: Annotated[
        Path, typer.Option(metavar="PATH", help="The Unix socket to serve, in a private directory.")
    ],
    arguments: Annotated[
        list[str] | None, typer.Argument(help="After `--`: further options of `vllm serve`.")
    ] = None,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, max=1e9, help="How long to wait for the host's first version.")
    ] = 3600.0,
) -> None:
    """Start vLLM with the weightcast plugin on this host's current version."""
    from weightcast.engines.vllm_plugin.protocol import PLUGIN_ARGUMENTS
    from weightcast.versions.local import LocalVersions

    if find_spec("vllm") is None:
        raise ConfigurationError(f"vLLM is not installed for {sys.executable}")
    socket = socket.absolute()
    socket.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    if socket.parent.stat().st_mode & 0o007:
        raise ConfigurationError(
            f"every local user could replace the weights through --socket {socket}: "
            "put it in a new directory, or in one that other users cannot access"
        )
    state_directory = Path(f"{socket}.state")
    os.set_inheritable(lock_directory(state_directory), True)  # Locked until the server ends.
    if socket.is_socket():
        socket.unlink()  # vLLM neither removes nor replaces it.
    # vLLM reads its configuration and tokenizer by path, at any time. A slot is reused.
    model_directory = state_directory / "model"
    shutil.rmtree(model_directory, ignore_errors=True)
    with LocalVersions(agent_directory) as versions:
        versions.wait_for_version(timeout_seconds=timeout_seconds)
        with versions.pin_current_version() as pin:
            for path in pin.directory.rglob("*"):
                if path.is_file() and ".safetensors" not in path.suffixes:
                    destination = model_directory / path.relative_to(pin.directory)
                    destination.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile(path, destination)
    loader_settings = json.dumps({"agent_directory": str(agent_directory.absolute())})
    command = [
        *(sys.executable, "-P", "-m", "vllm.entrypoints.launchers.api_server.entry"),
        *("--model", str(model_directory), "--uds", str(socket), *PLUGIN_ARGUMENTS),
        *("--middleware", "weightcast.engines.vllm_plugin.shutdown.StoppedEngineMiddleware"),
        *("--model-loader-extra-config", loader_settings, *(arguments or ())),
    ]
    environment = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
    os.execve(sys.executable, command, environment | {"VLLM_SERVER_DEV_MODE": "1"})

"""What the commands that start an inference server have in common."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Annotated, NamedTuple

import typer

from weightcast.errors import ConfigurationError, WeightcastError
from weightcast.system.directories import lock_directory
from weightcast.system.reaper import Reaper

EXIT_TIMEOUT_SECONDS = 5.0  # For a server whose ranks have ended.

AgentDirectoryOption = Annotated[
    Path, typer.Option(metavar="DIRECTORY", help="The data directory of this host's agent.")
]
SocketOption = Annotated[
    Path, typer.Option(metavar="PATH", help="The Unix socket to serve, in a private directory.")
]
TimeoutOption = Annotated[
    float, typer.Option(min=0, max=1e9, help="How long to wait for the host's first version.")
]


class ServerLaunch(NamedTuple):
    socket_path: Path
    model_directory: Path  # The first version's files, without the weights.
    node_rank: int  # The agent's partition index and count.
    node_count: int
    environment: dict[str, str]  # Without weightcast's secrets.

    def require_option(self, name: str, arguments: list[str]) -> None:
        """In a replica, require the server's option that names the node with rank 0."""
        names = (argument.partition("=")[0].replace("_", "-") for argument in arguments)
        if self.node_count > 1 and name not in names:
            raise ConfigurationError(
                f"this host has partition {self.node_rank}/{self.node_count} of a replica: add "
                f"{name} after `--`, with an address of the host that has partition 0"
            )

    def run_server(self, command: list[str], environment: dict[str, str]) -> None:
        """Become the server. In a replica, run it as a child, and end it once its ranks have ended.

        A server can wait forever for the reply of a rank that it has lost on another host.
        """
        from weightcast.engines.rank_protocol import RANK_PIPE_VARIABLE

        if self.node_count == 1:
            os.execve(command[0], command, environment)
        pipe_path = self.model_directory.with_name("ranks")
        pipe_path.unlink(missing_ok=True)
        os.mkfifo(pipe_path, 0o600)
        is_stopping = threading.Event()

        def stop_server(*_: object) -> None:
            is_stopping.set()
            server.terminate()

        def kill_after_ranks() -> None:
            pipe_path.read_bytes()
            time.sleep(EXIT_TIMEOUT_SECONDS)
            server.kill()

        with contextlib.closing(Reaper()) as reaper:
            environment = environment | {RANK_PIPE_VARIABLE: str(pipe_path)}
            server = subprocess.Popen(command, env=environment, process_group=reaper.process_group)
            for signal_number in (signal.SIGINT, signal.SIGTERM):
                signal.signal(signal_number, stop_server)
            threading.Thread(target=kill_after_ranks, daemon=True).start()
            exit_status = server.wait()
        if not is_stopping.is_set():  # A member's server has status 0 after the loss of a rank.
            raise WeightcastError(
                f"the server has ended with {exit_status=}: restart it on every host of the replica"
            )


def prepare_launch(agent_directory: Path, socket: Path, timeout_seconds: float) -> ServerLaunch:
    """Lock the socket's state directory until the server ends, and wait for a version."""
    from weightcast.versions.local import LocalVersions

    socket = socket.absolute()
    socket.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    if socket.parent.stat().st_mode & 0o007:
        raise ConfigurationError(
            f"every local user could replace the weights through --socket {socket}: "
            "put it in a new directory, or in one that other users cannot access"
        )
    state_directory = Path(f"{socket}.state")
    os.set_inheritable(lock_directory(state_directory), True)
    if socket.is_socket():
        socket.unlink()  # A server neither removes nor replaces it.
    # A server reads its configuration and tokenizer by path, at any time. A slot is reused.
    model_directory = state_directory / "model"
    shutil.rmtree(model_directory, ignore_errors=True)
    with LocalVersions(agent_directory) as versions:
        versions.wait_for_version(timeout_seconds=timeout_seconds)
        with versions.pin_current_version() as pin:
            partition = versions.read_admission_record().partition
            for path in pin.directory.rglob("*"):
                if path.is_file() and ".safetensors" not in path.suffixes:
                    destination = model_directory / path.relative_to(pin.directory)
                    destination.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile(path, destination)
    environment = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
    return ServerLaunch(socket, model_directory, partition.index, partition.count, environment)

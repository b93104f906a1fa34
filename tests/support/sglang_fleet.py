"""A local cluster whose workers run SGLang on the CPU. It needs scripts/test-sglang's packages."""

import contextlib
import os
import shlex
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from tests.support.cluster import wait_until
from tests.support.server_fleet import (
    CHECKOUT_DIRECTORY,
    SERVER_VARIABLES,
    START_TIMEOUT_SECONDS,
    ServerFleet,
    open_fleet,
)
from weightcast.cli.sglang import reserve_port
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.system.reaper import Reaper

ADMIN_KEY = "admin-key"
SHIM_DIRECTORY = CHECKOUT_DIRECTORY / "tests/real_sglang/shims"
SGLANG_VARIABLES = SERVER_VARIABLES | {
    "PYTHONPATH": f"{SERVER_VARIABLES['PYTHONPATH']}:{SHIM_DIRECTORY}",
    "SGLANG_CPU_OMP_THREADS_BIND": "0|0",  # Required for two ranks. Only its kernels apply it.
    "SGLANG_HOST_IP": "127.0.0.1",  # Its lookup would connect a socket to a public address.
    "SGLANG_REQUIRED_PLUGINS": "tests",
    "SGLANG_USE_CPU_ENGINE": "1",
}
SGLANG_COMMAND = (str(Path(sys.executable).with_name("sglang")), "serve", "--host=127.0.0.1")
SGLANG_ARGUMENTS = (
    "--device=cpu",
    "--attention-backend=torch_native",
    "--disable-overlap-schedule",
    "--max-total-tokens=16384",
    "--sleep-on-idle",
)


def create_launch_command(agent_directory: Path, socket_path: str, *arguments: str) -> list[str]:
    command = [sys.executable, "-m", "weightcast", "sglang", f"--socket={socket_path}"]
    return [*command, f"--agent-directory={agent_directory}", "--", *SGLANG_ARGUMENTS, *arguments]


@contextlib.contextmanager
def run_server(command: list[str], **variables: str) -> Iterator[subprocess.Popen]:
    environment = os.environ | SGLANG_VARIABLES | variables
    with contextlib.closing(Reaper()) as reaper:
        server = subprocess.Popen(command, env=environment, process_group=reaper.process_group)
        yield server
    server.wait(60)


@contextlib.contextmanager
def serve_checkpoint(directory: Path, *arguments: str, has_plugin: bool = True) -> Iterator[str]:
    """Start SGLang on a TCP port, with the documented variables, and yield its URL."""

    def is_ready() -> bool:
        assert server.poll() is None, "the server has ended"
        with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/health", timeout=30):
            return True
        return False

    variables = {"SGLANG_ADMIN_API_KEY": ADMIN_KEY, "SGLANG_RETURN_ORIGINAL_LOGPROB": "1"}
    if has_plugin:
        variables["SGLANG_REQUIRED_PLUGINS"] = "tests,weightcast"
    with reserve_port() as reservation:
        url = f"http://127.0.0.1:{(port := reservation.getsockname()[1])}"
        command = [*SGLANG_COMMAND, *SGLANG_ARGUMENTS, f"--model-path={directory}"]
        with run_server([*command, f"--port={port}", *arguments], **variables) as server:
            wait_until(is_ready, START_TIMEOUT_SECONDS)
            yield url


class SglangFleet(ServerFleet):
    server_type, server_variables = "sglang", SGLANG_VARIABLES

    async def add_process_worker(self, *sglang_arguments: str) -> ServerProcess:
        arguments = ("--model-path={directory}", "--served-model-name={name}", "--port={port}")
        command = [*SGLANG_COMMAND, *SGLANG_ARGUMENTS, *arguments, *sglang_arguments]
        return await self.add_worker("--server-command", shlex.join(command))

    async def add_reloading_worker(self, *sglang_arguments: str) -> ServerProcess:
        socket_path = self.get_socket_path(len(self.servers))
        worker = await self.add_worker(f"--server-url=unix:{socket_path}")
        agent_directory = self.cluster.agents[-1].data_directory
        self.start_server(create_launch_command(agent_directory, socket_path, *sglang_arguments))
        return worker


def open_sglang_fleet():
    return open_fleet(SglangFleet)

"""Process mode: one server process per loaded version, started from a command template."""

import asyncio
import contextlib
import logging
import os
import secrets
import shlex
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections import deque
from pathlib import Path
from typing import IO

from weightcast.engines.expected_weights import ExpectedWeights
from weightcast.engines.external.adapters.loader import AdapterLoader
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient, ServerError
from weightcast.engines.external.generation.vocabulary import read_vocabulary_size
from weightcast.engines.external.model import ExternalModel
from weightcast.engines.external.server_api import ReloadableServerApi, ServerApi
from weightcast.engines.external.servers.llama_cpp.api import LlamaCppApi
from weightcast.engines.interface import Engine, Model
from weightcast.engines.registry import EngineOptions
from weightcast.engines.sglang_plugin.protocol import add_sglang_variables
from weightcast.engines.vllm_plugin.protocol import create_vllm_variables
from weightcast.errors import ConfigurationError
from weightcast.system.directories import select_temporary_directory
from weightcast.versions.pin import VersionPin

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.02
_TERMINATION_TIMEOUT_SECONDS = 3.0
_OUTPUT_TIMEOUT_SECONDS = 0.5
_MAX_LINE_BYTES = 4096
_MAX_TEMPORARY_PATH_BYTES = 64  # The path of the socket below it must fit in 107 bytes.
_REPORTED_LINE_COUNT = 4
_CRASH_STATUSES = (-signal.SIGABRT, -signal.SIGBUS, -signal.SIGFPE, -signal.SIGSEGV)
# Leads the server's process group. Its input ends when the worker closes it or dies, so no server
# outlives its worker and keeps an accelerator.
_WATCHDOG_SCRIPT = 'trap "" HUP INT TERM; read -r line; rm -rf -- "$0"; kill -s KILL 0'
# SGLang's key protects only its control routes, which it refuses if it has none.
_API_KEY_VARIABLES = ("LLAMA_API_KEY", "SGLANG_ADMIN_API_KEY", "VLLM_API_KEY")


def parse_command_template(template: str) -> list[str]:
    try:
        arguments = shlex.split(template)
    except ValueError as error:
        raise ConfigurationError(f"cannot parse --server-command {template!r}: {error}") from error
    has_one_address = ("{port}" in template) != ("{socket}" in template)
    if not (has_one_address and "{directory}" in template and "{name}" in template):
        raise ConfigurationError(
            f"--server-command {template!r} needs {{directory}}, {{name}} as the served model "
            "name, and either {port} or {socket}"
        )
    if shutil.which(arguments[0]) is None:
        raise ConfigurationError(f"--server-command starts with {arguments[0]!r}: no such program")
    return arguments


def _find_free_port() -> int:
    """Another process can take it first. The load then fails its identity check and is retried."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


async def _wait_for_exit(process: subprocess.Popen[bytes]) -> None:
    deadline = time.monotonic() + _TERMINATION_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


def _copy_output(stream: IO[bytes], last_lines: deque[bytes]) -> None:
    with stream:
        while line := stream.readline(_MAX_LINE_BYTES):
            last_lines.append(line)
            with contextlib.suppress(OSError):
                os.write(2, line)


class ProcessEngine(Engine):
    has_slow_load = True

    def __init__(self, api_class: type[ServerApi], engine_options: EngineOptions) -> None:
        self.api_class = api_class
        self.options = options = engine_options.server
        self.max_loaded_adapters = engine_options.max_loaded_adapters
        self.command_template = parse_command_template(options.command)
        if api_class.has_unprotected_routes and "{port}" in options.command:
            raise ConfigurationError(
                f"every local user could replace the weights of {api_class.server_name} on a TCP "
                "port: in --server-command, use --uds {socket} instead of {port}"
            )

    def open_model(self, pin: VersionPin) -> Model:
        return _ProcessModel(self, pin)


class _ProcessModel(ExternalModel):
    def __init__(self, engine: ProcessEngine, pin: VersionPin) -> None:
        super().__init__(pin, engine.options.server_type)
        self._engine = engine
        self._watchdog: subprocess.Popen[bytes] | None = None
        self._server: subprocess.Popen[bytes] | None = None

    async def load_version(self) -> None:
        await self._wait_for_server(self._start_server())
        if isinstance(self.api, LlamaCppApi):
            self.vocabulary_size = await self.api.read_vocabulary_size()
            await self.api.check_files(self.pin.directory, self._engine.options.ignored_weights)
            await self.api.read_settings()
        elif isinstance(self.api, ReloadableServerApi):
            self.vocabulary_size = read_vocabulary_size(self.pin.directory)
            await self._check_weights(self.api)
            engine = self._engine
            self.adapter_loader = AdapterLoader(
                self.api, engine.options, engine.max_loaded_adapters
            )

    async def has_server_crashed(self, error: ServerError) -> bool:
        assert self._server is not None, "the server has not been started"
        if await super().has_server_crashed(error):
            return True
        await _wait_for_exit(self._server)
        return self._server.returncode in _CRASH_STATUSES

    async def close(self) -> None:
        try:
            await super().close()
            if self.adapter_loader is not None:
                await self.adapter_loader.close()
            if self._server is not None:
                await self.api.client.close()
                self._server.terminate()
                await _wait_for_exit(self._server)
        finally:
            if self._watchdog is not None and self._watchdog.stdin is not None:
                self._watchdog.stdin.close()
        for process in filter(None, (self._watchdog, self._server)):
            await _wait_for_exit(process)

    async def _wait_for_server(self, server: subprocess.Popen[bytes]) -> None:
        last_lines: deque[bytes] = deque(maxlen=_REPORTED_LINE_COUNT)
        reader = threading.Thread(
            target=_copy_output, args=(server.stderr, last_lines), daemon=True
        )
        reader.start()
        while (exit_status := server.poll()) is None:
            with contextlib.suppress(ServerError):
                await self.check_identity()
                await self.api.client.check_health()  # SGLang answers during its warm-up.
                return
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        await asyncio.to_thread(reader.join, _OUTPUT_TIMEOUT_SECONDS)  # A child may hold the pipe.
        last_output = b"".join(last_lines).decode(errors="replace").strip()
        raise ServerError(f"the server ended with {exit_status=} and {last_output=}")

    async def _check_weights(self, api: ReloadableServerApi) -> None:
        engine = self._engine
        await api.check_settings()
        expected = await asyncio.to_thread(
            ExpectedWeights, self.pin.directory, engine.options.ignored_weights
        )
        await api.create_weight_control().check_new_server(expected)

    def _start_server(self) -> subprocess.Popen[bytes]:
        options = self._engine.options
        private_directory = tempfile.mkdtemp(
            prefix="weightcast-server-", dir=select_temporary_directory(_MAX_TEMPORARY_PATH_BYTES)
        )
        self._watchdog = subprocess.Popen(
            ["/bin/sh", "-c", _WATCHDOG_SCRIPT, private_directory],
            stdin=subprocess.PIPE,
            process_group=0,
        )
        port = _find_free_port() if "{port}" in options.command else 0
        socket_path = "" if port else str(Path(private_directory, "server.sock"))
        values = {
            "{name}": self.name,
            "{port}": str(port),
            "{socket}": socket_path,
            "{directory}": str(self.pin.directory),
        }
        command = self._engine.command_template
        for placeholder, value in values.items():
            command = [argument.replace(placeholder, value) for argument in command]
        api_key = secrets.token_hex(16)
        environment = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
        environment |= create_vllm_variables(command) | dict.fromkeys(_API_KEY_VARIABLES, api_key)
        url = f"http://127.0.0.1:{port}" if port else UNIX_SOCKET_URL
        client = ServerClient(url, options.timeout_seconds, api_key, socket_path)
        self.api = self._engine.api_class(client)
        logger.info("starting a server version=%d command=%r", self.pin.version, command)
        try:
            self._server = subprocess.Popen(
                command,
                env=add_sglang_variables(environment),
                stdin=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                process_group=self._watchdog.pid,
            )
        except OSError as error:
            raise ServerError(f"cannot start {command[0]!r}: {error}") from error
        return self._server

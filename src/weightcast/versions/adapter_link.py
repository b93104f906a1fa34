"""How a worker gets an adapter's files from its agent, and pins them.

The worker sends one line of JSON on the agent's socket. The agent sends an empty line each second
while it works, and then the reply. It keeps the files until the worker has closed the connection.
From then on the pin is a shared lock on their directory, so it outlasts a restart of the agent.
"""

import asyncio
import contextlib
import fcntl
import os
from pathlib import Path
from typing import NamedTuple

import msgspec

from weightcast.errors import ErrorCode, GenerationError
from weightcast.format.version_key import VersionReference
from weightcast.versions.link import open_socket_path

ADAPTERS_DIRECTORY = "adapters"  # It has one subdirectory for each digest.
ADAPTERS_SOCKET_FILE = "adapters.sock"
KEEPALIVE_SECONDS = 1.0
SILENCE_TIMEOUT_SECONDS = 4.0  # Then the request moves to another worker.


class AdapterRequest(NamedTuple):
    """The agent compares both with the adapter's log entry."""

    adapter: VersionReference
    base: VersionReference


class AdapterReply(NamedTuple):
    error_code: str = ""
    message: str = ""


class AdapterPin:
    """The agent removes no directory while one is open."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError:
            self.release()
            raise

    def release(self) -> None:
        os.close(self._descriptor)


async def pin_adapter(agent_directory: Path, request: AdapterRequest) -> AdapterPin:
    """Return once the host has the verified files, or raise a GenerationError."""
    try:
        with open_socket_path(agent_directory, ADAPTERS_SOCKET_FILE) as path:
            reader, writer = await asyncio.open_unix_connection(path)
        with contextlib.closing(writer):
            writer.write(msgspec.json.encode(request) + b"\n")
            line = b"\n"
            while line == b"\n":
                async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
                    line = await reader.readuntil()
            reply = msgspec.json.decode(line, type=AdapterReply)
            if not reply.error_code:
                return AdapterPin(agent_directory / ADAPTERS_DIRECTORY / request.adapter.digest)
    except (OSError, asyncio.IncompleteReadError) as error:
        reply = AdapterReply(ErrorCode.VERSION_UNAVAILABLE, f"the agent did not answer: {error!r}")
    model, version, _ = request.adapter
    message = f"cannot get the adapter {model=} {version=}: {reply.message}"
    raise GenerationError(message, reply.error_code)

"""How a worker has its agent keep the version of a direct evaluation in the archive.

The worker sends the version as one line of JSON. The agent replies with an error message, which is
empty once a majority of the origins stores the pin. The pin lasts until the worker disconnects.
"""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

import msgspec

from weightcast.errors import RequestRefusedError
from weightcast.versions.link import open_socket_path

ARCHIVE_SOCKET_FILE = "archive.sock"
REPLY_TIMEOUT_SECONDS = 20.0


async def pin_archived_version(agent_directory: Path, version: int) -> Callable[[], object]:
    """Return the function that releases the pin, or raise RequestRefusedError."""
    with contextlib.ExitStack() as stack:
        try:
            async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
                with open_socket_path(agent_directory, ARCHIVE_SOCKET_FILE) as path:
                    reader, writer = await asyncio.open_unix_connection(path)
                stack.callback(writer.close)
                writer.write(msgspec.json.encode(version) + b"\n")
                message = msgspec.json.decode(await reader.readuntil(), type=str)
        except (OSError, asyncio.IncompleteReadError) as error:
            message = f"cannot pin {version=} in the archive: the agent did not answer: {error!r}"
        if message:
            raise RequestRefusedError(message)
        return stack.pop_all().close

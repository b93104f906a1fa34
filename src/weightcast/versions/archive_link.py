"""How a worker has its agent keep the version of a direct evaluation in the archive.

The worker sends the version as one line of JSON. The agent replies with an error message, which is
empty once a majority of the origins stores the pin. The pin lasts until the worker disconnects.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from weightcast.errors import RequestRefusedError
from weightcast.versions.link import open_socket_path

ARCHIVE_SOCKET_FILE = "archive.sock"
REPLY_TIMEOUT_SECONDS = 20.0
MAX_PENDING_COUNT = 16  # Of one worker and model.


class ArchiveLinks:
    """Each request's pin replaces the earlier one, so a version keeps one connection open."""

    def __init__(self, agent_directory: Path) -> None:
        self._agent_directory = agent_directory
        self._pending_permits = asyncio.Semaphore(MAX_PENDING_COUNT)
        self._writers: dict[int, asyncio.StreamWriter] = {}  # By version.
        self._request_counts: Counter[int] = Counter()

    async def pin_version(self, version: int) -> Callable[[], object]:
        """Return the function that releases the pin, or raise RequestRefusedError."""
        try:
            async with asyncio.timeout(REPLY_TIMEOUT_SECONDS), self._pending_permits:
                writer = await self._request_pin(version)
        except (OSError, asyncio.IncompleteReadError) as error:
            raise RequestRefusedError(
                f"cannot pin {version=} in the archive: the agent did not answer: {error!r}"
            ) from error
        if previous := self._writers.get(version):
            previous.close()
        self._writers[version] = writer
        self._request_counts[version] += 1
        return partial(self._release_pin, version)

    async def _request_pin(self, version: int) -> asyncio.StreamWriter:
        with open_socket_path(self._agent_directory, ARCHIVE_SOCKET_FILE) as path:
            reader, writer = await asyncio.open_unix_connection(path)
        with contextlib.ExitStack() as stack:
            stack.callback(writer.close)
            writer.write(msgspec.json.encode(version) + b"\n")
            if message := msgspec.json.decode(await reader.readuntil(), type=str):
                raise RequestRefusedError(message)
            stack.pop_all()
        return writer

    def _release_pin(self, version: int) -> None:
        self._request_counts[version] -= 1
        if not self._request_counts[version]:
            del self._request_counts[version]
            self._writers.pop(version).close()

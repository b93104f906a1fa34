"""A Unix socket in the agent's directory, for the other processes on its host."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from weightcast.system.tasks import cancel_tasks, start_task
from weightcast.versions.link import open_socket_path

logger = logging.getLogger(__name__)

_REPAIR_POLL_SECONDS = 0.5
_BACKLOG = 4096

ClientHandler = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Coroutine[Any, Any, None]]


async def serve_local_socket(path: Path, answer_client: ClientHandler) -> None:
    """Run until cancelled, and replace the socket's file if it is deleted."""
    tasks = set[asyncio.Task[None]]()

    def accept_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        task = start_task(tasks, answer_client(reader, writer))
        task.add_done_callback(lambda _: writer.transport.abort())

    try:
        while True:
            try:
                path.unlink(missing_ok=True)
                with open_socket_path(path.parent, path.name) as short_path:
                    listener = socket.create_server(short_path, family=socket.AF_UNIX)
                server = await asyncio.start_server(accept_client, sock=listener, backlog=_BACKLOG)
                with contextlib.closing(server):
                    while path.exists():
                        await asyncio.sleep(_REPAIR_POLL_SECONDS)
            except OSError as error:  # Its clients handle a missing socket.
                logger.debug("cannot listen on path=%s: error=%r", path, error)
            await asyncio.sleep(2 * _REPAIR_POLL_SECONDS)  # Until any deletion has ended.
    finally:
        await cancel_tasks(tasks)
        with contextlib.suppress(OSError):
            path.unlink()

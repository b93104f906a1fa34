"""Accepts HTTP connections in batches.

uvloop's own server accepts one connection per loop iteration, which on a busy gateway is a few
dozen per second. See journal/gateway.md.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from weightcast.transport.server import MAX_ACCEPT_BATCH_COUNT

logger = logging.getLogger(__name__)


async def accept_connections(
    listener: socket.socket,
    create_protocol: Callable[[], asyncio.Protocol],
    tls_context: ssl.SSLContext | None,
) -> None:
    """Serve each connection to `listener` with a new protocol, until cancelled."""
    loop = asyncio.get_running_loop()

    async def attach_protocol(connection: socket.socket) -> None:
        with suppress(OSError, RuntimeError):  # The TLS handshake failed, or the peer has left.
            await loop.connect_accepted_socket(create_protocol, connection, ssl=tls_context)

    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                tasks.create_task(attach_protocol((await loop.sock_accept(listener))[0]))
                for _ in range(MAX_ACCEPT_BATCH_COUNT):
                    tasks.create_task(attach_protocol(listener.accept()[0]))
            except BlockingIOError:
                pass
            except OSError as error:  # For example, the descriptor limit is reached.
                logger.warning("accept failed: error=%r", str(error))
                await asyncio.sleep(0.1)

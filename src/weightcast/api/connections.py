"""Resets HTTP connections that make no progress, and keeps waiting clients from timing out."""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import contextmanager

from aiohttp import web

STALL_TIMEOUT_SECONDS = 60.0
_CHECKS_PER_TIMEOUT = 4
# OpenAI's Python client sends this header. After 600 s without a byte, its default timeout, it
# sends the request again, which discards the output so far and may pin another version.
READ_TIMEOUT_HEADER = "X-Stainless-Read-Timeout"
INTERIM_RESPONSE_INTERVAL_SECONDS = 540.0

logger = logging.getLogger(__name__)


class StallMonitor:
    """A connection is stalled while it has no request, or while its client reads nothing."""

    def __init__(self) -> None:
        self._busy_connections: set[object] = set()
        # The unsent byte count at the last check, and the number of checks that found it unchanged.
        self._stalls: dict[object, tuple[int, int]] = {}

    def begin_request(self, request: web.Request) -> None:
        self._busy_connections.add(request.protocol)
        self._stalls.pop(request.protocol, None)

    def end_request(self, request: web.Request) -> None:
        """aiohttp writes an unstreamed response after this."""
        self._busy_connections.discard(request.protocol)

    async def run(self, server: web.Server) -> None:
        while True:
            await asyncio.sleep(STALL_TIMEOUT_SECONDS / _CHECKS_PER_TIMEOUT)
            previous_stalls, self._stalls = self._stalls, {}
            for connection in server.connections:
                if (transport := connection.transport) is None:
                    continue
                byte_count = transport.get_write_buffer_size()
                if not byte_count and connection in self._busy_connections:
                    continue
                previous_byte_count, check_count = previous_stalls.get(connection, (None, 0))
                check_count = check_count + 1 if byte_count == previous_byte_count else 0
                if check_count < _CHECKS_PER_TIMEOUT:
                    self._stalls[connection] = byte_count, check_count
                    continue
                if byte_count:
                    logger.warning("resetting an unread response: peer=%s", connection.peername)
                transport.abort()  # `close` would wait for the client to read.


@contextmanager
def send_interim_responses(request: web.Request) -> Iterator[None]:
    """Restart the client's read timeout periodically. The block must not write to the client."""
    if READ_TIMEOUT_HEADER not in request.headers or request.version < (1, 1):
        yield
        return

    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def send_interim_response() -> None:
        nonlocal timer
        if request.transport is not None and not request.transport.is_closing():
            request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            timer = loop.call_later(INTERIM_RESPONSE_INTERVAL_SECONDS, send_interim_response)

    timer = loop.call_later(INTERIM_RESPONSE_INTERVAL_SECONDS, send_interim_response)
    try:
        yield
    finally:
        timer.cancel()

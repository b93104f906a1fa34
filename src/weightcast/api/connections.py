"""Resets HTTP connections that make no progress, and keeps waiting clients from timing out."""

import asyncio
import logging
import socket
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from aiohttp import web

STALL_TIMEOUT_SECONDS = 60.0
_CHECKS_PER_TIMEOUT = 4
# OpenAI's Python client sends this header. After 600 s without a byte, its default timeout, it
# sends the request again, which discards the output so far and may pin another version.
READ_TIMEOUT_HEADER = "X-Stainless-Read-Timeout"
INTERIM_RESPONSE_INTERVAL_SECONDS = 540.0
MAX_READ_TIMEOUT_MARGIN_SECONDS = 2.0
_CONTINUE_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"
_TCP_INFO = struct.Struct("=24xI92xQ16xI")  # tcpi_unacked, tcpi_bytes_acked, tcpi_notsent_bytes.

logger = logging.getLogger(__name__)


class _SendState(NamedTuple):
    has_unsent_bytes: bool  # Also those that the client's kernel has not acknowledged.
    acknowledged_bytes: int
    buffered_bytes: int


def _is_open(transport: asyncio.Transport) -> bool:
    """A transport that is closing still sends its buffer."""
    tcp_socket = transport.get_extra_info("socket")
    return tcp_socket is not None and tcp_socket.fileno() >= 0


def _read_send_state(transport: asyncio.Transport) -> _SendState:
    """The transport's own buffer stays unchanged until the kernel's has sent megabytes."""
    if not _is_open(transport):
        return _SendState(False, 0, 0)
    tcp_socket = transport.get_extra_info("socket")
    segment_count = acknowledged_bytes = unsent_bytes = 0
    with suppress(OSError, struct.error):  # The socket has closed, or the kernel has fewer fields.
        info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        segment_count, acknowledged_bytes, unsent_bytes = _TCP_INFO.unpack_from(info)
    buffered_bytes = transport.get_write_buffer_size()
    has_unsent_bytes = bool(segment_count or unsent_bytes or buffered_bytes)
    return _SendState(has_unsent_bytes, acknowledged_bytes, buffered_bytes)


class StallMonitor:
    """A connection is stalled while it has no request, or while its client reads nothing."""

    def __init__(self) -> None:
        self._busy_connections: set[object] = set()
        # The state at the last check, and the number of checks that found it unchanged.
        self._stalls: dict[object, tuple[_SendState, int]] = {}
        self._output_transports: set[asyncio.Transport] = set()
        self._max_transport_count = 0

    @property
    def has_unsent_output(self) -> bool:
        return any(_read_send_state(item).has_unsent_bytes for item in self._output_transports)

    def track_output(self, request: web.Request) -> None:
        if request.transport is not None:
            self._output_transports.add(request.transport)
        if len(self._output_transports) > self._max_transport_count:
            self._remove_closed_transports()

    def _remove_closed_transports(self) -> None:
        self._output_transports = set(filter(_is_open, self._output_transports))
        self._max_transport_count = 2 * len(self._output_transports)

    def begin_request(self, request: web.Request) -> None:
        self._busy_connections.add(request.protocol)
        self._stalls.pop(request.protocol, None)

    def end_request(self, request: web.Request) -> None:
        self._busy_connections.discard(request.protocol)

    async def run(self, server: web.Server) -> None:
        while True:
            await asyncio.sleep(STALL_TIMEOUT_SECONDS / _CHECKS_PER_TIMEOUT)
            self._remove_closed_transports()
            previous_stalls, self._stalls = self._stalls, {}
            for connection in server.connections:
                if (transport := connection.transport) is None:
                    continue
                state = _read_send_state(transport)
                if not state.has_unsent_bytes and connection in self._busy_connections:
                    continue
                previous_state, check_count = previous_stalls.get(connection, (None, 0))
                check_count = check_count + 1 if state == previous_state else 0
                if check_count < _CHECKS_PER_TIMEOUT:
                    self._stalls[connection] = state, check_count
                    continue
                if state.has_unsent_bytes:
                    logger.warning("resetting an unread response: peer=%s", connection.peername)
                transport.abort()  # `close` would wait for the client to read.


async def answer_expect_header(request: web.Request) -> None:
    """aiohttp's handler quotes an unknown value, which fails if that is not UTF-8."""
    if request.version < (1, 1) or request.transport is None:
        return
    if request.headers["Expect"].lower() != "100-continue":
        raise web.HTTPExpectationFailed(text="the only supported Expect header is 100-continue")
    request.transport.write(_CONTINUE_RESPONSE)


@contextmanager
def preempt_read_timeout(
    request: web.Request, on_timeout: Callable[[float], None]
) -> Iterator[None]:
    """Keep the client from repeating its request. The block must not write to the client.

    Interim responses restart its default read timeout. A shorter one is the caller's choice, and
    HTTP/1.0 has no interim responses: then `on_timeout` gets the timeout just before it ends.
    """
    timeout_seconds = 0.0
    with suppress(ValueError):
        timeout_seconds = float(request.headers.get(READ_TIMEOUT_HEADER, 0))
    if not timeout_seconds > 0:
        yield
        return

    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def send_interim_response() -> None:
        nonlocal timer
        if request.transport is not None and not request.transport.is_closing():
            request.transport.write(_CONTINUE_RESPONSE)
            timer = loop.call_later(INTERIM_RESPONSE_INTERVAL_SECONDS, send_interim_response)

    delay_seconds = max(0.9 * timeout_seconds, timeout_seconds - MAX_READ_TIMEOUT_MARGIN_SECONDS)
    if delay_seconds > INTERIM_RESPONSE_INTERVAL_SECONDS and request.version >= (1, 1):
        timer = loop.call_later(INTERIM_RESPONSE_INTERVAL_SECONDS, send_interim_response)
    else:
        timer = loop.call_later(delay_seconds, on_timeout, timeout_seconds)
    try:
        yield
    finally:
        timer.cancel()

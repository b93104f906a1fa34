"""One listening port for control connections, bulk sockets, and health and metrics requests."""

import asyncio
import hmac
import logging
import os
import socket
from collections.abc import Callable
from contextlib import AsyncExitStack
from http import HTTPStatus
from typing import NamedTuple, Self

from weightcast.config import ClusterConfig
from weightcast.errors import (
    AuthenticationError,
    ConnectionFailedError,
    ProtocolError,
    ProtocolVersionError,
)
from weightcast.transport import handshake
from weightcast.transport.bulk import TICKET_PART_SIZE, BulkTicket
from weightcast.transport.connection import DIAL_TIMEOUT_SECONDS, Connection, select_cubic
from weightcast.transport.listener import accept_connections
from weightcast.transport.router import Reply, Role, Router

logger = logging.getLogger(__name__)

MAX_HTTP_REQUEST_SIZE = 16384
_TLS_RECORD_MARKER = b"\x16"
_TLS_HANDSHAKE_FAILURE_ALERT = b"\x15\x03\x03\x00\x02\x02\x28"


class HttpResponse(NamedTuple):
    status: int
    content_type: str
    body: bytes


class Server:
    def __init__(self, config: ClusterConfig, listen_address: str, router: Router) -> None:
        config.require_secret("fleet_token")
        self.config = config
        self.address = listen_address
        self.router = router
        self.http_routes: dict[str, Callable[[], HttpResponse]] = {}  # GET, by path.
        self.connections: set[Connection] = set()
        self._tls_context = config.tls.server_context if config.tls else None
        self._bulk_waiters: dict[bytes, asyncio.Future[socket.socket]] = {}
        self._exit_stack = AsyncExitStack()

    async def __aenter__(self) -> Self:
        listener = accept_connections(self.address, self._route_socket)
        select_cubic(await self._exit_stack.enter_async_context(listener))
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._exit_stack.aclose()
        for connection in list(self.connections):
            connection.close()

    def issue_bulk_ticket(self) -> tuple[BulkTicket, asyncio.Future[socket.socket]]:
        """Return a single-use ticket, and the future socket of whoever presents its ID in time."""
        loop = asyncio.get_running_loop()
        ticket = BulkTicket(os.urandom(TICKET_PART_SIZE), os.urandom(TICKET_PART_SIZE))
        future = self._bulk_waiters[ticket.ticket_id] = loop.create_future()
        future.add_done_callback(lambda _: self._bulk_waiters.pop(ticket.ticket_id))
        loop.call_later(DIAL_TIMEOUT_SECONDS, future.cancel)
        return ticket, future

    async def _route_socket(self, accepted_socket: socket.socket, peer: str) -> None:
        loop = asyncio.get_running_loop()
        is_handed_over = False
        try:
            async with asyncio.timeout(DIAL_TIMEOUT_SECONDS):
                marker = await _peek_byte(accepted_socket)
                if marker == handshake.BULK_MARKER:
                    is_handed_over = await self._route_bulk_socket(accepted_socket)
                elif marker == _TLS_RECORD_MARKER and self._tls_context is None:
                    await loop.sock_recv(accepted_socket, MAX_HTTP_REQUEST_SIZE)
                    await loop.sock_sendall(accepted_socket, _TLS_HANDSHAKE_FAILURE_ALERT)
                elif marker:
                    tls_context = self._tls_context if marker == _TLS_RECORD_MARKER else None
                    lacks_tls = tls_context is not self._tls_context
                    await loop.connect_accepted_socket(
                        lambda: _AcceptedConnection(peer, self, lacks_tls),
                        accepted_socket,
                        ssl=tls_context,
                    )
                    is_handed_over = True
        except (OSError, RuntimeError) as error:  # uvloop's RuntimeError: the peer has left.
            logger.debug("rejected connection: peer=%s error=%r", peer, error)
        finally:
            if not is_handed_over:
                accepted_socket.close()

    async def _route_bulk_socket(self, accepted_socket: socket.socket) -> bool:
        preamble = b""
        while missing_size := 1 + TICKET_PART_SIZE - len(preamble):
            if not await _peek_byte(accepted_socket):
                return False
            preamble += accepted_socket.recv(missing_size)
        waiter = self._bulk_waiters.get(preamble[1:])
        if waiter is None or waiter.done():
            return False
        waiter.set_result(accepted_socket)
        return True


async def _peek_byte(accepted_socket: socket.socket) -> bytes:
    loop = asyncio.get_running_loop()
    readable = asyncio.Event()
    loop.add_reader(accepted_socket.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(accepted_socket.fileno())
    return accepted_socket.recv(1, socket.MSG_PEEK)


class _AcceptedConnection(Connection):
    """Answers the handshake or one HTTP request; only an authenticated peer gets the router."""

    def __init__(self, peer: str, server: Server, lacks_tls: bool) -> None:
        super().__init__(peer, _HANDSHAKE_ROUTER)
        self._server = server
        self._lacks_tls = lacks_tls
        self._is_control = False
        self._next_encoder_key: bytes | None = None
        self._http_request = b""
        self._exchange: tuple[handshake.Hello, handshake.Challenge] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.connections.add(self)
        self.add_close_callback(lambda: self._server.connections.discard(self))
        self._handshake_timer = asyncio.get_running_loop().call_later(
            2 * DIAL_TIMEOUT_SECONDS, self.close, ConnectionFailedError("the handshake timed out")
        )
        self.add_close_callback(self._handshake_timer.cancel)

    def data_received(self, data: bytes) -> None:
        if self._is_control:
            super().data_received(data)
        elif not self._http_request and data.startswith(handshake.CONTROL_MARKER):
            self._is_control = True
            super().data_received(data[1:])
        else:
            self._http_request += data
            if len(self._http_request) > MAX_HTTP_REQUEST_SIZE:
                self.close()
            elif b"\r\n\r\n" in self._http_request:
                self._answer_http_request()

    def _send_reply(self, call_id: int, reply: Reply) -> None:
        super()._send_reply(call_id, reply)
        # Not by call_soon: the loop may read and answer the peer's first call before that runs.
        if self._next_encoder_key is not None:
            self.encoder.set_key(self._next_encoder_key)
            self._next_encoder_key = None

    def _answer_http_request(self) -> None:
        method, _, remainder = self._http_request.decode("latin-1").partition(" ")
        route = self._server.http_routes.get(remainder.partition(" ")[0].partition("?")[0])
        if self._lacks_tls:
            response = HttpResponse(400, "text/plain", b"this port requires TLS\n")
        elif method != "GET" or route is None:
            response = HttpResponse(404, "text/plain", b"not found\n")
        else:
            response = route()
        head = (
            f"HTTP/1.1 {response.status} {HTTPStatus(response.status).phrase}\r\n"
            f"Content-Type: {response.content_type}\r\nContent-Length: {len(response.body)}\r\n"
            "Connection: close\r\n\r\n"
        )
        self.transport.write(head.encode() + response.body)
        self.close()

    def answer_hello(self, hello: handshake.Hello) -> handshake.Challenge:
        server = self._server
        if hello.protocol_version != handshake.PROTOCOL_VERSION:
            raise ProtocolVersionError(
                f"{server.address} uses protocol_version={handshake.PROTOCOL_VERSION} and refuses "
                f"protocol_version={hello.protocol_version}; run the same release on both"
            )
        if self._lacks_tls:
            raise AuthenticationError(f"{server.address} requires TLS; set WEIGHTCAST_TLS_CA_FILE")
        if hello.role is Role.PUBLISH and server.config.publish_token is None:
            raise AuthenticationError(f"{server.address} holds no publish token; is it an origin?")
        self._exchange = hello, handshake.Challenge(os.urandom(handshake.NONCE_SIZE))
        return self._exchange[1]

    def answer_proof(self, proof: handshake.Proof) -> handshake.Proof:
        if self._exchange is None:
            raise ProtocolError("a proof must follow a hello")
        (hello, challenge), self._exchange = self._exchange, None
        token = handshake.get_token(self._server.config, hello.role)
        expected_proof = handshake.derive_key(token, hello, challenge, "client proof")
        loop = asyncio.get_running_loop()
        if not hmac.compare_digest(proof.value, expected_proof):
            self.router = Router()  # One attempt per connection.
            loop.call_soon(self.close)
            raise AuthenticationError(
                f"{self._server.address} rejected the {hello.role} token: "
                f"WEIGHTCAST_{hello.role.upper()}_TOKEN differs between the two processes"
            )
        self._handshake_timer.cancel()
        self.role, self.router = hello.role, self._server.router
        self.decoder.set_key(handshake.derive_key(token, hello, challenge, "client frames"))
        # The reply below is the last frame under the handshake key.
        self._next_encoder_key = handshake.derive_key(token, hello, challenge, "server frames")
        return handshake.Proof(handshake.derive_key(token, hello, challenge, "server proof"))


_HANDSHAKE_ROUTER = Router()
_HANDSHAKE_ROUTER.add(handshake.Hello, _AcceptedConnection.answer_hello, Role.ANONYMOUS)  # type: ignore[arg-type]
_HANDSHAKE_ROUTER.add(handshake.Proof, _AcceptedConnection.answer_proof, Role.ANONYMOUS)  # type: ignore[arg-type]

"""One listening port for control connections, bulk sockets, and health and metrics requests."""

import asyncio
import copy
import functools
import hmac
import ipaddress
import logging
import os
import select
import socket
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from http import HTTPStatus
from typing import NamedTuple, Self

from weightcast.config import ClusterConfig, check_model_name
from weightcast.errors import (
    AuthenticationError,
    ConnectionFailedError,
    LimitExceededError,
    ModelNotFoundError,
    ProtocolError,
    ProtocolVersionError,
)
from weightcast.system.descriptors import describe_descriptor_limit, is_descriptor_reserved
from weightcast.system.tasks import start_task
from weightcast.transport import handshake
from weightcast.transport.bulk import TICKET_PART_SIZE, BulkTicket
from weightcast.transport.connection import DIAL_TIMEOUT_SECONDS, Connection, select_cubic
from weightcast.transport.handshake_queue import HandshakeQueue
from weightcast.transport.listener import accept_connections, open_listener
from weightcast.transport.router import Reply, Role, Router

logger = logging.getLogger(__name__)

MAX_HTTP_REQUEST_SIZE = 16384
_UNHEALTHY_BODY = b"unhealthy: for the cause, request /health from the server's own host\n"
_TLS_RECORD_MARKER = b"\x16"
_TLS_HANDSHAKE_FAILURE_ALERT = b"\x15\x03\x03\x00\x02\x02\x28"


class HttpResponse(NamedTuple):
    status: int
    content_type: str
    body: bytes


class Server:
    """`router` serves the connections to `config.model`."""

    def __init__(self, config: ClusterConfig, listen_address: str, router: Router) -> None:
        config.require_secret("fleet_token")
        self.config = config
        self.address = listen_address
        self.router = router
        # GET, by path.
        self.http_routes: dict[str, Callable[[], HttpResponse | Awaitable[HttpResponse]]] = {}
        self.connections: set[Connection] = set()
        # Called with an authenticated peer's unknown model. It may call `add_model`, or raise.
        self.handle_unknown_model: Callable[[str], object] = lambda model: None
        # Takes ownership of a socket that began with PLANNER_MARKER, and gets the peer's address.
        self.handle_planner_socket: Callable[[socket.socket, str], object] | None = None
        self._routers = {config.model: router}
        self._tls_context = config.tls.server_context if config.tls else None
        self._tls_handshakes = HandshakeQueue()
        self._bulk_waiters: dict[bytes, asyncio.Future[socket.socket]] = {}
        self._exit_stack = AsyncExitStack()

    async def __aenter__(self) -> Self:
        listener = open_listener(self.address, self.config)
        acceptor = accept_connections(self.address, self.route_socket, listener)
        select_cubic(await self._exit_stack.enter_async_context(acceptor))
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._exit_stack.aclose()
        self.close_connections()

    def close_connections(self) -> None:
        for connection in list(self.connections):
            connection.close()

    def add_model(self, model: str) -> Self:
        """Return a view of this server with the `config` and a new `router` of `model`.

        It shares the port, so do not enter it. Add its routes before the next `await`.
        """
        assert model not in self._routers, f"{model=} already has a router"
        view = copy.copy(self)
        view.config = self.config.select_model(model)
        view.router = self._routers[model] = Router()
        return view

    def remove_model(self, model: str) -> None:
        """Refuse `model` from now on, and close its connections."""
        router = self._routers.pop(model)
        for connection in [c for c in self.connections if c.router is router]:
            connection.close()

    def has_model(self, model: str) -> bool:
        return model in self._routers

    def find_router(self, model: str) -> Router:
        if model not in self._routers:
            self.handle_unknown_model(check_model_name(model))
        if model not in self._routers:
            raise ModelNotFoundError(f"{self.address} has no model {model!r}")
        return self._routers[model]

    def issue_bulk_ticket(self) -> tuple[BulkTicket, asyncio.Future[socket.socket]]:
        """Return a single-use ticket, and the future socket of whoever presents its ID in time."""
        loop = asyncio.get_running_loop()
        ticket = BulkTicket(os.urandom(TICKET_PART_SIZE), os.urandom(TICKET_PART_SIZE))
        future = self._bulk_waiters[ticket.ticket_id] = loop.create_future()
        future.add_done_callback(lambda _: self._bulk_waiters.pop(ticket.ticket_id))
        loop.call_later(DIAL_TIMEOUT_SECONDS, future.cancel)
        return ticket, future

    async def route_socket(self, accepted_socket: socket.socket, peer: str) -> None:
        """Take ownership of a non-blocking socket from which nothing has been read."""
        loop = asyncio.get_running_loop()
        is_handed_over = False
        try:
            async with asyncio.timeout(DIAL_TIMEOUT_SECONDS):
                marker = await _peek_byte(accepted_socket)
                if marker == handshake.BULK_MARKER:
                    is_handed_over = await self._route_bulk_socket(accepted_socket)
                elif marker == handshake.PLANNER_MARKER and self.handle_planner_socket:
                    accepted_socket.recv(1)
                    self.handle_planner_socket(accepted_socket, peer)
                    is_handed_over = True
                elif marker == _TLS_RECORD_MARKER and self._tls_context is None:
                    await loop.sock_recv(accepted_socket, MAX_HTTP_REQUEST_SIZE)
                    await loop.sock_sendall(accepted_socket, _TLS_HANDSHAKE_FAILURE_ALERT)
                elif marker:
                    tls_context = self._tls_context if marker == _TLS_RECORD_MARKER else None
                    lacks_tls = tls_context is not self._tls_context
                    if tls_context is not None:
                        await self._tls_handshakes.wait_for_turn()
                        if _has_peer_closed(accepted_socket):
                            return
                    is_reserved = is_descriptor_reserved(accepted_socket.fileno())
                    await loop.connect_accepted_socket(
                        lambda: _AcceptedConnection(peer, self, lacks_tls, is_reserved),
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


def _has_peer_closed(accepted_socket: socket.socket) -> bool:
    """Unlike a read, it sees the end of the stream behind unread bytes."""
    poller = select.poll()
    poller.register(accepted_socket, select.POLLRDHUP)
    return bool(poller.poll(0))


def _is_peer_on_this_host(transport: asyncio.BaseTransport) -> bool:
    local_address, peer_address = map(transport.get_extra_info, ("sockname", "peername"))
    if not (local_address and peer_address):
        return False
    is_loopback = ipaddress.ip_address(local_address[0].removeprefix("::ffff:")).is_loopback
    return bool(is_loopback or local_address[0] == peer_address[0])


class _AcceptedConnection(Connection):
    """Answers the handshake or one HTTP request; only an authenticated peer gets the router.

    If its descriptor `is_reserved`, that peer must have the publish token, as no host does.
    """

    def __init__(
        self, peer: str, server: Server, lacks_tls: bool, is_reserved: bool = False
    ) -> None:
        super().__init__(peer, _HANDSHAKE_ROUTER)
        self._server = server
        self._lacks_tls = lacks_tls
        self._is_reserved = is_reserved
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
            elif b"\r\n\r\n" in self._http_request and not self._handler_tasks:
                start_task(self._handler_tasks, self._answer_http_request())

    def eof_received(self) -> bool:
        """An HTTP client may close its side before the response. TLS has no such state."""
        is_answering = bool(self._http_request and self._handler_tasks)
        return is_answering and self.transport.get_extra_info("sslcontext") is None

    def _send_reply(self, call_id: int, reply: Reply) -> None:
        super()._send_reply(call_id, reply)
        # Not by call_soon: the loop may read and answer the peer's first call before that runs.
        if self._next_encoder_key is not None:
            self.encoder.set_key(self._next_encoder_key)
            self._next_encoder_key = None

    async def _answer_http_request(self) -> None:
        method, _, remainder = self._http_request.decode("latin-1").partition(" ")
        path = remainder.partition(" ")[0].partition("?")[0]
        route = self._server.http_routes.get(path)
        if self._lacks_tls:
            response = HttpResponse(400, "text/plain", b"this port requires TLS\n")
        elif method != "GET" or route is None:
            response = HttpResponse(404, "text/plain", b"not found\n")
        else:
            result = route()
            response = result if isinstance(result, HttpResponse) else await result
            # Its causes name paths and addresses.
            if path.startswith("/health") and not _is_peer_on_this_host(self.transport):
                is_healthy = response.status == HTTPStatus.OK
                response = response._replace(body=b"ok\n" if is_healthy else _UNHEALTHY_BODY)
        head = (
            f"HTTP/1.1 {response.status} {HTTPStatus(response.status).phrase}\r\n"
            f"Content-Type: {response.content_type}\r\nContent-Length: {len(response.body)}\r\n"
            "Connection: close\r\n\r\n"
        )
        if not self.transport.is_closing():
            self.transport.write(head.encode() + response.body)
        self.close()

    def answer_hello(self, hello: handshake.Hello) -> handshake.Challenge:
        server = self._server
        if hello.protocol_version != handshake.PROTOCOL_VERSION:
            raise ProtocolVersionError(
                f"{server.address} uses protocol_version={handshake.PROTOCOL_VERSION} and refuses "
                f"protocol_version={hello.protocol_version}; run the same release on both. "
                "`weightcast --version` prints a build's protocol versions"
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
        derive_key = functools.partial(
            handshake.derive_key, token, hello, challenge, model=proof.model
        )
        loop = asyncio.get_running_loop()
        if not hmac.compare_digest(proof.value, derive_key("client proof")):
            self.router = Router()  # One attempt per connection.
            loop.call_soon(self.close)
            raise AuthenticationError(
                f"{self._server.address} rejected the {hello.role} token: "
                f"WEIGHTCAST_{hello.role.upper()}_TOKEN differs between the two processes"
            )
        if self._is_reserved and hello.role is not Role.PUBLISH:
            self.router = Router()
            loop.call_soon(self.close)
            raise LimitExceededError(f"{self._server.address}: {describe_descriptor_limit()}")
        self.router = self._server.find_router(proof.model)
        self.role, self.model = hello.role, proof.model
        self.is_background = proof.is_background
        if (gate := self.router.idle_gate) is not None and not self.is_background:
            gate.add_client(self)
            self.add_close_callback(lambda: gate.remove_client(self))
        self._handshake_timer.cancel()
        self.decoder.set_key(derive_key("client frames"))
        # The reply below is the last frame under the handshake key.
        self._next_encoder_key = derive_key("server frames")
        return handshake.Proof(derive_key("server proof"), proof.model)


_HANDSHAKE_ROUTER = Router()
_HANDSHAKE_ROUTER.add(handshake.Hello, _AcceptedConnection.answer_hello, Role.ANONYMOUS)
_HANDSHAKE_ROUTER.add(handshake.Proof, _AcceptedConnection.answer_proof, Role.ANONYMOUS)

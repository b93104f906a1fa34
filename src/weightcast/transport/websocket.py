"""An authenticated link to a worker's HTTP port, from a gateway or another host of its replica.

A frame is a MessagePack array of messages and a keyed, sequence-numbered tag.
"""

import asyncio
import contextlib
import hmac
import logging
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import ClientWebSocketResponse, WSMsgType, web
from blake3 import blake3

from weightcast.config import DEFAULT_MODEL, MIB, ClusterConfig, parse_address
from weightcast.errors import (
    AuthenticationError,
    ConnectionFailedError,
    InvalidRequestError,
    ProtocolError,
    ProtocolVersionError,
)
from weightcast.transport.plaintext import check_peer_host

logger = logging.getLogger(__name__)

PROTOCOL_HEADER = "X-Weightcast-Link-Protocol"
PROTOCOL_VERSION = "5"
MAX_FRAME_BYTES = 96 * MIB  # Over the largest single message that the request limits allow.
HANDSHAKE_TIMEOUT_SECONDS = 10.0
DIALER_TIMEOUT_SECONDS = 60.0  # A live gateway pings four times as often.
CONNECTION_ERRORS = (ConnectionFailedError, aiohttp.ClientError, OSError)
_TARGET_FRAME_BYTES = MIB
_NONCE_BYTES = 16
_TAG_BYTES = 16

WebSocket = web.WebSocketResponse | ClientWebSocketResponse
MessageT = TypeVar("MessageT")

_encode = msgspec.msgpack.Encoder().encode


def _encode_bodies(messages: Sequence[msgspec.Struct]) -> Iterator[bytes]:
    """Encode one frame at a time: each choice of a group repeats its prompt."""
    parts: list[msgspec.Raw] = []
    byte_count = 0
    for part in map(_encode, messages):
        if parts and byte_count + len(part) > _TARGET_FRAME_BYTES:
            yield _encode(parts)
            parts, byte_count = [], 0
        parts.append(msgspec.Raw(part))
        byte_count += len(part)
    yield _encode(parts)


def _compute_tag(key: bytes, frame_number: int, body: bytes) -> bytes:
    return blake3(frame_number.to_bytes(8, "little"), key=key).update(body).digest(_TAG_BYTES)


class LinkChannel:
    """An authenticated link. One task sends and one receives."""

    def __init__(self, socket: WebSocket, send_key: bytes, receive_key: bytes) -> None:
        self.sent_frame_count = 0
        self.received_frame_count = 0
        self._socket = socket
        self._send_key = send_key
        self._receive_key = receive_key

    async def send_messages(self, messages: Sequence[msgspec.Struct]) -> None:
        for body in _encode_bodies(messages):
            self.sent_frame_count += 1
            tag = _compute_tag(self._send_key, self.sent_frame_count, body)
            await self._socket.send_bytes(tag + body)

    async def receive_messages(
        self, decoder: msgspec.msgpack.Decoder[list[MessageT]]
    ) -> list[MessageT]:
        frame = await _receive_bytes(self._socket)
        tag, body = frame[:_TAG_BYTES], frame[_TAG_BYTES:]
        self.received_frame_count += 1
        expected_tag = _compute_tag(self._receive_key, self.received_frame_count, body)
        if not hmac.compare_digest(tag, expected_tag):
            raise ProtocolError(f"frame {self.received_frame_count} failed its integrity check")
        try:
            return decoder.decode(body)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"malformed frame: {error}") from error

    async def close(self) -> None:
        await _close_socket(self._socket)


async def _close_socket(socket: WebSocket) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.02):  # A hung peer never confirms; cancellation also closes.
            await socket.close()


async def _receive_bytes(socket: WebSocket) -> bytes:
    message = await socket.receive()
    if message.type is not WSMsgType.BINARY:
        raise ConnectionFailedError("the connection was closed")
    data: bytes = message.data
    return data


class LinkCredentials:
    """Mutual proof of the fleet token and the API key together. Neither is sent."""

    def __init__(self, config: ClusterConfig) -> None:
        self._key = hmac.digest(
            config.require_secret("fleet_token").encode(errors="surrogateescape"),
            config.require_secret("api_key").encode(errors="surrogateescape"),
            "sha256",
        )
        # Replayable, so it grants nothing; it only denies a frame buffer to other clients.
        self.upgrade_authorization = "Link " + self._compute_proof(b"upgrade").hex()

    async def authenticate(self, socket: WebSocket, *, is_server: bool) -> LinkChannel:
        own_role, peer_role = (b"worker", b"gateway") if is_server else (b"gateway", b"worker")
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
            own_nonce = secrets.token_bytes(_NONCE_BYTES)
            await socket.send_bytes(own_nonce)
            peer_nonce = await _receive_bytes(socket)
            await socket.send_bytes(self._compute_proof(own_role + peer_nonce + own_nonce))
            peer_proof = await _receive_bytes(socket)
        expected_proof = self._compute_proof(peer_role + own_nonce + peer_nonce)
        if not hmac.compare_digest(peer_proof, expected_proof):
            raise AuthenticationError(
                "the peer has another WEIGHTCAST_FLEET_TOKEN or WEIGHTCAST_API_KEY"
            )
        return LinkChannel(
            socket,
            send_key=self._compute_proof(b"frames " + own_role + own_nonce + peer_nonce),
            receive_key=self._compute_proof(b"frames " + peer_role + peer_nonce + own_nonce),
        )

    def _compute_proof(self, transcript: bytes) -> bytes:
        return hmac.digest(self._key, transcript, "sha256")


def format_link_path(path: str, model: str) -> str:
    return path if model == DEFAULT_MODEL else f"{path}/{model}"


@contextlib.asynccontextmanager
async def dial_link(
    session: aiohttp.ClientSession, config: ClusterConfig, address: str, path: str
) -> AsyncIterator[LinkChannel]:
    """Reach `config.model`. The caller limits the time. Raises one of CONNECTION_ERRORS."""
    path = format_link_path(path, config.model)
    credentials = LinkCredentials(config)
    host, port = parse_address(address)
    await check_peer_host(config, address, host)
    authority = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    try:
        socket = await session.ws_connect(
            f"{'https' if config.tls else 'http'}://{authority}{path}",
            headers={
                "Authorization": credentials.upgrade_authorization,
                PROTOCOL_HEADER: PROTOCOL_VERSION,
            },
            ssl=config.tls.client_context if config.tls else True,
            max_msg_size=MAX_FRAME_BYTES,
        )
    except aiohttp.WSServerHandshakeError as error:
        if error.status == 401:
            raise AuthenticationError(
                "it has another WEIGHTCAST_FLEET_TOKEN or WEIGHTCAST_API_KEY"
            ) from error
        if error.headers and (peer_version := error.headers.get(PROTOCOL_HEADER)):
            raise ProtocolVersionError(
                f"it uses link protocol_version={peer_version} and refuses "
                f"protocol_version={PROTOCOL_VERSION}; run the same release on both. "
                "`weightcast --version` prints a build's protocol versions"
            ) from error
        raise ProtocolError(
            f"it answered with status {error.status}; is it a worker of model {config.model!r}?"
        ) from error
    try:
        yield await credentials.authenticate(socket, is_server=False)
    finally:
        await _close_socket(socket)


async def accept_link(
    request: web.BaseRequest,
    credentials: LinkCredentials,
    use_channel: Callable[[LinkChannel], Awaitable[None]],
) -> web.StreamResponse:
    """Upgrade `request`, and close the link when `use_channel` ends."""
    authorization = request.headers.get("Authorization", "").encode(errors="surrogateescape")
    if not hmac.compare_digest(authorization, credentials.upgrade_authorization.encode()):
        raise InvalidRequestError("the link credentials are wrong", code="invalid_api_key")
    if request.headers.get(PROTOCOL_HEADER) != PROTOCOL_VERSION:
        return web.Response(status=426, headers={PROTOCOL_HEADER: PROTOCOL_VERSION})
    socket = web.WebSocketResponse(
        max_msg_size=MAX_FRAME_BYTES, receive_timeout=DIALER_TIMEOUT_SECONDS, compress=False
    )
    try:
        await socket.prepare(request)
    except ValueError as error:  # aiohttp lets this escape for a key that is not ASCII.
        raise InvalidRequestError(f"the WebSocket handshake is malformed: {error}") from error
    try:
        await use_channel(await credentials.authenticate(socket, is_server=True))
    except (ConnectionFailedError, OSError) as error:
        logger.info("link closed: peer=%s cause=%r", request.remote, error)
    finally:
        await _close_socket(socket)
    return socket

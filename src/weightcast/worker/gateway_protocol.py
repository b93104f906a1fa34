"""The protocol between a gateway and a worker: one WebSocket that multiplexes every request.

A frame is a MessagePack array of messages and a keyed, sequence-numbered tag. Each try of a request
on a worker is an attempt with its own number, so a late message of an abandoned attempt can never
add a token to the output. The worker answers every frame with a `Load`; an empty one is a ping.
"""

import asyncio
import contextlib
import hmac
import secrets
from collections.abc import Iterator, Sequence
from typing import Any, TypeVar

import msgspec
from aiohttp import ClientWebSocketResponse, WSMsgType, web
from blake3 import blake3

from weightcast.config import MIB, ClusterConfig
from weightcast.engines.interface import GenerationRequest
from weightcast.errors import AuthenticationError, ConnectionFailedError, ProtocolError

LINK_PATH = "/internal/link"
PROTOCOL_HEADER = "X-Weightcast-Link-Protocol"
PROTOCOL_VERSION = "2"
MAX_FRAME_BYTES = 96 * MIB  # Over the largest single message that the request limits allow.
HANDSHAKE_TIMEOUT_SECONDS = 10.0
_TARGET_FRAME_BYTES = MIB
_NONCE_BYTES = 16
_TAG_BYTES = 16

WebSocket = web.WebSocketResponse | ClientWebSocketResponse
MessageT = TypeVar("MessageT")


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Start(_Message):
    attempt_id: int
    request: GenerationRequest
    is_streamed: bool
    stream_interval_seconds: float  # For every streamed attempt of this link, from now on.


class Probe(_Message):
    """Asks which version a new request would get. The answer is `Admitted` or `Failed`."""

    attempt_id: int


class Cancel(_Message):
    attempt_id: int


class Admitted(_Message):
    attempt_id: int
    version: int
    digest: str
    engine_parameters: dict[str, Any]


class Tokens(_Message):
    """`finish_reason` travels with the last tokens, so a stopped output is never resumed."""

    attempt_id: int
    token_ids: list[int]
    text: str
    logprobs: list[float] | None
    finish_reason: str | None
    prompt_token_count: int


class Failed(_Message):
    attempt_id: int
    code: str
    message: str
    is_invalid: bool = False


class Load(_Message):
    active_count: int  # Of the whole worker, from every gateway.
    received_frame_count: int  # Proves that the other direction works too.


GatewayMessage = Start | Probe | Cancel
WorkerMessage = Admitted | Tokens | Failed | Load

gateway_frame_decoder = msgspec.msgpack.Decoder(list[GatewayMessage])
worker_frame_decoder = msgspec.msgpack.Decoder(list[WorkerMessage])
_encode = msgspec.msgpack.Encoder().encode


def _encode_bodies(messages: Sequence[_Message]) -> Iterator[bytes]:
    body = _encode(messages)
    if len(body) <= _TARGET_FRAME_BYTES or len(messages) == 1:
        yield body
        return
    del body
    middle_index = len(messages) // 2
    yield from _encode_bodies(messages[:middle_index])
    yield from _encode_bodies(messages[middle_index:])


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

    async def send_messages(self, messages: Sequence[_Message]) -> None:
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


async def close_socket(socket: WebSocket) -> None:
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

    async def authenticate(self, socket: WebSocket, *, is_worker: bool) -> LinkChannel:
        own_role, peer_role = (b"worker", b"gateway") if is_worker else (b"gateway", b"worker")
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

"""The protocol between a gateway and a worker: one WebSocket that multiplexes every request.

A frame is a MessagePack array of messages. Each try of a request on a worker is an attempt with its
own number, so a late message of an abandoned attempt can never add a token to the output. The
gateway's empty frame is a ping; the worker answers it with a `Load`.
"""

import asyncio
import contextlib
import hmac
import secrets
from collections.abc import Iterator, Sequence
from typing import Any, TypeVar

import msgspec
from aiohttp import ClientWebSocketResponse, WSMsgType, web

from weightcast.config import MIB, ClusterConfig
from weightcast.engines.interface import GenerationRequest
from weightcast.errors import AuthenticationError, ConnectionFailedError, ProtocolError

LINK_PATH = "/internal/link"
PROTOCOL_HEADER = "X-Weightcast-Link-Protocol"
PROTOCOL_VERSION = "1"
MAX_FRAME_BYTES = 96 * MIB  # Over the largest single message that the request limits allow.
HANDSHAKE_TIMEOUT_SECONDS = 10.0
_TARGET_FRAME_BYTES = MIB
_NONCE_BYTES = 16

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


GatewayMessage = Start | Probe | Cancel
WorkerMessage = Admitted | Tokens | Failed | Load

gateway_frame_decoder = msgspec.msgpack.Decoder(list[GatewayMessage])
worker_frame_decoder = msgspec.msgpack.Decoder(list[WorkerMessage])
_encode = msgspec.msgpack.Encoder().encode


def encode_frames(messages: Sequence[_Message]) -> Iterator[bytes]:
    frame = _encode(messages)
    if len(frame) <= _TARGET_FRAME_BYTES or len(messages) == 1:
        yield frame
        return
    del frame
    middle_index = len(messages) // 2
    yield from encode_frames(messages[:middle_index])
    yield from encode_frames(messages[middle_index:])


async def receive_frame(
    socket: WebSocket, decoder: msgspec.msgpack.Decoder[list[MessageT]]
) -> list[MessageT]:
    try:
        return decoder.decode(await _receive_bytes(socket))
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
        # Replayable, so it grants nothing; it keeps strangers from filling a frame buffer.
        self.upgrade_authorization = "Link " + self._compute_proof(b"upgrade").hex()

    async def authenticate(self, socket: WebSocket, *, is_worker: bool) -> None:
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

    def _compute_proof(self, transcript: bytes) -> bytes:
        return hmac.digest(self._key, transcript, "sha256")

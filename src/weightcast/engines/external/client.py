"""HTTP calls to one inference server."""

import asyncio
import contextlib
import functools
import re
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from typing import Any, TypeVar

import aiohttp
import msgspec

from weightcast.config import MIB
from weightcast.errors import ConnectionFailedError, WeightcastError
from weightcast.transport.http_connector import create_connector

ReplyT = TypeVar("ReplyT")

UNIX_SOCKET_URL = "http://localhost"
MAX_EVENT_BYTES = 64 * MIB
NAN_CAUSE = "NaN as a logprob: the weights have NaN or infinity, or the activations overflow"
# JSON has no NaN, so a server writes null or an invalid literal, or fails to encode its reply.
_NULL_LOGPROB = re.compile(r"got `null` - at .*logprob")
_NAN_LITERAL = re.compile(rb"[\[:,] ?-?NaN\b")
_NAN_ENCODING_ERROR = "Out of range float values are not JSON compliant"
_MAX_ERROR_BYTES = 1000
_TARGET_READS_PER_SECOND = 2000
_MIN_READ_DELAY_SECONDS = 0.002
_MAX_READ_DELAY_SECONDS = 0.25
_STALE_CONNECTION_RETRY_COUNT = 3
_KEEPALIVE_SECONDS = 2.0  # The servers close an idle connection after 5 s.


class ServerError(WeightcastError):
    """The server is unreachable, or its reply is an error or malformed."""

    def __init__(self, message: str, status: int = 0) -> None:
        super().__init__(message)
        self.status = status  # 0 unless the server reported the error.


class ServerUnreachableError(ServerError, ConnectionFailedError):
    """The server accepts no connection, as while it starts."""


class ServerLostError(ServerError):
    """The server may have received a request, and then closed the connection or went silent."""


def _decode_reply(path: str, decoder: msgspec.json.Decoder[ReplyT], content: bytes) -> ReplyT:
    try:
        return decoder.decode(content)
    except (msgspec.DecodeError, UnicodeError) as error:
        if _NULL_LOGPROB.search(str(error)) or _NAN_LITERAL.search(content):
            raise ServerError(f"{path} returned {NAN_CAUSE}") from error
        raise ServerError(f"{path} returned a malformed reply: {error}") from error


class ServerClient:
    """`socket_path` replaces the host and port of `url`."""

    def __init__(
        self, url: str, timeout_seconds: float, api_key: str = "", socket_path: str = ""
    ) -> None:
        self.timeout_seconds = timeout_seconds
        self._url = url.rstrip("/")
        self.socket_path = socket_path
        self._stream_count = 0
        self._headers = {"Content-Type": "application/json"}
        if api_key:
            self._headers["Authorization"] = f"Bearer {api_key}"
        # By method. Health checks have their own connections, so that they never queue behind
        # streams at a server with a bounded thread pool.
        self._sessions: dict[str, aiohttp.ClientSession] = {}

    async def get(self, path: str, reply_type: type[ReplyT]) -> ReplyT:
        content = await self._call("GET", path, None, self.timeout_seconds)
        return _decode_reply(path, msgspec.json.Decoder(reply_type), content)

    async def check_health(self) -> None:
        await self._call("GET", "/health", None, self.timeout_seconds)

    async def post(
        self, path: str, body: object, reply_type: type[ReplyT], *, has_timeout: bool = True
    ) -> ReplyT:
        """Without `has_timeout`, the caller bounds the wait."""
        content = await self._call("POST", path, body, self.timeout_seconds * has_timeout or None)
        return _decode_reply(path, msgspec.json.Decoder(reply_type), content)

    async def run_command(self, path: str, body: object = None) -> None:
        """Post at most once and require a successful status. The caller bounds the wait."""
        await self._call("POST", path, body, None, is_repeatable=False)

    async def stream_events(
        self,
        path: str,
        body: object,
        decoder: msgspec.json.Decoder[ReplyT],
        on_response: Callable[[], Awaitable[None]],
    ) -> AsyncGenerator[list[ReplyT], None]:
        """Yield the server-sent events of each read, after `on_response` has returned."""
        with self._convert_errors(path):
            async with await self._send_request("POST", path, body) as response:
                await on_response()
                await self._check_status(path, response)
                partial_line = b""
                self._stream_count += 1
                try:
                    while data := await response.content.readany():
                        *lines, partial_line = (partial_line + data).split(b"\n")
                        if len(partial_line) > MAX_EVENT_BYTES:
                            raise ServerError(f"{path}: an event exceeds {MAX_EVENT_BYTES} bytes")
                        events = (line[6:] for line in lines if line[:7] == b"data: {")
                        yield [_decode_reply(path, decoder, event) for event in events]
                        await self._defer_next_read(response)
                finally:
                    self._stream_count -= 1

    async def close(self) -> None:
        while self._sessions:
            await self._sessions.popitem()[1].close()

    async def _defer_next_read(self, response: aiohttp.ClientResponse) -> None:
        """Let events accumulate in the kernel, so that the cost follows reads and not tokens."""
        delay_seconds = min(self._stream_count / _TARGET_READS_PER_SECOND, _MAX_READ_DELAY_SECONDS)
        if delay_seconds < _MIN_READ_DELAY_SECONDS or response.connection is None:
            return  # A response that has arrived completely has no connection.
        if (transport := response.connection.transport) is not None:
            transport.pause_reading()
            await asyncio.sleep(delay_seconds)  # A cancellation closes the connection.
            if not transport.is_closing():
                transport.resume_reading()

    async def _call(
        self,
        method: str,
        path: str,
        body: object,
        timeout_seconds: float | None,
        is_repeatable: bool = True,
    ) -> bytes:
        with self._convert_errors(path):
            async with (
                asyncio.timeout(timeout_seconds),
                await self._send_request(method, path, body, is_repeatable) as response,
            ):
                await self._check_status(path, response)
                return await response.read()

    async def _send_request(
        self, method: str, path: str, body: object, is_repeatable: bool = True
    ) -> aiohttp.ClientResponse:
        if (session := self._sessions.get(method)) is None:
            session = self._sessions[method] = self._create_session()
        data = None if body is None else msgspec.json.encode(body)
        send = functools.partial(
            session.request, method, self._url + path, data=data, allow_redirects=False
        )
        # llama.cpp closes a connection after a stream, without notice.
        disconnection: Exception | None = None
        for _ in range(1 + _STALE_CONNECTION_RETRY_COUNT * is_repeatable):
            try:
                return await send()
            except aiohttp.ClientConnectorError as error:
                raise disconnection or error from None  # The first attempt may have ended it.
            except (aiohttp.ServerDisconnectedError, aiohttp.ClientOSError) as error:
                disconnection = error
        assert disconnection is not None
        raise disconnection

    def _create_session(self) -> aiohttp.ClientSession:
        options: dict[str, Any] = {"limit": 0, "keepalive_timeout": _KEEPALIVE_SECONDS}
        return aiohttp.ClientSession(
            connector=(
                aiohttp.UnixConnector(self.socket_path, **options)
                if self.socket_path
                else create_connector(**options)
            ),
            headers=self._headers,
            skip_auto_headers=("Accept-Encoding",),
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=self.timeout_seconds),
        )

    @staticmethod
    async def _check_status(path: str, response: aiohttp.ClientResponse) -> None:
        if response.status != 200:
            text = (await response.content.read(_MAX_ERROR_BYTES)).decode(errors="replace")
            if _NAN_ENCODING_ERROR in text:
                raise ServerError(f"{path} returned {NAN_CAUSE}")
            raise ServerError(f"{path} returned status={response.status}: {text}", response.status)

    @contextlib.contextmanager
    def _convert_errors(self, path: str) -> Iterator[None]:
        try:
            yield
        except TimeoutError as error:
            message = f"{path} did not answer within timeout_seconds={self.timeout_seconds}"
            raise ServerLostError(message) from error
        except aiohttp.ClientConnectorError as error:
            raise ServerUnreachableError(f"{path} failed: {error}") from error
        except (aiohttp.ClientError, OSError) as error:
            raise ServerLostError(f"{path} failed: {error or type(error).__name__}") from error

"""Detects each worker's first step on a version, on the driver's clock and without polling.

Before the publish, each worker gets a one-token request that it holds until it admits the
version. The reply is timestamped at its first byte and parsed only after the last one arrives:
an HTTP client library would delay the timestamps of thousands of simultaneous replies.
"""

import asyncio
import http.client
import io
import time
from collections.abc import Sequence
from typing import Any, NamedTuple, cast

import msgspec

from weightcast.api.server import MIN_VERSION_HEADER
from weightcast.config import ClusterConfig, parse_address
from weightcast.devtools.bench.http_client import CONNECT_TIMEOUT_SECONDS
from weightcast.system.tasks import cancel_tasks

PROBE_PROMPT = "activation probe"
RETRY_DELAY_SECONDS = 0.01
RECONNECT_DELAY_SECONDS = 0.1
MAX_CONCURRENT_DIAL_COUNT = 256  # Thousands of simultaneous TLS handshakes would all time out.


class ProbeResult(NamedTuple):
    seed: int
    arrival_seconds: float
    response: dict[str, Any]


class _ReplyCollector(asyncio.Protocol):
    def __init__(self) -> None:
        self.arrival_seconds = 0.0
        self.reply = b""
        self.closed = asyncio.Event()

    def data_received(self, data: bytes) -> None:
        self.arrival_seconds = self.arrival_seconds or time.monotonic()
        self.reply += data

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()

    def makefile(self, mode: str) -> io.BytesIO:
        """Lets `http.client` parse the reply as if this were a socket."""
        return io.BytesIO(self.reply)

    def parse_body(self) -> Any:
        response = http.client.HTTPResponse(cast(Any, self))
        response.begin()
        return msgspec.json.decode(response.read())


class ActivationProbes:
    """Use as an async context manager: on entry, every reachable worker has its request."""

    def __init__(self, config: ClusterConfig, workers: Sequence[str], version: int) -> None:
        self.last_errors: dict[str, str] = {}
        self._config = config
        self._api_key = config.require_secret("api_key")
        self._version = version
        self._dial_permits = asyncio.Semaphore(MAX_CONCURRENT_DIAL_COUNT)
        self._attempted = {worker: asyncio.Event() for worker in workers}
        self._seeds = {worker: version * len(workers) + i for i, worker in enumerate(workers)}
        self._tasks: dict[str, asyncio.Task[_ReplyCollector]] = {}

    async def __aenter__(self) -> "ActivationProbes":
        self._tasks = {w: asyncio.create_task(self._probe_worker(w)) for w in self._seeds}
        for event in self._attempted.values():
            await event.wait()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await cancel_tasks(self._tasks.values())

    async def collect_results(self, timeout_seconds: float) -> dict[str, ProbeResult]:
        """Return the results of the workers that answer within the timeout."""
        if self._tasks:
            await asyncio.wait(self._tasks.values(), timeout=timeout_seconds)
        collectors = {worker: task.result() for worker, task in self._tasks.items() if task.done()}
        return {
            worker: ProbeResult(
                self._seeds[worker], collector.arrival_seconds, collector.parse_body()
            )
            for worker, collector in collectors.items()
        }

    def _format_request(self, worker: str) -> bytes:
        body = {"prompt": PROBE_PROMPT, "max_tokens": 1, "seed": self._seeds[worker]}
        content = msgspec.json.encode(body)
        return (
            f"POST /v1/completions HTTP/1.1\r\nHost: {worker}\r\nConnection: close\r\n"
            f"Authorization: Bearer {self._api_key}\r\n{MIN_VERSION_HEADER}: {self._version}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(content)}\r\n\r\n"
        ).encode() + content

    async def _probe_worker(self, worker: str) -> _ReplyCollector:
        loop = asyncio.get_running_loop()
        ssl_context = self._config.tls.client_context if self._config.tls else None
        while True:
            try:
                async with self._dial_permits, asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                    transport, collector = await loop.create_connection(
                        _ReplyCollector, *parse_address(worker), ssl=ssl_context
                    )
            except OSError as error:
                self.last_errors[worker] = repr(error)
                self._attempted[worker].set()
                await asyncio.sleep(RECONNECT_DELAY_SECONDS)
                continue
            try:
                transport.write(self._format_request(worker))
                self._attempted[worker].set()
                await collector.closed.wait()
            finally:
                transport.abort()
            if collector.reply.startswith(b"HTTP/1.1 200") and collector.reply.endswith(b"}"):
                return collector
            body = collector.reply.rpartition(b"\r\n\r\n")[2]
            self.last_errors[worker] = body.decode(errors="replace") or "connection closed"
            await asyncio.sleep(RETRY_DELAY_SECONDS)

"""Gives the workers of one base model the adapters that they ask for.

See versions/adapter_link.py.
"""

import asyncio
import contextlib
import time
from pathlib import Path

import msgspec

from weightcast.agent.adapter_cache import AdapterCache
from weightcast.agent.adapter_relay import AdapterRelay
from weightcast.agent.local_socket import serve_local_socket
from weightcast.errors import (
    ErrorCode,
    GenerationError,
    InvalidRequestError,
    LimitExceededError,
    NotReadyError,
    WeightcastError,
)
from weightcast.fleet.adapter_hosts import AdapterHost
from weightcast.store.deltas import PayloadCache
from weightcast.system.tasks import cancel_tasks, run_all, start_task
from weightcast.transport.metrics import Metric
from weightcast.transport.server import Server
from weightcast.versions.adapter_link import (
    ADAPTERS_SOCKET_FILE,
    KEEPALIVE_SECONDS,
    SILENCE_TIMEOUT_SECONDS,
    AdapterReply,
    AdapterRequest,
)
from weightcast.versions.state import truncate_cause

MAX_RELAY_COUNT = 128  # Each has up to 16 links with their threads.
RELAY_IDLE_SECONDS = 120.0  # Without a request for this long, the host leaves an adapter's trees.
COPY_IDLE_SECONDS = 900.0
EXPIRY_INTERVAL_SECONDS = 10.0


class AdapterServer:
    """`directory` is that of the base model. The caller of `run` holds its lock."""

    def __init__(
        self, server: Server, directory: Path, host: AdapterHost, cache: AdapterCache
    ) -> None:
        self._cache = cache
        self._server = server
        self._directory = directory
        self._host = host
        self._payloads = PayloadCache()
        self._relays: dict[str, AdapterRelay] = {}  # By model.
        self._closing_tasks: set[asyncio.Task[None]] = set()

    def list_metrics(self) -> list[Metric]:
        return [
            Metric("adapter_cache_bytes", "Size of the adapters' files.", self._cache.size_bytes),
            Metric("adapters", "Adapters whose uploads the host receives.", len(self._relays)),
        ]

    async def run(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # A cleaner is deleting them.
            self._cache.add_stored_copies()
        path = self._directory / ADAPTERS_SOCKET_FILE
        try:
            await run_all([serve_local_socket(path, self._answer_client), self._expire_forever()])
        finally:
            for model in list(self._relays):
                self._remove_relay(model)
            await asyncio.gather(*self._closing_tasks, return_exceptions=True)

    async def _expire_forever(self) -> None:
        while True:
            for model, relay in list(self._relays.items()):
                idle_seconds = time.monotonic() - relay.use_seconds
                if idle_seconds > RELAY_IDLE_SECONDS and not relay.request_count:
                    self._remove_relay(model)
            self._payloads.remove_compressed_payloads()
            if not self._relays:
                self._payloads = PayloadCache()
            await self._cache.evict_idle_copies(COPY_IDLE_SECONDS)
            await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)

    async def _answer_client(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, ValueError):
            async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
                request = msgspec.json.decode(await reader.readline(), type=AdapterRequest)
            with self._cache.hold_directory(request.adapter.digest):
                load = asyncio.create_task(self._load_version(request))
                closure = asyncio.create_task(reader.read(1))
                try:
                    while not (load.done() or closure.done()):
                        await asyncio.wait(
                            [load, closure],
                            timeout=KEEPALIVE_SECONDS,
                            return_when=asyncio.FIRST_COMPLETED,
                        )
                        if not closure.done():
                            reply = msgspec.json.encode(load.result()) if load.done() else b""
                            writer.write(reply + b"\n")
                    await closure
                finally:
                    await cancel_tasks([load, closure])

    async def _load_version(self, request: AdapterRequest) -> AdapterReply:
        model = request.adapter.model
        try:
            await self._get_relay(model).load_version(request)
        except WeightcastError as error:
            code: str = ErrorCode.VERSION_UNAVAILABLE
            if isinstance(error, GenerationError | LimitExceededError):
                code = getattr(error, "code", ErrorCode.INVALID_REQUEST)
            return AdapterReply(code, truncate_cause(str(error)))
        finally:
            if model in self._relays and self._relays[model].is_unused:
                self._remove_relay(model)
        return AdapterReply()

    def _get_relay(self, model: str) -> AdapterRelay:
        if model not in self._relays:
            if self._server.has_model(model):
                raise InvalidRequestError(
                    f"the agent holds it as a whole model: remove its option --model {model}"
                )
            if len(self._relays) >= MAX_RELAY_COUNT:
                names = [name for name, relay in self._relays.items() if not relay.request_count]
                if not names:
                    raise NotReadyError(f"the host is loading {MAX_RELAY_COUNT} other adapters")
                self._remove_relay(min(names, key=lambda name: self._relays[name].use_seconds))
            server = self._server.add_model(model)
            self._relays[model] = AdapterRelay(server, self._host, self._cache, self._payloads)
        return self._relays[model]

    def _remove_relay(self, model: str) -> None:
        self._server.remove_model(model)
        start_task(self._closing_tasks, self._relays.pop(model).close())

"""Starts sessions at a fixed rate. Each is created, runs one turn, and is deleted."""

import asyncio
import itertools
import json
import random
import re
import time
from collections import Counter
from collections.abc import Awaitable, Callable

import msgspec

from benchmarks.control_plane.light_host import TURN_SECONDS
from weightcast.config import parse_address
from weightcast.errors import WeightcastError
from weightcast.fleet.messages import RouteUpdate
from weightcast.fleet.view import FleetView
from weightcast.sessions.client import SessionClient
from weightcast.transport.persistent import OriginConnections

MAX_OPEN_SESSION_COUNT = 20_000
REQUEST_TIMEOUT_SECONDS = 30.0
_CONTENT_LENGTH = re.compile(rb"content-length: (\d+)", re.IGNORECASE)


class SessionOutcomes(msgspec.Struct):
    """Since the last read."""

    # For each completed session: its longest request, less the turn's own duration.
    stall_seconds: list[float] = []
    error_counts: dict[str, int] = {}


class _RequestError(Exception):
    pass


class SessionLoad:
    def __init__(self) -> None:
        self._stall_seconds: list[float] = []
        self._error_counts: Counter[str] = Counter()

    def take_outcomes(self) -> SessionOutcomes:
        outcomes = SessionOutcomes(self._stall_seconds, self._error_counts)
        self._stall_seconds, self._error_counts = [], Counter()
        return outcomes

    async def run(self, rate: float, run_session: Callable[[], Awaitable[float]]) -> None:
        """`rate` is per second. `run_session` returns the session's stall."""
        tasks: set[asyncio.Task[None]] = set()
        start_seconds = time.monotonic()
        while True:
            await asyncio.sleep(0.005)
            while start_seconds < time.monotonic():
                start_seconds += random.expovariate(rate)
                if len(tasks) >= MAX_OPEN_SESSION_COUNT:
                    self._error_counts["not_started"] += 1
                    continue
                tasks.add(task := asyncio.create_task(self._record_session(run_session)))
                task.add_done_callback(tasks.discard)

    async def _record_session(self, run_session: Callable[[], Awaitable[float]]) -> None:
        try:
            stall_seconds = await run_session()
            self._stall_seconds.append(stall_seconds)
        except _RequestError as error:
            self._error_counts[str(error)] += 1
        except (OSError, EOFError, WeightcastError) as error:
            self._error_counts[type(error).__name__] += 1


class LightGateway(FleetView):
    """It costs the origins what a gateway process does, but has no HTTP and decodes no route."""

    def __init__(self, origins: OriginConnections, version: int) -> None:
        super().__init__(origins)
        self._client = SessionClient(origins)
        self._version = version

    async def run_session(self) -> float:
        times = [time.monotonic()]
        session = await self._client.create_session(self._version)
        times.append(time.monotonic())
        if await self._client.get_session(session.session_id) is None:
            raise _RequestError("session_expired")
        times.append(time.monotonic())
        await asyncio.sleep(TURN_SECONDS)
        if not await self._client.delete_session(session.session_id):
            raise _RequestError("session_expired")
        times.append(time.monotonic() - TURN_SECONDS)
        return max(end - start for start, end in itertools.pairwise(times))

    def _apply_update(self, update: RouteUpdate) -> None:
        self._cursor = update.cursor


class GatewayClient:
    """A minimal HTTP client, because aiohttp's would cost as much as the gateways."""

    def __init__(self, gateway_addresses: list[str], api_key: str) -> None:
        self._gateway_addresses = gateway_addresses
        self._api_key = api_key
        self._idle_streams: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def run_session(self) -> float:
        session, create_seconds = await self._send_request("POST /v1/sessions", "{}")
        body = json.dumps({"prompt": "hello", "max_tokens": 1})
        header = f"X-Weightcast-Session: {session['session_id']}\r\n"
        output, turn_seconds = await self._send_request("POST /v1/completions", body, header)
        if output["weight_version"] != session["weight_version"]:
            raise _RequestError("wrong_version")
        _, seconds = await self._send_request(f"DELETE /v1/sessions/{session['session_id']}")
        return max(create_seconds, turn_seconds - TURN_SECONDS, seconds)

    async def _send_request(
        self, target: str, body: str = "", header: str = ""
    ) -> tuple[dict, float]:
        """Return the response and its latency. Each request may go to another gateway."""
        start_seconds, streams = time.monotonic(), self._idle_streams
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
            while streams:
                index = random.randrange(len(streams))
                streams[index], streams[-1] = streams[-1], streams[index]
                reader, writer = streams.pop()
                if not reader.at_eof():
                    break
                writer.close()
            else:
                address = parse_address(random.choice(self._gateway_addresses))
                reader, writer = await asyncio.open_connection(*address)
            writer.write(
                f"{target} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {self._api_key}\r\n"
                f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
                f"{header}\r\n{body}".encode()
            )
            head = await reader.readuntil(b"\r\n\r\n")
            content = await reader.readexactly(int(_CONTENT_LENGTH.search(head)[1]))
        streams.append((reader, writer))
        if "error" in (response := msgspec.json.decode(content)):
            raise _RequestError(response["error"]["code"])
        return response, time.monotonic() - start_seconds

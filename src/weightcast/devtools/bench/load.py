"""A load generator process. It records every request and response in the audit's format."""

import asyncio
import math
import random
import time
from collections.abc import Iterator
from itertools import accumulate
from typing import Any

import aiohttp
import msgspec

from weightcast.api.responses import JsonObject, assemble_stream
from weightcast.config import load_config
from weightcast.devtools.bench.child_process import serve_calls
from weightcast.devtools.bench.http_client import create_session, format_url
from weightcast.devtools.bench.workload import LoadSpec

PROMPT_COUNT = 1000
PROMPT_ZIPF_EXPONENT = 1.1
LENGTH_SIGMA = 1.2  # Of the log-normal distribution: 2.8% of lengths exceed 10 medians.
REQUEST_TIMEOUT_SECONDS = 1200.0
RETRY_DELAY_SECONDS = 0.05
MAX_OPEN_LOOP_REQUEST_COUNT = 25_000  # Arrivals beyond it are recorded as `client_overloaded`.


class StartLoad(msgspec.Struct, frozen=True, tag=True):
    spec: LoadSpec
    process_index: int
    gateways: list[str]
    records_path: str


class StopLoad(msgspec.Struct, frozen=True, tag=True):
    """Sends no more requests, waits for those in flight and returns every `Outcome`."""


class Outcome(msgspec.Struct, frozen=True, array_like=True):
    start_seconds: float
    end_seconds: float
    max_tokens: int
    token_count: int  # Received, also before an abort if the request was streamed.
    version: int | None
    error_code: str | None


def generate_requests(spec: LoadSpec, process_index: int) -> Iterator[JsonObject]:
    """Yield request bodies with log-normal lengths and Zipf-distributed prompts."""
    generator = random.Random(f"requests {spec.seed} {process_index}")
    ranks = range(1, PROMPT_COUNT + 1)
    cumulative_weights = list(accumulate(rank**-PROMPT_ZIPF_EXPONENT for rank in ranks))
    while True:
        (rank,) = generator.choices(ranks, cum_weights=cumulative_weights)
        length = generator.lognormvariate(math.log(spec.median_tokens), LENGTH_SIGMA)
        yield {
            "prompt": f"Task {rank}: " + "explain the next step. " * (1 + rank * 7 % 40),
            "max_tokens": min(spec.max_tokens, math.ceil(length)),
            "seed": generator.getrandbits(31),
            "stream": spec.is_streamed,
        }


def create_error_body(code: str, message: str) -> JsonObject:
    return {"error": {"code": code, "message": message}}


class LoadGenerator:
    def __init__(self, start: StartLoad) -> None:
        config = load_config()
        self._start = start
        self._urls = [format_url(config, address, "/v1/completions") for address in start.gateways]
        self._session = create_session(config, REQUEST_TIMEOUT_SECONDS)
        self._requests = generate_requests(start.spec, start.process_index)
        self._random = random.Random(f"arrivals {start.spec.seed} {start.process_index}")
        self._outcomes: list[Outcome] = []
        self._in_flight_count = 0
        self._is_stopping = False
        self._task = asyncio.create_task(self._run())

    async def stop(self) -> list[Outcome]:
        self._is_stopping = True
        await self._task
        return self._outcomes

    async def _run(self) -> None:
        spec = self._start.spec
        with open(self._start.records_path, "wb") as self._records_file:
            async with self._session, asyncio.TaskGroup() as tasks:
                if spec.requests_per_second is not None:
                    await self._run_open_loop(tasks, spec.requests_per_second / spec.process_count)
                    return
                for _ in range(self._start.process_index, spec.concurrency, spec.process_count):
                    tasks.create_task(self._run_closed_loop())

    async def _run_closed_loop(self) -> None:
        await asyncio.sleep(self._random.random())  # Keeps the requests' steps out of phase.
        while not self._is_stopping:
            if (await self._record_request()).error_code is not None:
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _run_open_loop(self, tasks: asyncio.TaskGroup, requests_per_second: float) -> None:
        arrival_seconds = time.monotonic()
        while not self._is_stopping:
            tasks.create_task(self._record_request())
            arrival_seconds += self._random.expovariate(requests_per_second)
            await asyncio.sleep(max(0.0, arrival_seconds - time.monotonic()))

    async def _record_request(self) -> Outcome:
        request = next(self._requests)
        bodies: list[JsonObject] = []
        start_seconds = time.monotonic()
        self._in_flight_count += 1
        try:
            await self._send_request(request, bodies)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            bodies.append(create_error_body("connection_failed", repr(error)))
        self._in_flight_count -= 1
        response = assemble_stream(bodies) if request["stream"] else bodies[-1]
        outcome = Outcome(
            start_seconds=start_seconds,
            end_seconds=time.monotonic(),
            max_tokens=request["max_tokens"],
            token_count=sum(len(c["token_ids"]) for b in bodies for c in b.get("choices", ())),
            version=bodies[0].get("weight_version"),
            error_code=response["error"]["code"] if "error" in response else None,
        )
        self._outcomes.append(outcome)
        # The events of an aborted stream hold tokens that its error body does not.
        has_prefix = outcome.error_code is not None and outcome.token_count > 0
        record = {"request": request, "response": bodies if has_prefix else response}
        self._records_file.write(msgspec.json.encode(record) + b"\n")
        return outcome

    async def _send_request(self, request: JsonObject, bodies: list[JsonObject]) -> None:
        """Append the response's body, or each of its events, to `bodies`."""
        is_open_loop = self._start.spec.requests_per_second is not None
        if is_open_loop and self._in_flight_count > MAX_OPEN_LOOP_REQUEST_COUNT:
            bodies.append(create_error_body("client_overloaded", f"{self._in_flight_count=}"))
            return
        async with self._session.post(self._random.choice(self._urls), json=request) as response:
            if response.content_type != "text/event-stream":
                bodies.append(msgspec.json.decode(await response.read()))
                return
            is_finished = False
            async for line in response.content:
                if line.startswith(b"data: [DONE]"):
                    is_finished = True
                elif line.startswith(b"data: "):
                    bodies.append(msgspec.json.decode(line.removeprefix(b"data: ")))
            if not is_finished and not (bodies and "error" in bodies[-1]):
                bodies.append(create_error_body("stream_truncated", "no final event arrived"))


def main() -> None:
    generators: list[LoadGenerator] = []

    async def handle_message(message: StartLoad | StopLoad) -> Any:
        if isinstance(message, StopLoad):
            return await generators.pop().stop()
        generators.append(LoadGenerator(message))

    serve_calls(StartLoad | StopLoad, handle_message)


if __name__ == "__main__":
    main()

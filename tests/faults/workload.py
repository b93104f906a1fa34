"""Seeded closed-loop traffic: heavy-tailed lengths, skewed prompts, sessions and resumption."""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial

from tests.faults.clients import RecordingClient
from tests.faults.history import Completion, History, Publish, TokenCount, get_time

RETRY_INTERVAL_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 5.0
SAMPLE_INTERVAL_SECONDS = 0.1
MAX_RESUMPTION_COUNT = 20


@dataclass(frozen=True)
class LoadProfile:
    gateway_client_count: int = 12
    worker_client_count: int = 3  # Each request goes straight to a random worker.
    session_client_count: int = 2
    long_client_count: int = 2  # Always ask for `max_token_count` tokens.
    evaluation_client_count: int = 0  # Each request has weight_version or min_weight_version.
    min_token_count: int = 4
    max_token_count: int = 150
    step_interval_seconds: float = 0.02  # What the workers were started with.
    # One single-token request per worker; resolves P3-P5. With infinity, none is sent.
    probe_interval_seconds: float = 0.1
    stream_fraction: float = 0.85  # Only streamed tokens count toward the throughput of P7.
    omits_seeds: bool = False  # In every second request, and in its resumptions.

    def divide_clients(self, count: int) -> "LoadProfile":
        """Return the load on one of `count` models. Each kind of client remains."""
        counts = {
            name: value for name, value in vars(self).items() if name.endswith("client_count")
        }
        return replace(self, **{name: -(-value // count) for name, value in counts.items()})


class Workload:
    def __init__(self, history: History, client: RecordingClient, profile: LoadProfile) -> None:
        self._history = history
        self._client = client
        self._profile = profile
        self._gateways = history.setup.gateways
        self._workers = [] if history.base else list(history.setup.worker_hosts)
        self._is_stopping = False
        self.step_start_times: dict[int, float] = {}  # Of each client's request or session.

    def stop(self) -> None:
        """Make `run` return once the requests in flight have ended."""
        self._is_stopping = True

    async def run(self) -> None:
        profile = self._profile
        probed_workers = self._workers if profile.probe_interval_seconds < math.inf else []
        steps = [partial(self._probe_worker, worker) for worker in probed_workers]
        steps += [self._request_worker] * (profile.worker_client_count if self._workers else 0)
        if self._gateways:
            long_request = partial(self._request_gateway, token_count=profile.max_token_count)
            steps += [self._request_gateway] * profile.gateway_client_count
            steps += [long_request] * profile.long_client_count
            steps += [self._run_session] * profile.session_client_count
            steps += [self._request_named_version] * profile.evaluation_client_count
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._sample_throughput())
            for index, step in enumerate(steps):
                tasks.create_task(self._repeat_step(step, index))

    async def _repeat_step(
        self, step: Callable[[random.Random], Awaitable[bool]], index: int
    ) -> None:
        generator = random.Random(f"{self._history.setup.seed}-{index}")
        await asyncio.sleep(generator.random() * RETRY_INTERVAL_SECONDS)
        while not self._is_stopping:
            self.step_start_times[index] = get_time()
            if not await step(generator):
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _sample_throughput(self) -> None:
        end, total = get_time(), self._client.streamed_token_count
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            if self._is_stopping:
                return
            start, end = end, get_time()
            count = self._client.streamed_token_count - total
            total += count
            self._history.add_record(TokenCount(start=start, end=end, count=count))

    def _draw_completion(
        self, generator: random.Random, addresses: list[str], token_count: int | None = None
    ) -> Completion:
        drawn_count = int(self._profile.min_token_count * generator.paretovariate(1.2))
        completion = Completion(
            address=generator.choice(addresses),
            prompt=f"prompt \N{GREEK SMALL LETTER PI} {int(generator.paretovariate(0.7))}",
            seed=generator.getrandbits(40),
            max_tokens=token_count or min(drawn_count, self._profile.max_token_count),
            is_stream=generator.random() < self._profile.stream_fraction,
            start=get_time(),
        )
        if self._profile.omits_seeds and completion.seed % 2:
            completion.seed, completion.is_seed_omitted = None, True
        return completion

    def _draw_other_model(self, generator: random.Random, probability: float) -> str | None:
        """Only a published one: until the first named model exists, any name means `default`."""
        others = [item for item in self._history.models.values() if item is not self._history]
        if not others or generator.random() >= probability:
            return None
        other = generator.choice(others)
        return other.setup.model if any(p.version for p in other.get_records(Publish)) else None

    async def _probe_worker(self, worker: str, generator: random.Random) -> bool:
        completion = self._draw_completion(generator, [worker], 1)
        completion.is_stream = False
        with suppress(TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                await self._client.send_completion(completion)
        await asyncio.sleep(self._profile.probe_interval_seconds)
        return True

    async def _request_worker(self, generator: random.Random) -> bool:
        completion = self._draw_completion(generator, self._workers)
        await self._client.send_completion(completion)
        return completion.outcome == "finished"

    async def _request_named_version(self, generator: random.Random) -> bool:
        publishes = self._history.get_records(Publish)
        if not (head_version := max((item.version or 0 for item in publishes), default=0)):
            return False
        completion = self._draw_completion(generator, self._gateways)
        if generator.random() < 0.5:
            completion.weight_version = generator.randint(1, head_version)
        else:
            completion.min_weight_version = head_version
        await self._client.send_completion(completion)
        return completion.outcome == "finished"

    async def _request_gateway(
        self, generator: random.Random, token_count: int | None = None
    ) -> bool:
        """Send one trajectory; resume it after a lost gateway or a deliberate disconnect."""
        completion = self._draw_completion(generator, self._gateways, token_count)
        is_interrupted = generator.random() < 0.1
        cancel_count = generator.randint(1, completion.max_tokens) if is_interrupted else None
        resume_token = await self._client.send_completion(completion, None, cancel_count)
        for _ in range(MAX_RESUMPTION_COUNT):
            token_ids = completion.resumed_token_ids + completion.token_ids
            if (
                resume_token is None
                or completion.outcome in ("finished", "malformed")
                or completion.error_code not in (None, "gateway_lost", "not_ready")
                or len(token_ids) == completion.max_tokens
            ):
                break
            if is_interrupted and generator.random() < 0.2:
                altered = self._continue_completion(generator, completion)
                altered.is_resume_altered = True
                if other_model := self._draw_other_model(generator, 0.5):
                    altered.model = other_model
                elif generator.random() < 0.5:
                    altered.prompt += " altered"
                else:
                    altered.resumed_token_ids[generator.randrange(len(token_ids))] ^= 1
                await self._client.send_completion(altered, resume_token)
            if completion.resumed_version and not completion.token_ids:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            completion = self._continue_completion(generator, completion)
            resume_token = await self._client.send_completion(completion, resume_token)
        if self._history.setup.engine == "transformers" and is_interrupted and completion.labels:
            await self._repeat_completion(generator, completion)
        return completion.outcome == "finished"

    async def _repeat_completion(self, generator: random.Random, previous: Completion) -> None:
        """The reference computes the logprobs of sampled tokens, but not the draws of a seed."""
        repetition = Completion(
            address=generator.choice(self._gateways),
            prompt=previous.prompt,
            seed=previous.seed if previous.seed is not None else previous.reported_seeds[0],
            max_tokens=previous.max_tokens,
            is_stream=False,
            start=get_time(),
        )
        await self._client.send_completion(repetition)

    def _continue_completion(self, generator: random.Random, previous: Completion) -> Completion:
        others = [gateway for gateway in self._gateways if gateway != previous.address]
        return Completion(
            address=generator.choice(others or self._gateways),
            prompt=previous.prompt,
            seed=previous.seed if previous.seed is not None else previous.reported_seeds[0],
            is_seed_omitted=previous.is_seed_omitted,
            max_tokens=previous.max_tokens,
            is_stream=True,
            start=get_time(),
            resumed_version=previous.resumed_version or previous.version,
            resumed_digest=previous.resumed_digest or previous.labels[0][1],
            resumed_token_ids=previous.output_token_ids,
            pin_start=previous.pin_start or previous.start,
        )

    async def _run_session(self, generator: random.Random) -> bool:
        """Run turns with idle gaps on any gateway, delete the session, then try one more turn."""
        session = await self._client.create_session(generator.choice(self._gateways))
        if session is None:
            return False

        async def send_turn(other_model: str | None = None) -> None:
            completion = self._draw_completion(generator, self._gateways)
            completion.model, completion.is_resume_altered = other_model, other_model is not None
            completion.session_id, completion.pin_start = session.session_id, session.start
            await self._client.send_completion(completion)

        longest_seconds = self._profile.max_token_count * self._profile.step_interval_seconds
        for _ in range(generator.randint(1, 4)):
            await send_turn()
            if not self._is_stopping:
                await asyncio.sleep(generator.random() * longest_seconds / 4)
        if other_model := self._draw_other_model(generator, 0.3):
            await send_turn(other_model)
        for gateway in generator.sample(self._gateways, len(self._gateways)):
            if await self._client.delete_session(gateway, session.session_id):
                await send_turn()
                break
        return True

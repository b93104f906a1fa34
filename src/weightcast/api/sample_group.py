"""The `n` outputs of one request. Each is a trajectory of its own, and all have one version."""

import asyncio
import secrets
from collections import deque
from collections.abc import Awaitable, Callable

from weightcast.api.memory_estimates import (
    ROUTED_EXPERT_COPY_COUNT,
    estimate_formatted_bytes,
    estimate_formatted_prompt_bytes,
)
from weightcast.api.requests import CompletionRequest
from weightcast.api.responses import JsonObject, ResponseFormatter, format_usage
from weightcast.api.resume_token import verify_resume_token
from weightcast.api.token_format import create_token_error
from weightcast.api.tool_call_buffer import ToolCallBuffer
from weightcast.api.trajectory import ReaderSignal, TokenBatch, Trajectory
from weightcast.engines.tool_calls import has_callable_tools
from weightcast.errors import GenerationError

TARGET_EVENT_TOKEN_COUNT = 512

# Starts producing a trajectory, and returns the function that cancels it.
StartTrajectory = Callable[[Trajectory], Awaitable[Callable[[], object]]]


class _Sample:
    def __init__(self, trajectory: Trajectory, signing_key: bytes, response_id: str) -> None:
        self.trajectory = trajectory
        self.formatter = ResponseFormatter(trajectory, signing_key, response_id)
        parameters = trajectory.request.parameters
        has_tools = has_callable_tools(parameters)
        self._tool_calls = ToolCallBuffer(parameters["tools"]) if has_tools else None
        self._popped_bytes = 0
        self._discard_error: GenerationError | None = None

    def pop_batch(self, target_token_count: int) -> TokenBatch | None:
        """The batch counts toward the memory limit until `release_batches`."""
        batch = self.trajectory.pop_batch(target_token_count)
        byte_count = estimate_formatted_bytes(
            len(batch.token_ids), batch.text, batch.logprobs, batch.top_logprobs
        )
        self.reserve_bytes(byte_count + ROUTED_EXPERT_COPY_COUNT * len(batch.routed_experts))
        return self._tool_calls.add_batch(batch) if self._tool_calls else batch

    def reserve_bytes(self, byte_count: int) -> None:
        """Count the memory that formatting will need, or raise if it exceeds the limit."""
        self._popped_bytes += byte_count
        self.trajectory.add_output_bytes(byte_count)
        if self._discard_error is not None:
            raise self._discard_error

    def release_batches(self) -> None:
        self.trajectory.add_output_bytes(-self._popped_bytes)
        self._popped_bytes = 0

    def discard_output(self, error: GenerationError) -> None:
        self._tool_calls, self._discard_error = None, error
        self.trajectory.discard_output(error)


def _check_equal_pins(trajectories: list[Trajectory]) -> None:
    pins = [item.pin for item in trajectories if item.pin]
    if len({(p.version, p.digest, p.engine_fingerprint, p.prompt_digest) for p in pins}) > 1:
        raise create_token_error("differs between the choices in its version, engine or prompt")


class SampleGroup:
    """An error of any output ends the whole group."""

    def __init__(self, request: CompletionRequest, signing_key: bytes) -> None:
        self.request = request
        self._signal = ReaderSignal()
        self.trajectories = [
            Trajectory(item, verify_resume_token(signing_key, item), self._signal)
            for item in request.split_samples()
        ]
        if request.resumes:
            _check_equal_pins(self.trajectories)
        response_id = secrets.token_hex(12)
        self._samples = [_Sample(item, signing_key, response_id) for item in self.trajectories]
        self._unfinished_samples = deque(self._samples)
        self._cancel_functions: list[Callable[[], object]] = []

    async def start(self, start_first: StartTrajectory, start_other: StartTrajectory) -> None:
        """The first output's admission pins the others. Call `cancel` even if this raises."""
        first, *others = self.trajectories
        self._cancel_functions.append(await start_first(first))
        while others and not first.is_done:
            if first.engine_parameters and not first.awaits_rendered_prompt:
                break
            await self._signal.wait()
        for trajectory in others:
            first.raise_if_failed()
            trajectory.copy_source(first)
            self._cancel_functions.append(await start_other(trajectory))

    def cancel(self) -> None:
        while self._cancel_functions:
            self._cancel_functions.pop()()

    def fail(self, error: GenerationError) -> None:
        for trajectory in self.trajectories:
            trajectory.fail(error)

    def discard_outputs(self, error: GenerationError) -> None:
        """End with `error` right after the events that have been read."""
        for sample in self._samples:
            sample.discard_output(error)
        asyncio.get_running_loop().call_soon(self.cancel)  # The caller may be an engine's step.

    async def read_outputs(self) -> list[tuple[TokenBatch, JsonObject]]:
        """Wait for every output, and return each with a response that has only its choice."""
        pending = self.trajectories
        while True:
            for trajectory in pending:
                trajectory.raise_if_failed()
            if not (pending := [item for item in pending if not item.is_done]):
                break
            await self._signal.wait()
        self._share_prompt()
        batches = [sample.pop_batch(self.request.max_tokens + 1) for sample in self._samples]
        outputs = []
        for sample, batch in zip(self._samples, batches, strict=True):
            assert batch is not None, "a finished output withholds nothing"
            outputs.append((batch, sample.formatter.format_response(batch)))
            sample.release_batches()
        return outputs

    async def read_response(self) -> JsonObject:
        response, *others = [response for _, response in await self.read_outputs()]
        if others:
            response["choices"] += [other["choices"][0] for other in others]
            response["usage"] = format_usage(self.trajectories)
        return response

    async def wait_for_first_token(self) -> None:
        """Call it before formatting or reading events."""
        first = self.trajectories[0]
        await first.wait_until_readable()
        if not first.has_unread_tokens:
            first.raise_if_failed()
        self._share_prompt()

    def format_opening_events(self) -> list[JsonObject]:
        """Return the events that precede the tokens.

        OpenAI's streaming helper joins each `delta`, but keeps the other fields of a choice's first
        event, and needs those events in order. They also give every choice a resume token.
        """
        if not self.request.is_chat and self.request.sample_count == 1:
            return []
        for sample in self._samples:
            sample.release_batches()  # The caller counts the events, which no abort frees.
        return [sample.formatter.format_opening_event() for sample in self._samples]

    @property
    def has_more_events(self) -> bool:
        return bool(self._unfinished_samples)

    async def read_event(self) -> tuple[TokenBatch, JsonObject]:
        """Return the next batch of any output, with its event. The outputs take turns."""
        samples = self._unfinished_samples
        while True:
            for _ in range(len(samples)):
                samples.rotate(-1)
                sample, trajectory = samples[-1], samples[-1].trajectory
                while trajectory.has_unread_tokens or trajectory.is_done:
                    if batch := sample.pop_batch(TARGET_EVENT_TOKEN_COUNT):
                        if batch.finish_reason is not None:
                            samples.pop()
                        sample.release_batches()
                        return batch, sample.formatter.format_event(batch)
            await self._signal.wait()

    def _share_prompt(self) -> None:
        if (details := self.trajectories[0].prompt_details) is not None:
            byte_count = estimate_formatted_prompt_bytes(details)
            for sample in self._samples:
                sample.trajectory.prompt_details = details
                sample.reserve_bytes(byte_count)

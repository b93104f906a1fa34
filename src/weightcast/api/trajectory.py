"""One request's pinned version and output, between the producer of its tokens and their reader."""

import asyncio
import hashlib
from array import array
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from typing import Any

import msgspec

from weightcast.api.memory_estimates import (
    LISTED_TOKEN_BYTES,
    estimate_prompt_bytes,
    estimate_unread_bytes,
)
from weightcast.api.requests import CompletionRequest
from weightcast.api.token_format import (
    ENGINE_FINGERPRINT_BYTES,
    NO_PROMPT_DIGEST,
    PROMPT_DIGEST_BYTES,
)
from weightcast.engines.interface import GenerationRequest, PromptDetails, TopLogprobs
from weightcast.engines.tool_calls import ToolCall
from weightcast.errors import (
    ErrorCode,
    GenerationError,
    InvalidRequestError,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.format.version_key import VersionReference
from weightcast.system.runtime import get_boot_seconds


def compute_engine_fingerprint(engine_parameters: dict[str, Any]) -> bytes:
    encoded = msgspec.msgpack.encode(engine_parameters, order="sorted")
    return hashlib.blake2b(encoded, digest_size=ENGINE_FINGERPRINT_BYTES).digest()


class TrajectoryPin(msgspec.Struct, frozen=True):
    """What every later attempt of a request must match."""

    version: int
    digest: str
    created_boot_seconds: float  # On this process's clock.
    engine_fingerprint: bytes = b""  # Empty in a session's pin, which any engine may serve.
    prompt_digest: bytes = NO_PROMPT_DIGEST  # Of the token IDs of a chat on an external server.
    # From another machine's resume token: the time of creation on origins' clocks, by clock ID.
    origin_creation_seconds: dict[bytes, float] = {}
    # With an adapter, `version` and `digest` are those of its base, which is `base_model`.
    adapter: VersionReference | None = None
    base_model: str = ""

    @property
    def model_version(self) -> int:
        """The version of the request's model."""
        return self.adapter.version if self.adapter else self.version

    @property
    def model_digest(self) -> str:
        return self.adapter.digest if self.adapter else self.digest

    @property
    def age_seconds(self) -> float:
        return get_boot_seconds() - self.created_boot_seconds


class TokenBatch(msgspec.Struct, frozen=True):
    """Consecutive tokens of one output. Only the last batch has a `finish_reason`."""

    first_token_index: int
    token_ids: list[int]
    text: str
    logprobs: list[float] | None
    finish_reason: str | None
    worker_id: str = ""  # Of the last token.
    top_logprobs: Sequence[TopLogprobs] = ()
    tool_calls: Sequence[ToolCall] = ()
    routed_experts: bytes = b""  # Only in the last batch.
    tool_call_format: str = ""  # Likewise.


class _UnreadTokens(msgspec.Struct, gc=False):
    token_count: int
    text: str
    logprobs: Sequence[float] | None
    top_logprobs: Sequence[TopLogprobs]
    worker_id: str
    byte_count: int


class _RenderedPrompt:
    """Compact until another attempt needs it. The choices of a group share one."""

    def __init__(self, token_ids: list[int]) -> None:
        self._token_ids = array("I", token_ids)
        self.digest = hashlib.blake2b(self._token_ids, digest_size=PROMPT_DIGEST_BYTES).digest()

    @cached_property
    def token_ids(self) -> list[int]:
        return self._token_ids.tolist()


class ReaderSignal:
    """Wakes the one task that reads one or more trajectories."""

    def __init__(self) -> None:
        self.is_incremental = False  # If false, new tokens do not wake it.
        self._future: asyncio.Future[None] | None = None

    def wait(self) -> asyncio.Future[None]:
        self._future = asyncio.get_running_loop().create_future()
        return self._future

    def notify(self) -> None:
        if self._future is not None and not self._future.done():
            self._future.set_result(None)


class Trajectory:
    """The producer never waits for the reader, so a slow reader cannot prolong a pin.

    Memory is bounded by `request.max_tokens`. The first `finish` or `fail` is final. It is a
    `GenerationSink`, so an engine can write to it directly.
    """

    def __init__(
        self,
        request: CompletionRequest,
        pin: TrajectoryPin | None = None,
        signal: ReaderSignal | None = None,
    ) -> None:
        if pin is not None:
            request.constraint.check_pinned_version(pin.version, "resume.resume_token")
        self.request = request
        self.pin = pin
        self.is_evaluation = request.constraint.is_evaluation  # Or its session is.
        self.needs_admission = False  # Its pin is from the log, and no worker has accepted it yet.
        self.engine_parameters: dict[str, Any] = {}
        self.worker_id = ""
        self.prompt_token_count = 0
        self.prompt_details: PromptDetails | None = None
        self.clock_offsets: Mapping[bytes, float] = {}  # Origins' clocks minus this machine's.
        self.token_ids = array("I", request.resume.token_ids if request.resume else ())
        self.is_done = False
        self.on_first_token: Callable[[], None] | None = None
        self.add_input_bytes: Callable[[int], None] = lambda byte_count: None
        self.add_output_bytes: Callable[[int], None] = lambda byte_count: None
        self._rendered_prompt: _RenderedPrompt | None = None
        self._finish_reason: str | None = None
        self._routed_experts = b""
        self._tool_call_format = ""
        self._error: GenerationError | None = None
        self._read_index = len(self.token_ids)
        self._unread: deque[_UnreadTokens] = deque()
        self._signal = signal or ReaderSignal()

    @property
    def has_unread_tokens(self) -> bool:
        return bool(self._unread)

    @property
    def awaits_rendered_prompt(self) -> bool:
        """An external server renders a chat with its own clock, so only one attempt may do so."""
        is_external = self.engine_parameters.get("engine") == "external"
        return is_external and self.request.is_chat and self._rendered_prompt is None

    def update_pin_age(self, clock_offsets: Mapping[bytes, float]) -> None:
        """Add the time since another machine signed the resume token, by the origins' clocks."""
        if (pin := self.pin) is None:
            return
        if creation_seconds := [
            seconds - clock_offsets[clock_id]
            for clock_id, seconds in pin.origin_creation_seconds.items()
            if clock_id in clock_offsets
        ]:
            created_seconds = min(pin.created_boot_seconds, max(creation_seconds))
            self.pin = msgspec.structs.replace(pin, created_boot_seconds=created_seconds)

    def create_generation_request(self, *, can_hand_off: bool) -> GenerationRequest:
        """Return the request that continues this output."""
        request, pin = self.request, self.pin
        return GenerationRequest(
            request.prompt if self._rendered_prompt is None else self._rendered_prompt.token_ids,
            request.max_tokens,
            request.seed,
            request.parameters,
            version=pin.version if pin else request.constraint.weight_version,
            digest=pin.digest if pin else None,
            token_ids=tuple(self.token_ids),
            pin_age_seconds=pin.age_seconds if pin else 0.0,
            can_hand_off=can_hand_off,
            created_unix_seconds=request.created_unix_seconds,
            group_id=request.group_id,
            needs_prompt_details=request.needs_prompt_details and self.prompt_details is None,
            is_evaluation=self.is_evaluation,
            needs_admission=self.needs_admission,
            adapter=pin.adapter if pin else None,
        )

    def set_source(
        self,
        version: int,
        digest: str,
        engine_parameters: dict[str, Any],
        worker_id: str = "",
        request_seconds: float | None = None,
    ) -> None:
        """Record what produces the next tokens, or refuse a source that would mix the output.

        A new pin dates from `request_seconds`, the boot time at which a worker was asked: this
        process may read the admission long after it, when the version is no longer recent.
        """
        fingerprint = compute_engine_fingerprint(engine_parameters)
        pin = self.pin or TrajectoryPin(version, digest, request_seconds or get_boot_seconds())
        if (version, digest) != (pin.version, pin.digest):
            raise RequestRefusedError(
                f"the worker has {version=} with {digest=}, "
                f"but the request is pinned to version={pin.version} with digest={pin.digest}",
                code=ErrorCode.VERSION_UNAVAILABLE,
            )
        if conflict := self.request.constraint.describe_conflict(pin.model_version):
            raise RequestRefusedError(f"the worker has {version=}, which {conflict} excludes")
        if pin.engine_fingerprint not in (b"", fingerprint):
            raise RequestRefusedError(
                f"the worker has {engine_parameters=}, but the output so far used others",
                code=ErrorCode.VERSION_UNAVAILABLE,
            )
        self.pin = msgspec.structs.replace(pin, engine_fingerprint=fingerprint)
        self.engine_parameters, self.worker_id = engine_parameters, worker_id
        self.needs_admission = False
        if self.request.group_id:
            self._signal.notify()

    def copy_source(self, other: "Trajectory") -> None:
        self.pin, self.worker_id = other.pin, other.worker_id
        self.engine_parameters, self.is_evaluation = other.engine_parameters, other.is_evaluation
        self._rendered_prompt = other._rendered_prompt

    def set_prompt_details(self, details: PromptDetails) -> None:
        if self.awaits_rendered_prompt:
            self._bind_rendered_prompt(_RenderedPrompt(details.token_ids))
            self.add_output_bytes(LISTED_TOKEN_BYTES * len(details.token_ids))
        if self.request.needs_prompt_details:
            self.prompt_details = details
            self.add_output_bytes(estimate_prompt_bytes(details))

    def set_tool_call_format(self, call_format: str) -> None:
        self._tool_call_format = call_format

    def _bind_rendered_prompt(self, prompt: _RenderedPrompt) -> None:
        pin = self.get_pin()
        if pin.prompt_digest not in (NO_PROMPT_DIGEST, prompt.digest):
            message = (
                "the chat template now renders other prompt_token_ids than those of the output so "
                "far, as one that prints the date or the time does"
            )
            self.abort("not_resumable", message)
            return
        self.pin = msgspec.structs.replace(pin, prompt_digest=prompt.digest)
        self._rendered_prompt = prompt
        self._signal.notify()

    def add_tokens(
        self,
        token_ids: Sequence[int],
        text: str,
        logprobs: Sequence[float] | None,
        top_logprobs: Sequence[TopLogprobs] = (),
    ) -> None:
        if self.is_done:
            return
        if self.on_first_token and token_ids:
            self.on_first_token()
            self.on_first_token = None
        self.token_ids.extend(token_ids)
        piece = len(token_ids), text, logprobs, top_logprobs
        byte_count = estimate_unread_bytes(*piece)
        self._unread.append(_UnreadTokens(*piece, self.worker_id, byte_count))
        self.add_output_bytes(byte_count)
        if self._signal.is_incremental:
            self._signal.notify()

    def finish(
        self, finish_reason: str, prompt_token_count: int, routed_experts: bytes = b""
    ) -> None:
        if not self.is_done:
            self.prompt_token_count, self._routed_experts = prompt_token_count, routed_experts
            self.is_done, self._finish_reason = True, finish_reason
            if routed_experts:
                self.add_output_bytes(len(routed_experts))
            self._signal.notify()

    def abort(self, code: str, message: str) -> None:
        is_invalid = code == InvalidRequestError.default_code
        self.fail((InvalidRequestError if is_invalid else RequestAbortedError)(message, code))

    def fail(self, error: GenerationError) -> None:
        if not self.is_done:
            # The producer's frames would form a cycle, which retains the prompt until a collection.
            self.is_done, self._error = True, error.with_traceback(None)
            self._signal.notify()

    def discard_output(self, error: GenerationError) -> None:
        """Drop the unread tokens, even of a finished output. The reader gets `error` instead."""
        self._unread.clear()
        self._routed_experts, self.prompt_details = b"", None
        self.is_done, self._error = True, self._error or error
        self._signal.notify()

    def get_pin(self) -> TrajectoryPin:
        assert self.pin is not None, "a trajectory with output has a pin"
        return self.pin

    def raise_if_failed(self) -> None:
        if self._error is not None:
            raise self._error

    async def wait_until_readable(self) -> None:
        self._signal.is_incremental = True
        while not (self._unread or self.is_done):
            await self._signal.wait()

    async def read_all(self) -> TokenBatch:
        """Wait until the output has finished and return it, or raise the producer's error."""
        while not self.is_done:
            await self._signal.wait()
        self.raise_if_failed()
        return self.pop_batch(len(self.token_ids) + 1)

    def pop_batch(self, target_token_count: int) -> TokenBatch:
        """Return the unread tokens, about `target_token_count` of them at most.

        Raises the producer's error once every token before it has been read.
        """
        if not self._unread:
            self.raise_if_failed()
        start_index, worker_id, byte_count = self._read_index, self.worker_id, 0
        texts: list[str] = []
        logprobs: list[float] = []
        top_logprobs: list[TopLogprobs] = []
        while self._unread and self._read_index - start_index < target_token_count:
            tokens = self._unread.popleft()
            self._read_index += tokens.token_count
            byte_count += tokens.byte_count
            texts.append(tokens.text)
            worker_id = tokens.worker_id
            if tokens.logprobs:
                logprobs.extend(tokens.logprobs)
                top_logprobs.extend(tokens.top_logprobs)
        routed_experts = b""
        if not self._unread:
            routed_experts, self._routed_experts = self._routed_experts, b""
        self.add_output_bytes(-byte_count - len(routed_experts))
        return TokenBatch(
            start_index,
            self.token_ids[start_index : self._read_index].tolist(),
            "".join(texts),
            logprobs or None,
            None if self._unread else self._finish_reason,
            worker_id,
            top_logprobs,
            routed_experts=routed_experts,
            tool_call_format=self._tool_call_format,
        )

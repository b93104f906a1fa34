"""One request on one pinned version, between the engine and the caller's sink."""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cached_property

from weightcast.engines.interface import (
    Adapter,
    GenerationRequest,
    GenerationSink,
    Model,
    PromptDetails,
    TopLogprobs,
)
from weightcast.errors import ErrorCode, GenerationError
from weightcast.format.version_key import derive_revocation_key
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.pin import VersionPin
from weightcast.versions.revocation_check import RevocationCheck
from weightcast.versions.state import truncate_cause
from weightcast.worker.adapter_pins import AdapterPins

logger = logging.getLogger(__name__)

_MAX_FIRST_STEP_COUNT = 256


@dataclass
class GenerationCounters:
    step_count: int = 0
    completed_count: int = 0
    handoff_count: int = 0
    abort_counts: Counter[str] = field(default_factory=Counter)
    first_step_boot_seconds: dict[int, float] = field(default_factory=dict)  # By version.

    def add_steps(self, version: int, step_count: int) -> None:
        self.step_count += step_count
        if version not in self.first_step_boot_seconds:
            self.first_step_boot_seconds[version] = get_boot_seconds()
            if len(self.first_step_boot_seconds) > _MAX_FIRST_STEP_COUNT:
                del self.first_step_boot_seconds[next(iter(self.first_step_boot_seconds))]


class Generation:
    """It is the engine's sink, and forwards output only if the pin is valid after the step."""

    def __init__(
        self,
        request: GenerationRequest,
        sink: GenerationSink,
        pin: VersionPin,
        model: Model,
        counters: GenerationCounters,
        revocations: RevocationCheck,
        on_end: Callable[["Generation"], None],
    ) -> None:
        self.request = request
        self.version = pin.version
        self.digest = pin.digest
        self.engine_parameters = model.parameters
        self.is_queued = False  # It waits for the worker's capacity.
        self.is_completed = False
        self.prompt_token_count = 0  # An estimate, if the prompt is text.
        self._is_model_loaded = False
        self._sink: GenerationSink | None = sink  # None once ended.
        self._pin = pin
        self._model = model
        self._counters = counters
        self._revocations = revocations
        self._on_end = on_end
        self._cancel_engine: Callable[[], None] | None = None
        self._adapter: Adapter | None = None  # Set once the host has the request's.
        self._adapter_key = derive_revocation_key(request.adapter) if request.adapter else 0
        self._release_adapter: Callable[[], None] | None = None
        self._timers: dict[str, asyncio.TimerHandle] = {}
        self.start_boot_seconds = get_boot_seconds()
        self._pin_deadline_boot_seconds = float("inf")
        self.first_token_boot_seconds = float("inf")
        self.last_token_boot_seconds = float("-inf")
        self._step_count = 0

    @property
    def remaining_token_count(self) -> int:
        return self.request.max_tokens - len(self.request.token_ids) - self._step_count

    @property
    def token_count(self) -> int:
        """The tokens that a hand-off makes another engine prefill."""
        return self.prompt_token_count + len(self.request.token_ids) + self._step_count

    @cached_property
    def can_resume(self) -> bool:
        """Read it only once the engine has started the request."""
        return self._model.can_resume(self.request)

    @property
    def awaits_adapter(self) -> bool:
        return self.request.adapter is not None and self._adapter is None

    def pin_adapter(self, pins: AdapterPins) -> None:
        """The download of the request's adapter, if any, overlaps the other waits."""
        if (adapter := self.request.adapter) is not None:
            self._release_adapter = pins.acquire_pin(
                adapter, self.version, self.digest, self._handle_adapter
            )

    def _handle_adapter(self, result: Adapter | GenerationError) -> None:
        if isinstance(result, Adapter):
            self._adapter = result
            if self._is_model_loaded:
                self.start_engine_or_abort()
        elif result.code == ErrorCode.VERSION_UNAVAILABLE:
            self.hand_off(result.code, str(result))
        else:
            self.abort(result.code, str(result))

    def start_engine(self) -> None:
        """Call it once the model is loaded. It may yet wait for the queue, or for its adapter."""
        self._is_model_loaded = True
        if self.is_queued or self.awaits_adapter:
            return
        if self._adapter is None:
            self._cancel_engine = self._model.start(self.request, self)
        else:
            self._cancel_engine = self._model.start_with_adapter(self.request, self, self._adapter)
        if "handoff" in self._timers and not self.can_resume:
            self.cancel_handoff()  # The request could move only until it started.

    def start_engine_or_abort(self) -> None:
        try:
            self.start_engine()
        except GenerationError as error:
            self.abort(error.code, str(error))
        except Exception as error:  # The caller is a load or the queue, which serve other requests.
            logger.exception("cannot start a request: version=%d", self.version)
            message = truncate_cause(f"the engine cannot start the request: {error!r}")
            self.abort(ErrorCode.INTERNAL_ERROR, message)

    def leave_queue(self) -> None:
        self.is_queued = False
        self._cancel_timer("queue")
        if self._is_model_loaded:
            self.start_engine_or_abort()

    def set_queue_timeout(self, timeout_seconds: float) -> None:
        def return_to_gateway() -> None:
            if sink := self._end():
                sink.abort(ErrorCode.OVERLOADED, f"the worker stayed full for {timeout_seconds=}")

        self._set_timer("queue", get_boot_seconds() + timeout_seconds, return_to_gateway)

    def cancel(self) -> None:
        """Stop without calling the sink again. Does nothing after the end."""
        self._end()

    def set_pin_timeout(self, max_pin_seconds: float) -> None:
        remaining_seconds = max_pin_seconds - self.request.pin_age_seconds
        self._pin_deadline_boot_seconds = self.start_boot_seconds + remaining_seconds
        self._set_timer(ErrorCode.PIN_TIMEOUT, self._pin_deadline_boot_seconds, self._abort_expired)

    def schedule_handoff(
        self, start_boot_seconds: float, deadline_boot_seconds: float, code: str, message: str
    ) -> None:
        """Abort at the start time, or at the deadline if the request should finish before it."""

        def abort_unless_finishing() -> None:
            now = get_boot_seconds()
            step_rate = self._step_count / max(now - self.start_boot_seconds, 1e-6)
            if step_rate * (deadline_boot_seconds - now) > self.remaining_token_count:
                self._set_timer("handoff", deadline_boot_seconds, abort_now)
            else:
                abort_now()

        def abort_now() -> None:
            self.hand_off(code, message)

        self._set_timer("handoff", start_boot_seconds, abort_unless_finishing)

    def cancel_handoff(self) -> None:
        self._cancel_timer("handoff")

    def hand_off(self, code: str, message: str) -> None:
        """Abort for a cause that is local to this worker, so that the caller may resume."""
        if not self.request.can_hand_off:
            self.abort(code, message)
        elif sink := self._end():
            self._counters.handoff_count += 1
            sink.abort(code, message)

    def set_prompt_details(self, details: PromptDetails) -> None:
        if sink := self._get_sink_if_pinned():
            sink.set_prompt_details(details)

    def set_tool_call_format(self, call_format: str) -> None:
        if sink := self._get_sink_if_pinned():
            sink.set_tool_call_format(call_format)

    def add_tokens(
        self,
        token_ids: Sequence[int],
        text: str,
        logprobs: Sequence[float] | None,
        top_logprobs: Sequence[TopLogprobs] = (),
    ) -> None:
        if sink := self._get_sink_if_pinned():
            self.last_token_boot_seconds = get_boot_seconds()
            if not self._step_count:
                self.first_token_boot_seconds = self.last_token_boot_seconds
            self._step_count += len(token_ids)
            self._counters.add_steps(self.version, len(token_ids))
            sink.add_tokens(token_ids, text, logprobs, top_logprobs)

    def finish(
        self, finish_reason: str, prompt_token_count: int, routed_experts: bytes = b""
    ) -> None:
        if sink := self._get_sink_if_pinned():
            self.is_completed = True
            self._end()
            self._counters.completed_count += 1
            sink.finish(finish_reason, prompt_token_count, routed_experts)

    def abort(self, code: str, message: str) -> None:
        if code == ErrorCode.INTERNAL_ERROR:
            self._get_sink_if_pinned()  # An engine can fail because it read a reused slot.
        if sink := self._end():
            self._counters.abort_counts[code] += 1
            sink.abort(code, message)

    def _get_sink_if_pinned(self) -> GenerationSink | None:
        if not self._pin.is_valid():
            self.hand_off(
                ErrorCode.VERSION_EVICTED, f"the pin on version={self.version} was revoked"
            )
        elif get_boot_seconds() > self._pin_deadline_boot_seconds:  # The timer may be late.
            self._abort_expired()
        elif error := self._revocations.find_error(self.version):
            self.abort(error.code, str(error))
        elif self._adapter is not None and self._revocations.is_revoked(self._adapter_key):
            model, version = self._adapter[:2]
            self.abort(ErrorCode.VERSION_REVOKED, f"version {version} of {model=} has been revoked")
        return self._sink

    def _abort_expired(self) -> None:
        message = f"the request has pinned version={self.version} for more than max_pin_seconds"
        self.abort(ErrorCode.PIN_TIMEOUT, message)

    def _cancel_timer(self, name: str) -> None:
        if (timer := self._timers.pop(name, None)) is not None:
            timer.cancel()

    def _set_timer(self, name: str, boot_seconds: float, callback: Callable[[], None]) -> None:
        self._cancel_timer(name)
        delay_seconds = max(0.0, boot_seconds - get_boot_seconds())
        self._timers[name] = asyncio.get_running_loop().call_later(delay_seconds, callback)

    def _end(self) -> GenerationSink | None:
        """Release everything, and return the sink if this call ended the request."""
        sink, self._sink = self._sink, None
        if sink is not None:
            while self._timers:
                self._timers.popitem()[1].cancel()
            if self._cancel_engine is not None:
                self._cancel_engine()
                self._cancel_engine = None
            if self._release_adapter is not None:
                self._release_adapter()
            self._on_end(self)
        return sink

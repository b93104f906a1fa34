"""The worker's end of its connections from gateways: runs attempts and batches their tokens."""

import asyncio
import logging
import math
from collections.abc import Sequence
from contextlib import suppress

from aiohttp import web

from weightcast.api.memory_budget import CHECK_INTERVAL_SECONDS, MemoryBudget
from weightcast.api.memory_estimates import (
    LISTED_TOKEN_BYTES,
    estimate_attempt_bytes,
    estimate_engine_bytes,
    estimate_prompt_bytes,
    estimate_unread_bytes,
)
from weightcast.config import ClusterConfig
from weightcast.engines.interface import GenerationRequest, PromptDetails, TopLogprobs
from weightcast.errors import ConnectionFailedError, ErrorCode, GenerationError, InvalidRequestError
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import create_logged_task
from weightcast.transport.websocket import LinkChannel, LinkCredentials, accept_link
from weightcast.versions.state import truncate_cause
from weightcast.worker import gateway_protocol as link
from weightcast.worker.executor import Executor
from weightcast.worker.generation import Generation

logger = logging.getLogger(__name__)

# Tokens that no client waits for are sent only to bound the work that a crash discards.
MIN_CHECKPOINT_INTERVAL_SECONDS = 0.5
MAX_OUTBOX_COUNT = 100_000
# A link whose send is blocked for this long is closed once the worker's requests use this fraction
# of its memory limit, so that its unsent output does not stop admission for other gateways.
BLOCKED_SEND_TIMEOUT_SECONDS = 5.0  # Above a gateway's default `worker_timeout_seconds`.
BLOCKED_SEND_MEMORY_FRACTION = 0.5
_PROBE_REQUEST = GenerationRequest(prompt="probe", max_tokens=1)


class _Attempt:
    """The sink of one generation. It buffers tokens until its link sends them."""

    def __init__(self, session: "_LinkSession", attempt_id: int, is_streamed: bool) -> None:
        self.attempt_id = attempt_id
        self.generation: Generation | None = None
        self.account = session.memory.create_account()
        self.account.on_discard = self._discard_output
        self._session = session
        self._batch = session.stream_batch if is_streamed else session.checkpoint_batch
        self._is_next_token_urgent = is_streamed
        self._token_ids: list[int] = []
        self._texts: list[str] = []
        self._logprobs: list[float] = []
        self._top_logprobs: list[TopLogprobs] = []
        self._tool_call_format = ""

    def set_prompt_details(self, details: PromptDetails) -> None:
        if self._reserve_bytes(estimate_prompt_bytes(details)):
            self._transfer_output_bytes()
            self._session.send(link.PromptDescribed(self.attempt_id, details))

    def set_tool_call_format(self, call_format: str) -> None:
        self._tool_call_format = call_format

    def add_tokens(
        self,
        token_ids: Sequence[int],
        text: str,
        logprobs: Sequence[float] | None,
        top_logprobs: Sequence[TopLogprobs] = (),
    ) -> None:
        byte_count = estimate_unread_bytes(len(token_ids), text, logprobs, top_logprobs)
        if not self._reserve_bytes(byte_count + LISTED_TOKEN_BYTES * len(token_ids)):
            return
        if not self._texts:
            self._batch.add(self, self._is_next_token_urgent)
            self._is_next_token_urgent = False
        self._token_ids += token_ids
        self._texts.append(text)
        if logprobs:
            self._logprobs += logprobs
            self._top_logprobs += top_logprobs

    def finish(
        self, finish_reason: str, prompt_token_count: int, routed_experts: bytes = b""
    ) -> None:
        if not self._reserve_bytes(len(routed_experts)):
            return
        message = self.pop_tokens(finish_reason, prompt_token_count)
        message.routed_experts, message.tool_call_format = routed_experts, self._tool_call_format
        self._session.end_attempt(self, message)

    def abort(self, code: str, message: str) -> None:
        if not self._is_open:
            return
        if self.has_tokens:
            self._session.send(self.pop_tokens())
        is_invalid = code == InvalidRequestError.default_code
        self._session.end_attempt(self, link.Failed(self.attempt_id, code, message, is_invalid))

    def cancel(self) -> None:
        self._clear_tokens()
        if self.generation is not None:
            self.generation.cancel()

    @property
    def has_tokens(self) -> bool:
        return bool(self._texts)

    def pop_tokens(
        self, finish_reason: str | None = None, prompt_token_count: int = 0
    ) -> link.Tokens:
        message = link.Tokens(
            self.attempt_id,
            self._token_ids,
            "".join(self._texts),
            self._logprobs or None,
            finish_reason,
            prompt_token_count,
            self._top_logprobs,
            can_resume=bool(finish_reason) or self.generation is None or self.generation.can_resume,
        )
        self._clear_tokens()
        self._transfer_output_bytes()
        return message

    @property
    def _is_open(self) -> bool:
        return self.account.on_discard is not None

    def _clear_tokens(self) -> None:
        self._token_ids, self._texts, self._logprobs, self._top_logprobs = [], [], [], []

    def _reserve_bytes(self, byte_count: int) -> bool:
        """Return False if the memory limit has ended this attempt, now or earlier."""
        self.account.add_output_bytes(byte_count)
        return self._is_open

    def _transfer_output_bytes(self) -> None:
        """The output becomes a message, which no abort frees."""
        byte_count = self.account.output_bytes
        self.account.add_output_bytes(-byte_count)
        self._session.add_unsent_bytes(byte_count)

    def _discard_output(self, error: GenerationError) -> None:
        """The gateway resumes after the last token that it has got."""
        self._clear_tokens()
        self._session.end_attempt(self, link.Failed(self.attempt_id, error.code, str(error)))
        assert self.generation is not None, "an engine produces output only after `start`"
        asyncio.get_running_loop().call_soon(self.generation.cancel)  # An engine may be in a step.


class _TokenBatch:
    """Attempts with unsent tokens. They become due together, at most once per interval."""

    def __init__(self, send_event: asyncio.Event) -> None:
        self.interval_seconds = 0.0
        self._send_event = send_event
        self._waiting: list[_Attempt] = []
        self._due: list[_Attempt] = []
        self._flush_seconds = -math.inf

    def add(self, attempt: _Attempt, is_urgent: bool) -> None:
        if is_urgent:
            self._due.append(attempt)
            self._send_event.set()
            return
        if not self._waiting:
            loop = asyncio.get_running_loop()
            loop.call_at(max(loop.time(), self._flush_seconds + self.interval_seconds), self._flush)
        self._waiting.append(attempt)

    def pop_messages(self) -> list[link.Tokens]:
        attempts, self._due = self._due, []
        return [attempt.pop_tokens() for attempt in attempts if attempt.has_tokens]

    def _flush(self) -> None:
        self._flush_seconds = asyncio.get_running_loop().time()
        self._due += [attempt for attempt in self._waiting if attempt.has_tokens]
        self._waiting = []
        if self._due:
            self._send_event.set()


class _LinkSession:
    def __init__(
        self,
        executor: Executor,
        channel: LinkChannel,
        start_boot_seconds: float,
        memory: MemoryBudget,
    ) -> None:
        self.memory = memory
        self._account = memory.create_account()  # Of the messages. `run` closes it.
        self._unsent_bytes = 0
        self._start_boot_seconds = start_boot_seconds  # Of the worker.
        self._executor = executor
        self._channel = channel
        self._attempts: dict[int, _Attempt] = {}
        self._outbox: list[link.WorkerMessage] = []
        self._send_event = asyncio.Event()
        self._is_sending = False
        self._send_timer: asyncio.TimerHandle | None = None
        self._timeout = asyncio.timeout(None)  # Only `_check_blocked_send` sets a deadline.
        self.stream_batch = _TokenBatch(self._send_event)
        self.checkpoint_batch = _TokenBatch(self._send_event)

    @property
    def is_idle(self) -> bool:
        return not (self._attempts or self._outbox or self._is_sending)

    async def run(self) -> None:
        sender = create_logged_task(self._send_frames())
        try:
            async with self._timeout:
                await self._receive_frames()
        except TimeoutError as error:
            if self._timeout.expired():
                raise ConnectionFailedError(
                    "it has stopped reading, and the worker's requests use over "
                    f"{BLOCKED_SEND_MEMORY_FRACTION:.0%} of its memory limit of "
                    f"{self.memory.limit_bytes} bytes"
                ) from error
            raise
        finally:
            sender.cancel()
            self._cancel_send_timer()
            for attempt_id in list(self._attempts):
                self._cancel_attempt(attempt_id)
            self.memory.close_account(self._account)

    def add_unsent_bytes(self, byte_count: int) -> None:
        self._unsent_bytes += byte_count
        self._account.set_response_bytes(self._unsent_bytes)

    def send(self, message: link.WorkerMessage) -> None:
        self._outbox.append(message)
        self._send_event.set()

    def end_attempt(self, attempt: _Attempt, message: link.Tokens | link.Failed) -> None:
        del self._attempts[attempt.attempt_id]
        self.memory.close_account(attempt.account)
        self.send(message)

    async def _receive_frames(self) -> None:
        while True:
            messages = await self._channel.receive_messages(link.gateway_frame_decoder)
            if len(self._outbox) > MAX_OUTBOX_COUNT:
                raise ConnectionFailedError(f"it left {len(self._outbox)} messages unread")
            for message in messages:
                self._handle_message(message)
            self._send_event.set()  # Every frame is answered, which proves liveness.

    def _handle_message(self, message: link.GatewayMessage) -> None:
        if isinstance(message, link.SetInterval):
            self._set_interval(message.stream_interval_seconds)
            return
        self._cancel_attempt(message.attempt_id)
        if isinstance(message, link.Start):
            self._set_interval(message.stream_interval_seconds)
            self._start_attempt(
                message.attempt_id, message.request, message.is_streamed, message.wait_seconds
            )
        elif isinstance(message, link.Probe):
            self._start_attempt(message.attempt_id, _PROBE_REQUEST, is_streamed=False)
            self._cancel_attempt(message.attempt_id)

    def _set_interval(self, seconds: float) -> None:
        self.stream_batch.interval_seconds = seconds
        self.checkpoint_batch.interval_seconds = max(seconds, MIN_CHECKPOINT_INTERVAL_SECONDS)

    def _start_attempt(
        self,
        attempt_id: int,
        request: GenerationRequest,
        is_streamed: bool,
        wait_seconds: float = 0.0,
    ) -> None:
        attempt = self._attempts[attempt_id] = _Attempt(self, attempt_id, is_streamed)
        try:
            attempt.account.add_input_bytes(
                estimate_attempt_bytes(request)
                + estimate_engine_bytes(self._executor.engine, request),
                is_in_flight=request.digest is not None and not request.needs_admission,
            )
            generation = attempt.generation = self._executor.start(request, attempt, wait_seconds)
        except GenerationError as error:
            is_invalid = isinstance(error, InvalidRequestError)
            self.end_attempt(attempt, link.Failed(attempt_id, error.code, str(error), is_invalid))
            return
        except Exception as error:  # Closing the link would interrupt its other requests.
            logger.exception("cannot start a request")
            message = truncate_cause(f"the worker cannot start the request: {error!r}")
            self.end_attempt(attempt, link.Failed(attempt_id, ErrorCode.INTERNAL_ERROR, message))
            return
        self.send(
            link.Admitted(
                attempt_id,
                generation.version,
                generation.digest,
                generation.engine_parameters,
                self._executor.cluster_id,
                has_named_models=self._executor.versions.has_named_models,
            )
        )

    def _cancel_attempt(self, attempt_id: int) -> None:
        if (attempt := self._attempts.pop(attempt_id, None)) is not None:
            self.memory.close_account(attempt.account)
            attempt.cancel()

    async def _send_frames(self) -> None:
        """While a slow gateway blocks this loop, tokens merge in their attempts' buffers."""
        while True:
            await self._send_event.wait()
            self._send_event.clear()
            messages, self._outbox = self._outbox, []
            messages += self.stream_batch.pop_messages()
            messages += self.checkpoint_batch.pop_messages()
            frame_count = self._channel.received_frame_count
            uptime_seconds = get_boot_seconds() - self._start_boot_seconds
            messages.append(link.Load(self._executor.active_count, frame_count, uptime_seconds))
            self._is_sending, byte_count = True, self._unsent_bytes
            self._start_send_timer(BLOCKED_SEND_TIMEOUT_SECONDS)
            try:
                await self._channel.send_messages(messages)
            except ConnectionError:
                return  # The receiver reports the closed connection.
            finally:
                self._is_sending = False
                self._cancel_send_timer()
            messages.clear()
            self.add_unsent_bytes(-byte_count)

    def _start_send_timer(self, delay_seconds: float) -> None:
        if self._timeout.when() is None:
            loop = asyncio.get_running_loop()
            self._send_timer = loop.call_later(delay_seconds, self._check_blocked_send)

    def _cancel_send_timer(self) -> None:
        if self._send_timer is not None:
            self._send_timer.cancel()

    def _check_blocked_send(self) -> None:
        if self.memory.add_bytes(0) > BLOCKED_SEND_MEMORY_FRACTION * self.memory.limit_bytes:
            self._timeout.reschedule(asyncio.get_running_loop().time())
        else:
            self._start_send_timer(CHECK_INTERVAL_SECONDS)


class GatewayLinkServer:
    def __init__(self, config: ClusterConfig, executor: Executor, memory: MemoryBudget) -> None:
        self._memory = memory
        self._credentials = LinkCredentials(config)
        self._executor = executor
        self._sessions: dict[LinkChannel, _LinkSession] = {}
        self._start_boot_seconds = get_boot_seconds()

    async def handle_request(self, request: web.Request) -> web.StreamResponse:
        return await accept_link(request, self._credentials, self._run_session)

    async def _run_session(self, channel: LinkChannel) -> None:
        session = _LinkSession(self._executor, channel, self._start_boot_seconds, self._memory)
        self._sessions[channel] = session
        try:
            await session.run()
        finally:
            del self._sessions[channel]

    async def close(self, timeout_seconds: float) -> None:
        """Send the last tokens and hand-offs, then close every link."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not all(session.is_idle for session in self._sessions.values()):
                    await asyncio.sleep(0.005)
        await asyncio.gather(*map(LinkChannel.close, self._sessions))

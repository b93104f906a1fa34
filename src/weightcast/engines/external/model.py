"""One version on an external server: proxies its requests and checks that the server still has it.

A server can restart on its initial checkpoint at any moment, and its responses do not say which
weights produced them. So each load gives the server a name that is never used again, and no
response is forwarded until the server has shown that name in a request made after the response
began. The process that has the name held the address throughout, so the response is its own.
"""

import asyncio
import contextlib
import hashlib
import logging
import math
import secrets
import time
import weakref
from abc import abstractmethod
from collections.abc import Callable

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.output import OutputBuffer
from weightcast.engines.external.request import ParsedRequest, derive_seed, parse_request
from weightcast.engines.external.server_api import ReloadableServerApi, ServerApi, ServerRequest
from weightcast.engines.interface import GenerationRequest, GenerationSink, Model, PromptDetails
from weightcast.engines.logprobs import check_prompt_logprob_count
from weightcast.engines.tool_calls import check_tool_call_format, has_callable_tools
from weightcast.errors import ErrorCode, InvalidRequestError
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import cancel_tasks, start_task
from weightcast.versions.pin import VersionPin

logger = logging.getLogger(__name__)

MONITOR_INTERVAL_SECONDS = 1.0
# With this top_p each selects the most probable token. The logprob after a low temperature is
# near 0, and a high one lowers a logprob that is near 0 already.
_PROBE_TEMPERATURES = (0.05, 2.0)
_PROBE_TOP_P = 1e-6
_INVALID_REQUEST_STATUSES = (400, 413, 422)


def create_load_name(version: int) -> str:
    return f"weightcast-v{version}-{secrets.token_hex(8)}"


class ExternalModel(Model):
    """A subclass loads the version, and sets `api` by the time that `load_version` returns."""

    api: ServerApi

    def __init__(self, pin: VersionPin, server_type: str) -> None:
        self.parameters = {"engine": "external", "server_type": server_type}
        self.pin = pin
        self.name = create_load_name(pin.version)
        self.model_name: str | None = self.name  # The `model` field of its requests.
        self._tasks: set[asyncio.Task[None]] = set()
        self._tokenization_tasks: set[asyncio.Task[None]] = set()  # These expect no token.
        # By group ID. Set once the prompt is in the server's prefix cache.
        self._prefill_events = weakref.WeakValueDictionary[str, asyncio.Event]()
        self._progress_seconds = 0.0
        self._has_request_failed = asyncio.Event()
        self._identity_lock = asyncio.Lock()
        self._identity_check_count = self._passed_check_number = 0

    @abstractmethod
    async def load_version(self) -> None: ...

    async def check_identity(self) -> None:
        """Raise ServerError unless the server has `name`."""
        if self.name not in (model_names := await self.api.list_models()):
            raise ServerError(f"the server has {model_names=}, expected {self.name!r}")

    async def load(self) -> None:
        await self.load_version()
        await self._check_logprobs()

    def start(self, request: GenerationRequest, sink: GenerationSink) -> Callable[[], None]:
        parsed = parse_request(request, self.api)
        if not self._tasks:
            self._progress_seconds = time.monotonic()
        tasks = self._tasks if request.max_tokens else self._tokenization_tasks
        task = start_task(tasks, self._run_request(request, parsed, sink))

        def cancel_request() -> None:
            task.cancel()  # Closes the connection, which makes the server abort the request.

        return cancel_request

    def can_resume(self, request: GenerationRequest) -> bool:
        return not parse_request(request, self.api).stateful_fields

    async def wait_for_failure(self) -> None:
        timeout_seconds = self.api.client.timeout_seconds
        while True:
            if await wait_for_event(self._has_request_failed, MONITOR_INTERVAL_SECONDS):
                self._has_request_failed.clear()
                await self._probe_after_failure(timeout_seconds)
            await self._confirm_identity()
            if self._tasks and time.monotonic() - self._progress_seconds > timeout_seconds:
                raise ServerError(f"no request got a token within {timeout_seconds=}")

    async def close(self) -> None:
        await cancel_tasks(self._tasks | self._tokenization_tasks)

    async def _confirm_identity(self) -> None:
        """Return after a check that began after this call. Concurrent calls share checks."""
        required_check_number = self._identity_check_count + 1
        async with self._identity_lock:
            if self._passed_check_number < required_check_number:
                self._identity_check_count += 1
                await self.check_identity()
                self._passed_check_number = self._identity_check_count

    async def _check_logprobs(self) -> None:
        """Require the model's own logprobs, which no sampling parameter changes."""
        greedy, *others = [await self._run_probe(t) for t in (0.0, *_PROBE_TEMPERATURES)]
        # The tolerance covers kernels that are not deterministic.
        if greedy > 0 or not all(math.isclose(greedy, x, rel_tol=0.2, abs_tol=0.1) for x in others):
            raise ServerError(
                f"the server reports logprob={greedy} at temperature=0 but {others} at "
                f"{_PROBE_TEMPERATURES}, expected logprobs before temperature: "
                f"start it with {self.api.logprobs_setting}"
            )

    async def _run_probe(self, temperature: float = 0.0) -> float:
        """Require one token with its ID, and return its logprob. JSON has no NaN."""
        prompt_ids = await self.api.tokenize_text("Hello", add_special_tokens=True)
        parameters = {"temperature": temperature, "top_p": _PROBE_TOP_P, "ignore_eos": True}
        probe = ServerRequest(self.model_name, prompt_ids, 1, 0, True, self.name, parameters)
        stream = self.api.stream_completion(probe, self._confirm_identity)
        deltas = [delta async for batch in stream for delta in batch]
        for delta in deltas:
            if delta.token_ids and delta.logprobs:
                return delta.logprobs[0]
        raise ServerError(f"a probe request returned {deltas}, expected a token and a logprob")

    async def _probe_after_failure(self, timeout_seconds: float) -> None:
        """Tell a failed server from a failed request. A busy server may leave the probe queued."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._run_probe()

    async def _run_request(
        self, request: GenerationRequest, parsed: ParsedRequest, sink: GenerationSink
    ) -> None:
        if request.token_ids and parsed.stateful_fields:
            message = f"the server cannot continue an output that uses {parsed.stateful_fields}"
            sink.abort("not_resumable", message)
            return
        is_prefilled = asyncio.Event()
        try:
            if request.group_id:
                group_event = self._prefill_events.setdefault(request.group_id, is_prefilled)
                if group_event is not is_prefilled:
                    await group_event.wait()
            await self._proxy_request(request, parsed, sink, is_prefilled)
        except ServerError as error:
            is_invalid = error.status in _INVALID_REQUEST_STATUSES
            if not is_invalid:
                logger.warning("request failed: version=%d error=%r", self.pin.version, str(error))
                self._has_request_failed.set()
            code = ErrorCode.INVALID_REQUEST if is_invalid else ErrorCode.WORKER_LOST
            sink.abort(code, f"the server of version={self.pin.version}: {error}")
        except InvalidRequestError as error:
            sink.abort(error.code, str(error))
        except Exception as error:
            logger.exception("proxying failed version=%d", self.pin.version)
            sink.abort(ErrorCode.INTERNAL_ERROR, f"version={self.pin.version} failed: {error}")
        finally:
            is_prefilled.set()

    async def _describe_prompt(
        self, prompt_ids: list[int], top_count: int | None, cache_salt: str
    ) -> PromptDetails:
        if top_count is None:
            await self._confirm_identity()
            return PromptDetails(prompt_ids)
        assert isinstance(self.api, ReloadableServerApi), "parse_request refuses prompt_logprobs"
        check_prompt_logprob_count(len(prompt_ids), top_count)
        completion = ServerRequest(
            self.model_name, prompt_ids, 1, 0, True, cache_salt, {}, top_count
        )
        details = await self.api.score_prompt(completion)
        await self._confirm_identity()
        if len(details.logprobs or ()) != len(prompt_ids) - 1:
            raise ServerError("the server did not report one logprob per prompt token")
        self._progress_seconds = time.monotonic()
        return details

    async def _proxy_request(
        self,
        request: GenerationRequest,
        parsed: ParsedRequest,
        sink: GenerationSink,
        is_prefilled: asyncio.Event,
    ) -> None:
        # A chat's first attempt reports the token IDs, and later ones get them as `prompt`.
        is_report_due = False
        if not isinstance(request.prompt, str):
            prompt_ids = request.prompt
        elif parsed.chat is not None:
            prompt_ids = await self.api.tokenize_chat(parsed.chat)
            is_report_due = not request.needs_prompt_details
        else:
            prompt_ids = await self.api.tokenize_text(request.prompt, parsed.add_special_tokens)
        if has_callable_tools(request.parameters):
            check_tool_call_format(await self.api.detokenize_prompt(prompt_ids))
        cache_salt = hashlib.sha256(f"{self.name} {parsed.cache_salt}".encode()).hexdigest()
        if request.needs_prompt_details:
            top_count = parsed.prompt_top_logprob_count
            sink.set_prompt_details(await self._describe_prompt(prompt_ids, top_count, cache_salt))
        if not (max_tokens := request.max_tokens - len(request.token_ids)):
            sink.finish("length", len(prompt_ids))
            return
        completion = ServerRequest(
            model_name=self.model_name,
            prompt_ids=[*prompt_ids, *request.token_ids],
            max_tokens=max_tokens,
            seed=derive_seed(request.seed, len(request.token_ids)),
            has_logprobs=parsed.has_logprobs,
            cache_salt=cache_salt,
            parameters=parsed.parameters,
            top_logprob_count=parsed.top_logprob_count,
        )
        output = OutputBuffer(sink, parsed, max_tokens)
        stream = self.api.stream_completion(completion, self._confirm_identity)
        async with contextlib.aclosing(stream):
            async for deltas in stream:
                self._progress_seconds = time.monotonic()
                is_prefilled.set()
                if is_report_due:  # Only now has the server's identity been confirmed.
                    sink.set_prompt_details(PromptDetails(prompt_ids))
                    is_report_due = False
                await self.api.mark_partial_endings(deltas)
                await output.count_stops_after_min_tokens(
                    deltas, completion.prompt_ids, self.api.detokenize_prompt
                )
                output.add_deltas(deltas)
                if output.has_stop_text:
                    break
        if output.has_stop_text:
            await output.remove_tokens_after_stop(completion.prompt_ids, self.api.detokenize_prompt)
        output.finish(len(prompt_ids))

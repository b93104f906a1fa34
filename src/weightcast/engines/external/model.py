"""One version on an external server: proxies its requests and checks that the server still has it.

A server can restart on its initial checkpoint at any moment, and its responses do not say which
weights produced them. So each load gives the server a name that is never used again, and no
response is forwarded until the server has shown that name in a request made after the response
began. The process that has the name held the address throughout, so the response is its own.
"""

import asyncio
import contextlib
import functools
import hashlib
import logging
import math
import secrets
import time
import weakref
from abc import abstractmethod
from collections.abc import AsyncIterator, Callable

from weightcast.engines.checkpoint_settings import Settings, check_adapter_settings
from weightcast.engines.external.adapters.loader import AdapterLoader
from weightcast.engines.external.checks.initial_checkpoint import read_checkpoint_settings
from weightcast.engines.external.client import ServerError, ServerLostError, ServerUnreachableError
from weightcast.engines.external.generation.failure_suspects import FailureSuspects
from weightcast.engines.external.generation.output import OutputBuffer
from weightcast.engines.external.generation.request import ParsedRequest, derive_seed, parse_request
from weightcast.engines.external.generation.routed_experts import (
    check_expert_start,
    encode_routed_experts,
)
from weightcast.engines.external.generation.vocabulary import (
    check_token_id_fields,
    check_token_ids,
    read_model_size,
)
from weightcast.engines.external.ranks.weights import ServerTensors
from weightcast.engines.external.server_api import ReloadableServerApi, ServerApi, ServerRequest
from weightcast.engines.interface import (
    Adapter,
    GenerationRequest,
    GenerationSink,
    Model,
    PromptDetails,
)
from weightcast.engines.logprobs import check_prompt_logprob_count
from weightcast.engines.stop_tokens import SpecialTokens
from weightcast.engines.tool_calls import (
    create_neutral_chat,
    detect_tool_call_format,
    has_callable_tools,
)
from weightcast.errors import ErrorCode, GenerationError, InvalidWeightsError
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
_INTERNAL_ERROR_STATUS = 500


def create_load_name(version: int) -> str:
    return f"weightcast-v{version}-{secrets.token_hex(8)}"


def _is_server_failure(error: ServerError) -> bool:
    """Return False if the server has answered with something wrong, as after a restart."""
    is_silent = isinstance(error, ServerLostError | ServerUnreachableError)
    return is_silent or error.status == _INTERNAL_ERROR_STATUS


class ExternalModel(Model):
    """A subclass loads the version, and sets these attributes before `load_version` returns."""

    api: ServerApi
    vocabulary_size: int
    adapter_loader: AdapterLoader | None = None  # None if requests cannot have adapters.

    def __init__(self, pin: VersionPin, server_type: str) -> None:
        self.parameters = {"engine": "external", "server_type": server_type}
        self.pin = pin
        self.base_directory = pin.directory  # It has config.json. An adapter's is elsewhere.
        self._layer_count = 0
        self._special_tokens: SpecialTokens = {}
        self.name = create_load_name(pin.version)
        self.model_name: str | None = self.name  # The `model` field of its requests.
        self._tasks: set[asyncio.Task[None]] = set()
        self._tokenization_tasks: set[asyncio.Task[None]] = set()  # These expect no token.
        # By group ID. Set once the prompt is in the server's prefix cache.
        self._prefill_events = weakref.WeakValueDictionary[str, asyncio.Event]()
        self._progress_seconds = 0.0
        self._has_request_failed = asyncio.Event()
        self._suspects = FailureSuspects()
        self._identity_lock = asyncio.Lock()
        self._identity_check_count = self._passed_check_number = 0
        self._description: tuple[ServerTensors, Settings] | None = None

    @abstractmethod
    async def load_version(self) -> None: ...

    async def check_identity(self) -> None:
        """Raise ServerError unless the server has `name`."""
        if self.name not in (model_names := await self.api.list_models()):
            raise ServerError(f"the server has {model_names=}, expected {self.name!r}")

    async def has_server_crashed(self, error: ServerError) -> bool:
        """Return whether a failed check counts as a crash. vLLM's routes outlive its engine.

        They answer alike after a kill of the engine, so several groups of suspects are resumed.
        """
        if error.status != _INTERNAL_ERROR_STATUS:
            return False
        try:
            await self._probe_after_failure(MONITOR_INTERVAL_SECONDS)
        except ServerError as probe_error:
            return _is_server_failure(probe_error) and self._suspects.group_count == 1
        return False

    async def load(self) -> None:
        await self.load_version()
        self._layer_count = read_model_size(self.base_directory, ["num_hidden_layers"])
        self._special_tokens = await self.api.read_special_tokens(self.base_directory)
        await self._check_logprobs()

    def start(self, request: GenerationRequest, sink: GenerationSink) -> Callable[[], None]:
        return self.start_with_adapter(request, sink, None)

    def start_with_adapter(
        self, request: GenerationRequest, sink: GenerationSink, adapter: Adapter | None
    ) -> Callable[[], None]:
        if adapter is not None and self.adapter_loader is None:
            raise adapter.create_load_error(
                "the external engine needs vLLM or SGLang on one host, without --server-adapters"
            )
        parsed = parse_request(request, self.api, self._special_tokens)
        check_token_id_fields(parsed.parameters, self.vocabulary_size)
        check_token_ids("resume", request.token_ids, self.vocabulary_size)
        if not self._tasks:
            self._progress_seconds = time.monotonic()
        tasks = self._tasks if request.max_tokens else self._tokenization_tasks
        task = start_task(tasks, self._run_request(request, parsed, sink, adapter))

        def cancel_request() -> None:
            task.cancel()  # Closes the connection, which makes the server abort the request.

        return cancel_request

    def can_resume(self, request: GenerationRequest) -> bool:
        return not parse_request(request, self.api, self._special_tokens).stateful_fields

    async def wait_for_failure(self) -> None:
        try:
            await self._monitor_server()
        except ServerError as error:
            if self._suspects and _is_server_failure(error):
                self._suspects.abort_requests(str(error), await self.has_server_crashed(error))
            raise

    async def _monitor_server(self) -> None:
        timeout_seconds = self.api.client.timeout_seconds
        while True:
            if await wait_for_event(self._has_request_failed, MONITOR_INTERVAL_SECONDS):
                self._has_request_failed.clear()
                with self._suspects.run_check():
                    await self._probe_after_failure(timeout_seconds)
            await self._confirm_identity()
            if self._tasks and time.monotonic() - self._progress_seconds > timeout_seconds:
                raise ServerLostError(f"no request got a token within {timeout_seconds=}")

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
        """Require one token with its ID, and return its logprob."""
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

    @contextlib.asynccontextmanager
    async def _load_adapter(self, loader: AdapterLoader, adapter: Adapter) -> AsyncIterator[str]:
        name = f"{create_load_name(self.pin.version)}-adapter-{adapter.digest}"
        if self._description is None:
            tensors = await loader.api.create_weight_control().describe_tensors()
            checkpoint = await loader.api.read_initial_checkpoint()
            settings = await asyncio.to_thread(read_checkpoint_settings, checkpoint)
            self._description = (tensors, settings)
        tensors, settings = self._description
        try:
            await asyncio.to_thread(check_adapter_settings, adapter.directory, settings)
            async with loader.load_adapter(name, adapter.directory, tensors):
                self._progress_seconds = time.monotonic()
                yield name
        except InvalidWeightsError as error:
            raise adapter.create_load_error(error) from error
        except ServerError as error:
            if not error.status:
                raise
            await self._probe_after_failure(MONITOR_INTERVAL_SECONDS)  # Raises if it has failed.
            raise adapter.create_load_error(error) from error

    @contextlib.asynccontextmanager
    async def _select_weights(self, adapter: Adapter | None) -> AsyncIterator[str | None]:
        """Yield the `model` field of a request, which keeps its meaning within the context."""
        if adapter is None or (loader := self.adapter_loader) is None:
            yield self.model_name
            return
        load = functools.partial(self._load_adapter, loader, adapter)
        try:
            async with loader.cache.use_adapter((self.name, adapter.digest), load) as name:
                yield loader.api.select_adapter(name)
        except ServerError as error:
            if error.status in _INVALID_REQUEST_STATUSES:  # As for an adapter lost in a restart.
                await self._confirm_identity()
            raise

    async def _run_request(
        self,
        request: GenerationRequest,
        parsed: ParsedRequest,
        sink: GenerationSink,
        adapter: Adapter | None,
    ) -> None:
        if request.token_ids and parsed.stateful_fields:
            message = f"the server cannot continue an output that uses {parsed.stateful_fields}"
            sink.abort("not_resumable", message)
            return
        is_prefilled = asyncio.Event()
        # Before the wait: the samples of a group have the same prompt, so each is a suspect.
        self._suspects.add_request(sink, request)
        try:
            if request.group_id:
                group_event = self._prefill_events.setdefault(request.group_id, is_prefilled)
                if group_event is not is_prefilled:
                    await group_event.wait()
            async with self._select_weights(adapter) as model_name:
                await self._proxy_request(request, parsed, sink, is_prefilled, model_name)
        except ServerError as error:
            is_invalid = error.status in _INVALID_REQUEST_STATUSES
            if not is_invalid:
                logger.warning("request failed: version=%d error=%r", self.pin.version, str(error))
                self._has_request_failed.set()
                if _is_server_failure(error) and not isinstance(error, ServerUnreachableError):
                    await self._suspects.wait_for_check(sink)
            code = ErrorCode.INVALID_REQUEST if is_invalid else ErrorCode.WORKER_LOST
            sink.abort(code, f"the server of version={self.pin.version}: {error}")
        except GenerationError as error:
            sink.abort(error.code, str(error))
        except Exception as error:
            logger.exception("proxying failed version=%d", self.pin.version)
            sink.abort(ErrorCode.INTERNAL_ERROR, f"version={self.pin.version} failed: {error}")
        finally:
            self._suspects.remove_request(sink)
            is_prefilled.set()

    async def _describe_prompt(
        self, prompt_ids: list[int], top_count: int | None, model_name: str | None, cache_salt: str
    ) -> PromptDetails:
        if top_count is None:
            await self._confirm_identity()
            return PromptDetails(prompt_ids)
        assert isinstance(self.api, ReloadableServerApi), "parse_request refuses prompt_logprobs"
        check_prompt_logprob_count(len(prompt_ids), top_count)
        completion = ServerRequest(model_name, prompt_ids, 1, 0, True, cache_salt, {}, top_count)
        details = await self.api.score_prompt(completion)
        await self._confirm_identity()
        if len(details.logprobs or ()) != len(prompt_ids) - 1:
            raise ServerError("the server did not report one logprob per prompt token")
        self._progress_seconds = time.monotonic()
        return details

    async def _read_routed_experts(
        self, token_ids: list[int], start: int | None, model_name: str | None, cache_salt: str
    ) -> bytes:
        """The server's prefix cache keeps them, so it computes only those that it lacks.

        The last of `token_ids` has none, because it has not been an input.
        """
        if start is None:
            return b""
        assert isinstance(self.api, ReloadableServerApi), "parse_request refuses the field"
        completion = ServerRequest(model_name, token_ids[:-1], 1, 0, False, cache_salt, {})
        experts = await self.api.read_routed_experts(completion, start, self._layer_count)
        await self._confirm_identity()
        return encode_routed_experts(experts, len(token_ids) - 1 - start)

    async def _proxy_request(
        self,
        request: GenerationRequest,
        parsed: ParsedRequest,
        sink: GenerationSink,
        is_prefilled: asyncio.Event,
        model_name: str | None,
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
        check_token_ids("prompt", prompt_ids, self.vocabulary_size)  # A tokenizer may have more.
        parameters, expert_start = parsed.parameters, parsed.routed_expert_start
        if parsed.chat and has_callable_tools(request.parameters):
            neutral_ids = await self.api.apply_chat_template(create_neutral_chat(parsed.chat))
            call_format = detect_tool_call_format(await self.api.detokenize_prompt(neutral_ids))
            sink.set_tool_call_format(call_format)
            if parsed.required_calls:
                prompt = await self.api.detokenize_prompt(prompt_ids)
                grammar = parsed.required_calls.create_grammar(prompt, call_format)
                parameters |= {"response_format": grammar}
        if expert_start:
            check_expert_start(expert_start, len(prompt_ids))
        salt_text = f"{self.name} {model_name} {parsed.cache_salt}"
        cache_salt = hashlib.sha256(salt_text.encode()).hexdigest()
        if request.needs_prompt_details:
            top_count = parsed.prompt_top_logprob_count
            sink.set_prompt_details(
                await self._describe_prompt(prompt_ids, top_count, model_name, cache_salt)
            )
        token_ids = [*prompt_ids, *request.token_ids]
        if not (max_tokens := request.max_tokens - len(request.token_ids)):
            experts = await self._read_routed_experts(
                token_ids, expert_start, model_name, cache_salt
            )
            sink.finish("length", len(prompt_ids), experts)
            return
        is_withheld = parsed.required_calls is not None
        completion = ServerRequest(
            model_name=model_name,
            prompt_ids=token_ids,
            max_tokens=max_tokens,
            seed=derive_seed(request.seed, len(request.token_ids)),
            has_logprobs=parsed.has_logprobs and not is_withheld,
            cache_salt=cache_salt,
            parameters=parameters,
            top_logprob_count=0 if is_withheld else parsed.top_logprob_count,
            resumed_token_count=len(request.token_ids),
        )
        output = OutputBuffer(sink, parsed, max_tokens)
        stream = self.api.stream_completion(completion, self._confirm_identity)
        async with contextlib.aclosing(stream):
            async for deltas in stream:
                self._progress_seconds = time.monotonic()
                if token_count := sum(len(delta.token_ids) for delta in deltas):
                    self._suspects.remove_request(sink)
                    self.withheld_token_count += token_count * is_withheld
                self.withheld_token_count += sum(delta.is_progress for delta in deltas)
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
        output.check_end()  # Before the further requests.
        token_ids = token_ids + output.list_token_ids()
        experts = await self._read_routed_experts(token_ids, expert_start, model_name, cache_salt)
        if is_withheld and parsed.has_logprobs:  # A server reports them after the grammar's mask.
            top_count = parsed.top_logprob_count
            self._suspects.add_request(sink, request)  # Its logits may exhaust the memory.
            output.set_logprobs(
                await self._describe_prompt(token_ids, top_count, model_name, cache_salt)
            )
        output.finish(len(prompt_ids), experts)

"""The asynchronous Python client: a gateway's routing and resumption inside the caller."""

from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, Self

from weightcast.api.requests import (
    DEFAULT_COMPLETION_MAX_TOKENS,
    MAX_NESTING_DEPTH,
    CompletionRequest,
    check_remaining_depth,
    parse_completion_request,
    parse_session_request,
    parse_tokenize_request,
)
from weightcast.api.responses import JsonObject, format_tokenization
from weightcast.api.resume_token import derive_signing_key
from weightcast.api.sample_group import SampleGroup
from weightcast.api.trajectory import TokenBatch
from weightcast.config import TlsConfig, load_config
from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    GenerationError,
    InvalidRequestError,
    RequestRefusedError,
)
from weightcast.gateway.dispatcher import Dispatcher, open_dispatcher
from weightcast.gateway.limits import RoutingLimits
from weightcast.system.tasks import cancel_tasks, create_logged_task

Prompt = str | Sequence[int] | Sequence[dict[str, Any]]
_CONTAINER_TYPES = (dict, list, tuple, set)


@dataclass(frozen=True)
class Completion:
    """A whole output, or one batch of a stream. Only the last batch has a `finish_reason`."""

    token_ids: list[int]
    text: str
    logprobs: list[float] | None
    finish_reason: str | None
    weight_version: int
    weight_digest: str
    seed: int  # Random unless the request has one.
    request: JsonObject = field(repr=False)  # The bodies that the HTTP API would have carried.
    response: JsonObject = field(repr=False)
    index: int  # Among the `n` samples of the request.
    worker_id: str

    @property
    def audit_record(self) -> JsonObject:
        """One line of the file that `weightcast audit` reads."""
        return {"request": self.request, "response": self.response}


@dataclass(frozen=True)
class Session:
    session_id: str
    weight_version: int


class Client:
    """Generates on the fleet without a gateway. Reads the environment; arguments override it.

        async with weightcast.Client() as client:
            completion = await client.generate("hello", max_tokens=100)

    A refusal raises RequestRefusedError and an abort RequestAbortedError; both have `code`.
    Cancelling the calling task cancels the generation.
    """

    def __init__(
        self,
        origins: str | Sequence[str] | None = None,
        *,
        fleet_token: str | None = None,
        api_key: str | None = None,
        tls: TlsConfig | None = None,
        max_concurrent_requests: int = RoutingLimits.max_concurrent_requests,
        worker_timeout_seconds: float = RoutingLimits.worker_timeout_seconds,
        admission_timeout_seconds: float = 10.0,  # Also covers the first contact with the origins.
        resume_timeout_seconds: float = RoutingLimits.resume_timeout_seconds,
    ) -> None:
        self._config = load_config(origins, fleet_token=fleet_token, api_key=api_key, tls=tls)
        self._signing_key = derive_signing_key(self._config)
        self._limits = RoutingLimits(
            max_concurrent_requests,
            worker_timeout_seconds,
            admission_timeout_seconds,
            resume_timeout_seconds,
        )
        self._dispatcher: Dispatcher | None = None
        self._routing_error: Exception | None = None
        self._exit_stack = AsyncExitStack()

    async def __aenter__(self) -> Self:
        if self._dispatcher is not None:
            raise ConfigurationError("this Client is already open")
        self._dispatcher = await self._exit_stack.enter_async_context(
            open_dispatcher(self._config, self._limits)
        )
        self._routing_error = None
        task = create_logged_task(self._run_dispatcher(self._dispatcher))
        self._exit_stack.push_async_callback(cancel_tasks, [task])
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self._dispatcher = None
        await self._exit_stack.aclose()

    async def generate(
        self,
        prompt: Prompt,
        *,
        max_tokens: int = DEFAULT_COMPLETION_MAX_TOKENS,
        seed: int | None = None,
        session: Session | str | None = None,
        **parameters: Any,
    ) -> Completion:
        """`prompt` is text, token IDs or chat messages; `parameters` are other request fields."""
        body = _create_body(prompt, parameters | {"max_tokens": max_tokens, "seed": seed})
        request = _parse_body(body)
        if request.sample_count > 1:
            raise InvalidRequestError(f"n={request.sample_count} needs generate_group or stream")
        return (await self._read_completions(request, body, session))[0]

    async def generate_group(
        self, prompt: Prompt, n: int, *, session: Session | str | None = None, **parameters: Any
    ) -> list[Completion]:
        """Return `n` samples of one version. It takes the arguments of `generate`."""
        fields = {"max_tokens": DEFAULT_COMPLETION_MAX_TOKENS, "n": n} | parameters
        body = _create_body(prompt, fields)
        return await self._read_completions(_parse_body(body), body, session)

    async def tokenize(
        self, prompt: Prompt, *, session: Session | str | None = None, **parameters: Any
    ) -> list[int]:
        """Return the token IDs that `generate` would give to the model."""
        request = parse_tokenize_request(_create_body(prompt, parameters))
        async with self._run_request(request, session) as group:
            await group.trajectories[0].read_all()
        return list(format_tokenization(group.trajectories[0])["tokens"])

    async def stream(
        self,
        prompt: Prompt,
        *,
        max_tokens: int = DEFAULT_COMPLETION_MAX_TOKENS,
        seed: int | None = None,
        session: Session | str | None = None,
        **parameters: Any,
    ) -> AsyncIterator[Completion]:
        """Like `generate`, in batches of new tokens. Closing the iterator cancels the request."""
        fields = parameters | {"max_tokens": max_tokens, "seed": seed, "stream": True}
        body = _create_body(prompt, fields)
        async with self._run_request(_parse_body(body), session) as group:
            await group.wait_for_first_token()
            while group.has_more_events:
                batch, event = await group.read_event()
                yield _create_completion(batch, body, event)

    @asynccontextmanager
    async def open_session(
        self, *, weight_version: int | None = None, min_weight_version: int | None = None
    ) -> AsyncIterator[Session]:
        """Pin one version for every request that gets the session, until the block ends."""
        dispatcher = self._get_dispatcher()
        body = {"weight_version": weight_version, "min_weight_version": min_weight_version}
        record = await dispatcher.create_session(parse_session_request(body))
        try:
            yield Session(record.session_id, record.version)
        finally:
            with suppress(GenerationError):  # It has expired, or will.
                await dispatcher.delete_session(record.session_id)

    async def _read_completions(
        self, request: CompletionRequest, body: JsonObject, session: Session | str | None
    ) -> list[Completion]:
        async with self._run_request(request, session) as group:
            outputs = await group.read_outputs()
        return [_create_completion(batch, body, response) for batch, response in outputs]

    @asynccontextmanager
    async def _run_request(
        self, request: CompletionRequest, session: Session | str | None
    ) -> AsyncIterator[SampleGroup]:
        group, dispatcher = SampleGroup(request, self._signing_key), self._get_dispatcher()
        session_id = session.session_id if isinstance(session, Session) else session
        try:
            await group.start(
                lambda trajectory: dispatcher.start(trajectory, session_id),
                lambda trajectory: dispatcher.start(trajectory, None),
            )
            yield group
        finally:
            group.cancel()

    async def _run_dispatcher(self, dispatcher: Dispatcher) -> None:
        """Without it the roster freezes and no hung worker is detected, so every request ends."""
        try:
            await dispatcher.run()
        except Exception as error:
            self._routing_error = error
            await dispatcher.close()
            raise

    def _get_dispatcher(self) -> Dispatcher:
        if self._dispatcher is None:
            raise ConfigurationError("this Client is not open; use `async with Client() as client`")
        if (error := self._routing_error) is not None:
            message = f"the routing of this Client has failed; open a new one: {error!r}"
            raise RequestRefusedError(message, ErrorCode.GATEWAY_LOST) from error
        return self._dispatcher


def _create_body(prompt: Prompt, fields: JsonObject) -> JsonObject:
    """The body shares no container with the caller, who may modify them during the request."""
    if isinstance(prompt, str) or not isinstance(prompt, Sequence):
        return _copy_body({"prompt": prompt} | fields)
    is_chat = bool(prompt) and isinstance(prompt[0], dict)
    return _copy_body({"messages" if is_chat else "prompt": list(prompt)} | fields)


def _parse_body(body: JsonObject) -> CompletionRequest:
    """The request shares no container with `body`, which the caller gets in each Completion."""
    return parse_completion_request(_copy_body(body))


def _copy_body(body: JsonObject) -> JsonObject:
    return {name: _copy_containers(value, MAX_NESTING_DEPTH) for name, value in body.items()}


def _copy_containers(value: Any, remaining_depth: int) -> Any:
    if not isinstance(value, _CONTAINER_TYPES):
        return value
    check_remaining_depth(remaining_depth)
    if isinstance(value, dict):
        return {key: _copy_containers(item, remaining_depth - 1) for key, item in value.items()}
    return [_copy_containers(item, remaining_depth - 1) for item in value]


def _create_completion(batch: TokenBatch, request: JsonObject, response: JsonObject) -> Completion:
    (choice,) = response["choices"]
    return Completion(
        list(batch.token_ids),  # Copies, so that extending them does not change `response`.
        batch.text,
        batch.logprobs and list(batch.logprobs),
        batch.finish_reason,
        response["weight_version"],
        response["weight_digest"],
        choice.get("seed", response["seed"]),
        request,
        response,
        choice["index"],
        batch.worker_id,
    )

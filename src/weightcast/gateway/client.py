"""The asynchronous Python client: a gateway's routing and resumption inside the caller."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, Self

from msgspec.structs import replace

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
from weightcast.config import DEFAULT_MODEL, TlsConfig, load_config
from weightcast.errors import (
    ConfigurationError,
    GenerationError,
    InvalidRequestError,
)
from weightcast.gateway.dispatcher_pool import DispatcherPool, split_session_id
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
    weight_model: str = DEFAULT_MODEL

    @property
    def audit_record(self) -> JsonObject:
        """One line of the file that `weightcast audit` reads."""
        return {"request": self.request, "response": self.response}


@dataclass(frozen=True)
class Session:
    session_id: str
    weight_version: int

    @property
    def weight_model(self) -> str:
        return split_session_id(self.session_id)[0]


class Client:
    """Generates on the fleet without a gateway. Reads the environment; arguments override it.

        async with weightcast.Client() as client:
            completion = await client.generate("hello", max_tokens=100)

    `model` serves the calls that name no other. A refusal raises RequestRefusedError and an
    abort RequestAbortedError; both have `code`. Cancelling the calling task cancels the generation.
    """

    def __init__(
        self,
        origins: str | Sequence[str] | None = None,
        *,
        model: str = DEFAULT_MODEL,
        fleet_token: str | None = None,
        api_key: str | None = None,
        tls: TlsConfig | None = None,
        zone: str = RoutingLimits.zone,  # As `gateway --zone`.
        max_concurrent_requests: int = RoutingLimits.max_concurrent_requests,
        worker_timeout_seconds: float = RoutingLimits.worker_timeout_seconds,
        admission_timeout_seconds: float = 10.0,  # Also covers the first contact with the origins.
        resume_timeout_seconds: float = RoutingLimits.resume_timeout_seconds,
    ) -> None:
        self._config = load_config(
            origins, fleet_token=fleet_token, api_key=api_key, tls=tls, model=model
        )
        self._signing_key = derive_signing_key(self._config)
        self._limits = RoutingLimits(
            max_concurrent_requests,
            worker_timeout_seconds,
            admission_timeout_seconds,
            resume_timeout_seconds,
            zone,
        )
        self._pool: DispatcherPool | None = None
        self._routing_task: asyncio.Task[None] | None = None

    async def __aenter__(self) -> Self:
        if self._pool is not None:
            raise ConfigurationError("this Client is already open")
        self._pool = DispatcherPool(self._config, self._limits)
        self._routing_task = create_logged_task(self._pool.run())
        await asyncio.sleep(0)  # A task that is cancelled before it starts cleans nothing up.
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self._pool = None
        await cancel_tasks(filter(None, [self._routing_task]))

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
        self,
        *,
        model: str | None = None,
        weight_version: int | str | None = None,
        min_weight_version: int | str | None = None,
        lifetime_seconds: float | None = None,
    ) -> AsyncIterator[Session]:
        """Pin one version for every request that gets the session, until the block ends."""
        pool = self._get_pool()
        body = {
            "weight_version": weight_version,
            "min_weight_version": min_weight_version,
            "lifetime_seconds": lifetime_seconds,
        }
        record = await pool.create_session(
            model or await self._get_own_model(), parse_session_request(body)
        )
        try:
            yield Session(record.session_id, record.version)
        finally:
            with suppress(GenerationError):  # It has expired, or will.
                await pool.delete_session(record.session_id)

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
        pool = self._get_pool()
        session_id = session.session_id if isinstance(session, Session) else session
        name = request.requested_model
        if not name and (session_id is None or self._config.model != DEFAULT_MODEL):
            name = await self._get_own_model()
        model = await pool.resolve_model(name, session_id)
        request = replace(request, model=model)
        if request.has_unresolved_tags:
            request = await pool.resolve_tags(request)
        group = SampleGroup(request, self._signing_key)
        try:
            await group.start(
                lambda trajectory: pool.start(trajectory, session_id),
                lambda trajectory: pool.start(trajectory, None),
            )
            yield group
        finally:
            group.cancel()

    async def _get_own_model(self) -> str:
        """Unlike a request's `model`, it never stands for the default model."""
        return await self._get_pool().models.find_model(self._config.model)

    def _get_pool(self) -> DispatcherPool:
        if self._pool is None:
            raise ConfigurationError("this Client is not open; use `async with Client() as client`")
        return self._pool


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
    if response["model"] != DEFAULT_MODEL:
        request = request | {"model": response["model"]}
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
        response["weight_model"],
    )

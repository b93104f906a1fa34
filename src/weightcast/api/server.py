"""The HTTP server that workers and gateways share: authentication, errors, completions, streams."""

import asyncio
import hmac
import logging
import socket
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Protocol

import msgspec
from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError

from weightcast.api.connections import StallMonitor, answer_expect_header, preempt_read_timeout
from weightcast.api.memory_budget import MemoryAccount, MemoryBudget
from weightcast.api.memory_estimates import SAMPLE_BYTES
from weightcast.api.request_body import read_json_body
from weightcast.api.requests import (
    CompletionRequest,
    check_nested_fields,
    parse_completion_request,
    parse_tokenize_request,
)
from weightcast.api.responses import (
    ERROR_CODES,
    RETRY_AFTER_SECONDS,
    format_error,
    format_message,
    format_tokenization,
    format_usage,
    get_error_status,
)
from weightcast.api.resume_token import derive_signing_key
from weightcast.api.sample_group import SampleGroup
from weightcast.api.trajectory import Trajectory
from weightcast.config import KIB, ClusterConfig
from weightcast.engines.fields import refuse_fields
from weightcast.errors import (
    ErrorCode,
    GenerationError,
    InvalidRequestError,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.system.descriptors import describe_descriptor_limit, is_descriptor_reserved
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.listener import SocketHandler, accept_connections, open_listener
from weightcast.transport.metrics import (
    METRICS_CONTENT_TYPE,
    DurationHistogram,
    Metric,
    format_metrics,
)

SESSION_HEADER = "X-Weightcast-Session"
MIN_VERSION_HEADER = "X-Weightcast-Min-Version"
SHUTDOWN_TIMEOUT_SECONDS = 2.0
# A closing TLS transport discards its unsent response after this long, although the client reads.
# StallMonitor resets the connections that make no progress.
TLS_SHUTDOWN_TIMEOUT_SECONDS = 86400.0
_RESPONSE_COPY_COUNT = 2  # The encoded bytes, and their copy while they are joined.
# A TLS transport passes one write of any size to its TCP transport without pausing the writer.
MAX_WRITE_BYTES = 64 * KIB

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class ModelBackend(Protocol):
    async def list_models(self) -> list[str]: ...

    async def resolve_model(self, name: str, session_id: str | None) -> str:
        """Return the model for `name`, which is empty if absent, or raise ModelNotFoundError."""

    async def resolve_tags(self, request: CompletionRequest) -> CompletionRequest:
        """Return `request` with a number in place of each tag."""

    async def start_generation(
        self, trajectory: Trajectory, headers: Mapping[str, str]
    ) -> Callable[[], object]:
        """Start on `trajectory.request.model`, and return the function that cancels it."""


_encode_json = msgspec.json.Encoder().encode


def _shorten_client_error(record: logging.LogRecord) -> bool:
    """Log malformed HTTP as one line: the traceback is not this process's fault.

    The parser's message is omitted, because it quotes the request, which holds the API key.
    """
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, HttpProcessingError | web.RequestPayloadError | ConnectionError):
        record.msg, record.args = "bad request: cause=%s", (type(error).__name__,)
        record.exc_info = None
    return True


logger = logging.getLogger(__name__)
logger.addFilter(_shorten_client_error)


def create_json_response(body: object, status: int = 200) -> web.Response:
    return web.Response(body=_encode_json(body), status=status, content_type="application/json")


def _create_error_response(error: GenerationError) -> web.Response:
    response = create_json_response(format_error(error), get_error_status(error))
    if response.status == 503:
        response.headers["Retry-After"] = str(RETRY_AFTER_SECONDS.get(error.code, 1))
    return response


def _has_reserved_descriptor(request: web.Request) -> bool:
    tcp_socket = request.get_extra_info("socket")
    return tcp_socket is not None and is_descriptor_reserved(tcp_socket.fileno())


def create_health_response(refusal: GenerationError | None, **fields: object) -> web.Response:
    """Return status 200 if new requests are admitted, and otherwise 503 with the reason."""
    if refusal is None:
        return create_json_response({"status": "ok", **fields})
    return create_json_response(
        {"status": refusal.code, "message": format_message(refusal), **fields}, 503
    )


def _remove_causes(response: web.Response) -> web.Response:
    """Keep only the codes and numbers of a health response. Its texts name paths and addresses."""
    assert isinstance(response.body, bytes), "create_json_response makes it"
    body = msgspec.json.decode(response.body)
    fields = {
        name: value
        for name, value in body.items()
        if name in ("status", "weight_model") or isinstance(value, int | float | None)
    }
    if "error" in body:
        fields["status"] = body["error"]["code"]
    if response.status != 200:
        fields["message"] = "for the cause, send the header `Authorization: Bearer API_KEY`"
    response.body = _encode_json(fields)
    return response


def create_metrics_response(prefix: str, metrics: list[Metric]) -> web.Response:
    headers = {"Content-Type": METRICS_CONTENT_TYPE}
    return web.Response(body=format_metrics(prefix, metrics), headers=headers)


class ApiServer:
    """Serves the completion routes through `backend`; its owner adds the others."""

    def __init__(
        self,
        config: ClusterConfig,
        backend: ModelBackend,
        memory: MemoryBudget | None = None,
    ) -> None:
        # Every outcome starts at zero, because a rate needs a sample before the first increase.
        self.outcome_counts = Counter(dict.fromkeys(("finished", "cancelled", *ERROR_CODES), 0))
        self.first_token_durations = DurationHistogram()
        self._stall_monitor = StallMonitor()
        self._config = config
        self._memory = memory or MemoryBudget()
        self._api_key = config.require_secret("api_key").encode(errors="surrogateescape")
        self._signing_key = derive_signing_key(config)
        self._backend = backend
        self._active_groups: set[SampleGroup] = set()
        self._start_unix_seconds = int(time.time())
        self._application = web.Application()
        self.add_route("POST", "/v1/completions", partial(self._complete, is_chat=False))
        self.add_route("POST", "/v1/chat/completions", partial(self._complete, is_chat=True))
        self.add_route("POST", "/tokenize", self._tokenize)
        self.add_route("POST", "/v1/tokenize", self._tokenize)
        self.add_route("GET", "/v1/models", self._list_models)
        self.add_route("GET", "/v1/models/{name:.+}", self._get_model)

    @property
    def active_count(self) -> int:
        return len(self._active_groups)

    def add_route(
        self,
        method: str,
        path: str,
        handler: Handler,
        *,
        is_public: bool = False,
        query_names: Collection[str] = (),
    ) -> None:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            self._stall_monitor.begin_request(request)
            try:
                if not is_public:
                    self._check_api_key(request)
                    check_query_and_headers(
                        request, (SESSION_HEADER, MIN_VERSION_HEADER), query_names
                    )
                return await handler(request)
            except GenerationError as error:
                self.outcome_counts[error.code] += 1
                error.__traceback__ = None  # Its frames refer to the request, which holds `error`.
                return _create_error_response(error)
            finally:
                self._stall_monitor.end_request(request)

        async def handle_health_request(request: web.Request) -> web.StreamResponse:
            response = await handle_request(request)
            assert isinstance(response, web.Response), "a health response is not streamed"
            return response if self._has_api_key(request) else _remove_causes(response)

        route_handler = handle_health_request if path.startswith("/health") else handle_request

        async def handle_unless_exhausted(request: web.Request) -> web.StreamResponse:
            if not _has_reserved_descriptor(request):
                return await route_handler(request)
            if path.startswith(("/health", "/metrics")):
                response = await route_handler(request)
            else:
                self.outcome_counts[ErrorCode.OVERLOADED] += 1
                error = RequestRefusedError(describe_descriptor_limit(), ErrorCode.OVERLOADED)
                response = _create_error_response(error)
            response.force_close()
            return response

        self._application.router.add_route(
            method, path, handle_unless_exhausted, expect_handler=answer_expect_header
        )

    @asynccontextmanager
    async def listen(self, address: str) -> AsyncIterator[socket.socket]:
        async with (
            self.open_handler() as handle_socket,
            accept_connections(
                address, handle_socket, open_listener(address, self._config)
            ) as listener,
        ):
            yield listener

    @asynccontextmanager
    async def open_handler(self) -> AsyncIterator[SocketHandler]:
        """Yield the function that serves an accepted socket. Leaving closes all connections."""
        self.add_route("*", r"/{path:[\s\S]*}", _reject_unknown_route, is_public=True)
        runner = web.AppRunner(
            self._application,
            access_log=None,
            logger=logger,
            handler_cancellation=True,  # A disconnect cancels the generation.
            shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
        )
        tls_context = self._config.tls.server_context if self._config.tls else None
        await runner.setup()
        create_protocol = runner.server
        assert create_protocol is not None, "setup creates the server"

        async def attach_protocol(accepted_socket: socket.socket, peer: str) -> None:
            protocol = create_protocol()
            try:
                await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: protocol,
                    accepted_socket,
                    ssl=tls_context,
                    ssl_shutdown_timeout=TLS_SHUTDOWN_TIMEOUT_SECONDS if tls_context else None,
                )
            except (OSError, RuntimeError):  # The TLS handshake failed, or the peer has left.
                pass
            except asyncio.CancelledError:
                protocol.force_close()  # uvloop closes the transport without telling its protocol.
                raise

        monitor_task = asyncio.create_task(self._stall_monitor.run(create_protocol))
        try:
            yield attach_protocol
        finally:
            await cancel_tasks([monitor_task])
            await runner.cleanup()

    async def drain(self, timeout_seconds: float, abort_code: str) -> None:
        """Let responses arrive, then abort the rest. The owner must already refuse new requests."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while self._active_groups or self._stall_monitor.has_unsent_output:
                    await asyncio.sleep(0.02)
        message = f"the server shut down after draining for {timeout_seconds} s"
        for group in self._active_groups:
            group.discard_outputs(RequestAbortedError(message, code=abort_code))

    def _has_api_key(self, request: web.Request) -> bool:
        scheme, _, api_key = request.headers.get("Authorization", "").partition(" ")
        is_valid = hmac.compare_digest(api_key.encode(errors="surrogateescape"), self._api_key)
        return scheme.lower() == "bearer" and is_valid

    def _check_api_key(self, request: web.Request) -> None:
        if not self._has_api_key(request):
            raise InvalidRequestError(
                "the header `Authorization: Bearer KEY` is missing or differs from "
                "WEIGHTCAST_API_KEY",
                code="invalid_api_key",
            )

    async def _list_models(self, request: web.Request) -> web.Response:
        models = list(map(self._format_model, await self._backend.list_models()))
        return create_json_response({"object": "list", "data": models})

    async def _get_model(self, request: web.Request) -> web.Response:
        model = await self._backend.resolve_model(request.match_info["name"], None)
        return create_json_response(self._format_model(model))

    def _format_model(self, model: str) -> dict[str, object]:
        created = self._start_unix_seconds
        return {"id": model, "object": "model", "created": created, "owned_by": "weightcast"}

    async def _complete(self, http_request: web.Request, is_chat: bool) -> web.StreamResponse:
        with self._memory.open_account() as account:
            body = await read_json_body(http_request, account)
            request = parse_completion_request(body, is_chat=is_chat)
            check_nested_fields(body)
            return await self._run_request(http_request, request, account)

    async def _tokenize(self, http_request: web.Request) -> web.StreamResponse:
        with self._memory.open_account() as account:
            request = parse_tokenize_request(await read_json_body(http_request, account))
            return await self._run_request(http_request, request, account)

    async def _run_request(
        self, http_request: web.Request, request: CompletionRequest, account: MemoryAccount
    ) -> web.StreamResponse:
        account.add_input_bytes(SAMPLE_BYTES * request.sample_count)
        backend, headers = self._backend, http_request.headers
        model = await backend.resolve_model(request.requested_model, headers.get(SESSION_HEADER))
        request = msgspec.structs.replace(request, model=model)
        if request.has_unresolved_tags:
            request = await backend.resolve_tags(request)
        group = SampleGroup(request, self._signing_key)
        start_time, add_duration = time.monotonic(), self.first_token_durations.add_duration
        group.trajectories[0].on_first_token = lambda: add_duration(time.monotonic() - start_time)
        account.on_discard = group.discard_outputs
        for trajectory in group.trajectories:
            trajectory.add_input_bytes = account.add_input_bytes
            trajectory.add_output_bytes = account.add_output_bytes
        self._active_groups.add(group)
        self._stall_monitor.track_output(http_request)
        try:
            with preempt_read_timeout(http_request, partial(_prevent_repeat, http_request, group)):
                await group.start(
                    lambda trajectory: backend.start_generation(trajectory, headers),
                    lambda trajectory: backend.start_generation(trajectory, {}),
                )
                response, body = await _create_response(group)
            outcome = await _write_response(http_request, response, body, group, account)
            self.outcome_counts[outcome] += 1
            return response
        except asyncio.CancelledError:
            self.outcome_counts["cancelled"] += 1
            raise
        finally:
            self._active_groups.discard(group)
            group.cancel()


def _prevent_repeat(http_request: web.Request, group: SampleGroup, timeout_seconds: float) -> None:
    """Abort a running request whose repetition could get another version."""
    request = group.request
    has_version = request.resumes or request.constraint.weight_version
    if has_version or SESSION_HEADER in http_request.headers or request.is_streamed:
        return
    if request.max_tokens and group.trajectories[0].pin is not None:
        message = (
            f"the output did not finish within the client's timeout of {timeout_seconds:g} s; "
            "raise the timeout, or stream the request"
        )
        group.fail(RequestAbortedError(message, "client_timeout"))


async def _create_response(group: SampleGroup) -> tuple[web.StreamResponse, bytes]:
    """A large body is returned separately: an idle connection retains its last response."""
    if group.request.is_streamed:
        # The headers wait for the first token, so that an earlier error gets its own status.
        await group.wait_for_first_token()
        headers = {"Content-Type": "text/event-stream; charset=utf-8", "Cache-Control": "no-cache"}
        return web.StreamResponse(headers=headers), b""
    if group.request.max_tokens:
        body = _encode_json(await group.read_response())
    else:
        (trajectory,) = group.trajectories
        await trajectory.read_all()
        body = _encode_json(format_tokenization(trajectory))
    if len(body) <= MAX_WRITE_BYTES:  # It shares a write with the headers.
        return web.Response(body=body, content_type="application/json"), b""
    headers = {"Content-Type": "application/json", "Content-Length": str(len(body))}
    return web.StreamResponse(headers=headers), body


async def _write_response(
    http_request: web.Request,
    response: web.StreamResponse,
    body: bytes,
    group: SampleGroup,
    account: MemoryAccount,
) -> str:
    """Return the outcome. Until then the request counts toward the drain and the memory limit."""
    outcome, ending = "finished", body
    account.set_response_bytes(_RESPONSE_COPY_COUNT * (response.content_length or 0))
    if group.request.is_streamed and http_request.version < (1, 1):
        response.force_close()  # Without chunks, only the end of the connection ends the body.
    if (transport := http_request.transport) is not None and not transport.is_closing():
        transport.set_write_buffer_limits(MAX_WRITE_BYTES)  # With TLS, the default is 512 KiB.
    try:
        await response.prepare(http_request)
        if group.request.is_streamed:
            try:
                ending = await _write_events(response, group, account)
            except GenerationError as error:
                outcome, ending = error.code, _encode_event(format_error(error))
                error.__traceback__ = None  # As in `add_route`.
        if len(ending) > MAX_WRITE_BYTES:
            await _write_slices(response, ending)
            ending = b""
        await response.write_eof(ending)
    except ConnectionError:
        if http_request.transport is not None:
            http_request.transport.abort()  # A truncated stream must not look complete.
        return "cancelled"
    return outcome


async def _write_slices(response: web.StreamResponse, data: bytes) -> None:
    """Each slice is a copy, because a view in the transport would retain all of `data`."""
    for offset in range(0, len(data), MAX_WRITE_BYTES):
        await response.write(data[offset : offset + MAX_WRITE_BYTES])


async def _write_events(
    response: web.StreamResponse, group: SampleGroup, account: MemoryAccount
) -> bytes:
    """Return the last events instead of writing them, so that they share a write with the end."""
    data = b"".join(map(_encode_event, group.format_opening_events()))
    account.set_response_bytes(_RESPONSE_COPY_COUNT * len(data))
    while group.has_more_events:
        await _write_slices(response, data)
        data = await _encode_next_event(group)
        account.set_response_bytes(_RESPONSE_COPY_COUNT * len(data))
    return data


async def _encode_next_event(group: SampleGroup) -> bytes:
    _, event = await group.read_event()
    data = _encode_event(event)
    if group.has_more_events:
        return data
    if group.request.includes_usage_event:
        data += _encode_event(event | {"choices": [], "usage": format_usage(group.trajectories)})
    return data + b"data: [DONE]\n\n"


def _encode_event(event: object) -> bytes:
    return b"data: %b\n\n" % _encode_json(event)


def check_query_and_headers(
    request: web.Request, applied_headers: Collection[str], query_names: Collection[str] = ()
) -> None:
    """Refuse the query parameters, and those of our own headers, that the route does not apply."""
    own_names = [
        name for name in map(str.lower, request.headers) if name.startswith("x-weightcast-")
    ]
    if not (own_names or request.query):
        return
    names = [f"?{name}" for name in request.query if name not in query_names]
    names += sorted(set(own_names) - set(map(str.lower, applied_headers)))
    names += [
        f"a repeated {name}"
        for name in applied_headers
        if len(set(request.headers.getall(name, ()))) > 1
    ]
    refuse_fields(names, f"{request.method} {request.path}")


async def _reject_unknown_route(request: web.Request) -> web.Response:
    raise InvalidRequestError(f"no route for {request.method} {request.path}", code="not_found")

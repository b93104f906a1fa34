"""A gateway's main and child processes: each serves the HTTP API over a `DispatcherPool`."""

import asyncio
import gc
import logging
import socket
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import closing

from aiohttp import web

from weightcast.api.memory_budget import MemoryBudget
from weightcast.api.request_body import read_json_body
from weightcast.api.requests import CompletionRequest, parse_requested_model, parse_session_request
from weightcast.api.server import (
    MIN_VERSION_HEADER,
    SESSION_HEADER,
    ApiServer,
    check_query_and_headers,
    create_health_response,
    create_json_response,
)
from weightcast.api.trajectory import Trajectory
from weightcast.config import DEFAULT_MODEL, ClusterConfig, load_config
from weightcast.errors import ErrorCode, GenerationError, InvalidRequestError
from weightcast.gateway.dispatcher import Dispatcher
from weightcast.gateway.dispatcher_pool import DispatcherPool, split_session_id
from weightcast.gateway.limits import RoutingLimits
from weightcast.gateway.shared_metrics import SharedMetrics
from weightcast.gateway.shared_state import SharedState, create_state_file
from weightcast.gateway.supervisor import ChildArguments, Supervisor
from weightcast.sessions.record import SessionRecord
from weightcast.system.runtime import run_until_stopped
from weightcast.transport.listener import accept_connections
from weightcast.transport.metrics import METRICS_CONTENT_TYPE, Metric, assign_model
from weightcast.transport.tls_copies import copy_tls_files, select_tls_copies

logger = logging.getLogger(__name__)

# Requests allocate many long-lived objects and few cycles, so the default of 700 mostly rescans
# live ones. See journal/gateway.md.
GC_THRESHOLDS = (50_000, 2, 2)


async def serve_gateway(
    config: ClusterConfig,
    listen_address: str,
    limits: RoutingLimits,
    drain_timeout_seconds: float,
    stop: asyncio.Event,
    process_count: int | None = 1,
    max_request_memory_bytes: int | None = None,
) -> None:
    """With `process_count=None`, child processes start as the fleet or the load grows."""
    _configure_garbage_collector()
    _ = config.tls and config.tls.server_context  # Raises before the pool dials and logs.
    with create_state_file() as state_descriptor, copy_tls_files(config.tls) as tls_descriptors:
        state = SharedState(state_descriptor)
        pool = DispatcherPool(config, limits, state, dials_workers=True)
        memory = MemoryBudget(max_request_memory_bytes, state)
        routes, drained = _GatewayRoutes(config, pool, memory), asyncio.Event()

        async def share_state() -> None:
            await supervisor.has_started_child.wait()
            await asyncio.gather(routes.metrics.run(), memory.run())

        async def drain_on_stop() -> None:
            await stop.wait()
            await asyncio.gather(supervisor.drain_children(), routes.drain(drain_timeout_seconds))
            drained.set()

        async with routes.server.listen(listen_address) as listener:
            logger.info("gateway listening: address=%s", listen_address)
            descriptors = listener.fileno(), state_descriptor
            arguments = ChildArguments(
                config.origins,
                listen_address,
                limits,
                drain_timeout_seconds,
                memory.limit_bytes,
                *descriptors,
                tls_descriptors,
            )
            with closing(Supervisor(arguments, state, process_count)) as supervisor:
                await run_until_stopped(
                    drained, pool.run(), supervisor.run(pool), share_state(), drain_on_stop()
                )


async def serve_child(arguments: ChildArguments, process_index: int, stop: asyncio.Event) -> None:
    """A child leaves new connections to the other processes while it starts or drains."""
    _configure_garbage_collector()
    config = select_tls_copies(load_config(arguments.origins), arguments.tls_descriptors)
    state = SharedState(arguments.state_descriptor, process_index)
    pool = DispatcherPool(config, arguments.limits, state, dials_workers=True)
    memory = MemoryBudget(arguments.max_request_memory_bytes, state)
    routes, drained = _GatewayRoutes(config, pool, memory), asyncio.Event()
    listener = socket.socket(fileno=arguments.listener_descriptor)
    listener.setblocking(False)

    async def accept_when_ready() -> None:
        dispatcher = await pool.get_dispatcher(DEFAULT_MODEL)
        while not (dispatcher.links.has_connection or pool.models.has_named_models):
            await asyncio.sleep(0.1)
        async with accept_connections(arguments.listen_address, handle_socket, listener):
            await routes.metrics.run()

    async def serve_until_drained() -> None:
        await run_until_stopped(stop, accept_when_ready())
        await routes.drain(arguments.drain_timeout_seconds)
        drained.set()

    async with routes.server.open_handler() as handle_socket:
        await run_until_stopped(drained, pool.run(), memory.run(), serve_until_drained())
    routes.metrics.publish_samples()


def _configure_garbage_collector() -> None:
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)


class _GatewayRoutes:
    def __init__(self, config: ClusterConfig, pool: DispatcherPool, memory: MemoryBudget) -> None:
        self._memory = memory
        self._pool = pool
        self.metrics = SharedMetrics(pool.shared_state, self._list_metrics)
        self.server = ApiServer(config, self, memory)
        self.server.add_route("POST", "/v1/sessions", self._create_session)
        self.server.add_route("GET", "/v1/sessions/{session_id}", self._get_session)
        self.server.add_route("DELETE", "/v1/sessions/{session_id}", self._delete_session)
        self.server.add_route("GET", "/health", self._report_health, is_public=True)
        self.server.add_route("GET", "/health/{model}", self._report_health, is_public=True)
        self.server.add_route("GET", "/metrics", self._report_metrics, is_public=True)

    async def drain(self, timeout_seconds: float) -> None:
        logger.info("draining: request_count=%d", self.server.active_count)
        self._pool.begin_drain()
        await self.server.drain(timeout_seconds, abort_code=ErrorCode.GATEWAY_LOST)

    async def list_models(self) -> list[str]:
        return await self._pool.models.list_models()

    async def resolve_model(self, name: str, session_id: str | None) -> str:
        return await self._pool.resolve_model(name, session_id)

    async def resolve_tags(self, request: CompletionRequest) -> CompletionRequest:
        return await self._pool.resolve_tags(request)

    async def start_generation(
        self, trajectory: Trajectory, headers: Mapping[str, str]
    ) -> Callable[[], object]:
        if MIN_VERSION_HEADER in headers:
            raise InvalidRequestError(f"the header {MIN_VERSION_HEADER} works only on a worker")
        return await self._pool.start(trajectory, headers.get(SESSION_HEADER))

    async def _create_session(self, request: web.Request) -> web.Response:
        # A client with a session's header as its default may also create the next session.
        check_query_and_headers(request, [SESSION_HEADER])
        with self._memory.open_account() as account:
            body = await read_json_body(request, account, is_optional=True)
            name, constraint = parse_requested_model(body), parse_session_request(body)
        return self._format_session(await self._pool.create_session(name, constraint))

    async def _get_session(self, request: web.Request) -> web.Response:
        session_id = request.match_info["session_id"]
        return self._format_session(await self._pool.get_session(session_id))

    async def _delete_session(self, request: web.Request) -> web.Response:
        session_id = request.match_info["session_id"]
        await self._pool.delete_session(session_id)
        return create_json_response({"session_id": session_id, "deleted": True})

    def _format_session(self, session: SessionRecord) -> web.Response:
        model = split_session_id(session.session_id)[0]
        return create_json_response(
            {
                "session_id": session.session_id,
                "weight_model": model,
                "weight_version": session.version,
                "weight_digest": session.digest,
                "expires_in_seconds": session.remaining_seconds,
            }
        )

    async def _report_health(self, request: web.Request) -> web.Response:
        pool, name = self._pool, request.match_info.get("model")
        if name is None and pool.models.has_named_models:
            return create_health_response(await self._get_routing_refusal())
        model = await pool.models.find_model(name or DEFAULT_MODEL)
        dispatcher = await pool.get_dispatcher(await pool.models.find_base_model(model) or model)
        return create_health_response(
            pool.models.find_revoked_base(model, dispatcher.view.revoked_versions)
            or await dispatcher.get_refusal(),
            head_version=dispatcher.view.head_version,
            worker_count=dispatcher.table.worker_count,
            admitting_worker_count=dispatcher.table.admitting_count,
        )

    async def _get_routing_refusal(self) -> GenerationError | None:
        """One model's failure must not take the gateway away from the others."""
        default = await self._pool.get_dispatcher(DEFAULT_MODEL)
        if default.is_draining or default.view.is_stale:
            for dispatcher in list(self._pool.dispatchers.values()):
                if await dispatcher.get_refusal() is None:
                    return None
            return default.describe_refusal()
        return None

    async def _report_metrics(self, request: web.Request) -> web.Response:
        headers = {"Content-Type": METRICS_CONTENT_TYPE}
        return web.Response(body=self.metrics.format_totals(), headers=headers)

    def _list_metrics(self) -> list[Metric]:
        pool, dispatchers = self._pool, self._pool.dispatchers.values()
        resume_counts = Counter(pool.closed_resume_counts)
        affinity_counts = Counter(pool.closed_affinity_counts)
        for dispatcher in dispatchers:
            resume_counts.update(dispatcher.resume_counts)
            affinity_counts.update(dispatcher.affinity.outcome_counts)
        token_count = pool.closed_token_count + sum(item.links.token_count for item in dispatchers)
        waiting_count = sum(item.waiting_count for item in dispatchers)
        link_count = sum(item.links.connected_count for item in dispatchers)
        metrics = [
            Metric("requests_total", "HTTP requests.", self.server.outcome_counts, "outcome"),
            Metric(
                "first_token_seconds", "Time to first token.", self.server.first_token_durations
            ),
            Metric("resumes_total", "Attempts cut short.", resume_counts, "code"),
            Metric(
                "affinity_total",
                "Attempts with a session, group or long prompt.",
                affinity_counts,
                "outcome",
            ),
            Metric("tokens_total", "Tokens received.", token_count),
            Metric("active_requests", "Requests in flight.", self.server.active_count),
            Metric("waiting_requests", "Requests without a worker.", waiting_count),
            Metric("processes", "Processes that serve the port.", 1),
            Metric("worker_links", "Open links to workers.", link_count),
        ]
        for model, dispatcher in pool.dispatchers.items():
            metrics += assign_model(model, _list_fleet_metrics(dispatcher))
        return metrics


def _list_fleet_metrics(dispatcher: Dispatcher) -> list[Metric]:
    table, view = dispatcher.table, dispatcher.view
    return [
        Metric("workers", "Registered workers.", table.worker_count),
        Metric("admitting_workers", "Reachable workers that admit.", table.admitting_count),
        Metric("zone_workers", "Those of them in --zone.", table.local_admitting_count),
        Metric("head_version", "Newest published version.", view.head_version),
        Metric("roster_age_seconds", "Time since the last roster.", view.age_seconds),
    ]

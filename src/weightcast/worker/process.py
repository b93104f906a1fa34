"""The worker process: the HTTP API and the gateways' links over an `Executor` per model."""

import asyncio
import logging
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import partial

from aiohttp import web

from weightcast.api.memory_budget import MemoryBudget
from weightcast.api.memory_estimates import estimate_engine_bytes
from weightcast.api.requests import MIN_VERSION_TIMEOUT_SECONDS, CompletionRequest
from weightcast.api.responses import ABORT_CODES, create_model_error, create_outdated_name_error
from weightcast.api.server import (
    MIN_VERSION_HEADER,
    SESSION_HEADER,
    ApiServer,
    Handler,
    create_health_response,
    create_json_response,
    create_metrics_response,
)
from weightcast.api.trajectory import Trajectory
from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.errors import (
    ErrorCode,
    InvalidRequestError,
    ModelNotFoundError,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.replica.link import REPLICA_LINK_PATH
from weightcast.system.diagnostics import logged_model
from weightcast.system.runtime import run_until_stopped
from weightcast.system.tasks import run_all
from weightcast.transport.metrics import Metric, assign_model
from weightcast.transport.websocket import LinkCredentials, accept_link, format_link_path
from weightcast.worker.executor import Executor
from weightcast.worker.gateway_protocol import LINK_PATH
from weightcast.worker.link_server import GatewayLinkServer
from weightcast.worker.scheduling import request_short_time_slice
from weightcast.worker.statistics import WorkerStatistics

logger = logging.getLogger(__name__)

LINK_FLUSH_TIMEOUT_SECONDS = 1.0
# The same request can never succeed here, so these refusals of a resumed request are aborts.
_FINAL_CODES = frozenset({"version_evicted", ErrorCode.VERSION_UNAVAILABLE, "pin_timeout"})


async def serve_worker(
    config: ClusterConfig,
    listen_address: str,
    executors: Sequence[Executor],
    drain_timeout_seconds: float,
    stop: asyncio.Event,
) -> None:
    request_short_time_slice()
    memory = MemoryBudget()
    services = {executor.model: _ModelService(config, executor, memory) for executor in executors}
    server, drained = _WorkerRoutes(config, services, memory).server, asyncio.Event()

    async def drain_on_stop() -> None:
        await stop.wait()
        logger.info("draining: request_count=%d", sum(item.active_count for item in executors))
        await asyncio.gather(
            *(service.drain(drain_timeout_seconds) for service in services.values()),
            server.drain(drain_timeout_seconds, ErrorCode.WORKER_LOST),
        )
        drained.set()

    async with server.listen(listen_address):
        logger.info("worker listening: address=%s", listen_address)
        runs = (service.run() for service in services.values())
        await run_until_stopped(drained, *runs, drain_on_stop())


class _WorkerRoutes:
    def __init__(
        self, config: ClusterConfig, services: Mapping[str, "_ModelService"], memory: MemoryBudget
    ) -> None:
        self._services = services
        self.server = ApiServer(config, self, memory)
        query_names = ["model", "since_boot_seconds"]
        self.server.add_route(
            "GET", "/v1/statistics", self._report_statistics, query_names=query_names
        )
        self.server.add_route("GET", "/health", self._report_health, is_public=True)
        self.server.add_route("GET", "/health/{model}", self._report_health, is_public=True)
        self.server.add_route("GET", "/metrics", self._report_metrics, is_public=True)
        for service in services.values():
            service.add_link_routes(self.server)

    async def list_models(self) -> list[str]:
        return sorted(self._services)

    async def resolve_model(self, name: str, session_id: str | None) -> str:
        if name not in self._services and (default := self._services.get(DEFAULT_MODEL)):
            default.executor.versions.read_admission_record()
            if len(self._services) == 1 and not default.executor.versions.has_named_models:
                return DEFAULT_MODEL
        return self._get_service(name or DEFAULT_MODEL).executor.model

    async def resolve_tags(self, request: CompletionRequest) -> CompletionRequest:
        field, tag_name = next(iter(request.constraint.tag_names.items()))
        raise InvalidRequestError(
            f"{field}={tag_name!r} is a tag, which a worker cannot look up: send the request to a "
            "gateway, or give the version's number"
        )

    async def start_generation(
        self, trajectory: Trajectory, headers: Mapping[str, str]
    ) -> Callable[[], object]:
        return await self._services[trajectory.request.model].start_generation(trajectory, headers)

    def _get_service(self, model: str) -> "_ModelService":
        if model not in self._services:
            error = create_model_error("this worker", model, self._services)
            raise ModelNotFoundError(f"{error}. Others, and adapters, need a gateway or a Client")
        return self._services[model]

    def _select_services(self, request: web.Request) -> list["_ModelService"]:
        model = request.match_info.get("model", request.query.get("model"))
        return [*self._services.values()] if model is None else [self._get_service(model)]

    async def _report_health(self, request: web.Request) -> web.Response:
        """One model that admits suffices, or another's failure would take the worker out of use."""
        responses = [service.create_health_response() for service in self._select_services(request)]
        return min(responses, key=lambda response: response.status)

    async def _report_statistics(self, request: web.Request) -> web.Response:
        try:
            since_boot_seconds = float(request.query.get("since_boot_seconds", 0))
        except ValueError as error:
            raise InvalidRequestError(f"since_boot_seconds is not a number: {error}") from error
        statistics = self._select_services(request)[0].statistics
        return create_json_response(statistics.create_report(since_boot_seconds))

    async def _report_metrics(self, request: web.Request) -> web.Response:
        metrics = [
            Metric("requests_total", "Direct requests.", self.server.outcome_counts, "outcome"),
            Metric(
                "first_token_seconds", "Time to first token.", self.server.first_token_durations
            ),
        ]
        for model, service in self._services.items():
            metrics += assign_model(model, service.list_metrics())
        return create_metrics_response("weightcast_worker", metrics)


class _ModelService:
    """One model's direct requests and links."""

    def __init__(self, config: ClusterConfig, executor: Executor, memory: MemoryBudget) -> None:
        self.executor = executor
        self.statistics = WorkerStatistics(executor)
        self._config = config.select_model(executor.model)
        self._link_server = GatewayLinkServer(config, executor, memory)
        self._worker_id = executor.get_state().address
        self._changed = asyncio.Event()
        self._is_stopping = False
        executor.add_change_callback(self._changed.set)

    def add_link_routes(self, server: ApiServer) -> None:
        accept_member = partial(
            accept_link,
            credentials=LinkCredentials(self._config),
            use_channel=self.executor.versions.leader.serve_member,
        )
        handlers: dict[str, Handler] = {
            LINK_PATH: self._link_server.handle_request,
            REPLICA_LINK_PATH: accept_member,
        }
        for path, handler in handlers.items():
            path = format_link_path(path, self.executor.model)
            server.add_route("GET", path, handler, is_public=True)

    async def run(self) -> None:
        executor = self.executor
        logged_model.set(executor.model)
        await run_all([executor.run(), executor.versions.run(self._config), self.statistics.run()])

    async def drain(self, timeout_seconds: float) -> None:
        self._is_stopping = True
        self._changed.set()
        await self.executor.drain(timeout_seconds)
        await self._link_server.close(LINK_FLUSH_TIMEOUT_SECONDS)

    async def start_generation(
        self, trajectory: Trajectory, headers: Mapping[str, str]
    ) -> Callable[[], object]:
        if SESSION_HEADER in headers:
            raise InvalidRequestError(f"the header {SESSION_HEADER} works only on a gateway")
        self.executor.versions.check_not_member()
        if (header_value := headers.get(MIN_VERSION_HEADER)) is not None:
            if not (header_value.isdecimal() and len(header_value) < 20):
                raise InvalidRequestError(f"{MIN_VERSION_HEADER}={header_value!r} is not a version")
            await self._wait_for_version(MIN_VERSION_HEADER, int(header_value))
        min_version = trajectory.request.constraint.min_weight_version
        if trajectory.pin is None and min_version:
            await self._wait_for_version("min_weight_version", min_version)
        self._check_evaluation(trajectory)
        version = trajectory.request.constraint.weight_version
        if not version or (trajectory.pin and not trajectory.request.resumes):  # Its group has one.
            return self._start_output(trajectory)
        with ExitStack() as stack:
            stack.callback(await self.executor.versions.pin_in_archive(version))
            self._check_evaluation(trajectory)
            stack.callback(self._start_output(trajectory))
            return stack.pop_all().close

    def _check_evaluation(self, trajectory: Trajectory) -> None:
        """No digest from the log confirms its version, so the host must be under its lease."""
        is_new_evaluation = trajectory.pin is None and trajectory.is_evaluation
        if is_new_evaluation and (refusal := self.executor.get_refusal()):
            raise refusal

    def _start_output(self, trajectory: Trajectory) -> Callable[[], object]:
        trajectory.clock_offsets = self.executor.versions.read_admission_record().clock_offsets
        trajectory.update_pin_age(trajectory.clock_offsets)
        generation = None
        try:
            request = trajectory.create_generation_request(can_hand_off=False)
            if byte_count := estimate_engine_bytes(self.executor.engine, request):
                trajectory.add_input_bytes(byte_count)
            generation = self.executor.start(request, trajectory)
            is_new = trajectory.pin is None
            has_named_models = self.executor.versions.has_named_models
            if is_new and has_named_models and trajectory.request.has_substitute_model:
                raise create_outdated_name_error(trajectory.request.requested_model)
            trajectory.set_source(
                generation.version, generation.digest, generation.engine_parameters, self._worker_id
            )
        except RequestRefusedError as error:
            if generation is not None:
                generation.cancel()
            if (trajectory.pin or trajectory.is_evaluation) and error.code in _FINAL_CODES:
                raise RequestAbortedError(str(error), error.code) from error
            raise
        return generation.cancel

    async def _wait_for_version(self, field_name: str, min_version: int) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(MIN_VERSION_TIMEOUT_SECONDS):
                while not self._is_stopping:
                    state = self.executor.get_state()
                    if state.serving_version >= min_version and not state.refusal_code:
                        return
                    self._changed.clear()
                    await self._changed.wait()
        state = self.executor.get_state()
        raise self.executor.get_refusal() or RequestRefusedError(
            f"this worker serves version {state.serving_version}, below "
            f"{field_name}={min_version}" + f": {state.engine_error}" * bool(state.engine_error)
        )

    def create_health_response(self) -> web.Response:
        state, refusal = self.executor.get_state(), self.executor.get_refusal()
        if self.executor.versions.is_member:  # It is healthy while its replica admits requests.
            state = self.executor.versions.get_member_state(state)
            cause = state.engine_error or "the replica's leader refuses new requests"
            refusal = RequestRefusedError(cause, state.refusal_code) if state.refusal_code else None
        return create_health_response(
            refusal,
            weight_model=self.executor.model,
            weight_version=state.serving_version,
            active_count=state.active_count,
            engine_error=state.engine_error,
        )

    def list_metrics(self) -> list[Metric]:
        state = self.executor.get_state()
        abort_counts = dict.fromkeys(ABORT_CODES, 0) | state.counters.abort_counts
        return [
            Metric("steps_total", "Generation steps.", state.counters.step_count),
            Metric("completed_total", "Finished generations.", state.counters.completed_count),
            Metric("handoffs_total", "Generations handed off.", state.counters.handoff_count),
            Metric("aborts_total", "Aborted generations.", abort_counts, "code"),
            Metric("active_requests", "Generations in flight.", state.active_count),
            Metric("capacity", "Limit on generations in flight.", state.capacity),
            Metric("serving_version", "Last version of new requests.", state.serving_version),
            Metric("kept_version", "Old version that the engine keeps, or 0.", state.kept_version),
            Metric("admitting", "1 if new requests are admitted.", int(not state.refusal_code)),
            Metric("engine_failing", "1 while the engine fails.", int(bool(state.engine_error))),
            Metric(
                "partition_read_bytes_total",
                "Bytes that a replica's steps have read on this host.",
                self.executor.engine.partition_read_bytes,
            ),
        ]

"""The worker process: the HTTP API and the gateways' links over an `Executor`."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial

from aiohttp import web

from weightcast.api.requests import MIN_VERSION_TIMEOUT_SECONDS
from weightcast.api.responses import ABORT_CODES
from weightcast.api.server import (
    MIN_VERSION_HEADER,
    SESSION_HEADER,
    ApiServer,
    create_health_response,
    create_json_response,
    create_metrics_response,
)
from weightcast.api.trajectory import Trajectory
from weightcast.config import ClusterConfig
from weightcast.errors import (
    ErrorCode,
    InvalidRequestError,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.replica.link import REPLICA_LINK_PATH
from weightcast.system.runtime import run_until_stopped
from weightcast.transport.metrics import Metric
from weightcast.transport.websocket import LinkCredentials, accept_link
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
    executor: Executor,
    drain_timeout_seconds: float,
    stop: asyncio.Event,
) -> None:
    request_short_time_slice()
    statistics = WorkerStatistics(executor)
    link_server = GatewayLinkServer(config, executor)
    routes = _WorkerRoutes(config, executor, statistics)
    routes.server.add_route("GET", LINK_PATH, link_server.handle_request, is_public=True)
    accept_member = partial(
        accept_link,
        credentials=LinkCredentials(config),
        use_channel=executor.versions.leader.serve_member,
    )
    routes.server.add_route("GET", REPLICA_LINK_PATH, accept_member, is_public=True)
    drained = asyncio.Event()

    async def drain_links() -> None:
        await executor.drain(drain_timeout_seconds)
        await link_server.close(LINK_FLUSH_TIMEOUT_SECONDS)

    async def drain_on_stop() -> None:
        await stop.wait()
        logger.info("draining: request_count=%d", executor.active_count)
        routes.begin_shutdown()
        await asyncio.gather(
            drain_links(), routes.server.drain(drain_timeout_seconds, ErrorCode.WORKER_LOST)
        )
        drained.set()

    async with routes.server.listen(listen_address):
        logger.info("worker listening: address=%s", listen_address)
        await run_until_stopped(
            drained,
            executor.run(),
            executor.versions.run(config),
            statistics.run(),
            drain_on_stop(),
        )


class _WorkerRoutes:
    def __init__(
        self, config: ClusterConfig, executor: Executor, statistics: WorkerStatistics
    ) -> None:
        self._executor = executor
        self._worker_id = executor.get_state().address
        self._statistics = statistics
        self._changed = asyncio.Event()
        self._is_stopping = False
        executor.add_change_callback(self._changed.set)
        self.server = ApiServer(config, self._start_generation)
        self.server.add_route(
            "GET", "/v1/statistics", self._report_statistics, query_names=["since_boot_seconds"]
        )
        self.server.add_route("GET", "/health", self._report_health, is_public=True)
        self.server.add_route("GET", "/metrics", self._report_metrics, is_public=True)

    def begin_shutdown(self) -> None:
        self._is_stopping = True
        self._changed.set()

    async def _start_generation(
        self, trajectory: Trajectory, headers: Mapping[str, str]
    ) -> Callable[[], object]:
        if SESSION_HEADER in headers:
            raise InvalidRequestError(f"the header {SESSION_HEADER} works only on a gateway")
        self._executor.versions.check_not_member()
        if (header_value := headers.get(MIN_VERSION_HEADER)) is not None:
            if not (header_value.isdecimal() and len(header_value) < 20):
                raise InvalidRequestError(f"{MIN_VERSION_HEADER}={header_value!r} is not a version")
            await self._wait_for_version(MIN_VERSION_HEADER, int(header_value))
        if trajectory.pin is None:
            if min_version := trajectory.request.constraint.min_weight_version:
                await self._wait_for_version("min_weight_version", min_version)
            # No digest from the log confirms the version, so the host must be under its lease.
            if trajectory.is_evaluation and (refusal := self._executor.get_refusal()):
                raise refusal
        trajectory.clock_offsets = self._executor.versions.read_admission_record().clock_offsets
        trajectory.update_pin_age(trajectory.clock_offsets)
        generation = None
        try:
            request = trajectory.create_generation_request(can_hand_off=False)
            generation = self._executor.start(request, trajectory)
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
                    state = self._executor.get_state()
                    if state.serving_version >= min_version and not state.refusal_code:
                        return
                    self._changed.clear()
                    await self._changed.wait()
        state = self._executor.get_state()
        raise self._executor.get_refusal() or RequestRefusedError(
            f"this worker serves version {state.serving_version}, below "
            f"{field_name}={min_version}" + f": {state.engine_error}" * bool(state.engine_error)
        )

    async def _report_health(self, request: web.Request) -> web.Response:
        state, refusal = self._executor.get_state(), self._executor.get_refusal()
        if self._executor.versions.is_member:  # It is healthy while its replica admits requests.
            state = self._executor.versions.get_member_state(state)
            cause = state.engine_error or "the replica's leader refuses new requests"
            refusal = RequestRefusedError(cause, state.refusal_code) if state.refusal_code else None
        return create_health_response(
            refusal,
            weight_version=state.serving_version,
            active_count=state.active_count,
            engine_error=state.engine_error,
        )

    async def _report_statistics(self, request: web.Request) -> web.Response:
        try:
            since_boot_seconds = float(request.query.get("since_boot_seconds", 0))
        except ValueError as error:
            raise InvalidRequestError(f"since_boot_seconds is not a number: {error}") from error
        return create_json_response(self._statistics.create_report(since_boot_seconds))

    async def _report_metrics(self, request: web.Request) -> web.Response:
        state = self._executor.get_state()
        abort_counts = dict.fromkeys(ABORT_CODES, 0) | state.abort_counts
        metrics = [
            Metric("requests_total", "Direct requests.", self.server.outcome_counts, "outcome"),
            Metric(
                "first_token_seconds", "Time to first token.", self.server.first_token_durations
            ),
            Metric("steps_total", "Generation steps.", state.step_count),
            Metric("completed_total", "Finished generations.", state.completed_count),
            Metric("handoffs_total", "Generations handed off.", state.handoff_count),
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
                self._executor.engine.partition_read_bytes,
            ),
        ]
        return create_metrics_response("weightcast_worker", metrics)

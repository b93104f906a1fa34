"""Runs a request on the fleet: picks a worker, and resumes on the same version when it is lost.

The gateway and the Python `Client` are both thin layers over this class.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable, Hashable
from contextlib import asynccontextmanager, nullcontext
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from weightcast.api.memory_estimates import estimate_attempt_bytes
from weightcast.api.requests import (
    MIN_VERSION_TIMEOUT_SECONDS,
    CompletionRequest,
    SessionRequest,
    VersionConstraint,
)
from weightcast.api.responses import ABORT_CODES, create_refusal
from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.config import KIB, ClusterConfig
from weightcast.errors import (
    ErrorCode,
    GenerationError,
    InvalidRequestError,
    RequestAbortedError,
    RequestRefusedError,
    VersionRevokedError,
)
from weightcast.fleet.messages import VersionPlacement
from weightcast.fleet.view import FleetView
from weightcast.gateway.affinity import AffinityKeys, AffinityRouter, compute_affinity_keys
from weightcast.gateway.archive_pins import ArchivePins
from weightcast.gateway.limits import MAX_RETRY_DELAY_SECONDS, RoutingLimits
from weightcast.gateway.loop_clock import LoopClock
from weightcast.gateway.model_sessions import ModelSessions
from weightcast.gateway.placement import QUERY_INTERVAL_SECONDS, PlacementQueries
from weightcast.gateway.shared_state import SharedState
from weightcast.gateway.version_resolver import VersionResolver
from weightcast.gateway.wait_queue import WaitQueue
from weightcast.gateway.worker_link import LinkLostError, LinkPool
from weightcast.gateway.worker_table import WorkerRecord, WorkerTable
from weightcast.sessions.origin_clocks import OriginClocks
from weightcast.sessions.record import SessionRecord
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

logger = logging.getLogger(__name__)

MAX_ATTEMPTS_PER_ROUND = 8
REPEATED_ATTEMPTS_PER_ROUND = 2  # The best workers may have refused only briefly.
# Stops a request that crashes its worker from crashing the whole fleet.
MAX_FAILURES_WITHOUT_PROGRESS = 8
MAX_SERVER_LOSSES = 2  # The first may be a kill that the request did not cause.
MIN_RETRY_DELAY_SECONDS = 0.005
WAKEUPS_PER_ADMISSION = 2  # So the attempts double with each round trip while workers admit them.
SMALLEST_SIZE_CLASS_BYTES = 256 * KIB  # Of waiting requests. Each further class doubles it.
CLOCK_READ_INTERVAL_SECONDS = 10.0
LOG_CHECK_DELAY_SECONDS = 1.0  # An ordinary hand-off finds its holder sooner.
# Tokens are batched more as load grows, so the cost follows this rate and not the token rate.
TARGET_BATCHES_PER_SECOND = 5000
MIN_STREAM_INTERVAL_SECONDS = 0.005
MAX_STREAM_INTERVAL_SECONDS = 2.0


class _RequestQueue(WaitQueue):
    """The requests that need the same workers. The first ones poll on behalf of all."""

    scheduled_seconds = -math.inf  # The latest of their searches.


@dataclass(slots=True)
class _Search:
    """A request's search for a worker, since its last progress."""

    start_seconds: float  # On the LoopClock, like `scheduled_seconds`.
    last_error: GenerationError | None = None
    failures: list[RequestAbortedError] = field(default_factory=list)
    tried_workers: set[WorkerRecord] = field(default_factory=set)  # Cleared once none is left.
    failed_load_count: int = 0
    earlier_error: GenerationError | None = None  # The last one of any round that has ended.
    first_failure_seconds: float = math.inf
    delay_seconds: float = MIN_RETRY_DELAY_SECONDS
    first_wait_seconds: float = math.inf  # When a round first ended without a worker.
    scheduled_seconds: float = -math.inf  # When the allocator last promised a holder.
    queue: _RequestQueue | None = None  # From its first wait until a worker admits it.
    expects_workers: bool = False  # Some lacked `min_weight_version` when the round began.

    @property
    def wait_seconds(self) -> float:
        return max(get_boot_seconds() - self.first_wait_seconds, 0.0)

    def leave_queue(self, min_wakeup_count: int = 0) -> None:
        if self.queue is not None:
            self.queue.release(min_wakeup_count)
            self.queue = None

    def record_admission(self) -> None:
        self.leave_queue(WAKEUPS_PER_ADMISSION)


class Dispatcher:
    def __init__(
        self,
        config: ClusterConfig,
        origins: OriginConnections,
        limits: RoutingLimits,
        shared_state: SharedState | None = None,
    ) -> None:
        self.view = FleetView(origins)
        self.table = WorkerTable(shared_state=shared_state, zone=limits.zone)
        self.table.is_plan_stale = lambda: self.view.is_stale
        self.affinity = AffinityRouter(self.table)
        self.links = LinkPool(
            config, self.table, limits.worker_timeout_seconds, lambda: self.view.cluster_id
        )
        self.resume_counts: Counter[str] = Counter(dict.fromkeys(ABORT_CODES, 0))  # By code.
        self.waiting_count = 0
        self.is_draining = False
        self.loop_clock = LoopClock()
        self._queues: WeakValueDictionary[Hashable, _RequestQueue] = WeakValueDictionary()
        self._origins = origins
        self._limits = limits
        self.sessions = ModelSessions(origins, self.view, self._check_not_revoked)
        self._tasks: dict[asyncio.Task[None], Trajectory] = {}
        self._request_counts: Counter[str] = Counter()  # Of `_tasks`, by model.
        self._placement = PlacementQueries(origins, self.view, self.table)
        self.resolver = VersionResolver(origins, self.view)
        self._clocks = OriginClocks(origins, CLOCK_READ_INTERVAL_SECONDS)
        self.view.add_host_callback(self.table.update_host)
        self.view.on_loads = self.table.update_loads
        self.view.on_update = lambda: self.table.record_head(self.view.head_version)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.view.run())
            tasks.create_task(self.sessions.archive_pins.run())
            tasks.create_task(self.links.run())
            tasks.create_task(self._clocks.run())
            tasks.create_task(self.loop_clock.run())
            tasks.create_task(self._placement.renew_requests(self._tasks.values()))

    async def close(self) -> None:
        self.is_draining = True
        await cancel_tasks(self._tasks)
        await self._placement.close()
        await self.resolver.close()
        await self.sessions.close()
        await self.links.close()

    async def start(
        self,
        trajectory: Trajectory,
        session_id: str | None,
        adapter_pins: ArchivePins | None = None,
    ) -> Callable[[], object]:
        """Produce `trajectory` in the background; return the function that cancels it.

        An adapter's request is already pinned, and has the archive pins of that model.
        """
        trajectory.clock_offsets = self._clocks.token_offsets
        if trajectory.pin is not None and trajectory.pin.origin_creation_seconds:
            trajectory.update_pin_age(await self._clocks.wait_for_offsets())
        self._check_group_size(trajectory.request)
        if adapter_pins is not None:
            if trajectory.get_pin().version != self.view.head_version:
                self._request_holder(trajectory)  # As below.
        elif session_id is not None:
            await self.sessions.join_session(trajectory, session_id)
            if self.table.has_keeper(trajectory.get_pin().version):
                self._request_holder(trajectory)  # As below.
        elif trajectory.pin is None and (version := trajectory.request.constraint.weight_version):
            self._check_not_revoked(version)
            trajectory.pin = await self.resolver.create_pin(version)
            trajectory.needs_admission = True
            # Heartbeats can miss short requests.
            self._placement.request_holder(version, is_evaluation=True)
        self._reserve_request()
        task = asyncio.create_task(self._produce(trajectory, session_id, adapter_pins))
        self._tasks[task] = trajectory
        self._request_counts[trajectory.request.model] += 1
        task.add_done_callback(self._end_task)
        request_count = self.table.shared_state.request_count
        self.links.stream_interval_seconds = min(
            max(request_count / TARGET_BATCHES_PER_SECOND, MIN_STREAM_INTERVAL_SECONDS),
            MAX_STREAM_INTERVAL_SECONDS,
        )
        return task.cancel

    async def create_session(self, constraint: SessionRequest) -> SessionRecord:
        """Without `weight_version`, pin what a worker admits now, under the admission rules."""
        self._reserve_request()
        self._publish_request_count()  # The probe does not count as a request.
        if version := constraint.weight_version:
            pin = await self.resolver.create_pin(version)
        else:
            pin = await self._probe_admission(constraint)
        return await self.sessions.create_session(pin, constraint)

    async def delete_session(self, session_id: str) -> None:
        await self.sessions.delete_session(session_id)

    async def get_refusal(self) -> GenerationError | None:
        """Return why a new request would be refused, capacity aside, or None."""
        if self.is_draining or not self.table.admitting_count:
            return self.describe_refusal()
        # The workers' leases may have expired since, or this gateway may be unable to reach them.
        if self.view.is_stale or not self.links.has_connection:
            try:
                await self._probe_admission(VersionConstraint())
            except GenerationError as error:
                return None if error.code == ErrorCode.OVERLOADED else error
        return None

    def describe_refusal(self) -> RequestRefusedError:
        """Explain why no worker can be chosen for a new request."""
        if self.is_draining:
            return RequestRefusedError("this gateway is shutting down", code=ErrorCode.NOT_READY)
        if self.table.worker_count:
            message = f"none of the {self.table.worker_count} workers admits new requests"
        else:
            message = "no worker is registered"
        causes = [f"head_version={self.view.head_version}"]
        if reported_cause := self.table.get_reported_cause():
            causes.append(reported_cause)
        if self.table.loading_count:
            causes.append(f"loading_worker_count={self.table.loading_count}")
        if not self.view.cluster_id:
            causes.append("no majority of the origins has reported the same cluster_id")
        if self.view.is_stale:
            causes.append(f"no origin has sent the roster for {self.view.age_seconds:.0f} s")
        causes += [str(origin.last_error) for origin in self._origins if origin.last_error]
        if self.links.last_connection_error:
            causes.append(f"last link error: {self.links.last_connection_error}")
        return create_refusal(f"{message} ({'; '.join(causes)})", self.table.get_refusal_code())

    def _check_group_size(self, request: CompletionRequest) -> None:
        """Each choice counts as a request, so a retry of a larger group could never succeed."""
        max_concurrent_requests = self._limits.max_concurrent_requests
        if (len(request.resumes) or request.sample_count) > max(max_concurrent_requests, 1):
            message = f"n={request.sample_count} exceeds {max_concurrent_requests=}"
            raise InvalidRequestError(message)

    def _reserve_request(self) -> None:
        if self.is_draining:
            raise self.describe_refusal()
        state, max_concurrent_requests = (
            self.table.shared_state,
            self._limits.max_concurrent_requests,
        )
        # Written before the check, so that two processes do not both admit the last request.
        state.set_own_request_count(len(self._tasks) + 1)
        if state.request_count > max_concurrent_requests:
            self._publish_request_count()
            raise RequestRefusedError(
                f"the gateway has reached {max_concurrent_requests=}", code=ErrorCode.OVERLOADED
            )

    def _publish_request_count(self) -> None:
        self.table.shared_state.set_own_request_count(len(self._tasks))

    def _check_not_revoked(self, version: int) -> None:
        """It saves a wait for a holder. Workers enforce a revocation, whatever the view's age."""
        if version in self.view.revoked_versions:
            raise VersionRevokedError(f"version {version} has been revoked")

    async def _probe_admission(self, constraint: VersionConstraint) -> TrajectoryPin:
        probe = Trajectory(CompletionRequest(prompt="", max_tokens=1, constraint=constraint))
        await self._run_attempts(probe, None, is_probe=True)
        return probe.get_pin()

    async def _produce(
        self, trajectory: Trajectory, session_id: str | None, adapter_pins: ArchivePins | None
    ) -> None:
        try:
            async with (
                self.sessions.archive_pins.pin_version(trajectory, is_base=bool(adapter_pins)),
                adapter_pins.pin_version(trajectory) if adapter_pins else nullcontext(),
            ):
                await self._run_attempts(trajectory, session_id, is_probe=False)
        except GenerationError as error:
            is_new = trajectory.needs_admission and not trajectory.is_evaluation  # An adapter's.
            is_refusal = is_new and error.code == ErrorCode.VERSION_UNAVAILABLE
            trajectory.fail(create_refusal(str(error), error.code) if is_refusal else error)

    def _end_task(self, task: asyncio.Task[None]) -> None:
        trajectory = self._tasks.pop(task)
        self._request_counts[trajectory.request.model] -= 1
        self._publish_request_count()
        if not task.cancelled() and task.exception():
            logger.error("routing failed: pin=%s", trajectory.pin, exc_info=task.exception())
        if not trajectory.is_done:
            trajectory.fail(RequestAbortedError("routing has stopped", code=ErrorCode.GATEWAY_LOST))

    async def _run_attempts(
        self, trajectory: Trajectory, session_id: str | None, is_probe: bool
    ) -> None:
        is_adapter = trajectory.pin is not None and trajectory.pin.adapter is not None
        adapter_request_count = self._request_counts[trajectory.request.model] if is_adapter else 0
        affinity_keys = compute_affinity_keys(trajectory.request, session_id, adapter_request_count)
        search = _Search(self.loop_clock.get_seconds())
        excluded: set[WorkerRecord] = set()
        min_version = trajectory.request.constraint.min_weight_version or 0
        try:
            while True:
                version = trajectory.pin.version if trajectory.pin else None
                if min_version and version is None and not excluded:
                    search.expects_workers = self.table.has_worker_below(min_version)
                worker = self._choose_worker(affinity_keys, version, excluded, search)
                if worker is None:
                    await self._wait_for_next_round(trajectory, search)
                    excluded.clear()
                    continue
                search.tried_workers.add(worker)
                if trajectory.pin is None and worker.serving_version < min_version:
                    excluded.add(worker)
                    continue
                token_count = len(trajectory.token_ids)
                worker_link = self.links.get_link(worker)
                error = await worker_link.run_attempt(
                    trajectory, is_probe, search.wait_seconds, search.record_admission
                )
                if error is None and is_probe:
                    error = self._refuse_revoked_probe(trajectory, worker)
                if error is None:
                    return
                if isinstance(error, InvalidRequestError):
                    raise error
                if error.code == ErrorCode.VERSION_REVOKED:
                    raise VersionRevokedError(str(error))
                if error.code in (ErrorCode.PIN_TIMEOUT, ErrorCode.GENERATION_FAILED):
                    raise RequestAbortedError(str(error), code=error.code)
                if len(trajectory.token_ids) > token_count:
                    search = _Search(self.loop_clock.get_seconds())
                    excluded.clear()
                if error.code == ErrorCode.OVERLOADED and trajectory.pin:
                    # A holder exists; wait for its capacity.
                    search.start_seconds = search.scheduled_seconds = self.loop_clock.get_seconds()
                    if isinstance(
                        error, RequestAbortedError
                    ):  # It has waited in the worker's queue.
                        excluded.clear()
                        continue
                elif isinstance(error, RequestAbortedError):
                    self.resume_counts[error.code] += 1
                    search.failed_load_count += error.code == ErrorCode.VERSION_UNAVAILABLE
                    if error.code != ErrorCode.VERSION_UNAVAILABLE or search.failed_load_count == 1:
                        search.start_seconds = self.loop_clock.get_seconds()
                    if error.code not in (ErrorCode.VERSION_EVICTED, ErrorCode.VERSION_UNAVAILABLE):
                        await self._record_failure(search, error)
                search.last_error = error
                excluded.add(worker)
        finally:
            search.leave_queue()

    def _refuse_revoked_probe(
        self, probe: Trajectory, worker: WorkerRecord
    ) -> GenerationError | None:
        """Unpin `probe` if its worker admits a revoked version, as one with a paused agent does."""
        if (version := probe.get_pin().version) not in self.view.revoked_versions:
            return None
        probe.pin = None
        return RequestRefusedError(f"worker {worker.address} still serves the revoked {version=}")

    def _choose_worker(
        self, keys: AffinityKeys, version: int | None, excluded: set[WorkerRecord], search: _Search
    ) -> WorkerRecord | None:
        """Return the next worker of the round that has tried `excluded`, or None at its end.

        The least loaded workers may all be unable to run the request, so most attempts go to those
        that no earlier round has tried.
        """
        if len(excluded) >= MAX_ATTEMPTS_PER_ROUND:
            return None
        if len(excluded) >= REPEATED_ATTEMPTS_PER_ROUND:
            search.tried_workers |= excluded
            if worker := self.affinity.choose_worker(keys, version, search.tried_workers):
                return worker
            search.tried_workers.clear()
        return self.affinity.choose_worker(keys, version, excluded)

    async def _record_failure(self, search: _Search, error: RequestAbortedError) -> None:
        """Raise if the request may be the cause. A link whose worker has survived is excused."""
        search.failures.append(error)
        if sum(item.code == ErrorCode.SERVER_LOST for item in search.failures) >= MAX_SERVER_LOSSES:
            raise RequestAbortedError(str(error), error.code)
        search.first_failure_seconds = min(search.first_failure_seconds, get_boot_seconds())
        if len(search.failures) < MAX_FAILURES_WITHOUT_PROGRESS:
            return
        losses = [item for item in search.failures if isinstance(item, LinkLostError)]
        elapsed_seconds = get_boot_seconds() - search.first_failure_seconds
        if losses and elapsed_seconds < self._limits.resume_timeout_seconds:
            if not any(loss.is_worker_alive for loss in losses):
                await asyncio.sleep(self._limits.worker_timeout_seconds)  # They may yet answer.
            excused = [loss for loss in losses if loss.is_worker_alive]
            search.failures = [item for item in search.failures if item not in excused]
        if len(search.failures) >= MAX_FAILURES_WITHOUT_PROGRESS:
            raise RequestAbortedError(str(error), error.code)

    async def _wait_for_next_round(self, trajectory: Trajectory, search: _Search) -> None:
        """Called when no worker is left to try. Raises if the request must end instead."""
        last_error, search.last_error = search.last_error, None
        search.earlier_error = last_error or search.earlier_error
        is_overloaded = last_error is not None and last_error.code == ErrorCode.OVERLOADED
        elapsed_seconds = self.loop_clock.get_seconds() - search.start_seconds
        pin = trajectory.pin
        min_weight_version = trajectory.request.constraint.min_weight_version
        if pin is None and min_weight_version and (search.expects_workers or not is_overloaded):
            self._request_head_turn(search)
            if elapsed_seconds >= MIN_VERSION_TIMEOUT_SECONDS or self.is_draining:
                if is_overloaded:
                    raise create_refusal(str(last_error), ErrorCode.OVERLOADED)
                raise self._describe_missing_version(min_weight_version)
        elif pin is None:
            timeout_seconds = self._limits.admission_timeout_seconds
            if not is_overloaded and self._request_head_turn(search):
                timeout_seconds = max(timeout_seconds, self._limits.resume_timeout_seconds)
            if is_overloaded or elapsed_seconds >= timeout_seconds:
                if last_error is None or last_error.code == ErrorCode.WORKER_LOST:
                    raise self.describe_refusal()
                raise create_refusal(str(last_error), last_error.code)
        elif pin.age_seconds > self.view.enforced_pin_seconds:
            raise RequestAbortedError(
                f"the pin on version {pin.version} is older than "
                f"max_pin_seconds={self.view.enforced_pin_seconds}, and it waited for a "
                f"worker with that version for {search.wait_seconds:.0f} s"
                + "".join(
                    f"; {cause}" for cause in filter(None, [self.table.get_reported_cause()])
                ),
                code=ErrorCode.PIN_TIMEOUT,
            )
        else:
            self._require_placement(trajectory, elapsed_seconds, last_error, search)
            if trajectory.needs_admission and not trajectory.is_evaluation:  # An adapter's.
                self._require_free_worker(trajectory, elapsed_seconds, last_error, search)
        search.first_wait_seconds = min(search.first_wait_seconds, get_boot_seconds())
        self.waiting_count += 1
        try:
            if not await self._wait_in_queue(trajectory, search):
                delay_seconds = search.delay_seconds * private_random.uniform(0.5, 1.0)
                await self._placement.wait_for_holder(pin.version if pin else 0, delay_seconds)
        finally:
            self.waiting_count -= 1
        search.delay_seconds = min(2 * search.delay_seconds, MAX_RETRY_DELAY_SECONDS)

    async def _wait_in_queue(self, trajectory: Trajectory, search: _Search) -> bool:
        """Return False at once if the request is one of those that poll.

        The requests ahead of it have the same timeouts and reach them first, except a pin's.
        """
        pin, is_first = trajectory.pin, search.queue is not None
        if (queue := search.queue) is None:
            key: Hashable = trajectory.request.constraint.min_weight_version
            if pin is not None:
                request_kind = trajectory.is_evaluation, trajectory.needs_admission, bool(key)
                key = pin.version, pin.digest, pin.engine_fingerprint, pin.adapter, request_kind
            # A worker at its memory limit refuses large requests but admits small ones.
            request = trajectory.create_generation_request(can_hand_off=True)
            size_class = (estimate_attempt_bytes(request) // SMALLEST_SIZE_CLASS_BYTES).bit_length()
            queue = search.queue = self._queues.setdefault((key, size_class), _RequestQueue())
            queue.add_active_task()
        queue.scheduled_seconds = max(queue.scheduled_seconds, search.scheduled_seconds)
        timeout_seconds = self.view.enforced_pin_seconds - pin.age_seconds if pin else math.inf
        if has_waited := await queue.wait_for_turn(timeout_seconds, is_first=is_first):
            search.scheduled_seconds = queue.scheduled_seconds
        return has_waited

    def _require_free_worker(
        self,
        trajectory: Trajectory,
        elapsed_seconds: float,
        last_error: GenerationError | None,
        search: _Search,
    ) -> None:
        """Refuse a new, pinned request like any new one, unless it only waits for its version."""
        if (worker := self.table.choose_worker(None)) is not None:
            is_overloaded = last_error is not None and last_error.code == ErrorCode.OVERLOADED
            expects_workers = self.table.has_worker_below(trajectory.get_pin().version)
            if is_overloaded and worker.load > 1 and not expects_workers:
                raise create_refusal(str(last_error), ErrorCode.OVERLOADED)
            return
        timeout_seconds = self._limits.admission_timeout_seconds
        if trajectory.request.constraint.min_weight_version:
            timeout_seconds = MIN_VERSION_TIMEOUT_SECONDS
        unscheduled_seconds = self.loop_clock.get_seconds() - search.scheduled_seconds
        is_scheduled = unscheduled_seconds < 2 * QUERY_INTERVAL_SECONDS
        if elapsed_seconds >= timeout_seconds and not (is_scheduled or self.table.has_keeper()):
            raise self.describe_refusal()

    def _request_holder(self, trajectory: Trajectory) -> VersionPlacement:
        pin = trajectory.get_pin()
        return self._placement.request_holder(
            pin.version, trajectory.is_evaluation, pin.engine_fingerprint
        )

    def _request_head_turn(self, search: _Search) -> bool:
        """Return whether a worker is about to leave an old version for this new request."""
        now_seconds = self.loop_clock.get_seconds()
        is_scheduled = now_seconds - search.scheduled_seconds < 2 * QUERY_INTERVAL_SECONDS
        is_waiting = is_scheduled or (self.table.has_keeper() and not self.table.admitting_count)
        if is_waiting and self._placement.request_holder(self.view.head_version).is_scheduled:
            search.scheduled_seconds = now_seconds
            return True
        return is_scheduled

    def _describe_missing_version(self, min_weight_version: int) -> RequestRefusedError:
        if self.is_draining or not self.table.admitting_count:
            return self.describe_refusal()
        causes = [f"head_version={self.view.head_version}", self.table.get_reported_cause()]
        return RequestRefusedError(
            f"no worker admitted {min_weight_version=} within {MIN_VERSION_TIMEOUT_SECONDS:g} s "
            f"({'; '.join(filter(None, causes))})"
        )

    def _require_placement(
        self,
        trajectory: Trajectory,
        elapsed_seconds: float,
        last_error: GenerationError | None,
        search: _Search,
    ) -> None:
        """Ask the allocator for a holder of the pinned version, or raise if none will come."""
        timeout_seconds = self._limits.resume_timeout_seconds
        pin = trajectory.get_pin()
        self._check_not_revoked(pin.version)
        placement = self._request_holder(trajectory)
        cause = self._placement.check_log(pin) if elapsed_seconds >= LOG_CHECK_DELAY_SECONDS else ""
        if not cause and last_error is None:
            cause = placement.refusal
        now_seconds = self.loop_clock.get_seconds()
        if placement.is_scheduled:
            search.scheduled_seconds = now_seconds
        # An answer is valid until the next query has been answered.
        unscheduled_seconds = now_seconds - search.scheduled_seconds - QUERY_INTERVAL_SECONDS
        idle_seconds = min(elapsed_seconds, unscheduled_seconds)
        if not cause and idle_seconds >= timeout_seconds:
            cause = (
                "no worker accepted it, and no download or load of it progressed, within "
                f"resume_timeout_seconds={timeout_seconds}"
            )
            if trajectory.is_evaluation:
                cause += "; a weight_version gets no slot that training or a LocalVersions pin uses"
        if not cause:
            return
        detail = f"; last error: {search.earlier_error}" if search.earlier_error else ""
        if not last_error and (reported_cause := self.table.get_reported_cause()):
            detail = f"; {reported_cause}"
        if placement.fill_error:
            detail = f"; {placement.fill_error}{detail}"
        subject = f"version {pin.version}"
        if pin.adapter is not None:
            subject += (
                f" of model {pin.base_model!r}, the base of version {pin.adapter.version} of "
                f"model {pin.adapter.model!r}"
            )
        raise RequestAbortedError(
            f"the request cannot continue on {subject}: {cause}{detail}",
            code=ErrorCode.VERSION_UNAVAILABLE,
        )


@asynccontextmanager
async def open_dispatcher(
    config: ClusterConfig, limits: RoutingLimits, shared_state: SharedState | None = None
) -> AsyncIterator[Dispatcher]:
    """The caller also runs `Dispatcher.run`."""
    config.require_secret("api_key")
    async with OriginConnections(config, Role.FLEET) as origins:
        dispatcher = Dispatcher(config, origins, limits, shared_state)
        dispatcher.view.watch_log()
        try:
            yield dispatcher
        finally:
            await dispatcher.close()

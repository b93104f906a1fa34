"""Admits requests, pins each to one version, and keeps the engine on the host's current version."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from weightcast.api.trajectory import compute_engine_fingerprint
from weightcast.engines.interface import Engine, GenerationRequest, GenerationSink
from weightcast.engines.registry import DEFAULT_RELOAD_DEADLINE_SECONDS
from weightcast.engines.replica import open_partition
from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    PinRevokedError,
    RequestAbortedError,
    RequestRefusedError,
    WeightcastError,
)
from weightcast.fleet.timing import compute_late_load_seconds
from weightcast.log.lease_table import exceeds_lag
from weightcast.replica.group_versions import GroupVersions
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.link import REPORT_INTERVAL_SECONDS
from weightcast.versions.pin import VersionPin
from weightcast.versions.state import WorkerState, truncate_cause
from weightcast.worker.fallback_file import Fallback, FallbackFile
from weightcast.worker.generation import Generation, GenerationCounters
from weightcast.worker.load_failures import LoadFailure, LoadFailures
from weightcast.worker.reload_schedule import ReloadSchedule
from weightcast.worker.request_queue import RequestQueue
from weightcast.worker.served_version import ServedVersion
from weightcast.worker.version_rotation import VersionRotation, select_victim_for_head

logger = logging.getLogger(__name__)

DEFAULT_CAPACITY = 4096
# An engine that has requests but produces no token for this long gets no new ones until it does.
STALL_TIMEOUT_SECONDS = 120.0
# A retry that unloads the version in service waits until that has served for this multiple of
# the time that the last attempt cost.
_SERVICE_TO_RETRY_RATIO = 10
EVALUATION_REPORT_SECONDS = 10.0  # More than the heartbeat interval of 2,000 hosts.
_MAX_DRAIN_HANDOFF_SECONDS = 1.0
_CLOSE_TIMEOUT_SECONDS = 10.0


class Executor:
    """Runs at most `capacity` requests. Create and call it on the event loop."""

    def __init__(
        self,
        agent_directory: Path,
        engine: Engine,
        address: str,
        capacity: int = DEFAULT_CAPACITY,
        reload_deadline_seconds: float = DEFAULT_RELOAD_DEADLINE_SECONDS,
    ) -> None:
        if capacity < 1:
            raise ConfigurationError(f"{capacity=} is below the minimum of 1")
        self.max_pin_seconds: float | None = None  # Unknown until the agent has read the settings.
        self.cluster_id = ""  # Likewise. It outlasts a restart of the agent, as pins do.
        self._engine = engine
        self._address = address
        self._capacity = capacity
        self._queue = RequestQueue(capacity, lambda: self.active_count)
        self._counters = GenerationCounters()
        self._served: list[ServedVersion] = []  # Includes those that are retiring.
        self._failures = LoadFailures()
        self._rotation = VersionRotation()
        self._evaluation_deadlines: dict[int, float] = {}  # By version, of direct requests.
        # The last that new requests got. No other old version can return to service (P3).
        self._admitted_version, self._admitted_digest = 0, ""
        self._fallback_file = FallbackFile(agent_directory, address)
        self._agent_id = ""
        self._engine_fingerprint = b""
        self._first_current_version = (
            0  # Under this agent. No earlier process admitted a newer one.
        )
        # A version that the engine skipped as a keeper, and loads if the current one fails.
        self._skipped_version = 0
        self._prepared_version = 0
        self._restored_failure: LoadFailure | None = None  # After which it was last loaded again.
        self._progress_step_count, self._progress_boot_seconds = 0, get_boot_seconds()
        self._stall_message = ""
        self._is_single_version = engine.max_loaded_versions == 1
        self._schedule = ReloadSchedule(reload_deadline_seconds)
        self._is_draining, self._drain_timeout_seconds = False, 0.0
        self._announced_admission: tuple[int, str] = (0, "")
        self._change_callbacks: list[Callable[[], None]] = []
        self._wakeup = asyncio.Event()
        self._versions = GroupVersions(agent_directory, partial(open_partition, engine))
        self._revocations = self._versions.revocations

    @property
    def versions(self) -> GroupVersions:
        return self._versions

    @property
    def engine(self) -> Engine:
        return self._engine

    @property
    def active_count(self) -> int:
        return sum(len(served.generations) for served in self._served)

    @property
    def late_request_count(self) -> int:
        return sum(len(served.late_generations) for served in self._served)

    @property
    def first_step_boot_seconds(self) -> dict[int, float]:
        """When this worker produced its first token on each recent version."""
        return self._counters.first_step_boot_seconds

    def add_change_callback(self, callback: Callable[[], None]) -> None:
        """Call `callback` when the serving version or the refusal changes."""
        self._change_callbacks.append(callback)

    async def run(self) -> None:
        """Follow the agent until cancelled, then abort what still runs and close the engine."""
        loop = asyncio.get_running_loop()
        self._versions.add_change_callback(lambda: loop.call_soon_threadsafe(self._wakeup.set))
        try:
            while True:
                self._wakeup.clear()
                self._update_served_versions()
                self._revocations.read_record()
                self._detect_stall()
                self._announce_state()
                await wait_for_event(self._wakeup, REPORT_INTERVAL_SECONDS)
        finally:
            await self.drain(timeout_seconds=0.0)
            self._versions.close()
            await self._engine.close()

    async def drain(self, timeout_seconds: float) -> None:
        """Refuse all work, hand off what can move, and let the rest run for `timeout_seconds`."""
        self._is_draining, self._drain_timeout_seconds = True, timeout_seconds
        now = get_boot_seconds()
        handoff_deadline = now + min(timeout_seconds, _MAX_DRAIN_HANDOFF_SECONDS)
        for served in self._served:
            message = f"worker {self._address} is stopping"
            served.retire(ErrorCode.WORKER_LOST, message, handoff_deadline, now + timeout_seconds)
        self._announce_state()
        if tasks := [served.task for served in self._served]:
            await asyncio.wait(tasks, timeout=timeout_seconds + _CLOSE_TIMEOUT_SECONDS)

    def start(
        self, request: GenerationRequest, sink: GenerationSink, wait_seconds: float = 0.0
    ) -> Generation:
        """Pin `request` and begin generating, or raise a GenerationError without calling `sink`.

        `wait_seconds` is how long a gateway has found no worker for it.
        """
        self._check_not_draining()
        is_full = (active_count := self.active_count) >= self._capacity
        if is_full and not self._queue.can_add(request, wait_seconds):
            message = f"the worker is at its limit: {active_count=}, capacity={self._capacity}"
            raise RequestRefusedError(message, ErrorCode.OVERLOADED)
        if request.version is None:
            served = self._admit_new_request()
        elif error := self._revocations.find_error(request.version):
            raise error
        else:
            if request.needs_admission:
                self._check_evaluation_admission()
            served = self._select_pinned_version(request.version, request, wait_seconds)
        max_pin_seconds = self.max_pin_seconds
        if max_pin_seconds is not None and request.pin_age_seconds >= max_pin_seconds:
            message = f"pin_age_seconds={request.pin_age_seconds:.1f} exceeds {max_pin_seconds=}"
            raise RequestAbortedError(message, ErrorCode.PIN_TIMEOUT)
        generation = served.start_generation(
            request, sink, self._counters, self._revocations, is_queued=is_full
        )
        if request.is_evaluation and not request.can_hand_off:  # A gateway reports its own.
            deadline_seconds = get_boot_seconds() + EVALUATION_REPORT_SECONDS
            self._evaluation_deadlines[served.version] = deadline_seconds
        if not served.pin.is_copied:
            self._versions.report_pin(served.version)
        if is_full:
            self._queue.add(generation, wait_seconds)
        if self._is_late_request(request, served):
            served.late_generations.add(generation)
        if max_pin_seconds is not None:
            generation.set_pin_timeout(max_pin_seconds)
        return generation

    def _is_late_request(self, request: GenerationRequest, served: ServedVersion) -> bool:
        """A gateway's requests must finish (P8), and it routes new ones away from keepers."""
        if not self._is_single_version or request.can_hand_off:
            return False
        if request.version is not None:  # The first choice of a group pins the others.
            group_ids = (generation.request.group_id for generation in served.late_generations)
            return bool(request.group_id) and request.group_id in group_ids
        head_version = self._versions.get_engine_notice().head_version
        current_version = self._versions.read_admission_record().current_version
        return served.version < max(head_version, current_version)

    def get_refusal(self) -> RequestRefusedError | None:
        """Return why a new request would be refused, capacity aside, or None."""
        try:
            self._check_not_draining()
            self._admit_new_request()
        except RequestRefusedError as error:
            return error
        return None

    def _count_evaluations(self) -> dict[int, int]:
        """A count of 0 tells the archive of a request that may have ended between heartbeats."""
        now_seconds = get_boot_seconds()
        self._evaluation_deadlines = {
            version: seconds
            for version, seconds in self._evaluation_deadlines.items()
            if seconds > now_seconds
        }
        counts = {s.version: n for s in self._served if (n := s.evaluation_count)}
        return dict.fromkeys(self._evaluation_deadlines, 0) | counts

    def get_state(self) -> WorkerState:
        refusal, serving = self.get_refusal(), self._get_serving_version()
        loading = self._get_loading_version()
        state = WorkerState(
            address=self._address,
            active_count=self.active_count,
            capacity=self._capacity,
            is_draining=self._is_draining,
            drain_timeout_seconds=self._drain_timeout_seconds,
            serving_version=self._admitted_version,
            step_count=self._counters.step_count,
            completed_count=self._counters.completed_count,
            handoff_count=self._counters.handoff_count,
            abort_counts=dict(self._counters.abort_counts),
            evaluation_counts=self._count_evaluations(),
            is_single_version=self._is_single_version,
            refusal_code=refusal.code if refusal else "",
            engine_error=self._stall_message or self._failures.unresolved_message,
            error_version=self._failures.unresolved_version,
            is_engine_unreachable=self._failures.is_engine_unreachable,
            loading_version=loading.version if loading else 0,
            loaded_version=serving.version if serving else 0,
            failed_version=self._find_failed_version(serving.version if serving else 0),
            engine_fingerprint=self._engine_fingerprint,
        )
        return self._add_reload_state(state) if self._is_single_version else state

    def _find_failed_version(self, serving_version: int) -> int:
        """Return the oldest of the versions that another host should take over, or 0."""
        versions = {v for v in self._failures.list_failing_versions() if v < serving_version}
        return min(versions.difference(s.version for s in self._served if s.is_loaded), default=0)

    def _add_reload_state(self, state: WorkerState) -> WorkerState:
        versions = {}
        for served in self._served:
            phase = "loaded" if served.is_loaded else "loading"
            versions["unloading" if served.is_retiring else phase] = served.version
        return replace(
            state,
            loading_version=versions.get("loading", 0),
            loaded_version=versions.get("loaded", 0),
            unloading_version=versions.get("unloading", 0),
            kept_version=self._get_kept_version(),
            failed_version=self._schedule.failed_version,
            copies_weights=self._engine.copies_weights,
            reload_seconds=self._schedule.reload_seconds,
            remaining_reload_count=self._schedule.remaining_reload_count,
            late_request_count=self.late_request_count,
        )

    def _get_kept_version(self) -> int:
        version = self._schedule.kept_version or self._schedule.released_version
        is_old = version and version < self._versions.read_admission_record().current_version
        return version if is_old and any(s.version == version for s in self._served) else 0

    def _check_not_draining(self) -> None:
        if self._is_draining:
            raise RequestRefusedError(f"worker {self._address} is stopping", ErrorCode.NOT_READY)

    def _find_version(self, version: int) -> ServedVersion | None:
        return next((s for s in self._served if s.version == version and not s.is_retiring), None)

    def _get_serving_version(self) -> ServedVersion | None:
        candidates = [
            s for s in self._served if s.was_current and s.is_loaded and not s.is_retiring
        ]
        return max(candidates, key=lambda served: served.version, default=None)

    def _get_loading_version(self) -> ServedVersion | None:
        loading = (s for s in self._served if s.was_current and not (s.is_loaded or s.is_retiring))
        return next(loading, None)

    def _admit_new_request(self) -> ServedVersion:
        """The version is pinned before the admission record is checked."""
        if self._stall_message:
            raise RequestRefusedError(self._stall_message, ErrorCode.NOT_READY)
        with suppress(RequestRefusedError):
            serving, current_version = self._check_serving_version()
            if serving.version == current_version or self._engine.has_slow_load:
                return serving
        self._update_served_versions()  # The notice of an activation may not have arrived yet.
        return self._check_serving_version()[0]

    def _check_serving_version(self) -> tuple[ServedVersion, int]:
        """Return the version for a new request, and the host's current version."""
        serving = self._get_serving_version()
        if (
            serving is not None
            and serving.pin.is_valid()
            and not self._revocations.is_revoked(serving.version)
        ):
            if serving.version != self._admitted_version:
                self._fallback_file.remove_fallback()
            try:
                version = self._versions.check_admission(serving.version)
                self._admitted_version, self._admitted_digest = serving.version, serving.pin.digest
                return serving, version
            except RequestRefusedError:
                pass
        version = self._versions.get_current_version()  # Raises the host's own refusal.
        message = self._versions.describe_wait(version) or self._failures.unresolved_message
        message = message or f"the engine is loading {version=}"
        if kept_version := self._get_kept_version():
            message = f"the engine keeps version={kept_version} for in-flight requests only"
        if serving is not None and self._revocations.is_revoked(serving.version):
            message = f"version {serving.version} has been revoked, and no newer one is loaded yet"
        is_behind = self._admitted_version and exceeds_lag(self._admitted_version, version)
        raise RequestRefusedError(
            message, ErrorCode.VERSION_LAG_EXCEEDED if is_behind else ErrorCode.NOT_READY
        )

    def _check_evaluation_admission(self) -> None:
        """P5. An engine with one version must be behind to run an old one, so its host decides."""
        self._versions.read_admission_record().check_admitting(get_boot_seconds())
        refusal = None if self._is_single_version else self.get_refusal()
        if refusal is not None and refusal.code == ErrorCode.VERSION_LAG_EXCEEDED:
            raise refusal

    def _select_pinned_version(
        self, version: int, request: GenerationRequest, wait_seconds: float
    ) -> ServedVersion:
        self._retire_evicted_versions()
        served, digest = self._find_version(version), request.digest
        if served is None:
            if not self._has_engine_capacity():
                message = f"the engine does not have {version=} loaded and cannot load another"
                if self._is_single_version:  # The planner assigns its version.
                    raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)
                self._pin_unless_failed(version, digest).release()
                if wait_seconds or not request.can_hand_off:  # No other worker has accepted it.
                    self._rotation.record_demand(version, request, wait_seconds)
                    self._wakeup.set()
                # An evaluation may never get a turn, so the gateway's resume timeout must apply.
                has_timeout = request.is_evaluation and request.can_hand_off
                code = ErrorCode.VERSION_UNAVAILABLE if has_timeout else ErrorCode.OVERLOADED
                raise RequestRefusedError(message, code)
            served = self._open_version(version, digest)
        served.pin.check_digest(digest)
        served.pin.check_available()
        return served

    def _has_engine_capacity(self) -> bool:
        limit = self._engine.max_loaded_versions
        return limit is None or len(self._served) < limit

    def _pin_unless_failed(self, version: int, digest: str | None) -> VersionPin:
        failure = self._failures.get_failure(version)
        if failure and not self._failures.is_retry_due(version):
            raise RequestRefusedError(failure.message, ErrorCode.VERSION_UNAVAILABLE)
        return self._pin_version(version, digest)

    def _pin_version(self, version: int, digest: str | None = None) -> VersionPin:
        try:
            return self._versions.pin_version(version, digest)
        except OSError as error:  # Such as EMFILE.
            message = f"the worker cannot pin {version=}: {error}"
            raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE) from error

    def _open_version(self, version: int, digest: str | None = None) -> ServedVersion:
        pin = self._pin_unless_failed(version, digest)
        try:
            served = ServedVersion(
                self._engine, pin, self._failures, self._wakeup.set, self._queue.handle_end
            )
        except Exception as error:
            pin.release()
            cause = f"the engine cannot open {version=}: {error}"
            message = truncate_cause(cause)
            logger.error(
                "cannot open a version: version=%d error=%r",
                version,
                str(error),
                exc_info=not isinstance(error, WeightcastError | OSError),
            )
            self._failures.record_failure(version, message)
            raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE) from error
        self._served.append(served)
        if self._is_single_version or version >= self._admitted_version:
            self._engine_fingerprint = compute_engine_fingerprint(served.engine_parameters)
        return served

    def _update_served_versions(self) -> None:
        self._served = [served for served in self._served if not served.task.done()]
        self._retire_evicted_versions()
        record = self._versions.read_admission_record()
        self.cluster_id = record.cluster_id or self.cluster_id
        if record.agent_id not in ("", self._agent_id):
            self._agent_id = record.agent_id
            self._first_current_version = self._skipped_version = 0
            self._failures.forget_all_failures()  # A restored log gives numbers to other weights.
            fallback = self._fallback_file.read_fallback(record.agent_id)
            if fallback is not None and not self._admitted_version:
                self._admitted_version, self._admitted_digest = fallback.version, fallback.digest
        if record.max_pin_seconds is not None and record.max_pin_seconds != self.max_pin_seconds:
            self.max_pin_seconds = record.max_pin_seconds
            for served in self._served:
                for generation in served.generations:
                    generation.set_pin_timeout(record.max_pin_seconds)
        self._apply_engine_notice(record)
        if (serving := self._get_serving_version()) is not None:  # Before its next deadline is set.
            self._schedule.record_loaded_version(serving.version, serving.load_seconds)
        victim = None
        if record.current_version and not (self._is_draining or self._load_assigned_version()):
            self._restore_admitted_version(record)
            victim = self._load_current_version(record)
        if victim is None and not self._is_draining:
            self._rotate_versions()
        if victim is None or self._unload_if_due(victim, record):
            self._schedule.end_wait()
        if (serving := self._get_serving_version()) is not None:
            self._failures.resolve_failures(serving.version, record.current_version)

    def _apply_engine_notice(self, record: AdmissionRecord) -> None:
        notice = self._versions.get_engine_notice()
        engine_version = self._served[0].version if self._served else 0
        demand_count = self.active_count - self.late_request_count
        self._schedule.apply_notice(
            notice, engine_version, demand_count, self.max_pin_seconds or math.inf
        )
        self._first_current_version = self._first_current_version or record.current_version
        version = min(notice.loadable_version, record.current_version)
        if version >= self._first_current_version and not self._schedule.needs_fallback:
            self._skipped_version = version

    def _detect_stall(self) -> None:
        now = get_boot_seconds()
        step_count = self._counters.step_count + self._engine.progress_count
        loaded = [served for served in self._served if served.is_loaded]
        is_running = any(not item.is_queued for served in loaded for item in served.generations)
        if not is_running or step_count != self._progress_step_count:
            self._progress_step_count, self._progress_boot_seconds = step_count, now
            self._stall_message = ""
        elif now - self._progress_boot_seconds > STALL_TIMEOUT_SECONDS:
            self._stall_message = (
                f"the engine has produced no token for {STALL_TIMEOUT_SECONDS:g} s: "
                f"running_count={sum(len(served.generations) for served in loaded)}"
            )

    def _retire_evicted_versions(self) -> None:
        for served in self._served:
            served.apply_eviction()

    def _load_assigned_version(self) -> bool:
        """Move to the old version that the planner has assigned. Return False if there is none."""
        version = self._schedule.version_to_load
        if not version or self._find_version(version):
            return False
        try:
            self._pin_version(version).release()
        except RequestRefusedError:
            return False
        if self._served:
            self._unload_version(self._served[0])
        else:
            self._schedule.record_load_attempt()
            with suppress(RequestRefusedError):
                self._open_version(version)
        return True

    def _load_current_version(self, record: AdmissionRecord) -> ServedVersion | None:
        """Return the version that has to be unloaded first, if any."""
        version = record.current_version
        if (served := self._find_version(version)) is not None:
            served.was_current = True
        elif (loading := self._get_loading_version()) is not None:
            # Only a late load is abandoned, or frequent publishes would prevent every load.
            expected_seconds = max(
                self._schedule.load_seconds, self._failures.unresolved_load_seconds
            )
            if expected_seconds and loading.version < version:
                loading.limit_load(compute_late_load_seconds(expected_seconds))
        elif self._failures.is_retry_due(version):
            if not self._has_engine_capacity():
                return select_victim_for_head(self._served, self._get_serving_version())
            self._open_for_new_requests(version)
        return None

    def _rotate_versions(self) -> None:
        """Load the next old version that was refused at `max_loaded_versions`, or unload for it."""
        if not (version := self._rotation.get_next_version()):
            return
        now, window_seconds = get_boot_seconds(), self._engine.handoff_window_seconds
        if self._find_version(version):
            self._rotation.remove_demand(version)
        elif self._has_engine_capacity():
            self._rotation.remove_demand(version)
            with suppress(RequestRefusedError):
                self._open_version(version)
        elif victim := self._rotation.select_victim(
            version, self._served, self._get_serving_version()
        ):
            abort_deadline = math.inf if victim.has_training_requests else now + window_seconds
            message = f"the engine is replacing version={victim.version}"
            victim.retire(ErrorCode.VERSION_EVICTED, message, now, abort_deadline)
        elif victim := self._rotation.select_blocking_version(self._served, window_seconds):
            message = f"other requests wait for the engine to unload version={victim.version}"
            victim.retire(ErrorCode.VERSION_EVICTED, message, now, now)

    def _restore_admitted_version(self, record: AdmissionRecord) -> None:
        """Load the previous version again if the current one has failed and the lease covers it."""
        version = max(self._admitted_version, self._skipped_version)
        digest = self._admitted_digest if version == self._admitted_version else ""
        current_version = record.current_version
        failure = self._failures.get_failure(current_version)
        if failure is None or not max(record.lease_version, 1) <= version < current_version:
            return
        self._fallback_file.write_fallback(Fallback(self._agent_id, version, digest))
        if failure is self._restored_failure and self._failures.is_retry_due(current_version):
            return  # The two versions alternate.
        has_replacement = any(
            s.was_current and not s.is_retiring and s.version >= version for s in self._served
        )
        can_load = self._has_engine_capacity() and self._failures.is_retry_due(version)
        if can_load and not has_replacement:
            self._restored_failure = failure
            self._open_for_new_requests(version, digest)

    def _open_for_new_requests(self, version: int, digest: str | None = None) -> None:
        # A version that is being evicted, or has failed, is tried again later.
        with suppress(RequestRefusedError):
            self._open_version(version, digest).was_current = True

    def _unload_if_due(self, victim: ServedVersion, record: AdmissionRecord) -> bool:
        """Return False if `victim` stays only because of the reload schedule."""
        is_serving = victim is self._get_serving_version()
        is_admissible = is_serving and victim.version >= record.lease_version
        if is_admissible and self._versions.describe_wait(record.current_version):
            return True
        if is_admissible and not self._should_unload(victim, record.current_version):
            return True
        is_scheduled = victim.is_loaded or victim.version == self._schedule.kept_version
        is_scheduled &= self._is_single_version and not victim.is_retiring
        if is_scheduled and not self._schedule.is_reload_due(victim.version):
            self._prepare_version(record.current_version)
            return False
        self._unload_version(victim)
        if is_admissible:
            self._failures.forget_failure(victim.version)
        return True

    def _prepare_version(self, version: int) -> None:
        if version != self._prepared_version and not self._schedule.kept_version:
            self._prepared_version = version
            with suppress(RequestRefusedError, PinRevokedError, OSError):
                self._engine.prepare_version(lambda: self._pin_version(version))

    def _unload_version(self, victim: ServedVersion) -> None:
        if victim.has_abort_deadline:
            return
        now, schedule = get_boot_seconds(), self._schedule
        start = now
        handoff_deadline = abort_deadline = now + self._engine.handoff_window_seconds
        if self._is_single_version:
            abort_deadline = min(abort_deadline, schedule.drain_deadline_boot_seconds)
            handoff_deadline = min(abort_deadline, now + schedule.handoff_seconds)
            if not schedule.has_keeper:
                start = handoff_deadline = abort_deadline
        message = f"the engine is replacing version={victim.version}"
        victim.retire(ErrorCode.VERSION_EVICTED, message, handoff_deadline, abort_deadline, start)

    def _should_unload(self, serving: ServedVersion, current_version: int) -> bool:
        failure = self._failures.get_failure(current_version)
        # If the version in service has failed too, the cause was the engine and may have ended.
        if failure is None or self._failures.get_failure(serving.version) is not None:
            return True
        cost_seconds = (
            self._engine.handoff_window_seconds + failure.load_seconds + serving.load_seconds
        )
        service_seconds = get_boot_seconds() - serving.open_boot_seconds
        return service_seconds >= _SERVICE_TO_RETRY_RATIO * cost_seconds

    def _announce_state(self) -> None:
        state = self.get_state()
        # A fast engine moves to the current version at once, so it reserves no slot.
        is_trailing = (self._engine.has_slow_load or state.engine_error) and not self._is_draining
        lease_version = max(state.loaded_version or state.serving_version, self._skipped_version)
        if state.kept_version and not self._schedule.needs_fallback:
            self._engine.release_files()
            lease_version = self._skipped_version
        self._versions.report_state(state, lease_version if is_trailing else 0)
        admission = (state.serving_version, state.refusal_code)
        if admission != self._announced_admission:
            self._announced_admission = admission
            logger.info(
                "admission changed: serving_version=%d refusal=%r",
                state.serving_version,
                str(self.get_refusal() or ""),
            )
            for callback in self._change_callbacks:
                callback()

"""The versions that a worker's engine has open: the state machine's input and its actions."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from statistics import median_low

from msgspec.structs import replace

from weightcast.api.trajectory import compute_engine_fingerprint
from weightcast.engines.interface import Engine, GenerationRequest
from weightcast.errors import ErrorCode, PinRevokedError, RequestRefusedError, WeightcastError
from weightcast.fleet.timing import compute_late_load_seconds
from weightcast.replica.group_versions import GroupVersions
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.pin import VersionPin
from weightcast.versions.state import VersionPhase, WorkerTarget, truncate_cause
from weightcast.worker import engine_state as actions
from weightcast.worker.engine_state import Action, EngineState
from weightcast.worker.fallback_file import Fallback, FallbackFile
from weightcast.worker.generation import Generation
from weightcast.worker.load_failures import LoadFailures
from weightcast.worker.reconciler import compute_admission_end, find_kept_version, reconcile
from weightcast.worker.served_version import ServedVersion

logger = logging.getLogger(__name__)

# The first load includes the engine's start. So it may take this multiple of the time after which
# a load is late, and as an estimate of the next one it counts for at most a share of the deadline.
FIRST_LOAD_LIMIT_RATIO = 5
MAX_FIRST_LOAD_SHARE = 1 / 3
# How long a failed old version is left to other workers. One version costs two loads to retry.
FAILURE_REPORT_SECONDS, SINGLE_VERSION_FAILURE_REPORT_SECONDS = 5.0, 60.0
REQUEST_LIFETIME_SECONDS = 1.5  # A gateway repeats a waiting request within 0.5 s.
ROSTER_DELAY_SECONDS = 1.0  # Until a gateway has this worker's target, if any origin answers.
_MAX_PUBLISH_COUNT = 64


class VersionSet:
    def __init__(
        self,
        engine: Engine,
        versions: GroupVersions,
        fallback_file: FallbackFile,
        deadline_seconds: float,
        on_change: Callable[[], None],
        on_generation_end: Callable[[Generation], None],
    ) -> None:
        self.served: list[ServedVersion] = []
        self.failures = LoadFailures()
        self.deadline_seconds = deadline_seconds
        self.engine_fingerprint = b""
        # The last that new requests got. No other old version can return to service (P3).
        self.admitted_version, self._admitted_digest = 0, ""
        self.kept_version = self.failed_version = 0  # As in `WorkerState`.
        self._engine, self._versions, self._fallback_file = engine, versions, fallback_file
        self._on_change, self._on_generation_end = on_change, on_generation_end
        self._is_single_version = engine.max_loaded_versions == 1
        self._agent_id = ""
        self._target = WorkerTarget()
        self._ignored_versions: tuple[int, ...] = ()  # The `old_versions` of an expired target.
        self._ignore_end_seconds = self._admission_end_seconds = math.inf
        self._first_current_version = 0  # Under this agent. No earlier process admitted a newer.
        self._skipped_version = 0  # A keeper's fallback, which other workers have loaded.
        self._prepared_version = self._last_opened_version = 0
        self._preparation: asyncio.Future[None] | None = None  # Of that version, if it began.
        self._publish_times: dict[int, float] = {}
        self._load_durations: deque[float] = deque(maxlen=3)
        self._last_load = (0.0, 0.0)  # Its start and its duration.
        self._random_share = private_random.random()
        # Of the last requests that were refused for lack of capacity: a value and its expiry.
        self._requested_version, self._training_wait = (0, 0.0), (0.0, 0.0)

    @property
    def load_seconds(self) -> float:
        return median_low(self._load_durations or [0.0])

    @property
    def lease_version(self) -> int:
        """The version that the engine serves, or would return to if the current one failed."""
        if self._is_fallback_replaced():
            return self._skipped_version
        serving = self.get_serving_version()
        return max(serving.version if serving else self.admitted_version, self._skipped_version)

    def get_serving_version(self) -> ServedVersion | None:
        loaded = (s for s in self.served if s.was_current and s.phase is VersionPhase.LOADED)
        return max(loaded, key=lambda served: served.version, default=None)

    def admit_request(self, serving: ServedVersion) -> int:
        """Admit a new request on `serving` and return the host's current version, or return 0."""
        if get_boot_seconds() >= self._admission_end_seconds:
            return 0
        if serving.version != self.admitted_version:
            self._fallback_file.remove_fallback()
        with suppress(RequestRefusedError):
            current_version = self._versions.check_admission(serving.version)
            self.admitted_version, self._admitted_digest = serving.version, serving.pin.digest
            return current_version
        return 0

    def select_pinned_version(
        self, version: int, request: GenerationRequest, wait_seconds: float
    ) -> ServedVersion:
        self._apply_evictions()
        served, digest = self._find_version(version), request.digest
        target, serving = self._versions.get_engine_notice().target, self.get_serving_version()
        is_omitted = version < target.head_version and version not in target.old_versions
        is_early = request.can_hand_off and wait_seconds < ROSTER_DELAY_SECONDS
        if is_omitted and is_early and not (serving and serving is served):
            # A request that returned after its hand-off would keep the slot from the next version.
            raise RequestRefusedError(f"the plan omits {version=}", ErrorCode.VERSION_UNAVAILABLE)
        if served is None:
            if len(self.served) >= (self._engine.max_loaded_versions or math.inf):
                raise self._refuse_request(version, request, wait_seconds)
            served = self._open_version(version, digest)
            served.handoff_head_version = self._target.head_version  # No other worker took it.
        served.pin.check_digest(digest)
        served.pin.check_available()
        return served

    def update_versions(self, record: AdmissionRecord, is_draining: bool) -> None:
        self.served = [served for served in self.served if not served.task.done()]
        self._apply_evictions()
        now_seconds = get_boot_seconds()
        self._observe_agent(record, now_seconds)
        state = self._observe_versions(record, now_seconds)
        self._admission_end_seconds = compute_admission_end(state, self._target, record)
        # A version can be open again while its earlier model unloads.
        models = {(served.version, served.is_retiring): served for served in self.served}
        for action in [] if is_draining else reconcile(state, self._target, record, now_seconds):
            self._run_action(action, models)
        if self._is_fallback_replaced():
            self._engine.release_files()
        if (serving := self.get_serving_version()) is not None:
            self.failures.resolve_failures(serving.version, record.current_version)

    def _is_fallback_replaced(self) -> bool:
        """Whether the engine keeps a version that it would not load again if the next failed."""
        return bool(self.kept_version) and self._target.loadable_version != self.kept_version

    def _find_version(self, version: int) -> ServedVersion | None:
        return next((s for s in self.served if s.version == version and not s.is_retiring), None)

    def _apply_evictions(self) -> None:
        for served in self.served:
            served.apply_eviction()

    def _refuse_request(
        self, version: int, request: GenerationRequest, wait_seconds: float
    ) -> RequestRefusedError:
        message = f"the engine does not have {version=} loaded and cannot load another"
        if self._is_single_version:  # Only its target changes its version.
            return RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)
        self._pin_unless_failed(version, request.digest).release()
        if wait_seconds or not request.can_hand_off:  # No other worker has accepted it.
            now_seconds = get_boot_seconds()
            expiry_seconds = now_seconds + REQUEST_LIFETIME_SECONDS
            self._requested_version = version, expiry_seconds
            longest_seconds = self._training_wait[0] * (now_seconds < self._training_wait[1])
            if (
                request.can_hand_off
                and not request.is_evaluation
                and wait_seconds >= longest_seconds
            ):
                self._training_wait = wait_seconds, expiry_seconds
            self._on_change()
        # An evaluation may never get a turn, so the gateway's resume timeout must apply.
        has_timeout = request.is_evaluation and request.can_hand_off
        code = ErrorCode.VERSION_UNAVAILABLE if has_timeout else ErrorCode.OVERLOADED
        return RequestRefusedError(message, code)

    def _observe_agent(self, record: AdmissionRecord, now_seconds: float) -> None:
        if record.agent_id not in ("", self._agent_id):
            self._agent_id = record.agent_id
            # A lease never falls, so a keeper names its fallback before it fails on the head again.
            has_failed = self.failures.unresolved.version > self.admitted_version
            self._first_current_version = 0
            self._skipped_version = self.admitted_version if has_failed else 0
            self.failures.forget_all_failures()  # A restored log gives numbers to other weights.
            self._publish_times.clear()
            fallback = self._fallback_file.read_fallback(record.agent_id)
            if fallback is not None and not self.admitted_version:
                self.admitted_version, self._admitted_digest = fallback.version, fallback.digest
        self._first_current_version = self._first_current_version or record.current_version
        notice = self._versions.get_engine_notice()
        target, head_version = notice.target, max(notice.head_version, record.current_version)
        for version in (notice.head_version, record.current_version):
            if len(self._publish_times) < _MAX_PUBLISH_COUNT:
                self._publish_times.setdefault(version, now_seconds)
        can_retry = now_seconds >= self._ignore_end_seconds and target.head_version >= head_version
        if can_retry or target.old_versions != self._ignored_versions:
            self._ignored_versions = ()
        failed_versions = self._list_failed_versions(record.current_version)
        self.failed_version = min(
            failed_versions, key=lambda v: (v not in target.old_versions, v), default=0
        )
        excluded_versions = failed_versions.union(self._ignored_versions)
        old_versions = tuple(v for v in target.old_versions if v not in excluded_versions)
        self._target = replace(target, old_versions=old_versions)

    def _list_failed_versions(self, current_version: int) -> set[int]:
        """Return the old versions that another worker should take over."""
        is_single = self._is_single_version
        seconds = SINGLE_VERSION_FAILURE_REPORT_SECONDS if is_single else FAILURE_REPORT_SECONDS
        versions = {v for v in self.failures.list_failing_versions(seconds) if v < current_version}
        return versions.difference(served.version for served in self.served if served.is_loaded)

    def _observe_versions(self, record: AdmissionRecord, now_seconds: float) -> EngineState:
        current_version, target = record.current_version, self._target
        kept_version = find_kept_version(target, record) if self._is_single_version else 0
        if not self._find_version(kept_version):  # A former keeper counts as one until it closes.
            kept_version = 0
        is_open = any(served.version == self.kept_version for served in self.served)
        self.kept_version = kept_version or (self.kept_version if is_open else 0)
        skipped_version = min(target.loadable_version, current_version)
        if self._is_fallback_replaced() and skipped_version >= self._first_current_version > 0:
            self._skipped_version = skipped_version
        is_blocked = not self._find_version(current_version) and bool(
            self._versions.describe_wait(current_version)
        )
        for served in self.served:
            served.was_current |= served.version == current_version and not served.is_retiring
            if served.version == current_version:
                served.superseded_boot_seconds, self.kept_version = math.inf, 0
            elif current_version and not is_blocked:
                served.superseded_boot_seconds = min(served.superseded_boot_seconds, now_seconds)
            if served.version == kept_version:
                served.last_kept_boot_seconds = served.last_demand_boot_seconds
        self._observe_load()
        expected_seconds = max(self._last_load[1], self.failures.unresolved.load_seconds)
        limit_seconds = compute_late_load_seconds(expected_seconds)
        if not self._load_durations:
            first_seconds = FIRST_LOAD_LIMIT_RATIO * compute_late_load_seconds(0.0)
            limit_seconds = max(limit_seconds, first_seconds)
        return EngineState(
            tuple(served.get_state() for served in self.served),
            self._engine.max_loaded_versions,
            drain_seconds=self._engine.handoff_window_seconds,
            deadline_seconds=self.deadline_seconds,
            load_seconds=self.load_seconds,
            load_limit_seconds=limit_seconds,
            random_share=self._random_share,
            publish_times=self._publish_times,
            resident_versions=list(filter(self._can_load_version, target.old_versions)),
            is_current_blocked=is_blocked,
            needs_preparation=self._needs_preparation(current_version),
            failures=self.failures.by_version,
            fallback_version=max(self.admitted_version, self._skipped_version),
            last_opened_version=self._last_opened_version,
            requested_version=self._requested_version[0]
            * (now_seconds < self._requested_version[1]),
            training_wait_seconds=self._training_wait[0] * (now_seconds < self._training_wait[1]),
        )

    def _observe_load(self) -> None:
        if (serving := self.get_serving_version()) is None:
            return
        self._publish_times = {v: s for v, s in self._publish_times.items() if v > serving.version}
        if (load := (serving.open_boot_seconds, serving.load_seconds)) != self._last_load:
            max_share = math.inf if self._load_durations else MAX_FIRST_LOAD_SHARE
            self._load_durations.append(min(load[1], max_share * self.deadline_seconds))
            self._last_load, self._random_share = load, private_random.random()

    def _needs_preparation(self, version: int) -> bool:
        if version != self._prepared_version:
            return self._engine.has_preparation
        return self._preparation is not None and not self._preparation.done()

    def _can_load_version(self, version: int) -> bool:
        with suppress(RequestRefusedError):
            if not self._find_version(version):
                self._pin_version(version).release()
                return True
        return False

    def _run_action(self, action: Action, models: dict[tuple[int, bool], ServedVersion]) -> None:
        code = ErrorCode.VERSION_EVICTED
        match action:
            case actions.Load(version, is_pinned_only):
                if not is_pinned_only:
                    self._last_opened_version = version
                digest = None if is_pinned_only else self._get_fallback_digest(version)
                with suppress(RequestRefusedError):  # It is being evicted, or has failed.
                    self._open_version(version, digest).was_current = not is_pinned_only
            case actions.Prepare(version):
                if self._engine.has_preparation and version != self._prepared_version:
                    self._prepared_version, self._preparation = version, None
                    with suppress(RequestRefusedError, PinRevokedError, OSError):
                        self._preparation = self._engine.prepare_version(self._pin_version(version))
                        self._preparation.add_done_callback(lambda _: self._on_change())
            case actions.IgnoreTarget():
                self._ignored_versions = self._target.old_versions
                self._ignore_end_seconds = get_boot_seconds() + self.deadline_seconds
            case actions.RecordFallback(version):
                digest = self._get_fallback_digest(version)
                self._fallback_file.write_fallback(Fallback(self._agent_id, version, digest))
            case actions.AbandonLoad(version):
                models[version, False].abandon_load()
            case actions.HandOff(version, start_seconds, end_seconds):
                served, message = models[version, False], f"the worker is releasing {version=}"
                served.handoff_head_version = self._target.head_version
                served.schedule_handoffs(code, message, start_seconds, end_seconds)
            case actions.CancelHandOff(version):
                models[version, False].cancel_handoffs()
            case actions.Unload(version, start_seconds, end_seconds, abort_seconds, is_repeated):
                if (served := models[version, is_repeated]) is self.get_serving_version():
                    self.failures.by_version.pop(version, None)
                message = f"the engine is replacing {version=}"
                served.retire(code, message, end_seconds, abort_seconds, start_seconds)

    def _get_fallback_digest(self, version: int) -> str:
        """An old version returns to service only with the content that it had."""
        is_old = version < self._versions.read_admission_record().current_version
        return self._admitted_digest if is_old and version == self.admitted_version else ""

    def _pin_version(self, version: int, digest: str | None = None) -> VersionPin:
        try:
            return self._versions.pin_version(version, digest)
        except OSError as error:  # Such as EMFILE.
            message = f"the worker cannot pin {version=}: {error}"
            raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE) from error

    def _pin_unless_failed(self, version: int, digest: str | None) -> VersionPin:
        failure = self.failures.by_version.get(version)
        if failure and get_boot_seconds() < failure.retry_boot_seconds:
            raise RequestRefusedError(failure.message, ErrorCode.VERSION_UNAVAILABLE)
        return self._pin_version(version, digest)

    def _open_version(self, version: int, digest: str | None) -> ServedVersion:
        pin = self._pin_unless_failed(version, digest)
        try:
            served = ServedVersion(
                self._engine, pin, self.failures, self._on_change, self._on_generation_end
            )
        except Exception as error:
            pin.release()
            message = truncate_cause(f"the engine cannot open {version=}: {error}")
            logger.error(
                "cannot open a version: version=%d error=%r",
                version,
                str(error),
                exc_info=not isinstance(error, WeightcastError | OSError),
            )
            self.failures.record_failure(version, message)
            raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE) from error
        self.served.append(served)
        if self._is_single_version or version >= self.admitted_version:
            self.engine_fingerprint = compute_engine_fingerprint(served.engine_parameters)
        return served

"""Admits requests, pins each to one version, and counts them. `VersionSet` has the versions."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from weightcast.config import DEFAULT_MODEL, get_model_directory
from weightcast.engines.interface import Engine, GenerationRequest, GenerationSink, StepLocation
from weightcast.engines.registry import DEFAULT_RELOAD_DEADLINE_SECONDS
from weightcast.engines.replica import open_partition
from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.log.lease_table import exceeds_lag
from weightcast.replica.group_versions import GroupVersions
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.versions.link import REPORT_INTERVAL_SECONDS
from weightcast.versions.state import WorkerCounters, WorkerState
from weightcast.worker.adapter_pins import AdapterPins
from weightcast.worker.fallback_file import FallbackFile
from weightcast.worker.generation import Generation, GenerationCounters
from weightcast.worker.load_meter import LoadMeter
from weightcast.worker.request_queue import RequestQueue
from weightcast.worker.served_version import ServedVersion
from weightcast.worker.version_set import VersionSet

logger = logging.getLogger(__name__)

DEFAULT_CAPACITY = 4096
# An engine that has requests but produces no token for this long gets no new ones until it does.
STALL_TIMEOUT_SECONDS = 120.0
_MAX_DRAIN_HANDOFF_SECONDS = 1.0
_CLOSE_TIMEOUT_SECONDS = 10.0


class Executor:
    """Runs at most `capacity` requests of `model`. Create and call it on the event loop."""

    def __init__(
        self,
        agent_directory: Path,
        engine: Engine,
        address: str,
        capacity: int = DEFAULT_CAPACITY,
        reload_deadline_seconds: float = DEFAULT_RELOAD_DEADLINE_SECONDS,
        model: str = DEFAULT_MODEL,
    ) -> None:
        if capacity < 1:
            raise ConfigurationError(f"{capacity=} is below the minimum of 1")
        if not 0 < reload_deadline_seconds < math.inf:
            raise ConfigurationError(f"{reload_deadline_seconds=} is not a positive, finite number")
        self.model = model
        agent_directory = get_model_directory(agent_directory, model)
        self.max_pin_seconds: float | None = None  # Unknown until the agent has read the settings.
        self.cluster_id = ""  # Likewise. It outlasts a restart of the agent, as pins do.
        self._engine = engine
        self._address = address
        self._capacity = capacity
        self._queue = RequestQueue(capacity, lambda: self.active_count)
        self._counters = GenerationCounters()
        self._load_meter = LoadMeter()
        self._progress_step_count, self._progress_boot_seconds = 0, get_boot_seconds()
        self._stall_message = ""
        self._is_single_version = engine.max_loaded_versions == 1
        self._is_draining = False
        self._announced_admission: tuple[int, str] = (0, "")
        self._change_callbacks: list[Callable[[], None]] = []
        self._wakeup = asyncio.Event()
        self._versions = GroupVersions(agent_directory, partial(open_partition, engine))
        self._revocations = self._versions.revocations
        self._adapter_pins = AdapterPins(agent_directory, model)
        self._set = VersionSet(
            engine,
            self._versions,
            FallbackFile(agent_directory, address),
            reload_deadline_seconds,
            self._wakeup.set,
            self._queue.handle_end,
        )

    @property
    def versions(self) -> GroupVersions:
        return self._versions

    @property
    def engine(self) -> Engine:
        return self._engine

    @property
    def active_count(self) -> int:
        return sum(len(served.generations) for served in self._set.served)

    @property
    def step_count(self) -> int:
        return self._counters.step_count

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
                self._update_engine_load()
                self._announce_state()
                await wait_for_event(self._wakeup, REPORT_INTERVAL_SECONDS)
        finally:
            await self.drain(timeout_seconds=0.0)
            self._versions.close()
            await self._engine.close()

    async def drain(self, timeout_seconds: float) -> None:
        """Refuse all work, hand off what can move, and let the rest run for `timeout_seconds`."""
        self._is_draining = True
        now = get_boot_seconds()
        handoff_deadline = now + min(timeout_seconds, _MAX_DRAIN_HANDOFF_SECONDS)
        for served in self._set.served:
            message = f"worker {self._address} is stopping"
            served.retire(ErrorCode.WORKER_LOST, message, handoff_deadline, now + timeout_seconds)
        self._announce_state()
        if tasks := [served.task for served in self._set.served]:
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
            served = self._set.select_pinned_version(request.version, request, wait_seconds)
        max_pin_seconds = self.max_pin_seconds
        if max_pin_seconds is not None and request.pin_age_seconds >= max_pin_seconds:
            message = f"pin_age_seconds={request.pin_age_seconds:.1f} exceeds {max_pin_seconds=}"
            raise RequestAbortedError(message, ErrorCode.PIN_TIMEOUT)
        generation = served.start_generation(
            request, sink, self._counters, self._revocations, is_queued=is_full
        )
        generation.pin_adapter(self._adapter_pins)
        if self._engine.step_location is StepLocation.THREAD:
            self._update_engine_load()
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

    def get_state(self) -> WorkerState:
        refusal, counters, failure = (
            self.get_refusal(),
            self._counters,
            self._set.failures.unresolved,
        )
        loads = sorted((served.get_load() for served in self._set.served), key=lambda x: x.version)
        return WorkerState(
            address=self._address,
            active_count=self.active_count,
            capacity=self._capacity,
            is_draining=self._is_draining,
            serving_version=self._set.admitted_version,
            refusal_code=refusal.code if refusal else "",
            loads=tuple(loads),
            kept_version=self._set.kept_version,
            engine_error=self._stall_message or failure.message,
            error_version=failure.version,
            is_engine_unreachable=failure.is_unreachable,
            failed_version=self._set.failed_version,
            max_loaded_versions=self._engine.max_loaded_versions or 0,
            copies_weights=self._engine.copies_weights,
            engine_fingerprint=self._set.engine_fingerprint,
            load_seconds=self._set.load_seconds,
            deadline_seconds=self._set.deadline_seconds,
            counters=WorkerCounters(
                counters.step_count,
                counters.completed_count,
                counters.handoff_count,
                dict(counters.abort_counts),
            ),
        )

    def _check_not_draining(self) -> None:
        if self._is_draining:
            raise RequestRefusedError(f"worker {self._address} is stopping", ErrorCode.NOT_READY)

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
        serving = self._set.get_serving_version()
        if (
            serving is not None
            and serving.pin.is_valid()
            and not self._revocations.is_revoked(serving.version)
            and (current_version := self._set.admit_request(serving))
        ):
            return serving, current_version
        version = self._versions.get_current_version()  # Raises the host's own refusal.
        message = self._versions.describe_wait(version) or self._set.failures.unresolved.message
        message = message or f"the engine is loading {version=}"
        if kept_version := self._set.kept_version:
            message = f"the engine keeps version={kept_version} for in-flight requests only"
        if serving is not None and self._revocations.is_revoked(serving.version):
            message = f"version {serving.version} has been revoked, and no newer one is loaded yet"
        admitted_version = self._set.admitted_version
        is_behind = admitted_version and exceeds_lag(admitted_version, version)
        raise RequestRefusedError(
            message, ErrorCode.VERSION_LAG_EXCEEDED if is_behind else ErrorCode.NOT_READY
        )

    def _check_evaluation_admission(self) -> None:
        """P5. An engine with one version must be behind to run an old one, so its host decides."""
        self._versions.read_admission_record().check_admitting(get_boot_seconds())
        refusal = None if self._is_single_version else self.get_refusal()
        if refusal is not None and refusal.code == ErrorCode.VERSION_LAG_EXCEEDED:
            raise refusal

    def _update_served_versions(self) -> None:
        record = self._versions.read_admission_record()
        self.cluster_id = record.cluster_id or self.cluster_id
        if record.max_pin_seconds is not None and record.max_pin_seconds != self.max_pin_seconds:
            self.max_pin_seconds = record.max_pin_seconds
            for served in self._set.served:
                for generation in served.generations:
                    generation.set_pin_timeout(record.max_pin_seconds)
        self._set.update_versions(record, self._is_draining)

    def _detect_stall(self) -> None:
        now = get_boot_seconds()
        step_count = self._counters.step_count + self._engine.progress_count
        loaded = [served for served in self._set.served if served.is_loaded]
        step_count += sum(served.withheld_token_count for served in loaded)
        is_running = any(
            not (item.is_queued or item.awaits_adapter)
            for served in loaded
            for item in served.generations
        )
        if not is_running or step_count != self._progress_step_count:
            self._progress_step_count, self._progress_boot_seconds = step_count, now
            self._stall_message = ""
        elif now - self._progress_boot_seconds > STALL_TIMEOUT_SECONDS:
            self._stall_message = (
                f"the engine has produced no token for {STALL_TIMEOUT_SECONDS:g} s: "
                f"running_count={sum(len(served.generations) for served in loaded)}"
            )

    def _update_engine_load(self) -> None:
        location = self._engine.step_location
        if location is StepLocation.SERVER or (
            location is StepLocation.THREAD
            and any(served.generations or not served.is_loaded for served in self._set.served)
        ):
            self._load_meter.discard_window()
            self._versions.engine_load = None
        else:
            self._versions.engine_load = self._load_meter.measure_load()

    def _announce_state(self) -> None:
        state = self.get_state()
        # A fast engine moves to the current version at once, so it reserves no slot.
        is_trailing = (self._engine.has_slow_load or state.engine_error) and not self._is_draining
        self._versions.report_state(state, self._set.lease_version if is_trailing else 0)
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

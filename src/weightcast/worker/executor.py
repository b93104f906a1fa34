"""Admits requests, pins each to one version, and keeps the engine on the host's current version."""

import asyncio
import logging
import math
import random
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from weightcast.engines.interface import Engine, GenerationRequest, GenerationSink
from weightcast.errors import (
    ConfigurationError,
    RequestAbortedError,
    RequestRefusedError,
    WeightcastError,
)
from weightcast.runtime import get_boot_seconds, wait_for_event
from weightcast.versions.link import REPORT_INTERVAL_SECONDS
from weightcast.versions.local import LocalVersions
from weightcast.versions.state import WorkerState
from weightcast.worker.generation import Generation, GenerationCounters
from weightcast.worker.served_version import ServedVersion

logger = logging.getLogger(__name__)

DEFAULT_CAPACITY = 4096
_MAX_RETRY_DELAY_SECONDS = 30.0
_MAX_DRAIN_HANDOFF_SECONDS = 1.0
_CLOSE_TIMEOUT_SECONDS = 10.0


class _LoadFailure(NamedTuple):
    message: str
    retry_delay_seconds: float
    retry_boot_seconds: float


class Executor:
    """Runs at most `capacity` requests. Create and call it on the event loop."""

    def __init__(
        self, agent_directory: Path, engine: Engine, address: str, capacity: int = DEFAULT_CAPACITY
    ) -> None:
        if capacity < 1:
            raise ConfigurationError(f"{capacity=} is below the minimum of 1")
        self.max_pin_seconds: float | None = None  # Unknown until the agent has read the settings.
        self._engine = engine
        self._address = address
        self._capacity = capacity
        self._counters = GenerationCounters()
        self._served: list[ServedVersion] = []  # Includes those that are retiring.
        self._failures: dict[int, _LoadFailure] = {}  # By version.
        self._handoff_start_boot_seconds: float | None = None
        self._is_draining = False
        self._announced_admission: tuple[int, str] = (0, "")
        self._change_callbacks: list[Callable[[], None]] = []
        self._wakeup = asyncio.Event()
        self._versions = LocalVersions(agent_directory)

    @property
    def active_count(self) -> int:
        return sum(len(served.generations) for served in self._served)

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
        for served in self._served:
            message = f"worker {self._address} is stopping"
            served.retire("worker_lost", message, handoff_deadline, now + timeout_seconds)
        self._announce_state()
        if tasks := [served.task for served in self._served]:
            await asyncio.wait(tasks, timeout=timeout_seconds + _CLOSE_TIMEOUT_SECONDS)

    def start(self, request: GenerationRequest, sink: GenerationSink) -> Generation:
        """Pin `request` and begin generating, or raise a GenerationError without calling `sink`."""
        self._check_not_draining()
        if (active_count := self.active_count) >= self._capacity:
            message = f"the worker is at its limit: {active_count=}, capacity={self._capacity}"
            raise RequestRefusedError(message, "overloaded")
        if request.version is None:
            served = self._admit_new_request()
        else:
            served = self._select_pinned_version(request.version, request.digest)
        max_pin_seconds = self.max_pin_seconds
        if max_pin_seconds is not None and request.pin_age_seconds >= max_pin_seconds:
            message = f"pin_age_seconds={request.pin_age_seconds:.1f} exceeds {max_pin_seconds=}"
            raise RequestAbortedError(message, "pin_timeout")
        generation = served.start_generation(request, sink, self._counters)
        if max_pin_seconds is not None:
            generation.set_pin_timeout(max_pin_seconds)
        return generation

    def get_refusal(self) -> RequestRefusedError | None:
        """Return why a new request would be refused, capacity aside, or None."""
        try:
            self._check_not_draining()
            self._admit_new_request()
        except RequestRefusedError as error:
            return error
        return None

    def get_state(self) -> WorkerState:
        serving = self._get_serving_version()
        return WorkerState(
            address=self._address,
            active_count=self.active_count,
            capacity=self._capacity,
            is_draining=self._is_draining,
            serving_version=serving.version if serving else 0,
            step_count=self._counters.step_count,
            completed_count=self._counters.completed_count,
            handoff_count=self._counters.handoff_count,
            abort_counts=dict(self._counters.abort_counts),
            is_single_version=self._engine.max_loaded_versions == 1,
        )

    def _check_not_draining(self) -> None:
        if self._is_draining:
            raise RequestRefusedError(f"worker {self._address} is stopping", "not_ready")

    def _find_version(self, version: int) -> ServedVersion | None:
        return next((s for s in self._served if s.version == version and not s.is_retiring), None)

    def _get_serving_version(self) -> ServedVersion | None:
        candidates = [
            s for s in self._served if s.was_current and s.is_loaded and not s.is_retiring
        ]
        return max(candidates, key=lambda served: served.version, default=None)

    def _admit_new_request(self) -> ServedVersion:
        """The version is pinned before the admission record is checked."""
        try:
            return self._check_serving_version()
        except RequestRefusedError:
            self._update_served_versions()  # The notice of an activation may not have arrived yet.
            return self._check_serving_version()

    def _check_serving_version(self) -> ServedVersion:
        serving = self._get_serving_version()
        if serving is not None and serving.pin.is_valid():
            try:
                self._versions.check_admission(serving.version)
                return serving
            except RequestRefusedError:
                pass
        version = self._versions.get_current_version()  # Raises the host's own refusal.
        failure = self._failures.get(version)
        message = failure.message if failure else f"the engine is loading {version=}"
        if serving is not None and not self._engine.is_reload_due(serving.version, version):
            message = f"the engine keeps version={serving.version} for in-flight requests only"
        raise RequestRefusedError(message, "not_ready")

    def _select_pinned_version(self, version: int, digest: str | None) -> ServedVersion:
        self._retire_evicted_versions()
        served = self._find_version(version)
        if served is None:
            if not self._has_engine_capacity():
                message = f"the engine does not have {version=} loaded and cannot load another"
                raise RequestRefusedError(message, "version_unavailable")
            served = self._open_version(version, digest)
        served.pin.check_digest(digest)
        return served

    def _has_engine_capacity(self) -> bool:
        limit = self._engine.max_loaded_versions
        return limit is None or len(self._served) < limit

    def _open_version(self, version: int, digest: str | None = None) -> ServedVersion:
        failure = self._failures.get(version)
        if failure and get_boot_seconds() < failure.retry_boot_seconds:
            raise RequestRefusedError(failure.message, "version_unavailable")
        pin = self._versions.pin_version(version, digest)
        try:
            served = ServedVersion(self._engine, pin, self._wakeup.set)
        except (WeightcastError, OSError) as error:
            pin.release()
            message = f"the engine cannot open {version=}: {error}"
            logger.error("%s", message)
            self._record_failure(version, message)
            raise RequestRefusedError(message, "version_unavailable") from error
        self._served.append(served)
        return served

    def _record_failure(self, version: int, message: str) -> None:
        now = get_boot_seconds()
        self._failures = {
            failed_version: failure
            for failed_version, failure in self._failures.items()
            if now < failure.retry_boot_seconds + 2 * self._engine.load_timeout_seconds
        }
        previous = self._failures.get(version)
        delay = min(2 * previous.retry_delay_seconds, _MAX_RETRY_DELAY_SECONDS) if previous else 0.5
        self._failures[version] = _LoadFailure(message, delay, now + delay)

    def _update_served_versions(self) -> None:
        for served in [served for served in self._served if served.task.done()]:
            self._served.remove(served)
            if served.failure:
                self._record_failure(served.version, served.failure)
        self._retire_evicted_versions()
        record = self._versions.read_admission_record()
        if record.max_pin_seconds is not None and record.max_pin_seconds != self.max_pin_seconds:
            self.max_pin_seconds = record.max_pin_seconds
            for served in self._served:
                for generation in served.generations:
                    generation.set_pin_timeout(record.max_pin_seconds)
        if record.current_version and not self._is_draining:
            self._load_current_version(record.current_version, record.lease_version)

    def _retire_evicted_versions(self) -> None:
        for served in self._served:
            if (eviction := served.pin.get_eviction()) is not None:
                deadline = eviction.deadline_boot_seconds
                message = f"the host needs the slot of version={served.version}"
                served.retire(
                    "version_evicted", message, deadline, 0.0 if eviction.is_urgent else math.inf
                )

    def _load_current_version(self, version: int, lease_version: int) -> None:
        served = self._find_version(version)
        if served is None:
            # A load is not abandoned for a newer version, so that frequent publishes cannot
            # keep the engine from ever serving.
            if any(s.was_current and not (s.is_loaded or s.is_retiring) for s in self._served):
                return
            if not self._has_engine_capacity():
                self._unload_oldest_version(version, lease_version)
                return
            try:
                served = self._open_version(version)
            except RequestRefusedError:
                return  # It is being evicted, or has failed and is retried later.
        served.was_current = True

    def _unload_oldest_version(self, current_version: int, lease_version: int) -> None:
        now = get_boot_seconds()
        oldest = min(self._served, key=lambda served: served.version)
        if not self._engine.is_reload_due(oldest.version, current_version):
            return
        if self._handoff_start_boot_seconds is None and not oldest.is_retiring:
            delay_seconds = random.uniform(0.0, self._engine.max_handoff_delay_seconds)
            self._handoff_start_boot_seconds = now + delay_seconds
        is_admissible = oldest is self._get_serving_version() and oldest.version >= lease_version
        if not is_admissible or now >= (self._handoff_start_boot_seconds or 0.0):
            self._handoff_start_boot_seconds = None
            deadline = now + self._engine.handoff_window_seconds
            message = f"the engine is replacing version={oldest.version}"
            oldest.retire("version_evicted", message, deadline, deadline)

    def _announce_state(self) -> None:
        refusal = self.get_refusal()
        state = self.get_state()
        lease_version = 0
        if self._engine.has_slow_load:
            loading = (s.version for s in self._served if s.was_current and not s.is_retiring)
            lease_version = state.serving_version or max(loading, default=0)
        self._versions.report_state(state, lease_version)
        admission = (state.serving_version, refusal.code if refusal else "")
        if admission != self._announced_admission:
            self._announced_admission = admission
            logger.info(
                "admission changed: serving_version=%d refusal=%r", admission[0], str(refusal or "")
            )
            for callback in self._change_callbacks:
                callback()

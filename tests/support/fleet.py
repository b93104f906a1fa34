"""A host without weights or workers, for driving the real reporter, allocator and slot cache."""

import asyncio
import time
from collections.abc import Callable

from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.versions.state import (
    HostState,
    ResidentVersion,
    VersionLoad,
    WorkerCounters,
    WorkerState,
)


class SimulatedHost:
    """Pins are numbers that the caller sets. An eviction lasts its window or until they are 0."""

    def __init__(self, address: str, max_resident_versions: int = 3) -> None:
        self.address = address
        self.max_resident_versions = max_resident_versions
        self.current_version = 0
        self.reload_lock = asyncio.Lock()  # A test holds it to delay reloads.
        self.pin_counts: dict[int, int] = {}  # By resident version.
        self.evicted_pin_counts: dict[int, int] = {}  # At the end of each eviction.
        self.eviction_deadlines: dict[int, float] = {}
        self.admission_deadline = float("inf")
        self.step_count = 0
        self._callbacks: list[Callable[[], object]] = []
        self._changed = asyncio.Event()

    is_space_limited = False

    @property
    def has_free_slot(self) -> bool:
        return len(self.pin_counts) < self.max_resident_versions and not self.is_space_limited

    has_ready_slot = has_free_slot

    def get_local_pin_versions(self) -> set[int]:
        return set()

    def add_change_callback(self, callback: Callable[[], object]) -> None:
        self._callbacks.append(callback)

    def get_state(self) -> HostState:
        is_admitting = bool(self.current_version) and get_boot_seconds() < self.admission_deadline
        worker = WorkerState(
            self.address,
            active_count=sum(self.pin_counts.values()),
            capacity=4096,
            serving_version=self.current_version,
            loads=tuple(VersionLoad(v, n, 100 * n) for v, n in sorted(self.pin_counts.items())),
            deadline_seconds=30.0,
            counters=WorkerCounters(self.step_count),
        )
        return HostState(
            current_version=self.current_version,
            is_admitting=is_admitting,
            refusal_code="" if is_admitting else "not_ready",
            max_resident_versions=self.max_resident_versions,
            versions=tuple(
                ResidentVersion(version, pin_count, version in self.eviction_deadlines)
                for version, pin_count in sorted(self.pin_counts.items())
            ),
            workers=(worker,),
        )

    def add_version(self, version: int, pin_count: int = 0) -> None:
        assert self.has_free_slot, f"{version=} exceeds the bound: {self.pin_counts=}"
        self.current_version = max(self.current_version, version)
        self.set_pin_count(version, pin_count)

    def set_pin_count(self, version: int, pin_count: int) -> None:
        self.pin_counts[version] = pin_count
        self._announce_change()

    async def reload_version(self, version: int) -> None:
        async with self.reload_lock:
            self.add_version(version)

    async def evict(self, version: int, window_seconds: float) -> None:
        if version not in self.pin_counts:
            return
        deadline = time.monotonic() + window_seconds
        self.eviction_deadlines[version] = min(
            self.eviction_deadlines.get(version, deadline), deadline
        )
        self._announce_change()
        while version in self.eviction_deadlines:
            remaining_seconds = self.eviction_deadlines[version] - time.monotonic()
            if remaining_seconds > 0 and self.pin_counts[version]:
                await wait_for_event(self._changed, remaining_seconds)
            else:
                del self.eviction_deadlines[version]
                self.evicted_pin_counts[version] = self.pin_counts.pop(version)
                self._announce_change()

    def cancel_eviction(self, version: int) -> None:
        del self.eviction_deadlines[version]
        self._announce_change()

    def _announce_change(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
        for callback in self._callbacks:
            callback()

"""Keeps the versions of the host's plan in slots, and a slot free for the next download."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import NamedTuple, Protocol

from weightcast.agent.eviction import (
    EvictionCost,
    are_weights_copied,
    compute_wait_seconds,
    list_fallback_versions,
    rank_victims,
    select_fill_victim,
)
from weightcast.agent.fleet_reporter import ReportedHost
from weightcast.errors import (
    ConnectionFailedError,
    InsufficientSpaceError,
    LimitExceededError,
    NotReadyError,
    OperationTimeoutError,
    StorageUnavailableError,
    WeightcastError,
)
from weightcast.fleet.holders import RESERVED_SLOT_COUNT
from weightcast.fleet.messages import HostPlan
from weightcast.system.runtime import wait_for_event
from weightcast.versions.link import VersionReply
from weightcast.versions.state import HostState, VersionPhase

logger = logging.getLogger(__name__)

RECHECK_INTERVAL_SECONDS = 0.25
PLAN_DELAY_SECONDS = 1.0  # After an activation, until the plan can name the previous version.
BLOCKED_FILL_TIMEOUT_SECONDS = 10.0
FILL_RETRY_SECONDS = 5.0
FAILURE_DURATION_MULTIPLE = 3  # A failure is reported until other hosts have failed as slowly.
# A version has failed once publishes have interrupted its fill or load this often in a row, and for
# longer than a burst of publishes lasts.
MAX_INTERRUPTION_COUNT, MIN_INTERRUPTED_SECONDS = 3, 30.0
FIRST_NOTICE_SECONDS, MAX_NOTICE_SECONDS = 5.0, 30.0
TRANSIENT_ERRORS = (  # They are no evidence that another host would fail on the version.
    ConnectionFailedError,
    InsufficientSpaceError,
    OSError,
    LimitExceededError,
    NotReadyError,
    OperationTimeoutError,
    StorageUnavailableError,
)


class EvictingHost(ReportedHost, Protocol):
    @property
    def has_free_slot(self) -> bool: ...
    @property
    def has_ready_slot(self) -> bool: ...
    @property
    def is_space_limited(self) -> bool: ...
    def get_local_pin_versions(self) -> set[int]: ...
    async def evict(self, version: int, window_seconds: float) -> None: ...
    def cancel_eviction(self, version: int) -> None: ...
    async def skip_current_version(self) -> None: ...


class _Failure(NamedTuple):
    retry_seconds: float
    is_transient: bool
    cause: str


def _find_versions(state: HostState, phase: VersionPhase) -> set[int]:
    return {load.version for w in state.workers for load in w.loads if load.phase is phase}


def _find_used_old_versions(state: HostState) -> set[int]:
    items = (item for item in state.versions if item.version < state.current_version)
    return {i.version for i in items if i.pin_count or i.has_silent_pins or i.is_in_service}


class SlotCache:
    """`fill_slot(version)` must make a version resident, or raise; it may be cancelled."""

    def __init__(self, host: EvictingHost, fill_slot: Callable[[int], Awaitable[None]]) -> None:
        self.urgent_eviction_counts = Counter({cost.name.lower(): 0 for cost in EvictionCost})
        self.fill_counts = Counter(succeeded=0, failed=0)
        self._host = host
        self._fill_slot = fill_slot
        self._plan = HostPlan()
        self._retained_versions: set[int] = set()
        self._requested_versions: list[int] = []
        self._fills: dict[asyncio.Task[None], int] = {}  # At most one, with its version.
        self._failures: dict[int, _Failure] = {}
        self._interruption_times: dict[int, list[float]] = {}  # By version.
        self._blocked_times: dict[int, float] = {}  # By version: since when it has had no slot.
        self._is_download_waiting = False
        self._wait_end_seconds = math.inf  # Of `should_download_wait`, until the next activation.
        self._current_version = self._previous_version = 0
        self._activation_seconds = -math.inf
        self._notice_seconds = FIRST_NOTICE_SECONDS  # Then half of the last publish interval.
        self._has_changed = asyncio.Event()
        host.add_change_callback(self._has_changed.set)

    def set_plan(self, plan: HostPlan) -> None:
        self._plan = plan
        self._has_changed.set()

    def set_local_versions(
        self, retained_versions: set[int], requested_versions: list[int]
    ) -> None:
        """Those that `pin_old_version` has pinned, and those that it waits for, by arrival."""
        if (retained_versions, requested_versions) != (
            self._retained_versions,
            self._requested_versions,
        ):
            self._retained_versions = retained_versions
            self._requested_versions = requested_versions
            self._has_changed.set()

    def describe_request(self, state: HostState, version: int) -> VersionReply:
        """`version` is one of the `requested_versions`."""
        slot_count = state.max_resident_versions
        if any(item.version == version and not item.is_evicting for item in state.versions):
            return VersionReply(version)
        if failure := self._failures.get(version):
            return VersionReply(version, failure.cause, is_final=not failure.is_transient)
        if version >= state.current_version:
            cause = state.update_error or f"the host has current_version={state.current_version}"
            return VersionReply(version, cause)
        if version in (slot_versions := self._list_slot_versions(state)):
            return VersionReply(version, "the host is rebuilding or fetching it")
        used_versions = sorted({*slot_versions, *_find_used_old_versions(state)})
        cause = (
            f"no slot is free: {RESERVED_SLOT_COUNT} of {slot_count} are for the current version "
            f"and the next, and the old versions {used_versions} are in use; raise the agent's "
            "--max-resident-versions"
        )
        return VersionReply(version, cause, is_final=slot_count <= RESERVED_SLOT_COUNT)

    def get_failed_versions(self) -> tuple[int, ...]:
        return tuple(v for v, failure in self._failures.items() if not failure.is_transient)

    def get_deferred_versions(self) -> tuple[int, ...]:
        return tuple(v for v, failure in self._failures.items() if failure.is_transient)

    def get_fill_error(self) -> str:
        """Return the cause for the last of the failed and deferred versions, or an empty string."""
        causes = [f"{version=}: {failure.cause}" for version, failure in self._failures.items()]
        return causes[-1] if causes else ""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._has_changed.clear()
                self._record_activation(self._host.get_state().current_version)
                if (version := self._select_early_eviction()) is not None:
                    eviction = tasks.create_task(self._host.evict(version, self._notice_seconds))
                    await asyncio.wait([eviction], timeout=RECHECK_INTERVAL_SECONDS)
                await self._update_fill(tasks)
                await asyncio.sleep(0)
                await wait_for_event(self._has_changed, RECHECK_INTERVAL_SECONDS)

    def should_download_wait(self) -> bool:
        """Return whether it would take a planned version's slot, although a load will free another.

        If loads outlast the publish interval, that version would never produce a token.
        """
        state, now_seconds = self._host.get_state(), time.monotonic()
        self._record_activation(state.current_version)
        victims = rank_victims(state, self._list_slot_versions(state), is_urgent=True)
        if self._host.has_free_slot or not (victims and victims[0].cost >= EvictionCost.RELOAD):
            return False
        if not (self._fills or victims[0].resident.version in self._plan.slot_versions):
            return False
        if not (wait_seconds := compute_wait_seconds(state)):
            return False
        self._wait_end_seconds = min(self._wait_end_seconds, now_seconds + wait_seconds)
        return now_seconds < self._wait_end_seconds

    async def free_slot(self) -> None:
        """Free a slot for a committed version now, at the least cost to requests.

        Returns without one only if the current version is the only resident one.
        """
        self._is_download_waiting = True
        try:
            while not self._host.has_free_slot:
                state = self._host.get_state()
                victims = rank_victims(state, self._list_slot_versions(state), is_urgent=True)
                if self._fills and not (victims and victims[0].cost <= EvictionCost.RELOAD):
                    self._record_interruption(*self._fills.values())
                    await self._cancel_fill()
                elif victims:
                    if victims[0].resident.version in _find_versions(state, VersionPhase.LOADING):
                        self._record_interruption(victims[0].resident.version)
                    self.urgent_eviction_counts[victims[0].cost.name.lower()] += 1
                    await self._evict_now(victims[0].resident.version, victims[0].cost)
                else:
                    return
        finally:
            self._is_download_waiting = False

    def _list_slot_versions(self, state: HostState) -> tuple[int, ...]:
        """`pin_old_version` ranks last, and its fill starts only in a slot that nothing uses."""
        versions = list_fallback_versions(state) + self._plan.slot_versions
        local_versions = self._retained_versions.union(self._requested_versions)
        for item in state.versions:  # An evicted version is filled again only for a new request.
            is_old = item.version < state.current_version
            if is_old and item.version in local_versions and item.version not in versions:
                versions += (item.version,)
        for version in self._requested_versions:
            is_started = version in self._fills.values()
            used_versions = {*versions, *(() if is_started else _find_used_old_versions(state))}
            has_capacity = len(used_versions) < state.max_resident_versions - RESERVED_SLOT_COUNT
            if has_capacity and version < state.current_version and version not in versions:
                versions += (version,)
        return versions

    def _record_interruption(self, version: int) -> None:
        """If its load never fits between two publishes, its requests must end instead of wait."""
        times = self._interruption_times.setdefault(version, [])
        times.append(now_seconds := time.monotonic())
        is_lasting = now_seconds - times[0] >= MIN_INTERRUPTED_SECONDS
        is_starved = is_lasting and len(times) >= MAX_INTERRUPTION_COUNT
        if is_starved and version in self._plan.slot_versions:
            logger.warning("publishes leave no time to load an old version: version=%d", version)
            report_seconds = 2 * FAILURE_DURATION_MULTIPLE * (now_seconds - times[0])
            retry_seconds = now_seconds + FILL_RETRY_SECONDS + report_seconds
            cause = (
                f"publishes took its slot {len(times)} times before it was loaded; "
                "raise --max-resident-versions"
            )
            self._failures[version] = _Failure(retry_seconds, is_transient=False, cause=cause)

    def _record_activation(self, version: int) -> None:
        if version > self._current_version:
            now_seconds = time.monotonic()
            if self._current_version:
                interval_seconds = max(now_seconds - self._activation_seconds, PLAN_DELAY_SECONDS)
                self._notice_seconds = min(interval_seconds / 2, MAX_NOTICE_SECONDS)
            self._previous_version, self._current_version = self._current_version, version
            self._activation_seconds, self._wait_end_seconds = now_seconds, math.inf

    def _select_early_eviction(self) -> int | None:
        """Return an unused version, or one whose `LocalVersions` pins need a notice to end.

        Cancels the evictions that have become needless.
        """
        host, state = self._host, self._host.get_state()
        slot_versions = self._list_slot_versions(state)
        kept_versions = slot_versions[: state.max_resident_versions - RESERVED_SLOT_COUNT]
        local_versions = host.get_local_pin_versions().difference(kept_versions)
        for item in state.versions:
            is_planned = item.version in slot_versions and item.version not in local_versions
            if item.is_evicting and (is_planned or (item.pin_count and host.has_ready_slot)):
                host.cancel_eviction(item.version)
        if host.has_ready_slot and not are_weights_copied(state):  # Those need only two slots.
            return None
        is_plan_outdated = time.monotonic() - self._activation_seconds < PLAN_DELAY_SECONDS
        has_notice = any(item.is_evicting and item.pin_count for item in state.versions)
        # After a skip of the current version, an older one is the base of the download's deltas.
        base_version = max((item.version for item in state.versions), default=0)
        for cost, item in rank_victims(state, slot_versions):
            if host.has_free_slot:  # Waiting costs at most an allocation.
                may_be_planned = is_plan_outdated and item.version == self._previous_version
                is_due = cost is EvictionCost.NONE and not may_be_planned
            else:
                needs_notice = item.version in local_versions and cost <= EvictionCost.RELOAD
                is_due = cost is EvictionCost.NONE or (needs_notice and not has_notice)
            if is_due and not item.is_evicting and item.version != base_version:
                return item.version
        return None

    async def _update_fill(self, tasks: asyncio.TaskGroup) -> None:
        state, now_seconds = self._host.get_state(), time.monotonic()
        self._failures = {v: f for v, f in self._failures.items() if f.retry_seconds > now_seconds}
        slot_versions = self._list_slot_versions(state)
        pending_versions = set(slot_versions) - _find_versions(state, VersionPhase.LOADED)
        for version in self._interruption_times.keys() - pending_versions:
            del self._interruption_times[version]
        if not set(slot_versions).issuperset(self._fills.values()):
            await self._cancel_fill()
            return  # `state` is outdated now. The fill's end starts the next update.
        skipped_versions = {item.version for item in state.versions}.union(self._failures)
        versions = [v for v in slot_versions if v < state.current_version]
        versions = [v for v in versions if v not in skipped_versions]
        self._blocked_times = {v: s for v, s in self._blocked_times.items() if v in versions}
        if not versions or self._fills or self._is_download_waiting:
            return
        version = versions[0]
        # Only an attempt shows whether the file system has space again.
        if self._host.has_free_slot or self._host.is_space_limited:
            (fill := tasks.create_task(self._run_fill(version))).add_done_callback(self._end_fill)
            self._fills[fill] = version
        else:
            await self._unblock_fill(version, state, now_seconds)

    async def _unblock_fill(self, version: int, state: HostState, now_seconds: float) -> None:
        """A direct request, a local pin or a worker that hangs could hold a slot indefinitely."""
        blocked_seconds = now_seconds - self._blocked_times.setdefault(version, now_seconds)
        is_overdue = blocked_seconds >= BLOCKED_FILL_TIMEOUT_SECONDS
        slot_versions = self._list_slot_versions(state)
        is_planned = version in (*list_fallback_versions(state), *self._plan.slot_versions)
        takes_pins = is_overdue and is_planned
        victim = select_fill_victim(state, slot_versions, version, takes_pins=takes_pins)
        if victim is not None:
            await self._evict_now(victim.resident.version, victim.cost)
        elif is_overdue:
            logger.info("no slot is free for an old version: version=%d", version)
            cause = "no slot is free; raise --max-resident-versions"
            retry_seconds = now_seconds + FILL_RETRY_SECONDS
            self._failures[version] = _Failure(retry_seconds, is_transient=True, cause=cause)

    async def _evict_now(self, version: int, cost: EvictionCost) -> None:
        level = logging.WARNING if cost >= EvictionCost.LOAD else logging.DEBUG
        logger.log(level, "evicting at once: version=%d cost=%s", version, cost.name.lower())
        if version == self._host.get_state().current_version:
            await self._host.skip_current_version()
        else:
            await self._host.evict(version, 0.0)

    async def _cancel_fill(self) -> None:
        for task in self._fills:
            task.cancel()
        await asyncio.wait(list(self._fills))

    def _end_fill(self, task: asyncio.Task[None]) -> None:
        del self._fills[task]
        self._has_changed.set()

    async def _run_fill(self, version: int) -> None:
        start_seconds = time.monotonic()
        try:
            await self._fill_slot(version)
            self.fill_counts["succeeded"] += 1
        except (WeightcastError, OSError) as error:
            self.fill_counts["failed"] += 1
            logger.warning("reload failed: version=%d error=%r", version, str(error))
            now_seconds, is_transient = time.monotonic(), isinstance(error, TRANSIENT_ERRORS)
            report_seconds = FAILURE_DURATION_MULTIPLE * (now_seconds - start_seconds)
            delay_seconds = FILL_RETRY_SECONDS + (0.0 if is_transient else report_seconds)
            self._failures[version] = _Failure(
                now_seconds + delay_seconds, is_transient, str(error)
            )

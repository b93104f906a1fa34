"""Applies the retention plan to a host: evicts old versions and reloads lost ones."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Protocol

from msgspec.structs import replace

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
from weightcast.fleet.eviction import (
    EvictionCost,
    HandoffWindow,
    LoadTimes,
    compute_keeper_wait_seconds,
    rank_eviction_candidates,
    select_cancelled_evictions,
    select_early_evictions,
    select_reload,
)
from weightcast.fleet.keepers import MAX_FAILED_RELOAD_COUNT
from weightcast.fleet.messages import RetentionPlan
from weightcast.system.runtime import wait_for_event
from weightcast.versions.state import HostState

logger = logging.getLogger(__name__)

# An unpinned version whose slot is not needed stays this long, for hand-offs that are in transit.
IDLE_RETIREMENT_SECONDS = 2.0
# Or this long, if the next download would otherwise have to allocate pages.
EARLY_RETIREMENT_SECONDS = 0.25
RELOAD_HANDOFF_WINDOW_SECONDS = 0.5  # Requests are waiting for the reload.
RELOAD_RETRY_SECONDS = 5.0
# Then requests that cannot move lose the slot of a reload for which others wait.
RELOAD_DRAIN_SECONDS = 10.0
BLOCKED_RELOAD_TIMEOUT_SECONDS = 5.0  # Then another host gets a reload that may abort no request.
TRANSIENT_ERRORS = (  # They are no evidence that another host would fail on the version.
    ConnectionFailedError,
    InsufficientSpaceError,
    OSError,
    LimitExceededError,
    NotReadyError,
    OperationTimeoutError,
    StorageUnavailableError,
)
RECHECK_INTERVAL_SECONDS = 0.5


class EvictingHost(ReportedHost, Protocol):
    @property
    def has_free_slot(self) -> bool: ...
    @property
    def is_space_limited(self) -> bool: ...
    @property
    def needs_allocation(self) -> bool: ...
    async def evict(self, version: int, window_seconds: float) -> None: ...
    def cancel_eviction(self, version: int) -> None: ...
    async def skip_current_version(self) -> None: ...


class RetentionController:
    """`reload_version(version)` must make a version resident, or raise; it may be cancelled."""

    def __init__(
        self, host: EvictingHost, reload_version: Callable[[int], Awaitable[None]]
    ) -> None:
        self.urgent_eviction_counts = Counter({cost.name.lower(): 0 for cost in EvictionCost})
        self.reload_counts = Counter(succeeded=0, failed=0)
        self._host = host
        self._reload_version = reload_version
        self._plan = RetentionPlan()
        self._window = HandoffWindow()
        self._load_times = LoadTimes()
        self._update_start = (0, -math.inf)  # The current version, and since when it is outdated.
        self._current_version = 0
        self._awaits_reload = False
        self._evicted_versions: dict[asyncio.Task[None], int] = {}  # By running eviction.
        self._idle_start_times: dict[int, float] = {}
        self._reload_retry_times: dict[int, float] = {}
        self._deferred_versions: set[int] = set()  # Of those, the ones with a transient error.
        self._reload_drain_seconds = math.inf  # Finite while an awaited reload has no slot.
        self._deferral_seconds = math.inf  # Finite while another reload waits for an eviction.
        self._reload: tuple[int, asyncio.Task[None]] | None = None
        self._has_changed = asyncio.Event()
        host.add_change_callback(self._has_changed.set)

    def set_plan(self, plan: RetentionPlan) -> None:
        engine_loads = plan.list_engine_loads()
        self._plan = replace(
            plan,
            retained_versions=plan.retained_versions + plan.standby_versions + engine_loads,
            reload_versions=plan.reload_versions + engine_loads,
        )
        self._has_changed.set()

    def get_failed_reload_versions(self) -> tuple[int, ...]:
        return tuple(v for v in self._reload_retry_times if v not in self._deferred_versions)

    def get_deferred_reload_versions(self) -> tuple[int, ...]:
        return tuple(self._deferred_versions)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._has_changed.clear()
                for version in select_cancelled_evictions(self._host.get_state(), self._plan):
                    self._host.cancel_eviction(version)
                state, now_seconds = self._host.get_state(), time.monotonic()
                self._load_times.record_state(state, now_seconds)
                for version, window_seconds in self._select_evictions(state, now_seconds).items():
                    logger.debug(
                        "evicting: version=%d window_seconds=%.3f", version, window_seconds
                    )
                    eviction = tasks.create_task(self._host.evict(version, window_seconds))
                    eviction.add_done_callback(self._evicted_versions.pop)
                    self._evicted_versions[eviction] = version
                self._update_reload(state, now_seconds, tasks)
                await asyncio.sleep(0)  # The evictions must be in the next state.
                await wait_for_event(self._has_changed, RECHECK_INTERVAL_SECONDS)

    def should_defer_update(self) -> bool:
        """Return whether the next download must wait for the slot that the end of a load frees.

        It would otherwise take a retained version from its requests at every publish, although the
        engine can start no other load yet. A replica's load may itself be waiting for a download.
        """
        state, now_seconds = self._host.get_state(), time.monotonic()
        self._load_times.record_state(state, now_seconds)
        if self._update_start[0] != state.current_version:
            self._update_start = state.current_version, now_seconds
        if self._host.has_free_slot:
            return False
        if now_seconds - self._update_start[1] < compute_keeper_wait_seconds(state, self._plan):
            return True
        if not self._load_times.has_timely_load(now_seconds):
            return False
        costs = [cost for cost, _ in rank_eviction_candidates(state, self._plan)]
        if EvictionCost.SERVICE not in costs or state.local_client_count:
            return False
        return state.partition.is_whole and (
            costs[0] is EvictionCost.RETAINED_ABORT
            or (costs[0] >= EvictionCost.LOAD and self._is_reloading())
        )

    def _is_reloading(self) -> bool:
        return self._reload is not None and not self._reload[1].done()

    async def free_slot(self) -> None:
        """Free a slot for a committed version now, at the least cost to requests.

        Returns without one only if the current version is the only resident one.
        """
        while not self._host.has_free_slot:
            state = self._host.get_state()
            versions = {resident.version for resident in state.versions}
            if finishing := [t for t, v in self._evicted_versions.items() if v not in versions]:
                await asyncio.wait(finishing)  # The version is removed; its slot is free next.
            elif candidates := rank_eviction_candidates(state, self._plan, is_urgent=True):
                cost, resident = candidates[0]
                self.urgent_eviction_counts[cost.name.lower()] += 1
                logger.log(
                    logging.WARNING if cost >= EvictionCost.ABORT else logging.DEBUG,
                    "evicting at once: version=%d pin_count=%d cost=%s",
                    resident.version,
                    resident.pin_count,
                    cost.name.lower(),
                )
                if resident.version == state.current_version:
                    await self._host.skip_current_version()
                else:
                    await self._host.evict(resident.version, 0.0)
            elif self._reload is not None and self._reload[1].cancel():
                await asyncio.wait([self._reload[1]])
            else:
                return

    def _select_evictions(self, state: HostState, now_seconds: float) -> dict[int, float]:
        """Return the hand-off window of each version to evict, or to go on evicting faster."""
        versions = select_early_evictions(state, self._plan)
        resident_versions = {resident.version for resident in state.versions}
        awaits_reload = not resident_versions.issuperset(self._plan.reload_versions)
        has_activated = state.current_version != self._current_version
        if has_activated:
            self._window.record_activation(now_seconds)
        if has_activated or (awaits_reload and not self._awaits_reload):
            versions += [resident.version for resident in state.versions if resident.is_evicting]
        self._current_version, self._awaits_reload = state.current_version, awaits_reload
        # While requests elsewhere use a version, this copy saves a reload if their host is lost.
        is_slot_needed = self._host.needs_allocation or any(
            resident.is_evicting and resident.pin_count for resident in state.versions
        )
        backup_versions = () if is_slot_needed else self._plan.released_versions
        self._idle_start_times = {
            resident.version: self._idle_start_times.get(resident.version, now_seconds)
            for cost, resident in rank_eviction_candidates(state, self._plan)
            if cost is EvictionCost.NONE
            and not (resident.has_silent_pins or resident.is_evicting)
            and resident.version not in backup_versions
        }
        retirement_seconds = (
            EARLY_RETIREMENT_SECONDS if self._host.needs_allocation else IDLE_RETIREMENT_SECONDS
        )
        for version, start_seconds in self._idle_start_times.items():
            if now_seconds - start_seconds >= retirement_seconds:
                versions.append(version)
        window_seconds = self._window.get_remaining_seconds(now_seconds)
        if awaits_reload:
            window_seconds = min(window_seconds, RELOAD_HANDOFF_WINDOW_SECONDS)
        urgent_versions = self._select_reload_victims(state, now_seconds)
        return dict.fromkeys(versions, window_seconds) | dict.fromkeys(urgent_versions, 0.0)

    def _select_reload_victims(self, state: HostState, now_seconds: float) -> list[int]:
        """Return an evicting version, if such versions have denied a slot to an awaited reload."""
        evicting = [resident for resident in state.versions if resident.is_evicting]
        is_awaited = select_reload(state, self._plan) in self._plan.awaited_versions
        if not (evicting and is_awaited) or self._is_reloading() or self._host.has_free_slot:
            self._reload_drain_seconds = math.inf
        elif self._reload_drain_seconds == math.inf:
            self._reload_drain_seconds = now_seconds + RELOAD_DRAIN_SECONDS
        elif now_seconds >= self._reload_drain_seconds:
            self._reload_drain_seconds = math.inf
            return [min(evicting, key=lambda resident: resident.pin_count).version]
        return []

    def _update_reload(
        self, state: HostState, now_seconds: float, tasks: asyncio.TaskGroup
    ) -> None:
        for version, retry_seconds in list(self._reload_retry_times.items()):
            if retry_seconds <= now_seconds:
                del self._reload_retry_times[version]
                self._deferred_versions.discard(version)
        missing_version = select_reload(state, self._plan)
        has_slot = missing_version is not None or self._is_reloading()
        self._defer_blocked_reloads(state, now_seconds, has_slot)
        if self._reload is not None and not self._reload[1].done():
            if self._reload[0] not in self._plan.retained_versions:
                self._reload[1].cancel()
            return
        if missing_version is None or missing_version in self._reload_retry_times:
            return
        # Only an attempt shows whether there is space again. A failed one defers the reload.
        if self._host.has_free_slot or (self._host.is_space_limited and not self._evicted_versions):
            self._reload = missing_version, tasks.create_task(self._run_reload(missing_version))

    def _defer_blocked_reloads(self, state: HostState, now_seconds: float, has_slot: bool) -> None:
        """A direct request, a local pin or a worker that hangs can hold a slot indefinitely."""
        versions = {v for v in self._plan.reload_versions if v < state.current_version}.difference(
            self._plan.awaited_versions,
            self._reload_retry_times,
            (resident.version for resident in state.versions),
        )
        if has_slot or not versions:
            self._deferral_seconds = math.inf
        elif self._deferral_seconds == math.inf:
            self._deferral_seconds = now_seconds + BLOCKED_RELOAD_TIMEOUT_SECONDS
        elif now_seconds >= self._deferral_seconds:
            logger.info("no slot is free for the reloads: versions=%r", sorted(versions))
            self._deferral_seconds = math.inf
            self._deferred_versions |= versions
            self._reload_retry_times |= dict.fromkeys(versions, now_seconds + RELOAD_RETRY_SECONDS)

    async def _run_reload(self, version: int) -> None:
        logger.info("reloading from the archive: version=%d", version)
        start_seconds = time.monotonic()
        try:
            await self._reload_version(version)
            self.reload_counts["succeeded"] += 1
        except (WeightcastError, OSError) as error:
            self.reload_counts["failed"] += 1
            logger.warning("reload failed: version=%d error=%r", version, str(error))
            self._reload_retry_times[version] = time.monotonic() + RELOAD_RETRY_SECONDS
            if isinstance(error, TRANSIENT_ERRORS):
                self._deferred_versions.add(version)
            else:  # The report must last until the other hosts have failed as slowly.
                elapsed_seconds = time.monotonic() - start_seconds
                self._reload_retry_times[version] += MAX_FAILED_RELOAD_COUNT * elapsed_seconds

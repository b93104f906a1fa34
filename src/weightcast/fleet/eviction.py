"""The host's side of retention: which old version to evict, and when. No I/O."""

import math
from collections import deque
from enum import IntEnum

from weightcast.fleet.engine_planner import IDLE_KEEPER_DEADLINE_SECONDS, RESERVED_SLOT_COUNT
from weightcast.fleet.messages import RetentionPlan
from weightcast.fleet.timing import compute_late_load_seconds
from weightcast.log.lease_table import exceeds_lag
from weightcast.versions.state import HostState, ResidentVersion

HANDOFF_SHARE_OF_INTERVAL = 0.5
MAX_HANDOFF_WINDOW_SECONDS = 30.0
DEFAULT_HANDOFF_WINDOW_SECONDS = 5.0
RECENT_ACTIVATION_COUNT = 4
LOAD_SKEW_SECONDS = 2.0  # Between the ends of equal engines' loads on one host.
KEEPER_START_SECONDS = 2.0  # For the heartbeats before and after a keeper's load.


class EvictionCost(IntEnum):
    NONE = 0  # No request or session is known to need the version.
    HANDOFF = 1  # Its requests can resume on a retainer.
    UNLOADABLE = 2  # It is current, but every engine has failed on it.
    RELOAD = 3  # It is retained for sessions or for other hosts' requests.
    ABORT = 4  # Its requests have no known retainer; they abort unless a host reloads it.
    RETAINED_ABORT = 5  # The same, and other hosts rely on this copy.
    SKIP = 6  # It is current, but no engine has it; they get the next version instead.
    LOAD = 7  # An engine is loading it for new requests or as a keeper, and would start again.
    SERVICE = 8  # New requests get it until an engine has loaded a newer version.
    KEEPER = 9  # Requests wait for an engine to load it, and the other engines copy their versions.


def _list_protected_loads(state: HostState, plan: RetentionPlan) -> list[int]:
    """Return the assigned versions that outrank all others, whose engines have their own copies.

    Several workers that load each new version would otherwise occupy every slot forever.
    """
    needs_files = any(worker.engine_error or not worker.copies_weights for worker in state.workers)
    if needs_files or state.local_client_count:
        return []
    loading_versions = {worker.loading_version for worker in state.workers}
    resident_versions = {resident.version for resident in state.versions}
    return sorted(
        set(plan.list_engine_loads()),
        key=lambda v: (v not in loading_versions, v not in resident_versions, v),
    )[: max(state.max_resident_versions - RESERVED_SLOT_COUNT, 1)]


def estimate_eviction_cost(
    resident: ResidentVersion, state: HostState, plan: RetentionPlan, protected_versions: list[int]
) -> EvictionCost:
    if not resident.is_evicting:
        if resident.version in protected_versions:
            return EvictionCost.KEEPER
        if resident.is_in_service:
            return EvictionCost.SERVICE
        is_loading = any(worker.loading_version == resident.version for worker in state.workers)
        is_loading |= resident.version == state.target_version
        is_assigned = resident.version in plan.list_engine_loads()
        if is_loading and (is_assigned or not exceeds_lag(resident.version, state.current_version)):
            return EvictionCost.LOAD
    # An engine that reloads in place uses its version between requests too, and moves on by itself.
    is_used = resident.pin_count > 0 or any(
        worker.loaded_version == resident.version
        for worker in state.workers
        if worker.is_single_version and not worker.copies_weights
    )
    if resident.version in plan.retained_versions and not resident.is_evicting:
        return EvictionCost.RETAINED_ABORT if is_used else EvictionCost.RELOAD
    if not is_used:
        return EvictionCost.NONE
    if resident.is_evicting or resident.version in plan.released_versions:
        return EvictionCost.HANDOFF
    return EvictionCost.ABORT


def _list_skippable_versions(
    state: HostState, plan: RetentionPlan
) -> list[tuple[EvictionCost, ResidentVersion]]:
    """Return the current version, unless a process serves it or is reloading it in place."""
    version = state.current_version
    loaders = [worker for worker in state.workers if worker.loading_version == version]
    servers = [w for w in state.workers if w.loading_version not in plan.list_engine_loads()]
    is_served = any(w.loaded_version == version for w in state.workers)
    is_served |= any(w.serving_version == version for w in servers)
    if is_served or state.local_client_count or any(w.is_single_version for w in loaders):
        return []
    cost = EvictionCost.LOAD if loaders or version == state.target_version else EvictionCost.SKIP
    if cost is EvictionCost.SKIP and {w.error_version for w in state.workers} == {version}:
        cost = EvictionCost.UNLOADABLE
    return [(cost, resident) for resident in state.versions if resident.version == version]


def rank_eviction_candidates(
    state: HostState, plan: RetentionPlan, *, is_urgent: bool = False
) -> list[tuple[EvictionCost, ResidentVersion]]:
    """Return the versions older than the current one, the cheapest to evict first.

    A restarted agent has no current version until it holds the head, which may need the slot of any
    version that it adopted. So if `is_urgent`, newer versions are included. The current version
    is too, if an engine is still on an older one and can skip to the next.
    """
    protected_versions = _list_protected_loads(state, plan)
    candidates = [
        (estimate_eviction_cost(resident, state, plan, protected_versions), resident)
        for resident in state.versions
        if resident.version < state.current_version
        or (is_urgent and resident.version != state.current_version)
    ]
    if is_urgent and any(cost >= EvictionCost.LOAD for cost, _ in candidates):
        candidates += _list_skippable_versions(state, plan)
    return sorted(
        candidates, key=lambda c: (c[0], c[1].has_silent_pins, not c[1].is_evicting, c[1].pin_count)
    )


def _count_spare_slots(state: HostState, plan: RetentionPlan) -> int:
    """Return the slots that the evictions in progress, the reloads and the next download leave."""
    kept_versions = {resident.version for resident in state.versions if not resident.is_evicting}
    return state.max_resident_versions - len(kept_versions.union(plan.reload_versions)) - 1


def select_cancelled_evictions(state: HostState, plan: RetentionPlan) -> list[int]:
    """Return the evicting versions that have requests, and whose slots are no longer needed.

    An idle one is included if the host would otherwise reload it.
    """
    evicting = [item for item in state.versions if item.is_evicting]
    idle_versions = [item.version for item in evicting if not item.pin_count]
    residents = [item for item in evicting if item.pin_count]
    residents.sort(key=lambda resident: resident.pin_count, reverse=True)
    versions = [item.version for item in residents[: max(_count_spare_slots(state, plan), 0)]]
    return versions + [version for version in idle_versions if version in plan.reload_versions]


def _list_abandoned_versions(state: HostState, plan: RetentionPlan) -> list[int]:
    """With two slots, return an old version that all workers will leave for an assigned one.

    A worker that trails the current version would otherwise occupy that download's slot forever.
    """
    loaders = {address for address, item in plan.engine_assignments.items() if item.needs_files}
    is_blocked = state.max_resident_versions == len(state.versions) == 2 and bool(loaders)
    if not is_blocked or any(worker.address not in loaders for worker in state.workers):
        return []
    return [
        item.version
        for item in state.versions
        if item.version < state.current_version and item.version not in plan.retained_versions
        if not (item.pin_count or item.is_evicting)
    ]


def _select_copied_version(state: HostState, plan: RetentionPlan) -> list[int]:
    """If a protected load has no slot, return an old version that no engine is reading."""
    kept_versions = {resident.version for resident in state.versions if not resident.is_evicting}
    is_full = len(kept_versions) >= state.max_resident_versions
    if not is_full or kept_versions.issuperset(_list_protected_loads(state, plan)):
        return []
    versions = kept_versions.difference(
        plan.retained_versions, (worker.loading_version for worker in state.workers)
    )
    # The engines return to the newest version that has loaded if a later one fails.
    fallback_version = max(
        (max(w.loaded_version, w.serving_version) for w in state.workers), default=0
    )
    return sorted(v for v in versions if v < min(fallback_version, state.current_version))[:1]


def select_early_evictions(state: HostState, plan: RetentionPlan) -> list[int]:
    """Return the versions to start evicting so that the next download finds a free slot.

    These never cost more than a hand-off. Anything else stays until a committed version needs its
    slot, because its requests may still finish.
    """
    if abandoned_versions := _list_abandoned_versions(state, plan):
        return abandoned_versions
    excess_count = -_count_spare_slots(state, plan)
    versions = [
        resident.version
        for cost, resident in rank_eviction_candidates(state, plan)
        if cost <= EvictionCost.HANDOFF and not resident.is_evicting
    ]
    # A worker reports within milliseconds of an activation whether it has opened the new version.
    admitted_versions = {
        w.loaded_version for w in state.workers if not (w.refusal_code or w.kept_version)
    }
    versions = [v for v in versions[: max(excess_count, 0)] if v not in admitted_versions]
    return versions or _select_copied_version(state, plan)


def select_reload(state: HostState, plan: RetentionPlan) -> int | None:
    """Return a version to reload from the archive, if that leaves a slot free.

    An older version in service does not count, nor an evicting one if requests wait for the reload.
    An engine needs the files only while it loads, so they may take the last slot.
    """
    counted = [
        v for v in state.versions if not v.is_in_service or v.version >= state.current_version
    ]
    urgent_versions = plan.list_engine_loads()
    if sum(not item.is_evicting for item in counted) + 2 <= state.max_resident_versions:
        urgent_versions += plan.awaited_versions
    has_spare_slot = len(counted) + 2 <= state.max_resident_versions
    versions = plan.reload_versions if has_spare_slot else urgent_versions
    missing_versions = set(versions) - {v.version for v in state.versions}
    return min(
        (version for version in missing_versions if version < state.current_version),
        key=lambda version: (version not in urgent_versions, version),
        default=None,
    )


def compute_keeper_wait_seconds(state: HostState, plan: RetentionPlan) -> float:
    """Return how long a download may wait for a protected load's slot, instead of taking another.

    Consecutive keepers could otherwise restart the other engines' loads forever.
    """
    costs = [cost for cost, _ in rank_eviction_candidates(state, plan, is_urgent=True)]
    if EvictionCost.KEEPER not in costs or costs[0] < EvictionCost.LOAD:
        return 0.0
    reload_seconds = max((worker.reload_seconds for worker in state.workers), default=0.0)
    wait_seconds = reload_seconds + KEEPER_START_SECONDS
    if any(
        worker.loading_version not in (0, *plan.list_engine_loads()) for worker in state.workers
    ):
        return wait_seconds
    return min(wait_seconds, IDLE_KEEPER_DEADLINE_SECONDS - reload_seconds)  # P4.


class LoadTimes:
    """Tells whether an engine's load is about to release the slot of the version in service."""

    def __init__(self) -> None:
        self._start_times: dict[tuple[str, int], float] = {}  # By worker address and version.
        self._last_load_seconds = 0.0
        self._idle_start_seconds = math.inf  # Since when a worker has had the current version.

    def record_state(self, state: HostState, now_seconds: float) -> None:
        previous_times = self._start_times
        workers = [worker for worker in state.workers if not worker.is_single_version]
        for key in previous_times.keys() & {(w.address, w.loaded_version) for w in workers}:
            self._last_load_seconds = now_seconds - previous_times[key]
        keys = [
            (worker.address, worker.loading_version or state.current_version)
            for worker in workers
            if not (worker.is_draining or worker.is_silent)
            # Just after an activation, it has not reported its load yet.
            if worker.loading_version
            or max(worker.loaded_version, worker.error_version) < state.current_version
        ]
        self._start_times = {key: previous_times.get(key, now_seconds) for key in keys}
        if any(worker.loaded_version == state.current_version for worker in state.workers):
            self._idle_start_seconds = min(self._idle_start_seconds, now_seconds)
        else:
            self._idle_start_seconds = math.inf

    def has_timely_load(self, now_seconds: float) -> bool:
        """A worker abandons a late load, but only once its host has a newer version."""
        if now_seconds - self._idle_start_seconds > LOAD_SKEW_SECONDS:
            return False  # That worker could load the next version now.
        limit_seconds = compute_late_load_seconds(self._last_load_seconds)
        return any(now_seconds - seconds < limit_seconds for seconds in self._start_times.values())


class HandoffWindow:
    """Sizes the hand-off window from the recent intervals between activations."""

    def __init__(self) -> None:
        self._intervals: deque[float] = deque(maxlen=RECENT_ACTIVATION_COUNT)
        self._last_activation_seconds: float | None = None

    def record_activation(self, now_seconds: float) -> None:
        if self._last_activation_seconds is not None:
            self._intervals.append(now_seconds - self._last_activation_seconds)
        self._last_activation_seconds = now_seconds

    def get_remaining_seconds(self, now_seconds: float) -> float:
        """Return a window that ends well before the next version is expected."""
        if not self._intervals or self._last_activation_seconds is None:
            return DEFAULT_HANDOFF_WINDOW_SECONDS
        interval_seconds = min(self._intervals)
        remaining_seconds = interval_seconds - (now_seconds - self._last_activation_seconds)
        window_seconds = HANDOFF_SHARE_OF_INTERVAL * max(remaining_seconds, interval_seconds / 8)
        return min(window_seconds, MAX_HANDOFF_WINDOW_SECONDS)

"""The order in which a host's versions give up their slots. No I/O."""

from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

from weightcast.broadcast.state.pacing import MAX_UPDATE_SECONDS
from weightcast.fleet.timing import compute_late_load_seconds
from weightcast.log.lease_table import exceeds_lag
from weightcast.versions.state import HostState, ResidentVersion, WorkerState

MAX_LOAD_SECONDS = 30.0 - MAX_UPDATE_SECONDS  # What P4 leaves after the slowest download.
LOAD_SKEW_SECONDS = 2.0  # Between the ends of equal engines' loads on one host.


class EvictionCost(IntEnum):
    NONE = 0  # The plan omits it and it has no pins, or every engine has failed on it.
    HANDOFF = 1  # The plan omits it. Its requests move, and direct ones abort.
    COPIED = 2  # It is in service, but on engines that have their own copies.
    RELOAD = 3  # The plan names it, so its slot is filled again.
    SKIP = 4  # It is current, but no engine has it; they get the next version instead.
    LOAD = 5  # An engine is loading it, and would start again.
    SERVICE = 6  # New requests get it until an engine has loaded a newer version.


class Victim(NamedTuple):
    cost: EvictionCost
    resident: ResidentVersion


def are_weights_copied(state: HostState) -> bool:
    """Return whether the host's processes read a version's slot only while they load it."""
    are_copied = [worker.copies_weights and not worker.engine_error for worker in state.workers]
    return bool(are_copied) and all(are_copied) and not state.local_client_count


def list_fallback_versions(state: HostState) -> tuple[int, ...]:
    """Return the versions to which engines return because a newer one has failed to load."""
    versions = (w.serving_version for w in state.workers if w.error_version > w.serving_version)
    return tuple(v for v in versions if v and not exceeds_lag(v, state.current_version))


def rank_victims(
    state: HostState, slot_versions: Sequence[int], *, is_urgent: bool = False
) -> list[Victim]:
    """Return the versions below the current one, the cheapest first; in a plan, the last first.

    `is_urgent` adds the newer ones that a restarted agent has adopted, and the current one if an
    engine is still on an older one and can skip to the next.
    """
    victims = [
        Victim(_estimate_cost(item, state, slot_versions, is_urgent), item)
        for item in state.versions
        if item.version < state.current_version
        or (is_urgent and item.version != state.current_version)
    ]
    if is_urgent and any(victim.cost >= EvictionCost.LOAD for victim in victims):
        victims += _list_skippable_versions(state, slot_versions)
    priorities = {version: -index for index, version in enumerate(slot_versions)}
    return sorted(
        victims,
        key=lambda victim: (
            victim.cost,
            not victim.resident.is_evicting,
            priorities.get(victim.resident.version, -len(slot_versions)),
            victim.resident.pin_count,
        ),
    )


def select_fill_victim(
    state: HostState, slot_versions: Sequence[int], version: int, *, takes_pins: bool
) -> Victim | None:
    """Return a version that the plan needs less than `version`, and new requests not at all."""
    earlier_versions = slot_versions[: slot_versions.index(version)]
    for victim in rank_victims(state, slot_versions):
        cost, item = victim
        if (
            item.version not in earlier_versions
            and cost <= EvictionCost.RELOAD
            and (takes_pins or not (item.pin_count or item.has_silent_pins))
        ):
            return victim
    return None


def compute_wait_seconds(state: HostState) -> float:
    """Return how much longer a download may wait for the slot that the end of a load frees.

    While every process is loading, none could use the download. Otherwise it keeps its whole time.
    """
    workers = [worker for worker in state.workers if not (worker.is_silent or worker.is_draining)]
    loaders = [worker for worker in workers if _is_loading(worker, state.current_version)]
    if not loaders:
        return 0.0
    load_seconds = max(worker.load_seconds for worker in workers)
    if loaders == workers and state.partition.is_whole and not state.local_client_count:
        return compute_late_load_seconds(load_seconds)
    return max(MAX_LOAD_SECONDS - load_seconds, LOAD_SKEW_SECONDS)


def _is_loading(worker: WorkerState, current_version: int) -> bool:
    """An engine with several versions may not have reported its load of the current one yet."""
    if worker.loading_version:  # A replica's load of a newer version waits for this download.
        return worker.loading_version <= current_version
    is_behind = max(worker.loaded_version, worker.error_version) < current_version
    return is_behind and not worker.is_single_version


def _estimate_cost(
    item: ResidentVersion, state: HostState, slot_versions: Sequence[int], is_urgent: bool
) -> EvictionCost:
    version, workers = item.version, state.workers
    is_planned = version in slot_versions
    # Until a worker has opened the next version, it is not known that its engine can.
    admitting_workers = [w for w in workers if not (w.refusal_code or w.kept_version)]
    is_loaded = any(worker.loaded_version == version for worker in admitting_workers)
    # A host that is behind needs a slot directly after each activation, before any worker reports.
    # If `is_loaded` counted then, it would skip every version that it downloads.
    is_served = item.is_in_service or (is_loaded and not is_urgent)
    is_loading = version in (state.target_version, *(w.loading_version for w in workers))
    if not item.is_evicting:
        if is_served and not are_weights_copied(state):
            return EvictionCost.SERVICE
        if is_loading and (is_planned or not exceeds_lag(version, state.current_version)):
            return EvictionCost.LOAD
        if is_planned or is_served:
            return EvictionCost.RELOAD if is_planned else EvictionCost.COPIED
    # An engine that holds one version and reads its files does so between requests too.
    readers = [w for w in workers if w.is_single_version and not w.copies_weights]
    is_read = any(worker.loaded_version == version for worker in readers)
    is_used = item.pin_count or item.has_silent_pins or is_read
    return EvictionCost.HANDOFF if is_used else EvictionCost.NONE


def _list_skippable_versions(state: HostState, slot_versions: Sequence[int]) -> list[Victim]:
    """Return the current version, unless a process serves it or is reloading it in place."""
    version, workers = state.current_version, state.workers
    loaders = [worker for worker in workers if worker.loading_version == version]
    servers = [worker for worker in workers if worker.loading_version not in slot_versions]
    is_served = any(version in (w.loaded_version, w.serving_version) for w in servers)
    if is_served or state.local_client_count or any(w.is_single_version for w in loaders):
        return []
    cost = EvictionCost.LOAD if loaders or version == state.target_version else EvictionCost.SKIP
    if cost is EvictionCost.SKIP and {worker.error_version for worker in workers} == {version}:
        cost = EvictionCost.NONE
    return [Victim(cost, item) for item in state.versions if item.version == version]

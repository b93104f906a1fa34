"""Shares an engine's `max_loaded_versions` among the old versions that requests need. No I/O.

The planner counts a host's slots, which may exceed that limit. So the versions take turns: an idle
one is unloaded at once, and a busy one after a time slice, when its requests wait in turn.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from weightcast.engines.interface import GenerationRequest
from weightcast.system.runtime import get_boot_seconds
from weightcast.worker.served_version import ServedVersion

DEMAND_LIFETIME_SECONDS = 1.5  # A gateway repeats a waiting request within 0.5 s.
MIN_BUSY_WAIT_SECONDS = 2.0  # A busy version is not unloaded for a shorter wait.
MIN_TIME_SLICE_SECONDS = 5.0
TIME_SLICE_STARTUP_RATIO = 5
MIN_IDLE_SECONDS_FOR_EVALUATION = 10.0  # A training session may be between two turns.


class _Demand(NamedTuple):
    is_evaluation: bool
    start_boot_seconds: float
    last_boot_seconds: float  # Of the last refusal.
    gateway_boot_seconds: float  # Of the last refusal of a gateway's training request.


class VersionRotation:
    def __init__(self) -> None:
        self._demands: dict[int, _Demand] = {}  # By resident version.

    def record_demand(self, version: int, request: GenerationRequest, wait_seconds: float) -> None:
        now, is_evaluation = get_boot_seconds(), request.is_evaluation
        gateway_seconds = now if _must_finish(request) else -math.inf
        demand = _Demand(is_evaluation, now - wait_seconds, now, gateway_seconds)
        previous = self._demands.get(version, demand)
        if is_evaluation == previous.is_evaluation:
            start_seconds = min(demand.start_boot_seconds, previous.start_boot_seconds)
            gateway_seconds = max(gateway_seconds, previous.gateway_boot_seconds)
            self._demands[version] = _Demand(is_evaluation, start_seconds, now, gateway_seconds)
        elif not is_evaluation:
            self._demands[version] = demand

    def remove_demand(self, version: int) -> None:
        del self._demands[version]

    def get_next_version(self) -> int:
        """Return the version with the longest wait, training's first, or 0."""
        min_seconds = get_boot_seconds() - DEMAND_LIFETIME_SECONDS
        demands = self._demands
        self._demands = {v: d for v, d in demands.items() if d.last_boot_seconds >= min_seconds}
        return min(self._demands, key=self._demands.__getitem__, default=0)

    def select_victim(
        self, version: int, versions: Collection[ServedVersion], serving: ServedVersion | None
    ) -> ServedVersion | None:
        """Return the loaded version to unload now for `version`, if any."""
        candidates = [s for s in versions if s.is_loaded and not (s.is_retiring or s is serving)]
        if _has_closing_version(versions):
            return None
        if any(served.is_retiring for served in versions):
            candidates = [served for served in candidates if not served.generations]
        victims = (served for served in candidates if _can_unload(served, self._demands[version]))
        return min(victims, key=rank_victim, default=None)

    def select_blocking_version(
        self, versions: Collection[ServedVersion], drain_seconds: float
    ) -> ServedVersion | None:
        """Return a retiring version whose requests have delayed a gateway's for `drain_seconds`."""
        now = get_boot_seconds()
        is_awaited = any(
            now - demand.start_boot_seconds >= drain_seconds
            and now - demand.gateway_boot_seconds <= DEMAND_LIFETIME_SECONDS
            for demand in self._demands.values()
        )
        if not is_awaited or _has_closing_version(versions):
            return None
        blocking_versions = (
            served
            for served in versions
            if now - served.handoff_boot_seconds >= drain_seconds
            and not any(_must_finish(generation.request) for generation in served.generations)
        )
        return min(blocking_versions, key=lambda served: len(served.generations), default=None)


def _must_finish(request: GenerationRequest) -> bool:
    """P8 covers the training requests of a gateway or a `Client`."""
    return request.can_hand_off and not request.is_evaluation


def _has_closing_version(versions: Collection[ServedVersion]) -> bool:
    return any(served.is_retiring and not served.generations for served in versions)


def select_victim_for_head(
    versions: Collection[ServedVersion], serving: ServedVersion | None
) -> ServedVersion:
    """`serving` comes last, unless the other versions would lose their replays at each publish."""

    def rank_version(served: ServedVersion) -> tuple[float, ...]:
        aborts_training = not all(
            item.request.is_evaluation or served.can_move_generation(item)
            for item in served.generations
        )
        costs = aborts_training, _is_amortizing_replay(served), *rank_victim(served)
        return served is serving, not served.is_retiring, *costs

    victim = min(versions, key=rank_version)
    if serving is None or not _is_amortizing_replay(victim):
        return victim
    return serving if all(map(serving.can_move_generation, serving.generations)) else victim


def _is_amortizing_replay(served: ServedVersion) -> bool:
    """Return whether it was loaded for resumed training requests, whose time slice continues."""
    requests = (generation.request for generation in served.generations)
    has_replay = any(request.token_ids and not request.is_evaluation for request in requests)
    if served.was_current or served.is_retiring or not has_replay:
        return False
    turn_seconds = (1 + TIME_SLICE_STARTUP_RATIO) * _get_startup_seconds(served)
    return not served.is_loaded or get_boot_seconds() < served.open_boot_seconds + turn_seconds


def rank_victim(served: ServedVersion) -> tuple[bool, bool, float]:
    """Idle versions come first, then those of evaluations."""
    is_busy = bool(served.generations)
    return served.has_training_requests, is_busy, served.last_use_boot_seconds


def _can_unload(served: ServedVersion, demand: _Demand) -> bool:
    now = get_boot_seconds()
    if demand.is_evaluation:
        idle_seconds = now - served.last_use_boot_seconds
        return not served.generations and idle_seconds >= MIN_IDLE_SECONDS_FOR_EVALUATION
    service_seconds = now - served.open_boot_seconds - served.load_seconds
    if not served.has_training_requests:  # The requests for which it was loaded may be in transit.
        return service_seconds >= DEMAND_LIFETIME_SECONDS
    startup_seconds = _get_startup_seconds(served)
    slice_seconds = max(MIN_TIME_SLICE_SECONDS, TIME_SLICE_STARTUP_RATIO * startup_seconds)
    has_waited = now - demand.start_boot_seconds >= MIN_BUSY_WAIT_SECONDS
    return has_waited and now >= served.open_boot_seconds + startup_seconds + slice_seconds


def _get_startup_seconds(served: ServedVersion) -> float:
    """Return the time of the load and of the prefills that followed it; infinity during those."""
    loaded_seconds = served.open_boot_seconds + served.load_seconds
    first_token_times = (
        generation.first_token_boot_seconds
        for generation in served.generations
        if generation.start_boot_seconds <= loaded_seconds + DEMAND_LIFETIME_SECONDS
        and not generation.is_queued
    )
    return max(first_token_times, default=loaded_seconds) - served.open_boot_seconds

"""The worker's state machine: what its engine loads and unloads next. No I/O.

Each open version goes from LOADING to LOADED to UNLOADING, and then closes. The allocator's target
decides which old versions stay. An engine that holds one version also has its own deadline, so P4
does not depend on the target. Admission is checked elsewhere, so no action can break P3 or P5.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.state import VersionPhase, WorkerTarget
from weightcast.worker.engine_state import (
    AbandonLoad,
    Action,
    CancelHandOff,
    EngineState,
    HandOff,
    IgnoreTarget,
    Load,
    OpenVersion,
    Prepare,
    RecordFallback,
    Unload,
)

DEADLINE_MARGIN_SECONDS = 2.0  # For the commit notice, and a load that is slower than expected.
# A worker leaves its version at a random share of its window, from these to 1.
MIN_WINDOW_SHARE, MIN_WAITING_WINDOW_SHARE = 0.6, 0.9
FALLBACK_LOAD_COUNT = 15  # The window, if no deadline can be met or no plan has ever arrived.
MIN_FALLBACK_SECONDS = 0.6
HANDOFF_SHARE_OF_LOAD = 0.25  # For a waiting worker whose turn has not come in time.
MAX_DRAIN_SHARE = 0.8  # Of the time until a load must start. New requests get the rest.
MIN_IDLE_SECONDS = 2.0  # The requests for which a version was loaded may still be in transit.
# A retry that unloads the version in service waits until that has served for this multiple of
# the time that the last attempt cost.
SERVICE_TO_RETRY_RATIO = 10


def reconcile(
    state: EngineState, target: WorkerTarget, record: AdmissionRecord, now_seconds: float
) -> list[Action]:
    if not record.current_version:
        return []
    return list(_Step(state, target, record, now_seconds).list_actions())


def find_kept_version(target: WorkerTarget, record: AdmissionRecord) -> int:
    """Return the old version that `target` gives to an engine with one version, or 0."""
    versions = (v for v in target.old_versions if v not in target.surplus_versions)
    return next((version for version in versions if version < record.current_version), 0)


def compute_admission_end(
    state: EngineState, target: WorkerTarget, record: AdmissionRecord
) -> float:
    """Return when an engine with one version stops admitting new requests on a superseded one."""
    serving = state.serving
    if state.max_loaded_versions != 1 or not serving or record.current_version in state.failures:
        return math.inf
    if state.is_current_blocked and serving.version != find_kept_version(target, record):
        return math.inf
    start_seconds = max(serving.loaded_seconds, serving.superseded_seconds)
    deadlines = _list_deadlines(state, serving, start_seconds)
    if (deadline_seconds := _find_deadline(state, deadlines, start_seconds)) == min(deadlines):
        return deadline_seconds
    fallback_seconds = DEADLINE_MARGIN_SECONDS + FALLBACK_LOAD_COUNT * state.load_seconds
    return min(deadline_seconds, start_seconds + fallback_seconds)


def _list_deadlines(state: EngineState, item: OpenVersion, start_seconds: float) -> list[float]:
    """Return one for each newer version, except those up to the last that has failed."""
    min_version = max([item.version, *state.failures])
    times = [seconds for version, seconds in state.publish_times.items() if version > min_version]
    return [seconds + state.deadline_seconds for seconds in times or [start_seconds]]


def _find_deadline(state: EngineState, deadlines: list[float], start_seconds: float) -> float:
    """Return the first that a load from `start_seconds` can meet, or infinity.

    For a deadline that cannot be met, pausing at once would only lose throughput too.
    """
    return min((d for d in deadlines if start_seconds + state.load_seconds < d), default=math.inf)


@dataclass
class _Step:
    state: EngineState
    target: WorkerTarget
    record: AdmissionRecord
    now_seconds: float

    def list_actions(self) -> Iterator[Action]:
        state = self.state
        if state.max_loaded_versions != 1:
            yield from self._release_old_versions()
        elif (version := find_kept_version(self.target, self.record)) in state.resident_versions:
            yield from self._load_kept_version(version)
            return
        if fallback_version := self._find_fallback_version():
            yield RecordFallback(fallback_version)
        if version := self._select_version_for_new_requests(fallback_version):
            yield from self._load_for_new_requests(version)
        elif loading := state.list_admitting(VersionPhase.LOADING):
            # Only a late load is abandoned, or frequent publishes would prevent every load.
            is_late = self.now_seconds - loading[0].open_seconds >= state.load_limit_seconds
            if is_late and loading[0].version < self.record.current_version:
                yield AbandonLoad(loading[0].version)
        if state.max_loaded_versions != 1 and not version:
            yield from self._load_old_version()

    def _find_fallback_version(self) -> int:
        """Return the previous version if the current one has failed and the lease covers it."""
        version, current_version = self.state.fallback_version, self.record.current_version
        is_admissible = max(self.record.lease_version, 1) <= version < current_version
        return version if is_admissible and current_version in self.state.failures else 0

    def _select_version_for_new_requests(self, fallback_version: int) -> int:
        """Return the one to load, or 0. If both versions fail, they alternate."""
        state, current_version = self.state, self.record.current_version
        if state.has_version(current_version) or state.list_admitting(VersionPhase.LOADING):
            return 0
        is_due = state.is_retry_due(current_version, self.now_seconds)
        is_replaced = state.serving is not None and state.serving.version >= fallback_version
        if (
            fallback_version
            and state.has_capacity
            and state.is_retry_due(fallback_version, self.now_seconds)
            and not (is_replaced or (is_due and state.last_opened_version == fallback_version))
        ):
            return fallback_version
        return current_version if is_due else 0

    def _load_for_new_requests(self, version: int) -> Iterator[Action]:
        if self.state.has_capacity:
            yield Load(version)
        elif self._must_stay_in_service(victim := self._select_victim_for_head()):
            return
        elif self.state.max_loaded_versions == 1:
            yield from self._leave_version(victim)
        else:
            end_seconds = self.now_seconds + self.state.drain_seconds
            yield from self._unload(victim, self.now_seconds, end_seconds, end_seconds)

    def _select_victim_for_head(self) -> OpenVersion:
        """`serving` comes last, unless the others would lose their replays at each publish."""
        serving, now_seconds = self.state.serving, self.now_seconds

        def rank_version(item: OpenVersion) -> tuple[float, ...]:
            costs = item.has_immovable_training, now_seconds < item.replay_end_seconds
            is_open = item.phase is not VersionPhase.UNLOADING
            return item is serving, is_open, *costs, *self._rank_victim(item)

        victim = min(self.state.versions, key=rank_version)
        is_replaying = now_seconds < victim.replay_end_seconds
        return (
            serving if is_replaying and serving and not serving.has_immovable_training else victim
        )

    def _rank_victim(self, item: OpenVersion) -> tuple[float, ...]:
        """Idle versions come first, then those of evaluations."""
        is_target = item.version in self.target.old_versions
        return item.training_count > 0, item.request_count > 0, is_target, item.last_use_seconds

    def _must_stay_in_service(self, item: OpenVersion) -> bool:
        state = self.state
        if item is not state.serving or item.version < self.record.lease_version:
            return False
        failure = state.failures.get(self.record.current_version)
        # If the version in service has failed too, the cause was the engine and may have ended.
        if state.is_current_blocked or failure is None or item.version in state.failures:
            return state.is_current_blocked
        load_seconds = item.loaded_seconds - item.open_seconds
        cost_seconds = state.drain_seconds + failure.load_seconds + load_seconds
        return self.now_seconds - item.open_seconds < SERVICE_TO_RETRY_RATIO * cost_seconds

    def _unload(
        self, item: OpenVersion, start_seconds: float, end_seconds: float, abort_seconds: float
    ) -> Iterator[Action]:
        is_sooner = end_seconds < item.handoff_end_seconds or abort_seconds < item.abort_seconds
        is_repeated = item.phase is VersionPhase.UNLOADING
        if is_sooner or not is_repeated:
            yield Unload(item.version, start_seconds, end_seconds, abort_seconds, is_repeated)

    def _get_handoff_window(self) -> tuple[float, float]:
        if self.target.should_drain:
            return (self.now_seconds + self.state.drain_seconds,) * 2
        return self.now_seconds, self.now_seconds + self.target.handoff_seconds

    # Engines that hold one version.

    def _load_kept_version(self, version: int) -> Iterator[Action]:
        if not self.state.versions:
            if self.state.is_retry_due(version, self.now_seconds):
                yield Load(version, is_pinned_only=True)
        elif (item := self.state.versions[0]).phase is not VersionPhase.LOADING:
            yield from self._replace_version(item, *self._get_handoff_window(), math.inf)

    def _leave_version(self, item: OpenVersion) -> Iterator[Action]:
        """Unload `item` for the host's current version, when the target or the deadline says so."""
        state, target, now_seconds = self.state, self.target, self.now_seconds
        kept_version = find_kept_version(target, self.record)
        is_kept = item.version == kept_version
        is_loaded = item.phase is VersionPhase.LOADED
        if is_kept and (item.demand_count or not is_loaded):
            return
        start_seconds, load_seconds = self._schedule_load(item, is_kept)
        # While the host rebuilds another old version, the current one would only cost a load.
        is_released = not kept_version and item.version not in target.surplus_versions
        can_prepare = item.last_kept_seconds == -math.inf and not kept_version
        if is_released and item.version < target.head_version:
            if can_prepare and now_seconds < start_seconds and self._should_prepare_first(item):
                yield Prepare(self.record.current_version)
            else:
                yield from self._replace_version(item, *self._get_handoff_window(), load_seconds)
        elif now_seconds >= start_seconds or not is_loaded:
            if item.version in target.surplus_versions:
                window = now_seconds, now_seconds + HANDOFF_SHARE_OF_LOAD * state.load_seconds
            else:  # No other worker is known to keep the version.
                window = (now_seconds + state.drain_seconds,) * 2
            yield from self._replace_version(item, *window, load_seconds)
            if is_kept:
                yield IgnoreTarget()
        elif can_prepare:
            yield Prepare(self.record.current_version)

    def _should_prepare_first(self, item: OpenVersion) -> bool:
        """Return whether requests on `item` gain from a wait for the next version's preparation.

        A further publish ends the wait, or frequent ones would restart it up to P5's limit.
        """
        is_used = item.request_count > 0 or item.last_use_seconds > item.superseded_seconds
        is_previous = item is self.state.serving and item.version + 1 == self.record.current_version
        return self.state.needs_preparation and is_used and is_previous

    def _schedule_load(self, item: OpenVersion, is_kept: bool) -> tuple[float, float]:
        """Return the last times at which `item` is left, and at which the next load begins."""
        state, target = self.state, self.target
        kept_seconds = item.last_kept_seconds
        superseded_seconds = min(item.superseded_seconds, self.now_seconds)
        start_seconds = max(item.loaded_seconds, superseded_seconds, kept_seconds)
        window_seconds = max(FALLBACK_LOAD_COUNT * state.load_seconds, MIN_FALLBACK_SECONDS)
        load_seconds = math.inf
        is_waiting = item.version in target.surplus_versions
        min_seconds = kept_seconds + state.deadline_seconds
        deadlines = [max(d, min_seconds) for d in _list_deadlines(state, item, start_seconds)]
        # It may have stayed for a long time, while a newer version failed.
        start_seconds = max(start_seconds, min(deadlines) - state.deadline_seconds)
        if (deadline_seconds := _find_deadline(state, deadlines, start_seconds)) < math.inf:
            load_seconds = deadline_seconds - DEADLINE_MARGIN_SECONDS - state.load_seconds
            slack_seconds = max(load_seconds - start_seconds, 0.0)
            if is_waiting:
                slack_seconds -= HANDOFF_SHARE_OF_LOAD * state.load_seconds
            elif item.request_count or not is_kept:
                slack_seconds -= min(state.drain_seconds, MAX_DRAIN_SHARE * slack_seconds)
            if target.head_version or slack_seconds < window_seconds:
                window_seconds = slack_seconds
            if self.now_seconds + state.load_seconds >= deadline_seconds:
                load_seconds = math.inf  # An abort would no longer help.
        if is_kept:
            return start_seconds + max(window_seconds, MIN_IDLE_SECONDS), load_seconds
        min_share = MIN_WAITING_WINDOW_SHARE if is_waiting else MIN_WINDOW_SHARE
        share = min_share + (1 - min_share) * state.random_share
        return start_seconds + share * window_seconds, load_seconds

    def _replace_version(
        self, item: OpenVersion, start_seconds: float, end_seconds: float, load_seconds: float
    ) -> Iterator[Action]:
        """Only the deadline shortens the drain time: the next load begins by `load_seconds`."""
        abort_seconds = max(self.now_seconds + self.state.drain_seconds, end_seconds)
        times = (min(s, load_seconds) for s in (start_seconds, end_seconds, abort_seconds))
        yield from self._unload(item, *times)

    # Engines that hold several versions.

    def _list_old_versions(self) -> list[OpenVersion]:
        """Return those that new requests neither get now nor will get after their load."""
        state = self.state
        needed = [state.serving, *state.list_admitting(VersionPhase.LOADING)]
        return [
            item
            for item in state.versions
            if item not in needed and item.version != self.record.current_version
        ]

    def _release_old_versions(self) -> Iterator[Action]:
        """Requests move once for each head, so those that return here still progress."""
        target, now_seconds = self.target, self.now_seconds
        for item in self._list_old_versions():
            if item.phase is VersionPhase.UNLOADING or item.version >= target.head_version:
                continue
            idle_seconds = now_seconds - max(item.last_use_seconds, item.loaded_seconds)
            min_idle_seconds = max(MIN_IDLE_SECONDS, item.loaded_seconds - item.open_seconds)
            if item.version in target.old_versions:
                if item.handoff_head_version:
                    yield CancelHandOff(item.version)
            elif item.request_count:
                if item.handoff_head_version != target.head_version:
                    yield HandOff(item.version, *self._get_handoff_window())
            elif not item.is_pinned_only or idle_seconds >= min_idle_seconds:
                yield Unload(item.version, now_seconds, now_seconds, math.inf)

    def _load_old_version(self) -> Iterator[Action]:
        """Load the next version that the target or a request needs, or free capacity for it."""
        state, now_seconds = self.state, self.now_seconds
        version = next(
            (
                version
                for version in (*state.resident_versions, state.requested_version)
                if version
                and not state.has_version(version)
                and state.is_retry_due(version, now_seconds)
            ),
            0,
        )
        if version and state.has_capacity:
            yield Load(version, is_pinned_only=True)
        elif version:
            yield from self._free_capacity(is_target=version in state.resident_versions)

    def _free_capacity(self, is_target: bool) -> Iterator[Action]:
        """A target displaces any version that is none. A request displaces only an idle one."""
        state, target, now_seconds = self.state, self.target, self.now_seconds
        unloading = [item for item in state.versions if item.phase is VersionPhase.UNLOADING]
        if not all(item.request_count for item in unloading):
            return  # One is closing.
        candidates = [
            item
            for item in self._list_old_versions()
            if item.phase is VersionPhase.LOADED
            and item.version not in target.old_versions
            and now_seconds >= item.loaded_seconds + MIN_IDLE_SECONDS
            and (not item.request_count or (is_target and not unloading))
        ]
        if victim := min(candidates, key=self._rank_victim, default=None):
            start_seconds, end_seconds = self._get_handoff_window()
            abort_seconds = math.inf if victim.training_count else end_seconds + state.drain_seconds
            yield Unload(victim.version, start_seconds, end_seconds, abort_seconds)
        elif state.training_wait_seconds and state.training_wait_seconds >= state.drain_seconds:
            for item in unloading:
                is_drained = now_seconds >= item.handoff_end_seconds + state.drain_seconds
                if is_drained and not item.has_gateway_training:
                    yield from self._unload(item, now_seconds, now_seconds, now_seconds)
                    break

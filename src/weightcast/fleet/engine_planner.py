"""Plans the engines that hold one version: which keep an old one, and when the rest reload. No I/O.

`keepers` chooses the former. The others get reload permits, a few at a time and evenly spaced. More
are granted only if the workers' own deadlines would otherwise pass. Surplus keepers follow later
and more slowly, unless the fleet needs their capacity.

A planner that has just started continues from the assignments that the hosts echo. A wrong or
missing assignment costs throughput, a reload or an explicit abort, never a wrong output.
"""

import math
from collections import Counter, deque
from collections.abc import Collection, Mapping, Sequence

from weightcast.fleet.engine_groups import EngineVersion
from weightcast.fleet.keepers import KeeperSelection, PlannedEngine
from weightcast.versions.state import EngineAction, EngineAssignment, WorkerState

ROLLOUT_STAGE_COUNT = 10  # A rollout's permits are spread over this multiple of one reload.
MAX_RELOADING_SHARE = 0.125  # P7 allows 15%, and prefills need some of that.
RELEASE_RATE_SHARE = 0.25  # Of the rate of a rollout. A keeper's requests have longer prefills.
MIN_FULL_FLEET_RATE = 0.025  # The share of a full fleet that may start within one reload.
RESERVED_SLOT_COUNT = 2  # The current version and the next download.
MAX_IDLE_KEEPER_SECONDS = 20.0  # Then idle sessions lose their keeper.
IDLE_KEEPER_DEADLINE_SECONDS = 28.0  # To load the head: P4's 30 s, less a margin for notices.
MIN_IDLE_KEEPER_SECONDS = 1.0
MAX_TIMELY_RELOAD_SECONDS = 36.0  # Its load, which is all that an idle keeper needs, takes 28.8 s.


class EnginePlanner:
    def __init__(self) -> None:
        self.next_planning_seconds = math.inf  # When to plan again even if no report changes.
        self._recent_counts: deque[tuple[float, Counter[EngineVersion]]] = deque()
        self._use_times: dict[int, float] = {}  # By version with sessions: its last use.
        self._newest_version = 0  # In the previous planning round.
        self._publish_times = deque([-math.inf] * 2, maxlen=2)  # When `_newest_version` increased.
        self._publish_interval_seconds = math.inf  # The mean of the last two.
        self._load_end_times: dict[str, float] = {}  # By worker address; infinite while it loads.
        self._reloads = _PermitQueue(EngineAction.RELOAD)
        self._releases = _PermitQueue(EngineAction.RELEASE)

    def update_assignments(
        self,
        engines: Sequence[PlannedEngine],
        now_seconds: float,
        report_delay_seconds: float,
        *,
        awaited_versions: Collection[int],
        session_counts: Mapping[int, int],
        retained_versions: Collection[int],
        is_roster_complete: bool,
        evaluation_versions: Collection[int] = (),
        awaited_engines: Collection[EngineVersion] = (),
    ) -> dict[int, str]:
        """Return, for each awaited version that no engine can load, the cause.

        `retained_versions` are those that hosts keep for engines with several versions.
        """
        engine_counts = self._count_requests(engines, now_seconds, report_delay_seconds)
        engine_counts |= Counter(dict.fromkeys(awaited_engines, 1))
        request_counts: Counter[int] = Counter()
        for (version, _), count in engine_counts.items():
            request_counts[version] += count
        request_counts |= Counter(dict.fromkeys(awaited_versions, 1))
        versions = {version for version, count in session_counts.items() if count}
        if not is_roster_complete:  # Their requests may be on hosts that have not connected yet.
            versions |= {engine.assignment.kept_version for engine in engines} - {0}
        newest_version = max(engine.host.state.current_version for engine in engines)
        self._use_times = times = {v: self._use_times.get(v, now_seconds) for v in versions}
        # A version was current until this round, however long ago the previous one ran.
        current_version = min(self._newest_version, newest_version)
        if newest_version > self._newest_version:
            self._publish_interval_seconds = (now_seconds - self._publish_times[0]) / 2
            self._publish_times.append(now_seconds)
        self._newest_version = newest_version
        times |= {v: now_seconds for v in versions if request_counts[v] or v >= current_version}
        min_use_seconds = now_seconds - _compute_idle_keeper_seconds(engines)
        # An expiry is final until the next use, even if the limit rises.
        times |= {v: -math.inf for v in versions if times[v] <= min_use_seconds}
        versions = {v for v in versions if times[v] > min_use_seconds}
        session_versions = sorted(versions, key=lambda v: (times[v], v), reverse=True)
        selection = KeeperSelection(
            engines, request_counts, engine_counts, session_versions, evaluation_versions
        )
        selection.assign_keepers(
            retained_versions if is_roster_complete else selection.versions, awaited_versions
        )
        self._grant_permits(engines, selection, now_seconds)
        keepers = [engine for engine in engines if engine.assignment.kept_version]
        kept_versions = {(e.assignment.kept_version, e.state.engine_fingerprint) for e in keepers}
        for engine in engines:
            action, version = engine.assignment.action, engine.assignment.version
            has_keeper = (version, engine.state.engine_fingerprint) in kept_versions
            has_holder = has_keeper or version in retained_versions
            if engine.is_follower and action is EngineAction.RELOAD and not has_holder:
                engine.assignment = EngineAssignment(EngineAction.DRAIN, version)
        self.next_planning_seconds = min(
            self._reloads.wakeup_seconds,
            self._releases.wakeup_seconds,
            now_seconds + report_delay_seconds / 4 if kept_versions else math.inf,
        )
        return {v: cause for v, cause in selection.causes.items() if v in awaited_versions}

    def _count_requests(
        self, engines: Sequence[PlannedEngine], now_seconds: float, report_delay_seconds: float
    ) -> Counter[EngineVersion]:
        """Return each version's recent maximum: no worker reports a request in hand-off."""
        counts: Counter[EngineVersion] = Counter()
        for state in (engine.state for engine in engines):
            counts[state.engine_version, state.engine_fingerprint] += state.demand_count
        recent = self._recent_counts
        recent.append((now_seconds, counts))
        while len(recent) > 1 and recent[1][0] <= now_seconds - report_delay_seconds:
            recent.popleft()  # An entry was valid until the next one's time.
        max_counts: Counter[EngineVersion] = Counter()
        for _, counts in recent:
            max_counts |= counts
        return max_counts

    def _record_load_ends(self, engines: Sequence[PlannedEngine], now_seconds: float) -> None:
        previous_times, self._load_end_times = self._load_end_times, {}
        for state in (engine.state for engine in engines):
            end_seconds = min(previous_times.get(state.address, -math.inf), now_seconds)
            self._load_end_times[state.address] = math.inf if state.loading_version else end_seconds

    def _should_serve_first(self, state: WorkerState, now_seconds: float) -> bool:
        """If publishes outpace loads, an urgent permit would follow each load at once.

        Without one, the worker serves until its own deadline, which is less than a reload away.
        That shortens its requests' drain time, so it does not apply to slower publishes.
        """
        if self._publish_interval_seconds >= state.reload_seconds:
            return False
        has_just_loaded = now_seconds - self._load_end_times[state.address] < state.reload_seconds
        return has_just_loaded and state.remaining_reload_count == 1 and not state.refusal_code

    def _grant_permits(
        self, engines: Sequence[PlannedEngine], selection: KeeperSelection, now_seconds: float
    ) -> None:
        self._record_load_ends(engines, now_seconds)
        waiting = [e for e in engines if e.is_waiting and e.state.remaining_reload_count]
        waiting = [e for e in waiting if not self._should_serve_first(e.state, now_seconds)]
        last_engine = selection.find_last_admitting_engine()
        waiting = [
            e for e in waiting if e is not last_engine or e.state.remaining_reload_count == 1
        ]
        waiting.sort(key=lambda e: (e.state.remaining_reload_count, e.state.address))
        reloading_count = sum(engine.is_reloading for engine in engines)
        max_count = max(int(MAX_RELOADING_SHARE * len(engines)), 1)
        moving_count = sum(not engine.assignment.kept_version for engine in engines)
        rate = min(max(moving_count / ROLLOUT_STAGE_COUNT, 1.0), max_count)
        released, urgent = selection.released_keepers, list[PlannedEngine]()
        if selection.lacks_capacity():
            released, urgent = urgent, released
            rate = max(rate, MIN_FULL_FLEET_RATE * len(engines))
        required_count = _compute_required_permit_count(waiting, reloading_count)
        if required_count > math.ceil(rate):
            free_count, reload_rate = required_count - reloading_count, math.inf
        else:
            free_count, reload_rate = max_count - reloading_count, rate
        self._reloads.grant_permits(waiting + urgent, free_count, reload_rate, now_seconds)
        reloading_count += sum(e.assignment.action is EngineAction.RELEASE for e in engines)
        free_count = 0 if waiting else max_count - reloading_count
        self._releases.grant_permits(released, free_count, RELEASE_RATE_SHARE * rate, now_seconds)


class _PermitQueue:
    def __init__(self, action: EngineAction) -> None:
        self.wakeup_seconds = math.inf  # Finite while only the spacing delays a permit.
        self._action = action
        self._next_permit_seconds = -math.inf

    def grant_permits(
        self, engines: list[PlannedEngine], free_count: int, rate: float, now_seconds: float
    ) -> None:
        """Grant `rate` permits in the time of a reload. An unused worker gets one in any case."""
        if self.wakeup_seconds == math.inf:  # Permits that no worker could take do not accumulate.
            self._next_permit_seconds = max(self._next_permit_seconds, now_seconds)
        self.wakeup_seconds = math.inf
        for engine in engines:
            if not engine.is_unused:
                free_count -= 1  # Also for another planner's follower: it has the same queue.
                if free_count < 0 or not engine.is_follower:
                    continue
                if rate < math.inf and now_seconds < self._next_permit_seconds:
                    self.wakeup_seconds = self._next_permit_seconds
                    continue
                self._next_permit_seconds += engine.state.reload_seconds / rate
            if engine.is_follower:
                engine.assignment = EngineAssignment(self._action, engine.state.loaded_version)


def _compute_idle_keeper_seconds(engines: Sequence[PlannedEngine]) -> float:
    """Leave time for the slowest reload that can meet the deadline at all."""
    addresses = [
        e.host.address for e in engines if e.host.state.max_resident_versions <= RESERVED_SLOT_COUNT
    ]
    if len(set(addresses)) < len(addresses):
        return math.inf  # A host's other workers may never free a slot for the next keeper.
    limits = (
        max(IDLE_KEEPER_DEADLINE_SECONDS - engine.state.reload_seconds, MIN_IDLE_KEEPER_SECONDS)
        for engine in engines
        if engine.state.reload_seconds <= MAX_TIMELY_RELOAD_SECONDS
    )
    return min([MAX_IDLE_KEEPER_SECONDS, *limits])


def _compute_required_permit_count(waiting: list[PlannedEngine], reloading_count: int) -> int:
    """Return how many reloads at once meet the deadlines of `waiting`, which is in their order."""
    counts = (
        position / engine.state.remaining_reload_count
        for position, engine in enumerate(waiting, start=reloading_count + 1)
    )
    return math.ceil(max(counts, default=0))

"""Chooses the keepers: workers whose engines hold one version, and stay on an old one. No I/O.

1. Each old version with requests or sessions gets as few keepers as its requests fit on. At least
   one healthy worker keeps nothing, so new versions are always served. Idle sessions get only
   workers that no request needs.
2. A hand-off costs a prefill, so a surplus keeper stays while it is busier than the average worker.
3. If no worker has a needed version, or its keepers are overloaded, another worker loads it.
4. A version that only evaluations need comes last, and is loaded on one worker. It does not leave
   new requests with a single worker that has to reload.
5. Direct requests that were admitted after a newer version's publication are load, but no demand.
6. If the workers' `engine_parameters` differ, the requests of each kind get their own keepers.
7. A host that refuses new requests starts no evaluation, so an awaited version gets another keeper.
   So does one whose keeper a gateway cannot reach.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from weightcast.fleet.engine_groups import EngineVersion
from weightcast.fleet.messages import HostReport
from weightcast.fleet.substitutes import LinkOutage, list_outages, list_substitutes
from weightcast.log.lease_table import exceeds_lag
from weightcast.versions.state import EngineAction, EngineAssignment, WorkerState

# A keeper takes this many requests, or this multiple of the fleet's mean if that is more, within
# its capacity. Each prefill stops all of them; see journal/one-version-workers.md.
MIN_KEEPER_REQUEST_COUNT = 32
KEEPER_LOAD_RATIO = 2.0
OVERLOAD_RATIO = 2.0  # Of that limit; a version whose keepers all reach it gets another.
# A surplus keeper moves on at this multiple of the fleet's mean load, or this share of its limit.
RELEASE_LOAD_RATIO = 1.0
RELEASE_LIMIT_SHARE = 0.125
FULL_LOAD_SHARE = 0.9
# A version with only idle sessions is loaded again if this multiple of the load leaves a worker.
IDLE_LOAD_MARGIN = 1.25
MAX_FAILED_RELOAD_COUNT = 3  # Hosts that may fail on a version before it is given up.

_WAIT = EngineAssignment()


@dataclass(eq=False, slots=True)
class PlannedEngine:
    """A worker whose engine holds one version. Only a follower's `assignment` is changed."""

    host: HostReport
    state: WorkerState
    is_follower: bool
    assignment: EngineAssignment
    # By version; higher if its host's reload failed later.
    failure_numbers: Mapping[int, int] = field(default_factory=dict)
    outages: tuple[LinkOutage, ...] = ()  # Those that name this worker.

    @property
    def admits_evaluations(self) -> bool:
        return self.host.state.is_admitting

    @property
    def is_waiting(self) -> bool:
        return self.assignment.action is EngineAction.WAIT

    @property
    def is_reloading(self) -> bool:
        """A worker that starts or fails has not been serving, so it takes no permit."""
        state = self.state
        has_served = bool(state.serving_version) and not state.engine_error
        if self.assignment.action is EngineAction.RELEASE:
            return False
        return self.assignment.action in (EngineAction.RELOAD, EngineAction.LOAD) or (
            has_served and bool(state.unloading_version or state.loading_version)
        )

    @property
    def is_unused(self) -> bool:
        gets_no_requests = self.state.refusal_code or self.assignment.action is EngineAction.KEEP
        return bool(gets_no_requests) and not self.state.demand_count

    def can_serve_head(self, newest_version: int) -> bool:
        """Return whether it would admit new requests if it kept no old version."""
        state, host_version = self.state, self.host.state.current_version
        is_failing = bool(state.engine_error and state.refusal_code)
        has_started = bool(host_version and (state.serving_version or state.loaded_version))
        return has_started and not (is_failing or exceeds_lag(host_version, newest_version))

    def has_engine(self, fingerprint: bytes) -> bool:
        """An empty `fingerprint` stands for any engine."""
        return fingerprint in (b"", self.state.engine_fingerprint)

    def has_files(self, version: int) -> bool:
        return any(v.version == version and not v.is_evicting for v in self.host.state.versions)

    def has_failed(self, version: int) -> bool:
        return version == self.state.failed_version or version in self.host.failed_reload_versions

    def can_load(self, version: int) -> bool:
        is_excluded = self.has_failed(version) or version in self.host.deferred_reload_versions
        return version < self.host.state.current_version and not is_excluded

    def assign_load(self, version: int) -> None:
        is_ready = self.has_files(version) or self.state.loading_version == version
        action = EngineAction.LOAD if is_ready else EngineAction.FETCH
        self.assignment = EngineAssignment(action, version)

    def advance_assignment(self) -> None:
        """Replace an assignment that the worker has carried out, or cannot."""
        action, version, state = self.assignment.action, self.assignment.version, self.state
        if action in (EngineAction.FETCH, EngineAction.LOAD):
            if state.loaded_version == version:
                self.assignment = EngineAssignment(EngineAction.KEEP, version)
            elif self.can_load(version):
                self.assign_load(version)
            else:
                self.assignment = _WAIT
        elif action is EngineAction.RELEASE and state.unloading_version == version:
            return
        elif state.loaded_version != version or (
            self.assignment.is_permit and not state.remaining_reload_count
        ):
            self.assignment = _WAIT


class _Demand(NamedTuple):
    version: int
    engine_fingerprint: bytes
    request_count: float
    holders: list[PlannedEngine]


def find_newest_loaded_version(engines: Sequence[PlannedEngine]) -> int:
    return max((max(e.state.loaded_version, e.state.serving_version) for e in engines), default=0)


class KeeperSelection:
    """`session_versions` are in the order of their last request, the most recent first."""

    def __init__(
        self,
        engines: Sequence[PlannedEngine],
        request_counts: Counter[int],
        engine_counts: Counter[EngineVersion],
        session_versions: Sequence[int],
        evaluation_versions: Collection[int],
    ) -> None:
        self._evaluation_versions = evaluation_versions
        self.causes: dict[int, str] = {}  # By version that no engine has or can load.
        self.released_keepers: list[PlannedEngine] = []  # They keep on until they get a permit.
        self._engines = engines
        self._request_counts = request_counts
        fingerprints = {engine.state.engine_fingerprint for engine in engines} - {b""}
        self._engine_counts = Counter(
            {key: count for key, count in engine_counts.items() if key[1] in fingerprints}
            if len(fingerprints) > 1
            else {}
        )
        self._mean_load = sum(engine.state.active_count for engine in engines) / len(engines)
        self._keeper_load = max(MIN_KEEPER_REQUEST_COUNT, KEEPER_LOAD_RATIO * self._mean_load)
        self._keepers: dict[PlannedEngine, int] = {}  # With the version of each.
        # The workers that have each version or are about to, the best keeper first.
        self._holders: defaultdict[int, list[PlannedEngine]] = defaultdict(list)
        for engine in engines:
            if engine.is_follower:
                engine.advance_assignment()
        for engine in sorted(engines, key=_rank_keeper):
            if not engine.assignment.is_permit:
                version = engine.assignment.kept_version or engine.state.loaded_version
                self._holders[version].append(engine)
        self._newest_loaded_version = find_newest_loaded_version(engines)
        newest_version = max(engine.host.state.current_version for engine in engines)
        self._newest_version = newest_version
        # Of the workers that keep nothing so far, those that can serve the head.
        self._head_engines = {engine for engine in engines if engine.can_serve_head(newest_version)}
        active_versions = [version for version in request_counts if 0 < version < newest_version]
        idle_versions = [
            v for v in session_versions if v < newest_version and not request_counts[v]
        ]
        evaluations = [v for v in active_versions + idle_versions if v in evaluation_versions]
        evaluations.sort(key=lambda v: (not request_counts[v], not self._holders[v], v))
        active_versions = [v for v in active_versions if v not in evaluation_versions]
        idle_versions = [v for v in idle_versions if v not in evaluation_versions]
        held_versions = [v for v in idle_versions if self._holders[v]][
            : self._count_spare_workers(1.0)
        ]
        lost_count = max(self._count_spare_workers(IDLE_LOAD_MARGIN) - len(held_versions), 0)
        # In the order of their claim on a worker.
        self.versions = [
            *sorted(active_versions, key=lambda version: (not self._holders[version], version)),
            *held_versions,
            *[version for version in idle_versions if not self._holders[version]][:lost_count],
            *[v for v in evaluations if request_counts[v] or self._holders[v]],
        ]

    def assign_keepers(
        self, excluded_versions: Collection[int], awaited_versions: Collection[int]
    ) -> None:
        """Every version gets one keeper before any gets a second.

        `excluded_versions` are kept where they are, but no worker loads them.
        """
        loading_versions = {engine.state.loading_version for engine in self._engines}
        unloadable_versions = loading_versions.union(excluded_versions)
        demands = [demand for version in self.versions for demand in self._list_demands(version)]
        for version, fingerprint, _, holders in demands:
            if holders:
                self._add_keeper(holders[0], version)
            elif version not in unloadable_versions:
                self._load_version(version, fingerprint)
        for version, fingerprint, remaining_count, holders in demands:
            is_overloaded = bool(holders and remaining_count)
            for engine in holders:
                if remaining_count > 0 or is_overloaded:
                    self._add_keeper(engine, version)
                remaining_count -= self._get_load_limit(engine)
                is_overloaded = is_overloaded and self._is_overloaded(engine)
            is_overloaded &= version not in self._evaluation_versions
            if is_overloaded and version not in unloadable_versions:
                self._load_version(version, fingerprint)
        for version, fingerprint, _, holders in demands:
            if version in awaited_versions and holders:
                self._add_substitutes(
                    version, fingerprint, holders, version not in unloadable_versions
                )
        for version, holders in self._holders.items():
            for engine in holders:
                if engine.assignment.kept_version and self._is_costly_to_move(engine):
                    self._add_keeper(engine, version)
            self._assign_holders(version, holders)
        self.released_keepers.sort(key=lambda engine: engine.state.active_count)

    def lacks_capacity(self) -> bool:
        """Return whether the workers that take new requests have little room for more."""
        others = [e for e in self._engines if e.is_waiting and not e.state.refusal_code]
        limit = FULL_LOAD_SHARE * sum(map(self._get_load_limit, others))
        return sum(engine.state.active_count for engine in others) >= limit

    def find_last_admitting_engine(self) -> PlannedEngine | None:
        """Return the only worker that admits new requests, if another is about to."""
        admitting = [e for e in self._engines if not e.state.refusal_code and not e.is_reloading]
        if len(admitting) == 1 and self._head_engines - set(admitting):
            return admitting[0]
        return None

    def _add_substitutes(
        self, version: int, fingerprint: bytes, holders: list[PlannedEngine], can_load: bool
    ) -> None:
        """Add a keeper for each gateway that cannot use the first. A round starts one load."""
        keeper = holders[0]
        for outage in list_outages(keeper.outages, version):
            if substitutes := list_substitutes([keeper], holders, outage):
                self._add_keeper(substitutes[0], version)
            elif can_load:
                spare = (e for e in self._engines if not e.assignment.kept_version)
                keeper_count = len(self._keepers)
                self._assign_loader(version, fingerprint, list_substitutes([keeper], spare, outage))
                can_load = len(self._keepers) == keeper_count

    def _list_demands(self, version: int) -> list[_Demand]:
        counts = {key[1]: count for key, count in self._engine_counts.items() if key[0] == version}
        holders = self._holders[version]
        return [
            _Demand(version, fingerprint, count, [e for e in holders if e.has_engine(fingerprint)])
            for fingerprint, count in sorted(counts.items())
            or [(b"", self._request_counts[version])]
        ]

    def _count_spare_workers(self, load_ratio: float) -> int:
        mean_limit = sum(map(self._get_load_limit, self._engines)) / len(self._engines)
        counts = (
            load_ratio * count / mean_limit
            for version, count in self._request_counts.items()
            if version not in self._evaluation_versions
        )
        return max(len(self._engines) - sum(map(math.ceil, counts)), 0)

    def _get_load_limit(self, engine: PlannedEngine) -> float:
        return min(max(engine.state.capacity, 1), self._keeper_load)

    def _add_keeper(self, engine: PlannedEngine, version: int) -> None:
        if engine not in self._keepers and self._can_keep(engine, version):
            self._keepers[engine] = version
            self._head_engines.discard(engine)

    def _can_keep(self, engine: PlannedEngine, version: int) -> bool:
        if len(self._keepers) >= len(self._engines) - 1:
            return False
        is_training = version not in self._evaluation_versions
        candidates = (
            other
            for other in self._head_engines
            if other is not engine and (is_training or set(other.outages) <= set(engine.outages))
        )
        others = list(itertools.islice(candidates, 2))
        if engine not in self._head_engines or len(others) == 2:
            return True
        return any(
            is_training or e.state.loaded_version >= self._newest_version or e.state.engine_error
            for e in others
        )

    def _is_costly_to_move(self, engine: PlannedEngine) -> bool:
        has_version = engine.state.loaded_version == engine.assignment.kept_version
        return has_version and engine.state.demand_count > max(
            RELEASE_LOAD_RATIO * self._mean_load, RELEASE_LIMIT_SHARE * self._get_load_limit(engine)
        )

    def _is_overloaded(self, engine: PlannedEngine) -> bool:
        limit = min(engine.state.capacity, OVERLOAD_RATIO * self._keeper_load)
        return engine.assignment.action is EngineAction.KEEP and engine.state.active_count >= limit

    def _load_version(self, version: int, engine_fingerprint: bytes) -> None:
        failure_count = len({e.host.address for e in self._engines if e.has_failed(version)})
        candidates = [engine for engine in self._engines if not engine.has_failed(version)]
        if len(self._engines) == 1:
            self.causes[version] = (
                "the only worker holds one version, and has moved to a newer one: "
                "a second worker would keep it"
            )
        elif failure_count >= MAX_FAILED_RELOAD_COUNT or not candidates:
            self.causes[version] = (
                "the workers failed to load it again, or the archive has dropped it"
            )
        else:
            self._assign_loader(version, engine_fingerprint, candidates)

    def _assign_loader(
        self, version: int, engine_fingerprint: bytes, candidates: list[PlannedEngine]
    ) -> None:
        if candidates := [
            e
            for e in candidates
            if e.can_load(version) and e.has_engine(engine_fingerprint)
            if e not in self._keepers and self._can_keep(e, version)
        ]:
            if sum(not e.assignment.kept_version for e in self._engines) <= 1:
                candidates = [e for e in candidates if e.assignment.kept_version] or candidates
            engine = min(candidates, key=lambda candidate: self._rank_loader(candidate, version))
            self._add_keeper(engine, version)
            if engine.is_follower and engine in self._keepers:
                engine.assign_load(version)

    def _rank_loader(self, engine: PlannedEngine, version: int) -> tuple[object, ...]:
        state = engine.state
        held_version = engine.assignment.kept_version or state.loaded_version
        is_needed = held_version in self.versions and self._holders[held_version][:1] == [engine]
        return (
            is_needed and held_version not in self._evaluation_versions,
            is_needed,
            bool(state.engine_error),
            not engine.has_files(version),
            engine.failure_numbers.get(version, 0),
            bool(engine.assignment.kept_version),
            state.active_count,
            state.address,
        )

    def _assign_holders(self, version: int, holders: list[PlannedEngine]) -> None:
        # While other workers admit on the version, its keepers would only be idle if they did not.
        is_in_service = version >= self._newest_loaded_version or any(
            engine.assignment.action in (EngineAction.WAIT, EngineAction.RECEIVE)
            and not (engine in self._keepers or engine.state.refusal_code)
            for engine in holders
        )
        action = EngineAction.RECEIVE if is_in_service else EngineAction.KEEP
        for engine in holders:
            if not engine.is_follower:
                continue
            if engine in self._keepers:
                if self._keepers[engine] == engine.state.loaded_version == version:
                    engine.assignment = EngineAssignment(action, version)
            elif engine.assignment.action is EngineAction.KEEP and (
                engine.state.remaining_reload_count
            ):
                self.released_keepers.append(engine)
            else:
                engine.assignment = _WAIT


def _rank_keeper(engine: PlannedEngine) -> tuple[object, ...]:
    """The address breaks ties, so two planners with the same reports choose the same workers."""
    kept_version, state = engine.assignment.kept_version, engine.state
    is_loaded = kept_version in (0, state.loaded_version)
    return not is_loaded, not kept_version, -state.demand_count, state.address

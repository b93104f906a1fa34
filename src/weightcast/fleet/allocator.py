"""Decides which holders keep which versions of one model. No I/O and no clock.

Each round starts from the hosts' reports and the plans that they echo, so any origin can take over.
`ClaimRound` gives the versions in demand their holders. The versions that no demand has claimed
are surplus, and `MovePacer` ends them. A wrong or missing plan costs only time.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from weightcast.config import DEFAULT_MODEL
from weightcast.fleet.claims import ClaimRound
from weightcast.fleet.demand import Activity, Demand, DemandState
from weightcast.fleet.holders import RESERVED_SLOT_COUNT, Holder, compute_request_limit
from weightcast.fleet.messages import HostPlan, HostReport, VersionPlacement
from weightcast.fleet.pacing import MovePacer, Surplus
from weightcast.fleet.timing import VERSION_REQUEST_LIFETIME_SECONDS, compute_heartbeat_interval
from weightcast.format.version_key import VersionKey
from weightcast.versions.state import WorkerState, WorkerTarget

URGENT_HANDOFF_SECONDS = 1.0  # If another version waits for the holder.
REPORT_DELAY_HEARTBEAT_COUNT = 2  # Until a request that has moved is in a report again.
ROUND_INTERVAL_SECONDS = 0.1  # While an old version is in use.

_RequestKind = tuple[int, bool, bytes]  # The version, whether it is an evaluation, and the engine.


class Allocation(NamedTuple):
    changed_addresses: list[str]
    placements: dict[Demand, VersionPlacement]
    # A holder is ready for these. List a gateway's demand again only if the gateway repeats it.
    served_demands: list[Demand]
    next_round_seconds: float  # When to allocate again even if no report changes.


@dataclass(slots=True)
class _Host:
    report: HostReport
    plan: HostPlan
    holders: dict[str, Holder] = field(default_factory=dict)  # By worker address; "" if shared.
    request_counts: list[tuple[_RequestKind, int]] = field(default_factory=list)
    silent_versions: set[int] = field(default_factory=set)  # Workers that hang may continue these.
    standby_versions: tuple[int, ...] = ()  # It keeps only their files, in spare slots.

    def count_spare_slots(self) -> int:
        """Only engines with one version leave any: the others' holders claim them."""
        if not self.holders or not all(
            h.is_single_version and h.is_follower for h in self.holders.values()
        ):
            return 0
        readers = [h for h in self.holders.values() if not h.workers[0].copies_weights]
        read_versions = {version for holder in readers for version in holder.target.old_versions}
        return self.report.state.max_resident_versions - RESERVED_SLOT_COUNT - len(read_versions)

    def build_plan(self) -> HostPlan:
        """A worker that hangs or drains keeps its target, and the files that it still has."""
        state, previous = self.report.state, self.plan
        if state.workers and not self.holders:
            resident_versions = {item.version for item in state.versions}
            versions = tuple(v for v in previous.slot_versions if v in resident_versions)
            return HostPlan(versions, previous.worker_targets)
        addresses = (w.address for w in state.workers if w.address in previous.worker_targets)
        targets = {address: previous.worker_targets[address] for address in addresses}
        slots = []
        for holder in self.holders.values():
            target = holder.target
            targets |= {worker.address: target for worker in holder.workers}
            for index, version in enumerate(target.old_versions):
                if not (holder.workers[0].copies_weights and version in holder.ready_versions):
                    slots.append((version in target.surplus_versions, index, version))
        versions = (*(slot[-1] for slot in sorted(slots)), *self.standby_versions)
        return HostPlan(tuple(dict.fromkeys(versions)), targets)


class Allocator:
    def __init__(self, model: str = DEFAULT_MODEL) -> None:
        self._model = model
        self._hosts: dict[str, _Host] = {}
        self._changed_addresses: set[str] = set()  # Their plans are to be built again.
        self._request_counts: Counter[_RequestKind] = Counter()  # Of all hosts.
        self._states: dict[Demand, DemandState] = {}
        self._pacer = MovePacer()

    def update_host(self, report: HostReport, *, is_follower: bool, adopts_plan: bool) -> None:
        """Only a follower's plan is changed. `adopts_plan` discards what it has not received."""
        host = self._hosts.setdefault(report.address, _Host(report, report.plan))
        self._count_requests(host, -1)
        host.report, host.request_counts, host.silent_versions = report, [], set()
        if adopts_plan := adopts_plan or not is_follower:
            host.plan = report.plan
        groups: defaultdict[str, list[WorkerState]] = defaultdict(list)
        for worker in report.state.workers:
            if worker.is_silent:
                host.silent_versions.update(item.version for item in worker.loads)
                continue
            if report.state.current_version and not worker.is_draining:
                groups[worker.address if worker.is_single_version else ""].append(worker)
            for load in worker.loads:
                counts = load.request_count - load.evaluation_count, load.evaluation_count
                for is_evaluation, count in zip((False, True), counts, strict=True):
                    kind = load.version, is_evaluation, worker.engine_fingerprint
                    if count:
                        host.request_counts.append((kind, count))
        self._count_requests(host, 1)
        previous, host.holders = host.holders, {}
        for name, workers in groups.items():
            holder = host.holders[name] = previous.get(name) or Holder()
            if adopts_plan or name not in previous:
                holder.target = host.plan.worker_targets.get(workers[0].address, WorkerTarget())
            holder.update(report, workers, is_follower)
        self._changed_addresses.discard(report.address)
        if is_follower:
            self._changed_addresses.add(report.address)

    def remove_host(self, address: str) -> None:
        self._count_requests(self._hosts.pop(address), -1)
        self._changed_addresses.discard(address)

    def get_plan(self, address: str) -> HostPlan:
        return self._hosts[address].plan

    def record_head(self, version: int, now_seconds: float) -> None:
        """Call it on an origin that does not allocate too, so that it knows the deadlines."""
        self._pacer.record_head(version, now_seconds)

    def update_plans(
        self, demands: Collection[Demand], now_seconds: float, *, is_roster_complete: bool = True
    ) -> Allocation:
        """Run one round, in O(N log N). `demands` are those of gateways and sessions.

        While the roster is incomplete, a version may be in use on a host that is not in it yet:
        none is then given up or refused.
        """
        holders = [holder for host in self._hosts.values() for holder in host.holders.values()]
        head_version = max((holder.head_version for holder in holders), default=0)
        self.record_head(head_version, now_seconds)
        versions = {head_version}
        for target in () if is_roster_complete else (holder.target for holder in holders):
            versions.update(v for v in target.old_versions if v not in target.surplus_versions)
        running = [Demand(VersionKey(self._model, v), Activity.RUNNING) for v in versions]
        use_times = self._update_states([*demands, *running], head_version, now_seconds)
        claim_round = ClaimRound(holders, self._states, head_version, now_seconds)
        placements = claim_round.claim_first_holders()
        for demand in [demand for demand, placement in placements.items() if placement.refusal]:
            silent_versions = (host.silent_versions for host in self._hosts.values())
            if not is_roster_complete or any(demand.key.version in s for s in silent_versions):
                del placements[demand]
        worker_count = max(sum(holder.worker_count for holder in holders), 1)
        mean_count = self._request_counts.total() / worker_count
        ratio = self._pacer.compute_packing_ratio(holders[0], now_seconds) if holders else 1.0
        claim_round.claim_more_holders(compute_request_limit(ratio * mean_count))
        claimed_versions = claim_round.list_claimed_versions()
        has_surplus = self._update_targets(holders, claimed_versions, use_times, now_seconds)
        self._update_standbys(use_times, head_version)
        is_active = has_surplus or bool(use_times)
        next_round_seconds = now_seconds + ROUND_INTERVAL_SECONDS if is_active else math.inf
        served_demands = [demand for demand, state in self._states.items() if state.is_served]
        return Allocation(self._build_plans(), placements, served_demands, next_round_seconds)

    def _count_requests(self, host: _Host, sign: int) -> None:
        for kind, count in host.request_counts:
            self._request_counts[kind] += sign * count
            if not self._request_counts[kind]:
                del self._request_counts[kind]

    def _update_states(
        self, demands: Collection[Demand], head_version: int, now_seconds: float
    ) -> dict[int, float]:
        """Return the time of the last request on each old version in demand."""
        counts = {
            demand: 0
            for demand in demands
            if demand.key.version <= head_version - (demand.activity is Activity.IDLE)
        }
        for (version, is_evaluation, engine_fingerprint), count in self._request_counts.items():
            if version < head_version:
                key = VersionKey(self._model, version)
                counts[Demand(key, Activity.RUNNING, is_evaluation, engine_fingerprint)] = count
        delay_seconds = REPORT_DELAY_HEARTBEAT_COUNT * compute_heartbeat_interval(len(self._hosts))
        min_seconds = now_seconds - delay_seconds
        states = self._states
        for demand, state in list(states.items()):
            state.is_listed = demand in counts
            if demand.activity is Activity.WAITING:  # Reports can miss its short requests.
                age_seconds = now_seconds - state.list_seconds
                is_recent = state.is_served and age_seconds < VERSION_REQUEST_LIFETIME_SECONDS
            else:
                is_recent = state.request_count > 0 and state.count_seconds > min_seconds
            if not (state.is_listed or is_recent):
                del states[demand]
        for demand, count in counts.items():
            state = states.setdefault(demand, DemandState(now_seconds, now_seconds))
            state.list_seconds = now_seconds
            if count >= state.request_count or state.count_seconds <= min_seconds:
                state.request_count, state.count_seconds = count, now_seconds
        used_keys = {demand.key for demand in states if demand.activity is not Activity.IDLE}
        for demand in (demand for demand in states if demand.key in used_keys):
            states[demand].use_seconds = now_seconds
        return {
            d.key.version: states[d].use_seconds for d in states if d.key.version < head_version
        }

    def _update_targets(
        self,
        holders: list[Holder],
        claimed_versions: set[int],
        use_times: Mapping[int, float],
        now_seconds: float,
    ) -> bool:
        """Return whether a holder still waits to leave a surplus version."""
        versions = (holder.serving_version for holder in holders if holder.is_single_version)
        loadable_version = max(versions, default=0)
        followers = [h for h in holders if h.is_follower and not h.is_settled(loadable_version)]
        surplus = [
            (holder, version)
            for holder in followers
            for version in self._list_surplus(holder, claimed_versions, use_times)
        ]
        moves = self._pacer.select_moves(surplus, holders, use_times, now_seconds)
        waiting: dict[Holder, tuple[int, ...]] = {}
        for holder, version in (item for item in surplus if item not in moves):
            waiting[holder] = (*waiting.get(holder, ()), version)
        used_versions = {version for version in use_times if use_times[version] == now_seconds}
        unplaced_versions = used_versions - claimed_versions
        for holder in followers:
            surplus_versions = waiting.get(holder, ())
            target = _build_target(
                holder, surplus_versions, moves, unplaced_versions, loadable_version
            )
            if target != holder.target:
                holder.set_target(target)
                self._changed_addresses.add(holder.report.address)
        return bool(waiting)

    def _list_surplus(
        self, holder: Holder, claimed_versions: set[int], demanded_versions: Collection[int]
    ) -> list[int]:
        """Return the unclaimed versions that the holder leaves only when the pacer says so."""
        claims, worker = holder.claims, holder.workers[0]
        versions = [v for v in holder.held_versions if v < holder.head_version and v not in claims]
        if not versions:
            return []
        pending = [version for version in claims if version not in holder.ready_versions]
        can_wait = versions[0] in claimed_versions or not holder.request_counts.get(versions[0])
        if pending and not (pending == [holder.head_version] and can_wait):
            return []  # Requests wait for the holder.
        if holder.is_single_version:
            is_unused = worker.refusal_code and not worker.active_count
            return (
                []
                if is_unused or holder.is_failing or versions != [worker.engine_version]
                else versions
            )
        # A spare slot saves the hand-offs, and spreads the version's requests.
        versions = [v for v in versions if v in demanded_versions and v in holder.ready_versions]
        versions.sort(key=lambda v: (v not in holder.fixed_versions, holder.ranks[v]))
        while versions and holder.has_capacity():
            version = versions.pop(0)
            claims[version] = Demand(VersionKey(self._model, version), Activity.IDLE)
        return [version for version in versions if holder.request_counts.get(version)]

    def _update_standbys(self, demanded_versions: Collection[int], head_version: int) -> None:
        """Keep the files of each version that no host can rebuild, on a host without its keeper.

        Only a host that still has them is chosen, so a standby copy costs no download.
        """
        hosts = self._hosts.values()
        reports = (host.report for host in hosts)
        starts = (
            r.oldest_history_version for r in reports if r.state.current_version == head_version
        )
        window_start = min(filter(None, starts), default=math.inf)
        versions = {version for version in demanded_versions if version < window_start}
        options = []
        for host in hosts if versions else ():
            for item in host.report.state.versions:
                is_available = item.version in versions and not item.is_evicting
                if is_available and all(
                    item.version not in h.claims for h in host.holders.values()
                ):
                    is_new = item.version not in host.plan.slot_versions
                    options.append((is_new, item.version, host.report.address))
        standbys: dict[str, tuple[int, ...]] = {}  # By host address.
        for _, version, address in sorted(options):
            chosen_versions, host = standbys.get(address, ()), self._hosts[address]
            if version in versions and len(chosen_versions) < host.count_spare_slots():
                standbys[address] = (*chosen_versions, version)
                versions.remove(version)
        for address, host in self._hosts.items():
            if (chosen_versions := standbys.get(address, ())) != host.standby_versions:
                host.standby_versions = chosen_versions
                if any(holder.is_follower for holder in host.holders.values()):
                    self._changed_addresses.add(address)

    def _build_plans(self) -> list[str]:
        """Return the addresses of the hosts whose plans have changed."""
        addresses = []
        for address in sorted(self._changed_addresses):
            host = self._hosts[address]
            if (plan := host.build_plan()) != host.plan:
                host.plan = plan
                addresses.append(address)
        self._changed_addresses.clear()
        return addresses


def _build_target(
    holder: Holder,
    surplus_versions: tuple[int, ...],
    moves: Mapping[Surplus, float],
    unplaced_versions: set[int],
    loadable_version: int,
) -> WorkerTarget:
    head_version = holder.head_version
    old_versions = (*[v for v in holder.claims if v < head_version], *surplus_versions)
    handoff_seconds, should_drain = holder.target.handoff_seconds, holder.target.should_drain
    if dropped := [v for v in holder.held_versions if v < head_version and v not in old_versions]:
        handoff_seconds = max(moves.get((holder, v), URGENT_HANDOFF_SECONDS) for v in dropped)
        if unplaced_versions.issuperset(dropped):
            handoff_seconds = 0.0  # No worker prefills them now.
        is_awaited = holder.has_served_head() or not set(old_versions) <= set(holder.held_versions)
        # A drain may save a turn. It only delays the others if versions already take turns.
        should_drain = not is_awaited and unplaced_versions == set(dropped)
    return WorkerTarget(
        head_version,
        old_versions,
        handoff_seconds,
        should_drain,
        loadable_version * holder.is_single_version,
        surplus_versions,
    )

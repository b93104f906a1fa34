"""The retention planner: which hosts keep which old versions. No I/O and no clock.

A host with K slots retains at most K - 2 versions besides the current one and the next download.
The plan looks one activation ahead by treating the current version as already old, so a host knows
what to evict at the moment that it activates.

1. Every version in demand gets one retainer before any gets a second. The remaining slots are
   divided in proportion to fleet-wide pins, which evens out the load after hand-offs.
2. A retainer gives a version up only while another host has acknowledged retaining it, so two hosts
   never hand a version to each other and both evict it.
3. A version in demand that no host holds is reloaded from the archive by one host.
4. When slots run out, requests outrank idle sessions, whose version can be reloaded later.
5. A version that only evaluations need gets a slot only while every other old version has one.
6. A host that is too far behind starts no evaluation, so an awaited version gets another retainer.
   So does one whose retainers a gateway cannot reach.
7. A host whose engines have failed keeps the versions that it has, but counts as no holder.

`engine_groups` divides a fleet whose engines differ.
`engine_planner` adds the assignments of the workers whose engines hold one version.

All state comes from heartbeats: a planner that has just started continues from the plans that the
hosts echo. A wrong or missing plan costs a reload or an explicit abort, never a wrong output.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from weightcast.errors import ErrorCode
from weightcast.fleet.engine_groups import EngineGroup, EngineVersion, group_hosts
from weightcast.fleet.engine_planner import RESERVED_SLOT_COUNT, EnginePlanner
from weightcast.fleet.evaluations import find_evaluation_versions
from weightcast.fleet.keepers import (
    MAX_FAILED_RELOAD_COUNT,
    PlannedEngine,
    find_newest_loaded_version,
)
from weightcast.fleet.messages import HostReport, RetentionPlan
from weightcast.fleet.substitutes import (
    LinkOutage,
    get_availability,
    list_outages,
    list_substitutes,
)
from weightcast.fleet.timing import compute_heartbeat_interval
from weightcast.versions.state import EngineAssignment

SLOTS_PER_VERSION_FOR_REDUNDANCY = 4  # With fewer, second copies would unbalance the load.
REPORT_DELAY_HEARTBEAT_COUNT = 2  # Until a request that has moved is in a report again.
_MAX_REMEMBERED_FAILURE_COUNT = 64  # Of versions, for each host.
_FAILED_RELOAD_CAUSE = "the hosts failed to reload it from the archive, which may have dropped it"


class PlanningResult(NamedTuple):
    changed_addresses: list[str]
    unplaceable_versions: dict[int, str]  # Requests need them; the values say why none is held.
    next_planning_seconds: float = math.inf  # When to plan again even if nothing has changed.


class _Host:
    """A host's last report, indexed for planning, and what the planner has assigned to it."""

    slot_count: int  # For one round: `total_slot_count`, less what `_EngineFailures` reserves.

    def __init__(self, report: HostReport) -> None:
        self.plan = report.plan
        self.confirmed_versions: set[int] = set()  # Retained, resident and acknowledged.
        self.retained_versions: set[int] = set()
        self.engine_fingerprints: frozenset[bytes] = frozenset()  # They outlast a worker's restart.
        # By version: the number of the last report that its reload has failed or was deferred.
        # Such reports expire, so two impaired hosts would otherwise alternate forever.
        self.failure_numbers: dict[int, int] = {}
        self.outages: list[LinkOutage] = []  # Those that name all of `_worker_addresses`.

    def record_failures(self, report_number: int) -> None:
        versions = [*self.report.failed_reload_versions, *self.report.deferred_reload_versions]
        versions += (w.failed_version for w in self.workers if not w.is_single_version)
        for version in filter(None, versions):
            self.failure_numbers.pop(version, None)
            self.failure_numbers[version] = report_number
            if len(self.failure_numbers) > _MAX_REMEMBERED_FAILURE_COUNT:
                del self.failure_numbers[next(iter(self.failure_numbers))]

    def update(self, report: HostReport, is_follower: bool, adopts_plan: bool) -> None:
        state = report.state
        self.report = report
        self.is_follower = is_follower
        workers = [worker for worker in state.workers if not worker.is_draining]
        # A worker that hangs may continue, so its host's versions are not declared unplaceable.
        is_silent = any(worker.is_silent for worker in workers)
        self.silent_versions = {resident.version for resident in state.versions if is_silent}
        workers = [worker for worker in workers if not worker.is_silent]
        self._worker_addresses = [w.address for w in workers if not w.is_single_version]
        self.workers = workers
        fingerprints = frozenset(worker.engine_fingerprint for worker in workers) - {b""}
        self.engine_fingerprints = fingerprints or self.engine_fingerprints
        can_retain = any(not worker.is_single_version for worker in workers)
        self.admits_evaluations = state.is_admitting and any(
            worker.refusal_code != ErrorCode.VERSION_LAG_EXCEEDED
            for worker in workers
            if not worker.is_single_version
        )
        slot_count = max(state.max_resident_versions - RESERVED_SLOT_COUNT, 0)
        self.total_slot_count = slot_count if can_retain else 0
        # Of the versions on which a request can resume here.
        self.pin_counts = {
            resident.version: resident.pin_count
            for resident in state.versions
            if not resident.is_evicting
            and any(w.can_run_version(resident.version) for w in workers)
        }
        if adopts_plan or not is_follower:
            self.plan = report.plan
            self.retained_versions = set(report.plan.retained_versions)
        if report.plan.sequence == self.plan.sequence:
            self.confirmed_versions = set(self.retained_versions)
        self.confirmed_versions.intersection_update(self.pin_counts)
        # Retained versions on which its engines fail.
        self.failing_versions = self.retained_versions.intersection(
            item.version for item in state.versions if can_retain and not item.is_evicting
        ).difference(self.pin_counts)
        assignments, default = self.plan.engine_assignments, EngineAssignment()
        self.engines = [
            PlannedEngine(
                report,
                worker,
                is_follower,
                assignments.get(worker.address, default),
                self.failure_numbers,
            )
            for worker in workers
            if worker.is_single_version
        ]

    def release_version(self, version: int) -> None:
        self.retained_versions.remove(version)
        self.confirmed_versions.discard(version)

    def can_start_requests(self, version: int) -> bool:
        is_reachable = all(outage.version != version for outage in self.outages)
        is_deferred = version in self.report.deferred_reload_versions
        return self.admits_evaluations and is_reachable and not is_deferred

    def update_outages(self, outages: Collection[LinkOutage]) -> None:
        self.outages = [o for o in outages if o.worker_addresses.issuperset(self._worker_addresses)]
        for engine in self.engines:
            engine.outages = tuple(o for o in outages if engine.state.address in o.worker_addresses)

    def can_reload(self, version: int) -> bool:
        """A worker that hangs blocks an idle version's eviction, which the host then cancels."""
        return (
            version < self.report.state.current_version
            and version not in self.report.failed_reload_versions
            and version not in self.report.deferred_reload_versions
            and any(worker.can_run_version(version) for worker in self.workers)
            and all(
                resident.is_evicting and not resident.pin_count
                for resident in self.report.state.versions
                if resident.version == version
            )
        )


class RetentionPlanner:
    def __init__(self) -> None:
        self._hosts: dict[str, _Host] = {}
        self._engine_planner = EnginePlanner()
        self._report_count = 0
        self._retained_versions: set[int] = set()  # The old ones, after the last round.

    def update_host(self, report: HostReport, *, is_follower: bool, adopts_plan: bool) -> None:
        """Only a follower's plan is changed. `adopts_plan` discards what it has not received."""
        host = self._hosts.get(report.address)
        if host is None:
            host, adopts_plan = self._hosts.setdefault(report.address, _Host(report)), True
        host.update(_remove_local_pins(report), is_follower, adopts_plan)
        self._report_count += 1
        host.record_failures(self._report_count)

    def remove_host(self, address: str) -> None:
        del self._hosts[address]

    def get_plan(self, address: str) -> RetentionPlan:
        return self._hosts[address].plan

    def update_plans(
        self,
        awaited_versions: Collection[int],
        *,
        awaited_engines: Collection[EngineVersion] = (),
        outages: Collection[LinkOutage] = (),
        session_counts: Mapping[int, int] | None = None,
        evaluation_versions: Collection[int] = (),
        is_roster_complete: bool = True,
        now_seconds: float = 0.0,
    ) -> PlanningResult:
        """Replan in O(N log N). A request is waiting for a holder of each awaited version.

        While the roster is incomplete, a version may be pinned or held on a host that is not in it
        yet: nothing is then dropped for lack of demand, reloaded or declared unplaceable.
        Only evaluations wait for the `evaluation_versions`, or have sessions on them.
        """
        for host in self._hosts.values():
            host.update_outages(outages)
        session_counts = session_counts or {}
        evaluation_versions = find_evaluation_versions(
            [host.report for host in self._hosts.values()],
            evaluation_versions,
            {*awaited_versions, *session_counts}.difference(evaluation_versions),
        )
        failures = _EngineFailures(
            self._hosts.values(), awaited_versions, session_counts, evaluation_versions
        )
        failures.reserve_slots()
        hosts, awaited_versions = failures.working_hosts, failures.awaited_versions
        groups = group_hosts(
            hosts, awaited_versions, awaited_engines, session_counts, evaluation_versions
        )
        unplaceable_versions, releasable_versions = _assign_retainers(
            groups, evaluation_versions, is_roster_complete
        )
        if self._has_version_drained(awaited_versions, session_counts):
            # Slots are becoming free, so the wait for one starts again.
            causes = unplaceable_versions
            unplaceable_versions = {
                v: causes[v] for v in causes if causes[v] == _FAILED_RELOAD_CAUSE
            }
        next_planning_seconds = math.inf
        if engines := [engine for host in self._hosts.values() for engine in host.engines]:
            causes = self._engine_planner.update_assignments(
                engines,
                now_seconds,
                REPORT_DELAY_HEARTBEAT_COUNT * compute_heartbeat_interval(len(self._hosts)),
                awaited_versions=awaited_versions,
                awaited_engines=awaited_engines,
                session_counts=session_counts,
                evaluation_versions=evaluation_versions,
                retained_versions=_find_shared_versions(hosts, engines),
                is_roster_complete=is_roster_complete,
            )
            next_planning_seconds = self._engine_planner.next_planning_seconds
            unplaceable_versions = {v: causes[v] for v in unplaceable_versions if v in causes}
        loadable_version = find_newest_loaded_version(engines)
        engine_hosts = [host for host in self._hosts.values() if host.engines]
        standby_versions = _assign_standby_versions(engine_hosts, session_counts)
        for version in failures.retain_copies():
            unplaceable_versions.pop(version, None)
        changed_addresses = []
        for address, host in self._hosts.items():
            if not host.is_follower:
                continue
            plan = host.plan
            retained = tuple(sorted(host.retained_versions))
            releasable = releasable_versions.get(host, ())
            released = tuple([v for v in host.pin_counts if v in releasable and v not in retained])
            reloads = tuple(
                [v for v in retained if v not in host.pin_counts and v not in host.failing_versions]
            )
            sequence = plan.sequence + (retained != plan.retained_versions)
            standby = tuple(standby_versions.get(host, ()))
            assignments = {engine.state.address: engine.assignment for engine in host.engines}
            host.plan = RetentionPlan(
                sequence,
                retained,
                released,
                reloads,
                assignments,
                standby,
                loadable_version if assignments else 0,
                tuple(
                    [v for v in reloads if v in awaited_versions and v not in evaluation_versions]
                ),
            )
            if host.plan != plan:
                changed_addresses.append(address)
        return PlanningResult(changed_addresses, unplaceable_versions, next_planning_seconds)

    def _has_version_drained(
        self, awaited_versions: Collection[int], session_counts: Mapping[int, int]
    ) -> bool:
        """Return whether the demand for a version that the last round retained has ended."""
        hosts = self._hosts.values()
        drained_versions = self._retained_versions.difference(
            awaited_versions,
            session_counts,
            (item.version for h in hosts for item in h.report.state.versions if item.pin_count),
        )
        self._retained_versions = {
            v for h in hosts for v in h.retained_versions if v < h.report.state.current_version
        }
        return bool(drained_versions)


def _remove_local_pins(report: HostReport) -> HostReport:
    """A host with only `LocalVersions` processes adds no slot, and its pins never move."""
    state = report.state
    if state.workers or not state.local_client_count:
        return report
    versions = tuple(replace(resident, pin_count=0) for resident in state.versions)
    return replace(report, state=replace(state, versions=versions))


def _needs_retainer(version: int, newest_version: int) -> bool:
    """The newest version needs none until the next activation, so any other may take its slot."""
    return version < newest_version


class _EngineFailures:
    """Keeps, outside a planning round, the copies on which engines fail.

    No request can continue on them, but the engine may recover, and a reload elsewhere may fail.
    """

    def __init__(
        self,
        hosts: Collection[_Host],
        awaited_versions: Collection[int],
        session_versions: Collection[int],
        evaluation_versions: set[int],
    ) -> None:
        self.working_hosts: list[_Host] = []
        # Their workers all have no version, after failing on one that others load.
        self._failed_hosts: list[_Host] = []
        loaded_version = max((w.loaded_version for h in hosts for w in h.workers), default=0)
        for host in hosts:
            has_failed = host.workers and all(
                0 == w.loaded_version < w.error_version <= loaded_version for w in host.workers
            )
            (self._failed_hosts if has_failed else self.working_hosts).append(host)
        self.awaited_versions = set(awaited_versions).union(  # Those requests wait for a load.
            v for host in self._failed_hosts for v, count in host.pin_counts.items() if count
        )
        self._needed_versions = {*self.awaited_versions, *session_versions}
        self._evaluation_versions = evaluation_versions

    def reserve_slots(self) -> None:
        """Before the round: withhold the slots of training's failing copies from it."""
        training_versions = self._needed_versions - self._evaluation_versions
        for host in self.working_hosts:
            reserved_count = len(host.failing_versions & training_versions)
            host.slot_count = max(host.total_slot_count - reserved_count, 0)
        for host in self._failed_hosts:
            host.slot_count = host.total_slot_count
            host.retained_versions.intersection_update(host.pin_counts)

    def retain_copies(self) -> set[int]:
        """After the round: give its free slots to the failing versions that no host has confirmed.

        Return those that got one, and the versions of the failed hosts.
        """
        kept_versions = {version for host in self._failed_hosts for version in host.pin_counts}
        versions = {version for host in self.working_hosts for version in host.failing_versions}
        if not versions:
            return kept_versions
        for host in self.working_hosts:
            versions -= host.confirmed_versions
        newest_version = max(host.report.state.current_version for host in self.working_hosts)
        for host in self.working_hosts:
            for version in sorted(
                host.failing_versions & versions,
                key=lambda v: (v not in self._needed_versions, v in self._evaluation_versions),
            ):
                if len(host.retained_versions) >= host.total_slot_count:
                    for other in tuple(host.retained_versions):
                        if not _needs_retainer(other, newest_version):
                            host.release_version(other)
                if len(host.retained_versions) < host.total_slot_count:
                    host.retained_versions.add(version)
                    kept_versions.add(version)
        return kept_versions


def _assign_retainers(
    groups: list[EngineGroup[_Host]], evaluation_versions: set[int], is_roster_complete: bool
) -> tuple[dict[int, str], dict[_Host, set[int]]]:
    """Return the versions that no group can place, and those that each host may release."""
    causes: dict[int, str] = {}
    placeable_versions: set[int] = set()
    releasable_versions: dict[_Host, set[int]] = {}
    for group in groups:
        planning_round = _PlanningRound(
            group.hosts,
            group.awaited_versions,
            group.session_counts,
            evaluation_versions,
            is_roster_complete,
        )
        causes |= (group_causes := planning_round.assign_retainers())
        placeable_versions |= group.awaited_versions - group_causes.keys()
        versions = evaluation_versions.union(+planning_round.confirmed_counts)
        releasable_versions |= dict.fromkeys(group.hosts, versions)
    return {v: c for v, c in causes.items() if v not in placeable_versions}, releasable_versions


def _find_shared_versions(hosts: Iterable[_Host], engines: list[PlannedEngine]) -> set[int]:
    """Return the versions that hosts retain, and on which requests of `engines` can continue."""
    fingerprints = {engine.state.engine_fingerprint for engine in engines} - {b""}
    return {
        version
        for host in hosts
        if fingerprints <= host.engine_fingerprints
        for version in host.retained_versions
    }


def _assign_standby_versions(
    hosts: list[_Host], session_versions: Iterable[int]
) -> dict[_Host, list[int]]:
    """Leave each kept version's files on one host that has them, but not its only keeper's.

    The versions of sessions that have no keeper get the remaining slots.
    """
    kept = {host: {engine.assignment.kept_version for engine in host.engines} for host in hosts}
    host_counts = Counter(version for versions in kept.values() for version in versions)
    idle_versions = set(session_versions).difference(host_counts)
    unassigned_versions = idle_versions.union(host_counts)
    copies = [
        (host, resident.version)
        for host in hosts
        for resident in host.report.state.versions
        if host_counts[resident.version] > (resident.version in kept[host])
        or (
            resident.version in idle_versions
            and resident.version < host.report.state.current_version
        )
        if not resident.is_evicting
    ]
    copies.sort(key=lambda c: (c[1] in idle_versions, c[1] not in c[0].plan.standby_versions))
    assigned: defaultdict[_Host, list[int]] = defaultdict(list)
    for host, version in copies:
        slot_count = host.report.state.max_resident_versions - RESERVED_SLOT_COUNT - host.slot_count
        if (
            version in unassigned_versions
            and len(assigned[host]) < slot_count
            and all(e.state.copies_weights and not e.assignment.needs_files for e in host.engines)
        ):
            assigned[host].append(version)
            unassigned_versions.remove(version)
    return assigned


class _PlanningRound:
    def __init__(
        self,
        hosts: Iterable[_Host],
        awaited_versions: Collection[int],
        session_counts: Mapping[int, int],
        evaluation_versions: set[int],
        is_roster_complete: bool,
    ) -> None:
        self._hosts = list(hosts)
        self._awaited_versions = awaited_versions
        self._evaluation_versions = evaluation_versions
        self._is_roster_complete = is_roster_complete
        self._holders: defaultdict[int, list[_Host]] = defaultdict(list)
        self._retainer_counts: Counter[int] = Counter()
        self.confirmed_counts: Counter[int] = Counter()
        self._outages = dict.fromkeys(outage for host in self._hosts for outage in host.outages)
        self._unreachable_counts: Counter[tuple[int, LinkOutage]] = Counter()  # Of those confirmed.
        self._failure_counts: Counter[int] = Counter()
        demand = defaultdict(int, dict.fromkeys(awaited_versions, 1))
        for host in self._hosts:
            for version in host.report.failed_reload_versions:
                self._failure_counts[version] += 1
            for resident in host.report.state.versions:
                demand[resident.version] += resident.pin_count
            for version in host.pin_counts:
                self._holders[version].append(host)
            if not is_roster_complete:
                for version in host.retained_versions:
                    demand[version] += 1
        self._active_versions = {version for version, count in demand.items() if count}
        for version, session_count in session_counts.items():
            demand[version] += session_count
        self._demand = {version: count for version, count in demand.items() if count > 0}
        self._serving_count = sum(bool(host.workers) for host in self._hosts)
        self._reloading_host_count = sum(host.slot_count > 0 for host in self._hosts)
        self._slot_count = sum(host.slot_count for host in self._hosts)
        self._newest_version = max((h.report.state.current_version for h in self._hosts), default=0)
        self._defer_excess_evaluations()
        for host in self._hosts:
            self._count_valid_assignments(host)
        self._quotas = self._compute_quotas()

    def assign_retainers(self) -> dict[int, str]:
        """Update each follower's `retained_versions`; return the unplaceable versions."""
        held_versions = sorted(version for version in self._demand if self._holders[version])
        lost_versions = sorted(
            version
            for version in self._demand
            if not self._holders[version] and version < self._newest_version
        )
        for version in held_versions:
            self._fill_quota(version, self._holders[version], 1)
            self._displace_retained_version(version, self._holders[version])
        for version in lost_versions:
            if self._is_roster_complete and not self._has_reload_failed(version):
                self._fill_quota(version, (h for h in self._hosts if h.can_reload(version)), 1)
                self._displace_retained_version(
                    version, (h for h in self._hosts if h.can_reload(version))
                )
        for version in held_versions:
            self._fill_quota(version, self._holders[version], self._quotas[version])
        for version in held_versions:
            if version in self._awaited_versions and self._is_roster_complete:
                for outage in list_outages(self._outages, version):
                    self._add_admitting_retainer(version, outage)
        for host in self._hosts:
            if host.is_follower and len(host.retained_versions) < host.slot_count:
                self._fill_spare_slots(host)
        return {v: cause for v in lost_versions if (cause := self._describe_unplaceable(v))}

    def _defer_excess_evaluations(self) -> None:
        """Ignore the demand that does not fit beside training's. Its requests wait."""
        if not (self._evaluation_versions and self._slot_count):
            return
        old_versions = {version for version in self._demand if version < self._newest_version}
        spare_count = max(self._slot_count - len(old_versions - self._evaluation_versions), 0)
        retained = {version for host in self._hosts for version in host.retained_versions}
        versions = sorted(
            (
                version
                for version in old_versions & self._evaluation_versions
                if self._holders[version] or not self._has_reload_failed(version)
            ),
            key=lambda v: (
                v not in self._active_versions,
                v not in retained,
                not self._holders[v],
                v,
            ),
        )
        for version in versions[spare_count:]:
            del self._demand[version]

    def _count_valid_assignments(self, host: _Host) -> None:
        for version in tuple(host.retained_versions):
            is_valid = version in self._demand and (
                version in host.pin_counts
                or (
                    host.can_reload(version)
                    and all(version in holder.failure_numbers for holder in self._holders[version])
                )
            )
            if is_valid and len(host.retained_versions) <= host.slot_count:
                self._retainer_counts[version] += 1
                self._count_confirmation(host, version, 1)
            else:
                host.release_version(version)

    def _count_confirmation(self, host: _Host, version: int, increment: int) -> None:
        if version in host.confirmed_versions:
            self.confirmed_counts[version] += increment
            for outage in host.outages:
                self._unreachable_counts[version, outage] += increment

    def _compute_quotas(self) -> dict[int, int]:
        """Divide the slots by demand; what a version's holders cannot take goes to the others."""
        is_redundant = self._slot_count >= SLOTS_PER_VERSION_FOR_REDUNDANCY * len(self._demand)
        limits = {version: max(len(self._holders[version]), 1) for version in self._demand}
        quotas = {version: min(1 + is_redundant, limits[version]) for version in self._demand}
        spare_count = max(self._slot_count - sum(quotas.values()), 0)
        remaining_demand = sum(self._demand.values())
        for version in sorted(quotas, key=lambda v: (limits[v] - quotas[v]) / self._demand[v]):
            share = round(spare_count * self._demand[version] / remaining_demand)
            extra_count = min(share, limits[version] - quotas[version])
            quotas[version] += extra_count
            spare_count -= extra_count
            remaining_demand -= self._demand[version]
        return quotas

    def _fill_quota(self, version: int, hosts: Iterable[_Host], quota: int) -> None:
        """Add retainers, first those for which the change causes the fewest hand-offs."""
        if self._retainer_counts[version] >= quota:
            return

        def rank_host(host: _Host) -> tuple[int, bool, int]:
            failure_number = (
                0 if version in host.pin_counts else host.failure_numbers.get(version, 0)
            )
            if len(host.retained_versions) < host.slot_count:
                return failure_number, False, -host.pin_counts.get(version, 0)
            lost_count = min([host.pin_counts.get(v, 0) for v in host.retained_versions])
            return failure_number, True, lost_count - host.pin_counts.get(version, 0)

        candidates = [
            host
            for host in hosts
            if host.is_follower and host.slot_count and version not in host.retained_versions
        ]
        for host in sorted(candidates, key=rank_host):
            if len(host.retained_versions) < host.slot_count or self._vacate_slot(host, version):
                self._assign(host, version)
                if self._retainer_counts[version] >= quota:
                    return

    def _add_admitting_retainer(self, version: int, outage: LinkOutage | None) -> None:
        """Add a host with a spare slot and a higher availability than every retainer."""
        if not _needs_retainer(version, self._newest_version):
            return
        retainers = [host for host in self._hosts if version in host.retained_versions]
        candidates = [
            host
            for host in list_substitutes(retainers, self._hosts, outage)
            if host.is_follower and (version in host.pin_counts or host.can_reload(version))
        ]
        # Each round drops the reload of a held version, so this one repeats the last choice.
        candidates.sort(
            key=lambda h: (
                not all(get_availability(h, outage)),
                version not in h.pin_counts,
                version not in h.plan.retained_versions,
            )
        )
        for host in candidates:
            has_slot = len(host.retained_versions) < host.slot_count
            if has_slot or self._vacate_slot(host, version, is_required=True):
                self._assign(host, version)
                return
        if all(outage in host.outages for host in retainers):
            self._displace_evaluation(version, (h for h in candidates if outage not in h.outages))

    def _displace_evaluation(self, version: int, hosts: Iterable[_Host]) -> None:
        """Give one evaluation's slot to `version`, unless that is an evaluation's too."""
        for host in () if version in self._evaluation_versions else hosts:
            if others := host.retained_versions & self._evaluation_versions:
                self._unassign(host, min(others))
                self._assign(host, version)
                return

    def _vacate_slot(self, host: _Host, claimant_version: int, is_required: bool = False) -> bool:
        """A copy that `is_required` ranks as a first one, but displaces no evaluation."""
        is_first_copy = not self._retainer_counts[claimant_version]
        is_required |= is_first_copy
        for version in sorted(host.retained_versions, key=lambda v: host.pin_counts.get(v, 0)):
            is_kept_elsewhere = self._is_kept_elsewhere(host, version)
            is_surplus = self._retainer_counts[version] > self._quotas[version]
            is_newest = not _needs_retainer(version, self._newest_version)
            is_outranked = (
                is_first_copy
                and version in self._evaluation_versions
                and claimant_version not in self._evaluation_versions
                and claimant_version < self._newest_version
                and len(self._holders[claimant_version]) == 1
            )
            if (is_kept_elsewhere and (is_required or is_surplus)) or (
                is_required and (is_newest or is_outranked)
            ):
                self._unassign(host, version)
                return True
        return False

    def _is_kept_elsewhere(self, host: _Host, version: int) -> bool:
        """For training, each gateway that reaches `host` must reach another confirmed retainer."""
        other_count = self.confirmed_counts[version] - (version in host.confirmed_versions)
        return other_count > 0 and all(
            outage in host.outages or other_count > self._unreachable_counts[version, outage]
            for outage in (() if version in self._evaluation_versions else self._outages)
        )

    def _displace_retained_version(self, version: int, hosts: Iterable[_Host]) -> None:
        """If requests need `version` and no slot is left, take the last copy of another version.

        A holder of `version` gives up a reload: it does not evict pins that cannot move, so the
        reload would wait forever. Another host gives up a version that only idle sessions need.
        An evaluation's version is displaced first, and displaces none.
        """
        if not self._lacks_retainer(version) or version in self._evaluation_versions:
            return
        candidates = [
            (host, other)
            for host in hosts
            if host.is_follower and version < host.report.state.current_version
            for other in host.retained_versions
            if other in self._evaluation_versions
            or other
            not in (host.pin_counts if version in host.pin_counts else self._active_versions)
        ]
        if candidates:
            host, other = min(
                candidates,
                key=lambda item: (
                    item[0].failure_numbers.get(version, 0),
                    item[1] not in self._evaluation_versions,
                ),
            )
            self._unassign(host, other)
            self._assign(host, version)

    def _fill_spare_slots(self, host: _Host) -> None:
        for version in sorted(host.pin_counts, key=host.pin_counts.__getitem__, reverse=True):
            is_useful = host.pin_counts[version] and version not in host.retained_versions
            if is_useful and len(host.retained_versions) < host.slot_count:
                self._assign(host, version)

    def _assign(self, host: _Host, version: int) -> None:
        host.retained_versions.add(version)
        self._retainer_counts[version] += 1

    def _unassign(self, host: _Host, version: int) -> None:
        self._retainer_counts[version] -= 1
        self._count_confirmation(host, version, -1)
        host.release_version(version)

    def _lacks_retainer(self, version: int) -> bool:
        return version in self._active_versions and not self._retainer_counts[version]

    def _describe_unplaceable(self, version: int) -> str:
        """Return why no host can hold `version`, or an empty string if one may yet."""
        if not (self._lacks_retainer(version) and self._is_roster_complete and self._serving_count):
            return ""
        if any(version in host.silent_versions for host in self._hosts):
            return ""
        if not self._slot_count:
            return (
                "no worker has it loaded, and none can add it: "
                f"every host has max_resident_versions={RESERVED_SLOT_COUNT}"
            )
        if self._has_reload_failed(version):
            return _FAILED_RELOAD_CAUSE
        retained_count = sum(  # The slots of idle sessions will become available.
            self._retainer_counts[v] > 0 and v < self._newest_version for v in self._active_versions
        )
        if retained_count >= self._slot_count:
            return f"no host has a slot for it: all {self._slot_count} hold other old versions"
        return ""

    def _has_reload_failed(self, version: int) -> bool:
        return self._failure_counts[version] >= min(
            MAX_FAILED_RELOAD_COUNT, self._reloading_host_count
        )

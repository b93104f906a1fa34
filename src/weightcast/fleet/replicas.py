"""Folds the hosts of each replica into one holder for the planner, and finds its leader. No I/O.

The choice is a hint: the leader and its members keep P3 whichever process is named.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from weightcast.fleet.allocator import Allocation, Allocator
from weightcast.fleet.demand import Demand
from weightcast.fleet.leader_failover import LeaderFailover
from weightcast.fleet.messages import HostPlan, HostReport
from weightcast.format.partition import Partition
from weightcast.versions.state import WorkerState

# For which members keep a working link to a leader that no agent reports, as during its restart.
UNREPORTED_LEADER_TIMEOUT_SECONDS = 10.0


_ProcessRank = tuple[bool, int, bool]
_NO_PROCESS_RANK = True, 1, True


def _count_links(reports: Iterable[HostReport]) -> Counter[str]:
    return Counter(address for item in reports for address in item.state.linked_leader_addresses)


def _rank_processes(report: HostReport, link_counts: Counter[str]) -> dict[str, _ProcessRank]:
    """By address. Among duplicates, the process that is part of the serving group comes first.

    Members count too, because a leader that continues after a pause still reports its old links.
    """
    state = report.state

    def get_link_count(address: str) -> int:
        return len(state.linked_leader_addresses) if state.partition.index else link_counts[address]

    ranks = {
        worker.address: (
            worker.is_draining or worker.is_silent,
            -get_link_count(worker.address),
            not worker.loaded_version,
        )
        for worker in state.workers
    }
    return ranks | {item: (False, -get_link_count(item), True) for item in state.client_addresses}


def _list_responsive_addresses(report: HostReport) -> list[str]:
    return [address for address, rank in _rank_processes(report, Counter()).items() if not rank[0]]


def select_hosts(reports: Collection[HostReport]) -> dict[Partition, HostReport]:
    """Return one host for each partition of one replica."""
    link_counts = _count_links(reports)

    def rank_host(report: HostReport) -> tuple[_ProcessRank, int, str]:
        rank = min(_rank_processes(report, link_counts).values(), default=_NO_PROCESS_RANK)
        leader_version = 0 if report.state.partition.index else report.state.current_version
        return rank, -leader_version, report.address

    hosts: dict[Partition, HostReport] = {}
    for report in sorted(reports, key=rank_host):
        hosts.setdefault(report.state.partition, report)
    return hosts


def find_leader(hosts: Mapping[Partition, HostReport]) -> HostReport | None:
    return next((report for partition, report in hosts.items() if not partition.index), None)


def find_leader_address(hosts: Mapping[Partition, HostReport]) -> str:
    """Return where the members dial the process with partition 0, or an empty string."""
    if (leader := find_leader(hosts)) is None:
        return ""
    ranks = _rank_processes(leader, _count_links(hosts.values()))
    return min(ranks, key=ranks.__getitem__, default="")


def find_standby_addresses(reports: Collection[HostReport]) -> set[str]:
    """Return the idle workers with partition 0 whose replica is linked to another leader."""
    link_counts = _count_links(reports)
    replicas = {item.state.replica for item in reports if item.state.linked_leader_addresses}
    return {
        worker.address
        for state in (report.state for report in reports)
        if state.replica in replicas and not (state.partition.is_whole or state.partition.index)
        for worker in state.workers
        if not (link_counts[worker.address] or worker.active_count)
    }


def find_standby_member_addresses(reports: Collection[HostReport]) -> set[str]:
    """Return the members' responsive workers without a link whose partition has one elsewhere."""
    states = [report.state for report in reports if report.state.partition.index]
    linked_partitions = {(s.replica, s.partition) for s in states if s.linked_leader_addresses}
    return {
        worker.address
        for state in states
        if (state.replica, state.partition) in linked_partitions
        for worker in state.workers
        if not (worker.is_silent or _has_leader_versions(worker))
    }


def _has_unreported_leader(members: Collection[HostReport], reports: Iterable[HostReport]) -> bool:
    """Return whether the members' only links are to a process that is in none of `reports`."""
    link_counts = _count_links(members)
    return bool(link_counts) and all(
        link_counts.keys().isdisjoint(_rank_processes(report, link_counts)) for report in reports
    )


def _has_leader_versions(worker: WorkerState) -> bool:
    """A member's worker repeats the leader's versions for as long as it has a link."""
    return bool(worker.serving_version or worker.loaded_version or worker.loading_version)


def _has_linked_worker(member: HostReport) -> bool:
    return any(_has_leader_versions(w) and not w.is_silent for w in member.state.workers)


def fold_reports(leader: HostReport, members: Collection[HostReport]) -> HostReport:
    """Return the leader's report, limited to what every host holds."""
    reports = [leader, *members]
    states = [report.state for report in reports]
    residents = [{item.version: item for item in state.versions} for state in states]
    standby_addresses = find_standby_addresses(reports)
    workers = tuple(w for w in leader.state.workers if w.address not in standby_addresses)
    state = replace(
        leader.state,
        current_version=min(state.current_version for state in states),
        max_resident_versions=min(state.max_resident_versions for state in states),
        versions=tuple(
            replace(item, is_evicting=any(other[item.version].is_evicting for other in residents))
            for item in leader.state.versions
            if all(item.version in other for other in residents)
        ),
        workers=workers if all(map(_has_linked_worker, members)) else (),
    )
    failed_versions = {version for report in reports for version in report.failed_reload_versions}
    deferred_versions = {v for report in reports for v in report.deferred_reload_versions}
    return replace(
        leader,
        state=state,
        failed_reload_versions=tuple(sorted(failed_versions)),
        deferred_reload_versions=tuple(sorted(deferred_versions)),
        has_fill_progress=any(report.has_fill_progress for report in reports),
        fill_error=max(report.fill_error for report in reports),
    )


@dataclass
class _Replica:
    reports: dict[str, HostReport] = field(default_factory=dict)  # By address.
    follower_addresses: set[str] = field(default_factory=set)
    adopting_addresses: set[str] = field(default_factory=set)  # Since the last planning round.
    is_planned: bool = False  # Only while it has a host for every partition.
    plan: HostPlan | None = None
    leader_address: str = ""  # While it is empty, the members keep their links.
    takeover_seconds: float = math.inf  # Finite while their leader is unreported.
    failover: LeaderFailover = field(default_factory=LeaderFailover)

    def select_leader(
        self, leader: HostReport, address: str, members: Collection[HostReport], now_seconds: float
    ) -> tuple[HostReport, str]:
        """Return the best ranked `leader` and its process's `address`, or those of a standby."""
        candidates = {
            item: report
            for report in self.reports.values()
            if report.state.partition == leader.state.partition
            for item in _list_responsive_addresses(report)
        }
        candidates[address] = leader
        address = self.failover.select_leader(address, candidates, members, now_seconds)
        return candidates[address], address


class ReplicaPlanner:
    """An `Allocator` that gives every host of a replica the same plan.

    While a partition has no host, the replica holds nothing and its hosts keep their last plan.
    """

    def __init__(self) -> None:
        self._allocator = Allocator()
        self._replicas: dict[str, _Replica] = {}  # By key, which is never a host's address.
        self._keys: dict[str, str] = {}  # By address; empty for a host with whole versions.
        self._changed_keys: dict[str, None] = {}

    def update_host(self, report: HostReport, *, is_follower: bool, adopts_plan: bool) -> None:
        address = report.address
        key = "" if report.state.partition.is_whole else f"replica {report.state.replica}"
        if self._keys.get(address, key) != key:
            self.remove_host(address)
        self._keys[address] = key
        if not key:
            self._allocator.update_host(report, is_follower=is_follower, adopts_plan=adopts_plan)
            return
        replica = self._replicas.setdefault(key, _Replica())
        replica.reports[address] = report
        replica.follower_addresses.discard(address)
        if is_follower:
            replica.follower_addresses.add(address)
        if adopts_plan:
            replica.adopting_addresses.add(address)
        self._changed_keys[key] = None

    def remove_host(self, address: str) -> None:
        if key := self._keys.pop(address):
            del self._replicas[key].reports[address]
            self._replicas[key].follower_addresses.discard(address)
            self._changed_keys[key] = None
        else:
            self._allocator.remove_host(address)

    def get_plan(self, address: str) -> HostPlan:
        if replica := self._replicas.get(self._keys[address]):
            is_current = address not in replica.adopting_addresses
            return replica.plan if replica.plan and is_current else replica.reports[address].plan
        return self._allocator.get_plan(address)

    def get_leader_address(self, address: str) -> str:
        """A new follower gets none until the next round: the last one may be from long ago."""
        replica = self._replicas.get(self._keys[address])
        if replica is None or address in replica.adopting_addresses:
            return ""
        return replica.leader_address

    def record_head(self, version: int, now_seconds: float) -> None:
        self._allocator.record_head(version, now_seconds)

    def update_plans(
        self, demands: Collection[Demand], now_seconds: float, *, is_roster_complete: bool = True
    ) -> Allocation:
        changed_keys = [key for key in self._changed_keys if self._fold_replica(key, now_seconds)]
        takeover_times = {
            key: replica.takeover_seconds
            for key, replica in self._replicas.items()
            if now_seconds < replica.takeover_seconds < math.inf
        }
        failover_times = {
            key: replica.failover.deadline_seconds
            for key, replica in self._replicas.items()
            if now_seconds < replica.failover.deadline_seconds < math.inf
        }
        self._changed_keys = dict.fromkeys([*takeover_times, *failover_times])
        # A replica that is about to be taken over may hold any version.
        is_complete = is_roster_complete and not takeover_times
        result = self._allocator.update_plans(demands, now_seconds, is_roster_complete=is_complete)
        changed_addresses: list[str] = []
        for key in dict.fromkeys([*changed_keys, *result.changed_addresses]):
            if (replica := self._replicas.get(key)) is None:
                changed_addresses.append(key)
                continue
            if replica.is_planned:
                replica.plan = self._allocator.get_plan(key)
            changed_addresses += replica.reports
        return result._replace(
            changed_addresses=changed_addresses,
            next_round_seconds=min(
                [result.next_round_seconds, *takeover_times.values(), *failover_times.values()]
            ),
        )

    def _fold_replica(self, key: str, now_seconds: float) -> bool:
        """Pass the replica to the planner; return whether its hosts' assignment has changed."""
        replica = self._replicas[key]
        previous = replica.plan, replica.leader_address
        hosts = select_hosts(replica.reports.values())
        leader = find_leader(hosts)
        count = leader.state.partition.count if leader else 0
        members = [report for p, report in hosts.items() if p.index and p.count == count]
        if _has_unreported_leader(members, replica.reports.values()):
            deadline_seconds = now_seconds + UNREPORTED_LEADER_TIMEOUT_SECONDS
            replica.takeover_seconds = min(replica.takeover_seconds, deadline_seconds)
            leader = leader if now_seconds >= replica.takeover_seconds else None
        else:
            replica.takeover_seconds = math.inf
        leader_address = find_leader_address(hosts) if leader else ""
        is_responsive = len(members) == count - 1 and all(map(_list_responsive_addresses, members))
        # An origin with a new follower may not have planned for a long time.
        has_new_planner = not replica.adopting_addresses.isdisjoint(replica.follower_addresses)
        if has_new_planner or not (leader_address and is_responsive):
            replica.failover = LeaderFailover()
        if leader is not None and leader_address and is_responsive:
            leader, leader_address = replica.select_leader(
                leader, leader_address, members, now_seconds
            )
        if leader is not None and len(members) == count - 1:
            is_follower = leader.address in replica.follower_addresses
            adopts_plan = leader.address in replica.adopting_addresses or not replica.is_planned
            report = replace(fold_reports(leader, members), address=key)
            self._allocator.update_host(report, is_follower=is_follower, adopts_plan=adopts_plan)
            replica.is_planned, replica.plan = True, self._allocator.get_plan(key)
        elif replica.is_planned:
            self._allocator.remove_host(key)
            replica.is_planned, replica.plan = False, None
        has_new_follower = bool(replica.adopting_addresses)
        replica.adopting_addresses.clear()
        replica.leader_address = leader_address
        if not replica.reports:
            del self._replicas[key]
            return False
        return has_new_follower or previous != (replica.plan, replica.leader_address)

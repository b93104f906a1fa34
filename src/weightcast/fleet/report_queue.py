"""Holds hosts' reports until the allocator needs them. No I/O.

Indexing a report costs more than receiving it. So a planner without followers indexes none, and one
whose rounds are far apart indexes only each host's last.
"""

from typing import NamedTuple

from weightcast.fleet.messages import HostReport
from weightcast.fleet.replicas import ReplicaPlanner


class _Update(NamedTuple):
    report: HostReport
    is_follower: bool
    adopts_plan: bool


class ReportQueue:
    def __init__(self, planner: ReplicaPlanner) -> None:
        self._planner = planner
        self._updates: dict[str, _Update] = {}  # By address.
        self._applied_addresses: set[str] = set()

    def list_addresses(self) -> list[str]:
        return list(self._updates)

    def add_report(self, report: HostReport, *, is_follower: bool, adopts_plan: bool) -> None:
        if earlier := self._updates.get(report.address):
            adopts_plan |= earlier.adopts_plan
        self._updates[report.address] = _Update(report, is_follower, adopts_plan)

    def apply_report(self, address: str) -> None:
        """Pass the host's queued report, if any, to the planner."""
        if update := self._updates.pop(address, None):
            report, is_follower, adopts_plan = update
            self._planner.update_host(report, is_follower=is_follower, adopts_plan=adopts_plan)
            self._applied_addresses.add(address)

    def remove_host(self, address: str) -> None:
        self._updates.pop(address, None)
        if address in self._applied_addresses:
            self._applied_addresses.remove(address)
            self._planner.remove_host(address)

"""The fleet as the archive needs it: the versions that it pins, and the hosts that hold them."""

import math

from weightcast.config import EVALUATION_GRACE_SECONDS
from weightcast.origin.fleet_service import FleetService
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds

ROSTER_SCAN_INTERVAL_SECONDS = 0.25  # A scan takes time in proportion to the fleet's size.


class PinnedVersions:
    def __init__(self, fleet: FleetService) -> None:
        self._fleet = fleet
        self._host_versions: set[int] = set()
        self._evaluation_seconds: dict[int, float] = {}  # By version, the time of its last report.
        # By host address: the versions of its running evaluations, and when it last reported them.
        self._running_evaluations: dict[str, tuple[set[int], float]] = {}
        self._scan_seconds = -math.inf

    def find_versions(self) -> set[int]:
        """Sessions of training are left out: each ends before its version's age unprotects it."""
        evaluation_versions = self.find_evaluation_versions()
        sessions = self._fleet.sessions
        versions = set(sessions.get_open_counts()).difference(sessions.get_training_versions())
        return versions.union(
            self._host_versions, evaluation_versions, self._fleet.requested_versions
        )

    def find_evaluation_versions(self) -> set[int]:
        """Return those that an evaluation has used within EVALUATION_GRACE_SECONDS."""
        if get_boot_seconds() - self._scan_seconds >= ROSTER_SCAN_INTERVAL_SECONDS:
            self._scan_seconds = get_boot_seconds()
            self._scan_roster()
        return set(self._evaluation_seconds)

    def is_roster_settled(self) -> bool:
        return self._fleet.has_all_reports

    def find_holder_addresses(self, version: int) -> list[str]:
        """Return a random agent for each partition of `version` that any holds."""
        reports = list(self._fleet.roster.reports.values())
        private_random.shuffle(reports)
        addresses = {
            report.state.partition: report.address
            for report in reports
            if any(item.version == version for item in report.state.versions)
        }
        return list(addresses.values())

    def _scan_roster(self) -> None:
        versions: set[int] = set()
        # Heartbeats miss short requests, so the gateways' reports and the sessions count too.
        self._evaluation_seconds |= dict.fromkeys(
            self._fleet.find_evaluation_versions(), self._scan_seconds
        )
        for report in self._fleet.roster.reports.values():
            versions.update(item.version for item in report.state.versions if item.pin_count)
            for worker in report.state.workers:
                self._evaluation_seconds |= dict.fromkeys(
                    worker.evaluation_counts, self._scan_seconds
                )
                if worker.is_single_version and worker.active_count:  # It may need no file pin.
                    versions.add(worker.engine_version)
        self._host_versions = versions
        self._evaluation_seconds |= dict.fromkeys(self._scan_departed_hosts(), self._scan_seconds)
        start_seconds = self._scan_seconds - EVALUATION_GRACE_SECONDS
        self._evaluation_seconds = {
            version: seconds
            for version, seconds in self._evaluation_seconds.items()
            if seconds > start_seconds
        }

    def _scan_departed_hosts(self) -> set[int]:
        """Return their evaluations' versions: a request continues without its agent or a lease."""
        reports, previous = self._fleet.roster.reports, self._running_evaluations
        # A stopping host leaves right after its last report, which no earlier scan has seen.
        for report in self._fleet.roster.list_departed_reports():
            if entry := previous.get(report.address):
                previous[report.address] = report.state.find_running_evaluations(), entry[1]
        self._running_evaluations = {
            address: (versions, seconds)
            for address, (versions, seconds) in previous.items()
            if address not in reports and self._scan_seconds - seconds < self._fleet.max_pin_seconds
        }
        departed_versions = {
            v for versions, _ in self._running_evaluations.values() for v in versions
        }
        for address, report in reports.items():
            if versions := report.state.find_running_evaluations():
                self._running_evaluations[address] = versions, self._scan_seconds
        return departed_versions

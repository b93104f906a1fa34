"""The fleet as the archive needs it: the versions that it pins, and the hosts that hold them."""

import math

from weightcast.origin.fleet_service import FleetService
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds

ROSTER_SCAN_INTERVAL_SECONDS = 0.25  # A scan takes time in proportion to the fleet's size.
# An evaluation's version stays pinned this long, while its requests or its hosts reconnect.
EVALUATION_GRACE_SECONDS = 30.0


class PinnedVersions:
    def __init__(self, fleet: FleetService) -> None:
        self._fleet = fleet
        self._host_versions: set[int] = set()
        self._evaluation_seconds: dict[int, float] = {}  # By version, the time of its last report.
        self._scan_seconds = -math.inf

    def find_versions(self) -> set[int]:
        """Sessions of training are left out: each ends before its version's age unprotects it."""
        if get_boot_seconds() - self._scan_seconds >= ROSTER_SCAN_INTERVAL_SECONDS:
            self._scan_seconds = get_boot_seconds()
            self._scan_roster()
        sessions = self._fleet.sessions
        versions = set(sessions.get_open_counts()).difference(sessions.get_training_versions())
        return versions.union(
            self._host_versions, self._evaluation_seconds, self._fleet.requested_versions
        )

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
        for report in self._fleet.roster.reports.values():
            versions.update(item.version for item in report.state.versions if item.pin_count)
            for worker in report.state.workers:
                self._evaluation_seconds |= dict.fromkeys(
                    worker.evaluation_counts, self._scan_seconds
                )
                if worker.is_single_version and worker.active_count:  # It may need no file pin.
                    versions.add(worker.engine_version)
        self._host_versions = versions
        start_seconds = self._scan_seconds - EVALUATION_GRACE_SECONDS
        self._evaluation_seconds = {
            version: seconds
            for version, seconds in self._evaluation_seconds.items()
            if seconds > start_seconds
        }

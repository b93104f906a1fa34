"""The fleet as the archive needs it: the versions that it pins, and the hosts that hold them."""

import math
import random

from weightcast.origin.fleet_service import FleetService
from weightcast.system.runtime import get_boot_seconds

ROSTER_SCAN_INTERVAL_SECONDS = 0.25  # A scan takes time in proportion to the fleet's size.


class PinnedVersions:
    def __init__(self, fleet: FleetService) -> None:
        self._fleet = fleet
        self._host_versions: set[int] = set()
        self._scan_seconds = -math.inf

    def find_versions(self) -> set[int]:
        if get_boot_seconds() - self._scan_seconds >= ROSTER_SCAN_INTERVAL_SECONDS:
            self._scan_seconds = get_boot_seconds()
            self._host_versions = self._scan_roster()
        fleet = self._fleet
        return self._host_versions.union(fleet.sessions.get_open_counts(), fleet.requested_versions)

    def find_holder_addresses(self, version: int) -> list[str]:
        """Return a random agent for each partition of `version` that any holds."""
        reports = list(self._fleet.roster.reports.values())
        random.shuffle(reports)
        addresses = {
            report.state.partition: report.address
            for report in reports
            if any(item.version == version for item in report.state.versions)
        }
        return list(addresses.values())

    def _scan_roster(self) -> set[int]:
        versions: set[int] = set()
        for report in self._fleet.roster.reports.values():
            versions.update(item.version for item in report.state.versions if item.pin_count)
            for worker in report.state.workers:
                versions.update(worker.evaluation_counts)
                if worker.is_single_version and worker.active_count:  # It may need no file pin.
                    versions.add(worker.engine_version)
        return versions

"""The fleet as the archive needs it: the pinned versions, and the hosts that hold a version."""

from weightcast.config import EVALUATION_GRACE_SECONDS
from weightcast.origin.fleet.service import FleetService
from weightcast.system.runtime import get_boot_seconds


class PinnedVersions:
    def __init__(self, fleet: FleetService) -> None:
        self._fleet = fleet
        self._pinned_seconds: dict[int, float] = {}  # By version: when an evaluation last had it.
        self.find_holder_addresses = fleet.find_holder_addresses

    def find_versions(self) -> set[int]:
        """Return those that a host pins, or an evaluation has within EVALUATION_GRACE_SECONDS.

        Sessions of training are left out: each ends before its version's age unprotects it.
        """
        now_seconds = get_boot_seconds()
        versions = *self._fleet.sessions.get_evaluation_versions(), *self._fleet.evaluation_versions
        self._pinned_seconds = {
            version: seconds
            for version, seconds in self._pinned_seconds.items()
            if now_seconds - seconds < EVALUATION_GRACE_SECONDS
        } | dict.fromkeys(versions, now_seconds)
        return {*self._fleet.pinned_versions, *self._pinned_seconds}

    def has_all_pins(self) -> bool:
        """Return whether this origin has every session that it has ever confirmed."""
        return self._fleet.sessions.has_caught_up.is_set()

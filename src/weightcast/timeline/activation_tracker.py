"""A planner's record of how long each recent version took to become current on every host.

It reads the heartbeats, so a time is late by up to their minimum interval. No I/O.
"""

from weightcast.timeline.origin_recorder import add_record, list_new_versions


class ActivationTracker:
    """A host counts for the versions that were committed after it joined, until it leaves."""

    def __init__(self) -> None:
        self._head_version = 0
        self._is_settled = False
        self._host_versions: dict[str, int] = {}  # By address: the newest that it need not report.
        self._commit_times: dict[int, float] = {}
        self._durations: dict[int, float] = {}  # Until the last report so far.

    def record_head(self, version: int, now_seconds: float, *, is_settled: bool) -> None:
        """New versions get a time only if this call and the previous one have `is_settled`."""
        if is_settled and self._is_settled:
            for new_version in list_new_versions(self._head_version, version):
                add_record(self._commit_times, new_version, now_seconds)
        self._head_version, self._is_settled = version, is_settled

    def record_host(self, address: str, current_version: int, now_seconds: float) -> None:
        previous_version = self._host_versions.get(
            address, max(self._head_version, current_version)
        )
        self._host_versions[address] = max(previous_version, current_version)
        for version in list_new_versions(previous_version, current_version):
            if version > self._head_version and self._is_settled:  # It has overtaken the origin.
                add_record(self._commit_times, version, now_seconds)
            if version in self._commit_times:
                self._durations.pop(version, None)
                add_record(self._durations, version, now_seconds - self._commit_times[version])

    def remove_host(self, address: str) -> None:
        self._host_versions.pop(address, None)

    def list_durations(self) -> dict[int, float]:
        """Return the seconds by version, without the versions that a host has yet to activate."""
        last_version = min(self._host_versions.values(), default=self._head_version)
        return {v: seconds for v, seconds in self._durations.items() if v <= last_version}

"""Follows, in the hosts' reports, the reloads of the versions that requests wait for. No I/O."""

import math
from collections import Counter

from weightcast.errors import ErrorCode
from weightcast.fleet.messages import HostReport
from weightcast.system.runtime import get_boot_seconds

MAX_VERSION_COUNT = 1024


def _list_loading_versions(report: HostReport | None) -> list[int]:
    return [
        worker.loading_version
        for worker in (report.state.workers if report else ())
        if worker.loading_version and worker.refusal_code != ErrorCode.WORKER_LOST
    ]


class ReloadProgress:
    """A download progresses when its bytes grow, and an engine's load until it ends."""

    def __init__(self) -> None:
        self._reports: dict[str, HostReport] = {}  # By address.
        self._loading_counts: Counter[int] = Counter()  # Of workers, by version.
        self._progress_times: dict[int, float] = {}  # By version, the latest last.

    def update_host(self, address: str, report: HostReport | None) -> None:
        previous = self._reports.pop(address, None)
        for version in _list_loading_versions(previous):
            self._loading_counts -= Counter([version])
            self._record_progress(version)
        if report is None:
            return
        self._reports[address] = report
        self._loading_counts.update(_list_loading_versions(report))
        if report.reloaded_bytes > (previous.reloaded_bytes if previous else 0):
            # A host reloads one version at a time, so the others also advance in its queue.
            for version in (*report.plan.reload_versions, *report.plan.list_engine_loads()):
                self._record_progress(version)

    def get_idle_seconds(self, version: int) -> float:
        """Return the time since a reload of `version` last progressed; infinity if none has."""
        if self._loading_counts[version]:
            return 0.0
        return get_boot_seconds() - self._progress_times.get(version, -math.inf)

    def _record_progress(self, version: int) -> None:
        self._progress_times.pop(version, None)
        self._progress_times[version] = get_boot_seconds()
        if len(self._progress_times) > MAX_VERSION_COUNT:
            del self._progress_times[next(iter(self._progress_times))]

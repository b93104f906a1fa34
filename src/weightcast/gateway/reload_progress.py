"""Follows, in the hosts' reports, the reloads of the versions that requests wait for. No I/O."""

import math
from collections import Counter
from dataclasses import dataclass, field
from typing import Self

from weightcast.errors import ErrorCode
from weightcast.fleet.messages import HostReport
from weightcast.system.runtime import get_boot_seconds

MAX_VERSION_COUNT = 1024

_WorkerVersions = set[tuple[str, int]]  # Pairs of a worker's address and a version.


@dataclass(slots=True)
class _HostLoads:
    reloaded_bytes: int = 0
    loads: _WorkerVersions = field(default_factory=set)  # Those in progress that may succeed.
    errors: _WorkerVersions = field(default_factory=set)
    repeated_errors: _WorkerVersions = field(default_factory=set)  # A retry has failed too.

    @classmethod
    def from_report(cls, report: HostReport, previous: Self) -> Self:
        workers = report.state.workers
        loads = {
            (worker.address, worker.loading_version)
            for worker in workers
            if worker.loading_version and worker.refusal_code != ErrorCode.WORKER_LOST
        }
        errors = {(item.address, item.error_version) for item in workers if item.error_version}
        ended_retries = (previous.loads & previous.errors) - loads
        repeated_errors = errors & (previous.repeated_errors | ended_retries)
        return cls(report.reloaded_bytes, loads - repeated_errors, errors, repeated_errors)


class ReloadProgress:
    """A download progresses when its bytes grow, and an engine's load until it ends.

    A worker retries the head without end, so only its first retry counts.
    """

    def __init__(self) -> None:
        self._hosts: dict[str, _HostLoads] = {}  # By address.
        self._loading_counts: Counter[int] = Counter()  # Of workers, by version.
        self._progress_times: dict[int, float] = {}  # By version, the latest last.

    def update_host(self, address: str, report: HostReport | None) -> None:
        previous = self._hosts.pop(address, None) or _HostLoads()
        for _, version in previous.loads:
            self._loading_counts -= Counter([version])
            self._record_progress(version)
        if report is None:
            return
        host = self._hosts[address] = _HostLoads.from_report(report, previous)
        self._loading_counts.update(version for _, version in host.loads)
        if host.reloaded_bytes > previous.reloaded_bytes:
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

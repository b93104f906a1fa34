"""Follows, in the hosts' reports, the reloads of the versions that requests wait for. No I/O."""

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Self

from weightcast.errors import ErrorCode
from weightcast.fleet.keepers import MAX_FAILED_RELOAD_COUNT
from weightcast.fleet.messages import HostReport
from weightcast.system.runtime import get_boot_seconds

MAX_VERSION_COUNT = 1024

_WorkerVersions = set[tuple[str, int]]  # Pairs of a worker's address and a version.


class ReloadQueue(NamedTuple):
    """A host downloads one of `versions` at a time, so the others also advance in its queue."""

    host_address: str
    versions: frozenset[int]


@dataclass(slots=True)
class _HostLoads:
    queued_versions: frozenset[int] = frozenset()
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
        versions = frozenset((*report.plan.reload_versions, *report.plan.list_engine_loads()))
        versions -= {item.version for item in report.state.versions if not item.is_evicting}
        return cls(versions, loads - repeated_errors, errors, repeated_errors)


class ReloadProgress:
    """An engine's load progresses until it ends. `DownloadProgress` judges the downloads.

    A worker retries the head without end, so only its first retry counts.
    """

    def __init__(self) -> None:
        self._hosts: dict[str, _HostLoads] = {}  # By address.
        self._loading_counts: Counter[int] = Counter()  # Of workers, by version.
        self._progress_times: dict[int, float] = {}  # By version, the latest last.
        self._downloaded_bytes: dict[int, dict[ReloadQueue, int]] = {}  # By queued version.

    def update_host(self, address: str, report: HostReport | None) -> None:
        previous = self._hosts.pop(address, None) or _HostLoads()
        for _, version in previous.loads:
            self._loading_counts -= Counter([version])
            self._record_progress(version)
        for version in previous.queued_versions:
            del self._downloaded_bytes[version][ReloadQueue(address, previous.queued_versions)]
            if not self._downloaded_bytes[version]:
                del self._downloaded_bytes[version]
        if report is None:
            return
        host = self._hosts[address] = _HostLoads.from_report(report, previous)
        self._loading_counts.update(version for _, version in host.loads)
        queue = ReloadQueue(address, host.queued_versions)
        for version in host.queued_versions:
            self._downloaded_bytes.setdefault(version, {})[queue] = report.reloaded_bytes

    def get_downloaded_bytes(self, version: int) -> Mapping[ReloadQueue, int]:
        """Return the offset of the current attempt of each queue that contains `version`."""
        return self._downloaded_bytes.get(version, {})

    def get_idle_seconds(self, version: int) -> float:
        """Return the time since an engine last loaded `version`; infinity if none has."""
        if self._loading_counts[version]:
            return 0.0
        return get_boot_seconds() - self._progress_times.get(version, -math.inf)

    def _record_progress(self, version: int) -> None:
        self._progress_times.pop(version, None)
        self._progress_times[version] = get_boot_seconds()
        if len(self._progress_times) > MAX_VERSION_COUNT:
            del self._progress_times[next(iter(self._progress_times))]


class DownloadProgress:
    """Bytes that a host has read in MAX_FAILED_RELOAD_COUNT earlier attempts are no progress.

    Each attempt may fail or be cancelled like the last one. Every waiting request has its own
    instance, because an attempt that ended with an earlier request says nothing about the next.
    """

    def __init__(self) -> None:
        self._progress_seconds = -math.inf
        self._offsets: dict[ReloadQueue, int] = {}  # Of the current attempts.
        self._end_offsets: dict[ReloadQueue, list[int]] = {}  # The highest ones, ascending.

    @property
    def idle_seconds(self) -> float:
        return get_boot_seconds() - self._progress_seconds

    def record_offsets(self, downloaded_bytes: Mapping[ReloadQueue, int]) -> None:
        """An offset that decreases ends an attempt."""
        for queue, offset in downloaded_bytes.items():
            previous_offset, self._offsets[queue] = self._offsets.get(queue, offset), offset
            if offset == previous_offset:
                continue
            if (end_offsets := self._end_offsets.get(queue)) is None:
                # The first offset may be the end of a reload from before this request.
                end_offsets = self._end_offsets[queue] = [0] * MAX_FAILED_RELOAD_COUNT
            elif offset < previous_offset:
                end_offsets[:] = sorted([*end_offsets, previous_offset])[1:]
            if offset > end_offsets[0]:
                self._progress_seconds = get_boot_seconds()

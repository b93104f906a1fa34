"""Derives from the fault schedule when each node, and the origin quorum, was impaired."""

import math
from collections.abc import Iterable, Sequence
from itertools import combinations

from tests.faults.history import Fault, History, format_server_target

Interval = tuple[float, float]

# A fault's recorded times are those of the injection commands. Its effect can outlast the repair:
# after a partition of t seconds, TCP retransmits up to t seconds later.
FAULT_MARGIN_SECONDS = 1.0
# A restarted origin counts as failed until it has recovered and refilled its archive. Clients
# cannot observe that, so a second origin fault within this time counts as simultaneous.
ORIGIN_RECOVERY_SECONDS = 2.0
# A host keeps its download and its load through these faults. After any other, it may start again.
SUSPENDING_FAULT_KINDS = (
    "pause",
    "partition",
    "inbound_partition",
    "outbound_partition",
    "zone_partition",
    "slow_link",
    "corrupt_packets",
    "connection_reset",
    "corruption",
    "delay",
    "loss",
    "overloaded_processor",
)


def overlaps(intervals: Iterable[Interval], start: float, end: float) -> bool:
    return any(first <= end and start <= last for first, last in intervals)


def list_gaps(intervals: Iterable[Interval], start: float, end: float) -> list[Interval]:
    """Return the parts of [start, end] that no interval covers."""
    gaps, position = [], start
    for first, last in [*sorted(intervals), (end, end)]:
        if position < min(first, end):
            gaps.append((position, min(first, end)))
        position = max(position, last)
    return gaps


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for first, last in sorted(intervals):
        if merged and first <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], last)
        else:
            merged.append((first, last))
    return merged


def find_longest_gap(
    intervals: Iterable[Interval], start: float, end: float, suspensions: Sequence[Interval] = ()
) -> float:
    """Return the length of the longest part of [start, end] that no interval covers.

    Time in `suspensions` does not count, but does not end a part either.
    """
    lengths = (
        sum(last - first for first, last in list_gaps(suspensions, *gap))
        for gap in list_gaps(intervals, start, end)
    )
    return max(lengths, default=0.0)


class FaultTimeline:
    def __init__(self, history: History) -> None:
        self._setup = setup = history.setup
        self._faults = history.get_records(Fault)
        self._intervals: dict[str, list[Interval]] = {}
        self.all_intervals = [self._get_interval(fault) for fault in self._faults]
        self.learner_faults = [self._get_interval(f) for f in self._faults if not f.targets]
        self.full_origin_disks = [
            self._get_interval(fault)
            for fault in self._faults
            if fault.kind.startswith("full_disk") and any(map(fault.affects, setup.origins))
        ]
        self.quorum_outages = self._find_quorum_outages(setup.origins)

    @staticmethod
    def _get_interval(fault: Fault) -> Interval:
        end = math.inf if fault.end is None else fault.end
        return fault.start - FAULT_MARGIN_SECONDS, end + FAULT_MARGIN_SECONDS

    def get_process_faults(self, address: str) -> list[Interval]:
        if address not in self._intervals:
            self._intervals[address] = [
                self._get_interval(fault) for fault in self._faults if fault.affects(address)
            ]
        return self._intervals[address]

    def get_worker_faults(self, address: str) -> list[Interval]:
        """Return the faults of a worker, its agent, its replica and its external servers."""
        targets = [*self._setup.list_dependencies(address), format_server_target(address)]
        return [interval for target in targets for interval in self.get_process_faults(target)]

    def list_worker_restarts(self, address: str) -> list[Interval]:
        """Return those of `get_worker_faults` that may discard the progress of an update."""
        restarts = {
            self._get_interval(fault)
            for fault in self._faults
            if not fault.kind.startswith(SUSPENDING_FAULT_KINDS)
        }
        return [interval for interval in self.get_worker_faults(address) if interval in restarts]

    def count_healthy_hosts(self, start: float, end: float) -> int:
        impaired_hosts = {
            host
            for worker, host in self._setup.worker_hosts.items()
            if overlaps(self.get_worker_faults(worker), start, end)
        }
        return len(set(self._setup.worker_hosts.values()) - impaired_hosts)

    def _find_quorum_outages(self, origins: list[str]) -> list[Interval]:
        """Return the spans in which no majority of the origins was known to be healthy.

        A restarted origin waits for its peers, so an outage lasts until the last fault in it ends.
        """
        faults = [
            (origin, first, last + ORIGIN_RECOVERY_SECONDS)
            for origin in origins
            for first, last in self.get_process_faults(origin)
        ]
        outages = []
        for group in combinations(faults, (len(origins) + 1) // 2):
            names, starts, ends = zip(*group, strict=True)
            if len(set(names)) == len(names) and max(starts) <= min(ends):
                outages.append((max(starts), max(ends)))
        return outages

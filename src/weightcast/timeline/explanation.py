"""Merges the records of one version into its explanation. No I/O.

A point in time is in seconds after the commit. It is negative if the stage ended before that.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from enum import StrEnum
from typing import TypeVar

from msgspec import Struct

from weightcast.timeline.messages import Cause, HostTimeline, Wait
from weightcast.timeline.reader import FleetRecords, Reply

STAGES = ("notice", "transfer", "verification", "activation", "engine_load")
MAX_SOURCE_SHARE = 0.75  # Of a host's wait for sources that have the chunks. More names the source.
MIN_LINK_SECONDS = (
    1.0  # A shorter wait for several sources may be the replacement of a stalled one.
)
_SOURCE_CAUSES = Cause.ORIGINS, Cause.LEARNER, Cause.RELAY

KeyT = TypeVar("KeyT")


class HostOutcome(StrEnum):
    READY = "ready"
    UNFINISHED = "unfinished"
    STARTED_LATER = "started_later"  # Its agent started after the commit.
    RECORD_DROPPED = "record_dropped"
    UNREACHABLE = "unreachable"


class HostExplanation(Struct):
    address: str
    zone: str
    state: HostOutcome
    has_left: bool  # It is not in the fleet now.
    error: str = ""
    clock_error_seconds: float = 0.0
    download_start_seconds: float | None = None
    stage_seconds: dict[str, float] = {}  # The end of each stage that it has finished.
    activated_version: int = 0  # A newer one if it skipped this version.
    engine_count: int = 0  # When it became ready.
    received_bytes: int = 0
    verified_share: float = 0.0
    waits: list[Wait] = []  # The longest first. They add up to the time since the commit.

    @property
    def total_seconds(self) -> float:
        return sum(wait.seconds for wait in self.waits)

    def get_end_seconds(self, stage: str) -> float:
        """Return infinity if it has not ended. A rebuild from the history skips two stages."""
        ends = (self.stage_seconds.get(name) for name in STAGES[STAGES.index(stage) :])
        return next((seconds for seconds in ends if seconds is not None), math.inf)


class Spread(Struct):
    """When half of the hosts had finished a stage, 90%, and all. None if they have not yet."""

    median: float | None
    p90: float | None
    last: float | None


class GroupSummary(Struct):
    """Of the hosts that are ready or unfinished."""

    host_count: int
    stages: dict[str, Spread]
    mean_wait_seconds: dict[Cause, float]  # The longest first.


class Explanation(Struct):
    model: str
    version: int
    digest: str
    published_at: str | None
    size_bytes: int | None  # Both are None for an entry of an earlier release.
    delta_bytes: int | None
    rollback_version: int | None
    base: str | None  # MODEL:VERSION, for an adapter.
    is_revoked: bool
    learner_stage_seconds: dict[str, float]  # Durations, in order. Empty if they are unknown.
    commit_source: str | None  # "origins", or "hosts" for their first notice. None if unknown.
    clock_error_seconds: float  # The largest of the origins and the hosts.
    host_counts: dict[HostOutcome, int]
    fleet: GroupSummary
    zones: dict[str, GroupSummary]
    peer_waits: list[Wait]  # For each relay and engine, summed over the hosts. The longest first.
    hosts: list[HostExplanation]  # The unfinished and the slowest first.


def explain_records(model: str, records: FleetRecords) -> Explanation:
    entry, (commit_seconds, commit_source) = records.entry, _find_commit(records)
    hosts = [
        _explain_host(address, reply, records, commit_seconds)
        for address, reply in records.hosts.items()
    ]
    transfer_ends = {host.address: host.get_end_seconds("transfer") for host in hosts}
    for host in hosts:
        host.waits = _merge_link_waits(host, transfer_ends)
    hosts.sort(key=lambda host: (host.state is not HostOutcome.UNFINISHED, -host.total_seconds))
    timed_hosts = [h for h in hosts if h.state in (HostOutcome.READY, HostOutcome.UNFINISHED)]
    zones = defaultdict(list)
    for host in timed_hosts:
        zones[host.zone].append(host)
    peer_seconds = _sum_seconds(
        ((wait.cause, wait.peer), wait.seconds)
        for host in timed_hosts
        for wait in host.waits
        if wait.peer and wait.cause in (Cause.RELAY, Cause.ENGINE)
    )
    errors = [reply.error_seconds for reply in records.origins]
    return Explanation(
        model,
        entry.version,
        entry.digest,
        entry.published_at,
        entry.size_bytes,
        entry.delta_bytes,
        entry.rollback_version or None,
        f"{entry.base.model}:{entry.base.version}" if entry.base else None,
        records.is_revoked,
        max((reply.timeline.stage_seconds for reply in records.origins), key=len, default={}),
        commit_source,
        max([0.0, *errors, *(host.clock_error_seconds for host in timed_hosts)]),
        {state: sum(host.state is state for host in hosts) for state in HostOutcome},
        _summarize_hosts(timed_hosts),
        {zone: _summarize_hosts(members) for zone, members in zones.items()},
        [Wait(*key, seconds) for key, seconds in peer_seconds.items()],
        hosts,
    )


def _find_commit(records: FleetRecords) -> tuple[float, str | None]:
    """Return the earliest Unix time at which a process that was running learned of it, and who.

    A minority of the origins may have learned of it late, after a pause or a partition.
    """
    origin_times = [
        reply.timeline.commit_seconds + reply.offset_seconds
        for reply in records.origins
        if reply.timeline.commit_seconds is not None
    ]
    host_times = [
        record.notice_seconds + reply.offset_seconds
        for reply in records.hosts.values()
        if not isinstance(reply, str) and (record := reply.timeline.record)
        if record.version == records.entry.version and not record.is_first_notice
    ]
    times = [(seconds, "origins") for seconds in origin_times]
    if len(times) < records.majority_count:
        times += [(seconds, "hosts") for seconds in host_times]
    return min(times) if times else (-math.inf, None)


def _explain_host(
    address: str, reply: Reply[HostTimeline] | str, records: FleetRecords, commit_seconds: float
) -> HostExplanation:
    has_left = address not in records.zones
    if isinstance(reply, str):
        zone = records.zones.get(address, "")
        return HostExplanation(address, zone, HostOutcome.UNREACHABLE, has_left, reply)
    timeline, shift_seconds = reply.timeline, reply.offset_seconds - commit_seconds
    host = HostExplanation(address, timeline.zone, HostOutcome.UNFINISHED, has_left, timeline.error)
    host.clock_error_seconds = reply.error_seconds
    if timeline.dropped_version >= records.entry.version:
        host.state = HostOutcome.RECORD_DROPPED
    elif timeline.start_seconds + shift_seconds > 0:
        host.state = HostOutcome.STARTED_LATER
    elif (record := timeline.record) is None:
        host.waits = [Wait(Cause.NOTICE, "", timeline.clock.monotonic_seconds + shift_seconds)]
    else:
        if record.engine_load_seconds is not None:
            host.state = HostOutcome.READY
        for stage in STAGES:
            if (seconds := getattr(record, f"{stage}_seconds")) is not None:
                host.stage_seconds[stage] = seconds + shift_seconds
        if record.download_start_seconds is not None:
            host.download_start_seconds = record.download_start_seconds + shift_seconds
        host.activated_version, host.engine_count = record.activated_version, record.engine_count
        host.received_bytes, host.verified_share = record.received_bytes, record.verified_share
        delay_seconds = max(0.0, host.stage_seconds["notice"])
        pause_seconds = sum(
            max(0.0, min(end - start, end + shift_seconds)) for start, end in timeline.pauses
        )
        host.waits = [
            Wait(Cause.PAUSE, "", pause_seconds),
            Wait(Cause.NOTICE, "", delay_seconds - pause_seconds),
            *timeline.waits,
        ]
    return host


def _merge_link_waits(host: HostExplanation, transfer_ends: Mapping[str, float]) -> list[Wait]:
    """If a host waits for several sources that have the chunks, its own link is the limit.

    A wait for a relay counts in proportion to the time after that relay's own transfer ended.
    """
    waits = [wait for wait in host.waits if wait.cause in _SOURCE_CAUSES]
    end_seconds = min(host.get_end_seconds("transfer"), host.total_seconds)
    source_seconds = sum(wait.seconds for wait in waits)

    def compute_link_seconds(wait: Wait) -> float:
        if wait.cause is not Cause.RELAY:
            return wait.seconds
        remaining_seconds = end_seconds - transfer_ends.get(wait.peer, math.inf)
        return wait.seconds * min(max(remaining_seconds / source_seconds, 0), 1)

    parts = {wait: compute_link_seconds(wait) for wait in waits if wait.seconds}
    link_seconds = sum(parts.values())
    if link_seconds < MIN_LINK_SECONDS or max(parts.values()) > MAX_SOURCE_SHARE * link_seconds:
        parts, link_seconds = {}, 0.0
    items = [((wait.cause, wait.peer), wait.seconds - parts.get(wait, 0)) for wait in host.waits]
    totals = _sum_seconds([*items, ((Cause.LINK, ""), link_seconds)])
    return [Wait(*key, seconds) for key, seconds in totals.items()]


def _sum_seconds(items: Iterable[tuple[KeyT, float]]) -> dict[KeyT, float]:
    """Return the positive sums by key, the largest first."""
    totals: defaultdict[KeyT, float] = defaultdict(float)
    for key, seconds in items:
        totals[key] += seconds
    return dict(sorted((item for item in totals.items() if item[1] > 0), key=lambda i: -i[1]))


def _summarize_hosts(hosts: list[HostExplanation]) -> GroupSummary:
    def compute_spread(stage: str) -> Spread:
        ends = sorted(host.get_end_seconds(stage) for host in hosts)
        values = (ends[math.ceil(percent * len(ends) / 100) - 1] for percent in (50, 90, 100))
        return Spread(*(seconds if seconds < math.inf else None for seconds in values))

    return GroupSummary(
        len(hosts),
        {stage: compute_spread(stage) for stage in STAGES} if hosts else {},
        _sum_seconds((w.cause, w.seconds / len(hosts)) for host in hosts for w in host.waits),
    )

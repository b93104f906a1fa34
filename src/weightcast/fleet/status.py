"""A summary of the fleet, as `weightcast status` prints it."""

import asyncio
from collections import Counter

import msgspec

from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import AuthenticationError, ConnectionFailedError, WeightcastError
from weightcast.fleet.messages import (
    HostReport,
    ReadRoster,
    ReadRosterSummary,
    RosterSummary,
    RosterUpdate,
)
from weightcast.fleet.origin_selection import select_origin
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.transport.persistent import OriginConnections, PersistentConnection
from weightcast.versions.state import HostState

SNAPSHOT_TIMEOUT_SECONDS = 10.0


class OriginStatus(msgspec.Struct):
    address: str
    state: str  # "ready", "starting" or "unreachable".
    error: str | None = None


class VersionStatus(msgspec.Struct):
    version: int
    serving_worker_count: int = 0  # Workers on which new requests get this version.
    resident_host_count: int = 0
    retaining_host_count: int = 0
    evicting_host_count: int = 0
    pin_count: int = 0
    session_count: int = 0


class HostStatus(msgspec.Struct):
    address: str
    zone: str
    current_version: int
    lag: int
    is_admitting: bool
    refusal_code: str
    max_resident_versions: int
    resident_bytes: int
    pin_count: int
    retained_versions: tuple[int, ...]
    # Structs that are arrays on the wire are objects here.
    versions: list[dict[str, object]]
    workers: list[dict[str, object]]


class FleetTotals(msgspec.Struct):
    """Counters are sums over the live workers, each since its start."""

    host_count: int
    admitting_host_count: int
    worker_count: int
    draining_worker_count: int
    max_lag: int
    active_count: int
    capacity: int
    resident_bytes: int
    step_count: int
    completed_count: int
    handoff_count: int
    abort_counts: dict[str, int]
    refusing_host_counts: dict[str, int]  # By refusal code.


class FleetStatus(msgspec.Struct):
    is_initialized: bool
    head_version: int
    max_version_lag: int
    origins: list[OriginStatus]
    totals: FleetTotals
    versions: list[VersionStatus]  # Ascending.
    hosts: list[HostStatus]  # By address.
    departed_hosts: list[str]  # Disconnected or silent, the most recent last.


def summarize_totals(reports: list[HostReport], head_version: int) -> FleetTotals:
    states = [report.state for report in reports]
    workers = [worker for state in states for worker in state.workers]
    abort_counts: Counter[str] = Counter()
    for worker in workers:
        if worker.abort_counts:
            abort_counts.update(worker.abort_counts)
    refusing_counts = Counter(state.refusal_code for state in states if not state.is_admitting)
    return FleetTotals(
        host_count=len(states),
        admitting_host_count=len(states) - refusing_counts.total(),
        worker_count=len(workers),
        draining_worker_count=sum(worker.is_draining for worker in workers),
        max_lag=max([0, *(_compute_lag(state, head_version) for state in states)]),
        active_count=sum(worker.active_count for worker in workers),
        capacity=sum(worker.capacity for worker in workers),
        resident_bytes=sum(state.resident_bytes for state in states),
        step_count=sum(worker.step_count for worker in workers),
        completed_count=sum(worker.completed_count for worker in workers),
        handoff_count=sum(worker.handoff_count for worker in workers),
        abort_counts=dict(abort_counts.most_common()),
        refusing_host_counts=dict(refusing_counts.most_common()),
    )


def summarize_versions(
    reports: list[HostReport], session_counts: dict[int, int]
) -> list[VersionStatus]:
    rows = {v: VersionStatus(v, session_count=count) for v, count in session_counts.items()}
    for report in reports:
        serving_versions = [worker.serving_version for worker in report.state.workers]
        for resident in report.state.versions:
            row = rows.setdefault(resident.version, VersionStatus(resident.version))
            row.serving_worker_count += serving_versions.count(resident.version)
            row.resident_host_count += 1
            row.retaining_host_count += resident.version in report.plan.retained_versions
            row.evicting_host_count += resident.is_evicting
            row.pin_count += resident.pin_count
    return [rows[version] for version in sorted(rows)]


def summarize_fleet(update: RosterUpdate, origins: list[OriginStatus]) -> FleetStatus:
    reports = sorted(update.reports, key=lambda report: report.address)
    # A host can learn of a version before this origin does.
    head_version = max([update.head_version, *(r.state.current_version for r in reports)])
    return FleetStatus(
        is_initialized=update.settings is not None,
        head_version=head_version,
        max_version_lag=MAX_VERSION_LAG,
        origins=origins,
        totals=summarize_totals(reports, head_version),
        versions=summarize_versions(reports, update.session_counts),
        hosts=[_summarize_host(report, head_version) for report in reports],
        departed_hosts=update.removed_addresses,
    )


def _compute_lag(state: HostState, head_version: int) -> int:
    """A worker whose engine is still loading trails its host."""
    serving_versions = [
        worker.serving_version for worker in state.workers if worker.serving_version
    ]
    return head_version - min([state.current_version, *serving_versions])


def _summarize_host(report: HostReport, head_version: int) -> HostStatus:
    state = report.state
    return HostStatus(
        address=report.address,
        zone=report.zone,
        current_version=state.current_version,
        lag=_compute_lag(state, head_version),
        is_admitting=state.is_admitting,
        refusal_code=state.refusal_code,
        max_resident_versions=state.max_resident_versions,
        resident_bytes=state.resident_bytes,
        pin_count=sum(resident.pin_count for resident in state.versions),
        retained_versions=report.plan.retained_versions,
        versions=list(map(msgspec.structs.asdict, state.versions)),
        workers=list(map(msgspec.structs.asdict, state.workers)),
    )


async def read_fleet_status(origins: OriginConnections) -> FleetStatus:
    """Read the roster of the origin that hosts follow. One reachable origin is enough."""
    results = await asyncio.gather(*map(_read_summary, origins))
    index = select_origin([r if isinstance(r, RosterSummary) else None for r in results])
    if index is None:
        is_rejected = all(isinstance(result, AuthenticationError) for result in results)
        error_type = AuthenticationError if is_rejected else ConnectionFailedError
        raise error_type("no origin answered: " + "; ".join(map(str, results)))
    update = await origins[index].call(
        ReadRoster(), RosterUpdate, timeout_seconds=SNAPSHOT_TIMEOUT_SECONDS
    )
    origin_statuses = [
        OriginStatus(origin.address, "ready" if result.is_settled else "starting")
        if isinstance(result, RosterSummary)
        else OriginStatus(origin.address, "unreachable", str(result))
        for origin, result in zip(origins, results, strict=True)
    ]
    return summarize_fleet(update, origin_statuses)


async def _read_summary(origin: PersistentConnection) -> RosterSummary | WeightcastError:
    if origin.connection is None and origin.last_error is not None:
        return origin.last_error
    try:
        return await origin.call(
            ReadRosterSummary(), RosterSummary, timeout_seconds=ORIGIN_REPLY_TIMEOUT_SECONDS
        )
    except WeightcastError as error:
        return error

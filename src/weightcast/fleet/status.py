"""A summary of the fleet, as `weightcast status` prints it."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Collection

import msgspec

from weightcast.config import MAX_VERSION_LAG, parse_address
from weightcast.errors import AuthenticationError, ConnectionFailedError, WeightcastError
from weightcast.fleet.messages import (
    HostReport,
    OriginHealth,
    ReadOriginHealth,
    ReadRoster,
    RosterUpdate,
)
from weightcast.fleet.origin_selection import select_origin
from weightcast.fleet.replica_status import ReplicaStatus, summarize_replicas
from weightcast.fleet.replicas import find_standby_addresses, find_standby_member_addresses
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.transport.persistent import OriginConnections, PersistentConnection
from weightcast.transport.resolver import resolve_host
from weightcast.versions.state import HostState

SNAPSHOT_TIMEOUT_SECONDS = 10.0


class OriginStatus(msgspec.Struct):
    address: str
    # "ready", "starting", "out_of_space", "storage_error", "invalid_head" or "unreachable".
    state: str
    error: str | None = None
    lease_wait: str = ""  # Whose leases a publish waits for.


class FailureStatus(msgspec.Struct):
    error: str
    reporters: list[str]  # "agent ADDRESS" or "worker ADDRESS".


class VersionStatus(msgspec.Struct):
    version: int
    serving_worker_count: int = 0  # Workers on which new requests get this version.
    resident_host_count: int = 0
    retaining_host_count: int = 0
    evicting_host_count: int = 0
    pin_count: int = 0
    session_count: int = 0
    keeping_worker_count: int = 0


class HostStatus(msgspec.Struct):
    address: str
    zone: str
    partition: str  # INDEX/COUNT.
    replica: str
    current_version: int
    lag: int
    is_admitting: bool
    refusal_code: str
    update_error: str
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
    failing_host_count: int  # Their agents cannot update.
    worker_count: int
    admitting_worker_count: int
    loading_worker_count: int
    failing_worker_count: int
    draining_worker_count: int
    keeping_worker_count: int  # Their engines keep an old version; `max_lag` omits them.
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
    failures: list[FailureStatus]  # The most frequent first.
    versions: list[VersionStatus]  # Ascending.
    hosts: list[HostStatus]  # By address.
    departed_hosts: list[str]  # Disconnected or silent, the most recent last.
    replicas: list[ReplicaStatus]  # By name.


def summarize_totals(reports: list[HostReport], head_version: int) -> FleetTotals:
    states = [report.state for report in reports]
    workers = [worker for state in states for worker in state.workers]
    abort_counts: Counter[str] = Counter()
    for worker in workers:
        if worker.abort_counts:
            abort_counts.update(worker.abort_counts)
    refusing_counts = Counter(filter(None, map(HostState.get_service_refusal_code, states)))
    standby_members = find_standby_member_addresses(reports)  # Their error is the refused link.
    standby_addresses = find_standby_addresses(reports) | standby_members
    return FleetTotals(
        host_count=len(states),
        admitting_host_count=len(states) - refusing_counts.total(),
        failing_host_count=sum(bool(state.update_error) for state in states),
        worker_count=len(workers),
        admitting_worker_count=sum(len(_list_admitting_versions(state)) for state in states),
        loading_worker_count=sum(bool(worker.loading_version) for worker in workers),
        failing_worker_count=sum(
            bool(w.engine_error) for w in workers if w.address not in standby_members
        ),
        draining_worker_count=sum(worker.is_draining for worker in workers),
        keeping_worker_count=sum(bool(worker.kept_version) for worker in workers),
        max_lag=max([0, *(_compute_lag(s, head_version, standby_addresses) for s in states)]),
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

    def get_row(version: int) -> VersionStatus:
        return rows.setdefault(version, VersionStatus(version))

    for report in reports:
        for version in _list_admitting_versions(report.state):
            get_row(version).serving_worker_count += 1
        for worker in report.state.workers:
            if worker.kept_version:
                get_row(worker.kept_version).keeping_worker_count += 1
            if worker.copies_weights and worker.loaded_version:
                get_row(worker.loaded_version).pin_count += worker.active_count
        for resident in report.state.versions:
            row = get_row(resident.version)
            row.resident_host_count += 1
            row.retaining_host_count += resident.version in report.plan.retained_versions
            row.evicting_host_count += resident.is_evicting
            row.pin_count += resident.pin_count
    return [rows[version] for version in sorted(rows)]


def summarize_failures(reports: list[HostReport]) -> list[FailureStatus]:
    failures: dict[str, FailureStatus] = {}
    for report in reports:
        for name, error in report.list_failures():
            failures.setdefault(error, FailureStatus(error, [])).reporters.append(name)
    return sorted(failures.values(), key=lambda failure: -len(failure.reporters))


def summarize_fleet(update: RosterUpdate, origins: list[OriginStatus]) -> FleetStatus:
    reports = sorted(update.reports, key=lambda report: report.address)
    # A host can learn of a version before this origin does.
    head_version = max([update.head_version, *(r.state.current_version for r in reports)])
    standby_addresses = find_standby_addresses(reports) | find_standby_member_addresses(reports)
    return FleetStatus(
        is_initialized=update.settings is not None,
        head_version=head_version,
        max_version_lag=MAX_VERSION_LAG,
        origins=origins,
        totals=summarize_totals(reports, head_version),
        failures=summarize_failures(reports),
        versions=summarize_versions(reports, update.session_counts),
        hosts=[_summarize_host(report, head_version, standby_addresses) for report in reports],
        departed_hosts=update.removed_addresses,
        replicas=summarize_replicas(reports),
    )


def _list_admitting_versions(state: HostState) -> list[int]:
    return [w.serving_version for w in state.workers if not state.get_worker_refusal_code(w)]


def _compute_lag(state: HostState, head_version: int, standby_addresses: Collection[str]) -> int:
    """A worker that is loading or has failed trails its host. A keeper or a standby is meant to."""
    serving_versions = [
        w.serving_version
        for w in state.workers
        if not (w.is_draining or w.kept_version or w.address in standby_addresses)
    ]
    return head_version - min([state.current_version, *serving_versions])


def _summarize_host(
    report: HostReport, head_version: int, standby_addresses: Collection[str]
) -> HostStatus:
    state, refusal_code = report.state, report.state.get_service_refusal_code()
    return HostStatus(
        address=report.address,
        zone=report.zone,
        partition=str(state.partition),
        replica=state.replica,
        current_version=state.current_version,
        lag=_compute_lag(state, head_version, standby_addresses),
        is_admitting=not refusal_code,
        refusal_code=refusal_code,
        update_error=state.update_error,
        max_resident_versions=state.max_resident_versions,
        resident_bytes=state.resident_bytes,
        pin_count=sum(resident.pin_count for resident in state.versions)
        + sum(w.active_count for w in state.workers if w.copies_weights and w.loaded_version),
        retained_versions=report.plan.retained_versions,
        versions=list(map(msgspec.structs.asdict, state.versions)),
        workers=[
            msgspec.structs.asdict(worker) | {"refusal_code": state.get_worker_refusal_code(worker)}
            for worker in state.workers
        ],
    )


async def read_fleet_status(origins: OriginConnections) -> FleetStatus:
    """Read the roster of the origin that hosts follow. One reachable origin is enough."""
    results = await asyncio.gather(*map(_read_health, origins))
    index = select_origin([r.summary if isinstance(r, OriginHealth) else None for r in results])
    if index is None:
        is_rejected = all(isinstance(result, AuthenticationError) for result in results)
        error_type = AuthenticationError if is_rejected else ConnectionFailedError
        raise error_type("no origin answered: " + "; ".join(map(str, results)))
    update = await origins[index].call(
        ReadRoster(), RosterUpdate, timeout_seconds=SNAPSHOT_TIMEOUT_SECONDS
    )
    origin_statuses = [
        _summarize_origin(origin.address, result)
        for origin, result in zip(origins, results, strict=True)
    ]
    return summarize_fleet(update, origin_statuses)


def _summarize_origin(address: str, health: OriginHealth | WeightcastError) -> OriginStatus:
    if isinstance(health, WeightcastError):
        return OriginStatus(address, "unreachable", str(health))
    if health.storage_error:
        state = "out_of_space" if health.is_out_of_space else "storage_error"
        return OriginStatus(address, state, health.storage_error, health.lease_wait)
    if health.rebuild_error:
        return OriginStatus(address, "invalid_head", health.rebuild_error, health.lease_wait)
    state = "ready" if health.summary.is_settled and not health.recovery_cause else "starting"
    return OriginStatus(address, state, health.recovery_cause or None, health.lease_wait)


async def _read_health(origin: PersistentConnection) -> OriginHealth | WeightcastError:
    if origin.connection is None and origin.last_error is not None:
        return origin.last_error
    if origin.connection is None:  # Share the dial's lookup, which may outlast the timeout below.
        with contextlib.suppress(OSError):
            await resolve_host(parse_address(origin.address)[0])
    try:
        return await origin.call(
            ReadOriginHealth(), OriginHealth, timeout_seconds=ORIGIN_REPLY_TIMEOUT_SECONDS
        )
    except WeightcastError as error:
        return error

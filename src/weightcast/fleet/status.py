"""A summary of the fleet, as `weightcast status` prints it."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Collection

import msgspec

from weightcast.config import DEFAULT_MODEL, MAX_VERSION_LAG, parse_address
from weightcast.errors import (
    AuthenticationError,
    ConnectionFailedError,
    ModelNotFoundError,
    WeightcastError,
)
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
from weightcast.versions.state import HostState, WorkerState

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
    own_engine_count: int = 0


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
    own_engines: list[dict[str, object]] = []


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
    own_engine_count: int = 0
    failing_own_engine_count: int = 0  # Those that fail or hang.


class ModelStatus(msgspec.Struct):
    name: str
    head_version: int
    base_model: str = ""  # Only an adapter has one. It runs on that model's workers.
    totals: FleetTotals | None = None  # None for an adapter, and with `error`.
    failures: list[FailureStatus] = []
    error: str = ""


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
    model: str = DEFAULT_MODEL  # The other fields, but for `models`, describe it.
    models: list[ModelStatus] = []  # By name. Empty unless all of several models were read.


def summarize_totals(reports: list[HostReport], head_version: int) -> FleetTotals:
    states = [report.state for report in reports]
    workers = [worker for state in states for worker in state.workers]
    abort_counts: Counter[str] = Counter()
    for worker in workers:
        if worker.counters.abort_counts:
            abort_counts.update(worker.counters.abort_counts)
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
        step_count=sum(worker.counters.step_count for worker in workers),
        completed_count=sum(worker.counters.completed_count for worker in workers),
        handoff_count=sum(worker.counters.handoff_count for worker in workers),
        abort_counts=dict(abort_counts.most_common()),
        refusing_host_counts=dict(refusing_counts.most_common()),
        own_engine_count=sum(len(state.own_engines) for state in states),
        failing_own_engine_count=sum(bool(e.error) for s in states for e in s.own_engines),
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
        for engine in report.state.own_engines:
            if engine.loaded_version:
                get_row(engine.loaded_version).own_engine_count += 1
        for resident in report.state.versions:
            row = get_row(resident.version)
            row.resident_host_count += 1
            row.retaining_host_count += resident.version in report.plan.slot_versions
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
    serving_versions += (engine.loaded_version for engine in state.own_engines)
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
        retained_versions=report.plan.slot_versions,
        versions=list(map(msgspec.structs.asdict, state.versions)),
        workers=[_summarize_worker(state, worker) for worker in state.workers],
        own_engines=list(map(msgspec.structs.asdict, state.own_engines)),
    )


def _summarize_worker(state: HostState, worker: WorkerState) -> dict[str, object]:
    fields = msgspec.structs.asdict(worker)
    del fields["counters"]
    return fields | {
        **msgspec.structs.asdict(worker.counters),
        "refusal_code": state.get_worker_refusal_code(worker),
        "loads": list(map(msgspec.structs.asdict, worker.loads)),
        "loading_version": worker.loading_version,
        "loaded_version": worker.loaded_version,
        "unloading_version": worker.unloading_version,
    }


async def read_roster(origins: OriginConnections) -> tuple[RosterUpdate, list[OriginStatus]]:
    """Read the roster of the origin that hosts follow. One reachable origin is enough."""
    results = await asyncio.gather(*map(_read_health, origins))
    while True:
        index = _select_status_origin(results)
        try:
            update = await origins[index].call(
                ReadRoster(), RosterUpdate, timeout_seconds=SNAPSHOT_TIMEOUT_SECONDS
            )
            break
        except WeightcastError as error:  # Its planner may hang while its log answers.
            results[index] = error
    return update, [
        _summarize_origin(origin.address, result)
        for origin, result in zip(origins, results, strict=True)
    ]


async def read_fleet_status(origins: OriginConnections) -> FleetStatus:
    status = summarize_fleet(*await read_roster(origins))
    status.model = origins.config.model
    return status


def _select_status_origin(results: list[OriginHealth | WeightcastError]) -> int:
    index = select_origin([r.summary if isinstance(r, OriginHealth) else None for r in results])
    if index is None:
        if missing := [result for result in results if isinstance(result, ModelNotFoundError)]:
            raise missing[0]
        is_rejected = all(isinstance(result, AuthenticationError) for result in results)
        error_type = AuthenticationError if is_rejected else ConnectionFailedError
        raise error_type("no origin answered: " + "; ".join(map(str, results)))
    return index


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

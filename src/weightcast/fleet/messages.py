"""Messages about membership and retention. None of them affects safety."""

import msgspec

from weightcast.format.partition import Partition
from weightcast.log.entry import ClusterSettings
from weightcast.versions.state import HostState, WorkerTarget

MAX_UNREACHABLE_WORKER_COUNT = 1024  # In one RequestVersion.


class HostPlan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One host's share of the allocation. It is a hint: a wrong or missing one costs only time."""

    # The old versions to have in slots, the most urgent first. The host rebuilds or fetches them.
    slot_versions: tuple[int, ...] = ()
    worker_targets: dict[str, WorkerTarget] = {}  # By worker address.


class HostReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    address: str
    zone: str
    state: HostState
    plan: HostPlan = HostPlan()  # The plan that the host is applying.
    failed_reload_versions: tuple[int, ...] = ()
    link_error: str = ""  # Why it cannot exchange chunks with other hosts.
    cluster_id: str = ""  # Of the log that it follows; empty until it has read one.
    # Reloads that failed for a transient cause. Another host tries, but none is given up for these.
    deferred_reload_versions: tuple[int, ...] = ()
    oldest_history_version: int = 0  # The oldest that it can rebuild from the current one; or 0.
    has_fill_progress: bool = False  # Recently, in a rebuild or download of an old version.
    fill_error: str = ""  # The cause for one of the failed or deferred versions.

    def list_failures(self) -> list[tuple[str, str]]:
        """Return the name and the error of the agent and of each worker that reports one."""
        failures = [
            (f"agent {self.address}", e) for e in (self.state.update_error, self.link_error)
        ]
        failures += [(f"worker {w.address}", w.engine_error) for w in self.state.workers]
        failures += [
            (f"engine {engine.name} on {self.address}", engine.error)
            for engine in self.state.own_engines
        ]
        return [(name, error) for name, error in failures if error]


class Heartbeat(msgspec.Struct, frozen=True, array_like=True):
    """Sent to every origin, so that any of them can take over planning at once."""

    report: HostReport
    # 0 unless the host takes its assignments from this origin; then it changes with each selection.
    selection_id: int = 0
    relay_indexes: tuple[int, ...] = ()  # The origins that the host cannot reach. This one relays.


class RelayedHeartbeat(msgspec.Struct, frozen=True, array_like=True):
    """Origin to origin, so that every roster has each host that reaches any origin."""

    report: HostReport


class RosterSummary(msgspec.Struct, frozen=True, array_like=True):
    """The reply to Heartbeat and ReadRosterSummary."""

    host_count: int  # Without the hosts whose heartbeats are relayed.
    is_settled: bool  # False after a start, until every live host has had time to reconnect.
    cluster_id: str = ""  # Empty until the origin has been initialized or has recovered.


class HostAssignment(msgspec.Struct, frozen=True, array_like=True):
    """Pushed to a host by the origin that it selected."""

    parents: tuple[str, ...]
    plan: HostPlan
    leader_address: str = ""  # Of the process with partition 0 in the host's replica, if known.


class WatchTreeRoots(msgspec.Struct, frozen=True):
    """Publisher to origin: push TreeRoots now, and after each change."""


class TreeRoots(msgspec.Struct, frozen=True):
    partitions: dict[str, Partition]  # By the address of each host that is the root of a stripe.


class ReadRosterSummary(msgspec.Struct, frozen=True):
    pass


class ReadOriginHealth(msgspec.Struct, frozen=True):
    pass


class OriginHealth(msgspec.Struct, frozen=True):
    """Each text is empty unless it applies."""

    summary: RosterSummary
    recovery_cause: str = ""  # What has yet to catch up.
    storage_error: str = ""  # Why the origin could not store the last version.
    lease_wait: str = ""  # Whose leases a publish waits for.
    rebuild_error: str = ""  # Why the latest version cannot be rebuilt from its publisher's deltas.
    is_out_of_space: bool = False  # Whether that is the cause of `storage_error`.


class ChangeCursor(msgspec.Struct, frozen=True, array_like=True):
    log_id: str = ""  # Differs between origins, and after a restart.
    sequence: int = 0


class ReadRoster(msgspec.Struct, frozen=True):
    """To an origin: every host's last report, with its counters."""


class RosterUpdate(msgspec.Struct, frozen=True):
    reports: list[HostReport]
    removed_addresses: list[str]  # Recent losses, the most recent last.
    summary: RosterSummary
    head_version: int
    settings: ClusterSettings | None
    session_counts: dict[int, int]  # Open sessions by version.


class LogState(msgspec.Struct, frozen=True, array_like=True):
    head_version: int = 0
    settings: ClusterSettings | None = None
    revoked_versions: tuple[int, ...] = ()


WorkerLoads = tuple[tuple[int, int], ...]  # Each worker's requests, and their tokens.


class RouteChanges(msgspec.Struct, array_like=True):
    """By host address. See fleet/routing_table.py."""

    routes: dict[str, HostReport | None] = {}  # None if the host has left.
    loads: dict[str, WorkerLoads] = {}  # Also of each host whose route has changed.
    log: LogState | None = None  # None if it is unchanged.


class ReadRoutes(msgspec.Struct, frozen=True):
    """To a planner: the changes after `cursor`. It waits up to `wait_seconds` for the first one."""

    cursor: ChangeCursor = ChangeCursor()
    wait_seconds: float = 0.0


class RouteUpdate(msgspec.Struct, frozen=True):
    cursor: ChangeCursor
    snapshot: bytes  # Compressed RouteChanges with every host, if the reader's cursor is unknown.
    batches: list[bytes]  # Likewise, of the changes after that cursor or after the snapshot.
    summary: RosterSummary
    # With a snapshot: of the disconnected hosts that have not been silent for the timeout.
    departed_reports: list[HostReport] = []


class RequestVersion(msgspec.Struct, frozen=True):
    """A gateway is waiting for a host that holds `version`."""

    version: int
    is_evaluation: bool = False
    engine_fingerprint: bytes = b""  # Of the output so far; empty if any engine can run it.
    unreachable_worker_addresses: tuple[str, ...] = ()  # From this gateway.
    relay_indexes: tuple[int, ...] = ()  # The origins that the gateway cannot reach, likewise.


class VersionPlacement(msgspec.Struct, frozen=True):
    refusal: str = ""  # Why no host can hold the version; empty if one can.
    is_scheduled: bool = False  # Its fill progresses, an engine loads it, or it waits for a turn.
    fill_error: str = ""  # The last that a host has reported while it failed to get the version.

"""Messages about membership and retention. None of them affects safety."""

import msgspec

from weightcast.format.partition import Partition
from weightcast.log.entry import ClusterSettings
from weightcast.versions.state import EngineAssignment, HostState

MAX_UNREACHABLE_WORKER_COUNT = 1024  # In one RequestVersion.


class RetentionPlan(msgspec.Struct, frozen=True, array_like=True):
    """One host's share of the fleet-wide plan. A version that it omits has no known retainer."""

    sequence: int = 0  # Changes with `retained_versions`; the host acknowledges it by echoing it.
    retained_versions: tuple[int, ...] = ()
    released_versions: tuple[int, ...] = ()  # Another host has acknowledged that it keeps these.
    # Retained versions that no host holds. Explicit, because a host may evict a version while the
    # plan that retains it is in transit, and must then not reload what other hosts hold.
    reload_versions: tuple[int, ...] = ()
    engine_assignments: dict[str, EngineAssignment] = {}  # By worker address.
    # Kept in spare slots, so that a worker here can replace a keeper without a download.
    standby_versions: tuple[int, ...] = ()
    # The newest that such an engine has loaded. A former keeper serves it if the head fails.
    loadable_version: int = 0
    awaited_versions: tuple[int, ...] = ()  # The reloads for which training requests wait.

    def list_engine_loads(self) -> tuple[int, ...]:
        """Return the old versions whose files a worker needs until it has loaded them."""
        return tuple(a.version for a in self.engine_assignments.values() if a.needs_files)


class HostReport(msgspec.Struct, frozen=True, array_like=True):
    address: str
    zone: str
    state: HostState
    plan: RetentionPlan = RetentionPlan()  # The plan that the host is applying.
    failed_reload_versions: tuple[int, ...] = ()
    link_error: str = ""  # Why it cannot exchange chunks with other hosts.
    cluster_id: str = ""  # Of the log that it follows; empty until it has read one.
    reloaded_bytes: int = 0  # Of its latest reload. Requests wait for as long as it grows.
    # Reloads that failed for a transient cause. Another host tries, but none is given up for these.
    deferred_reload_versions: tuple[int, ...] = ()

    def list_failures(self) -> list[tuple[str, str]]:
        """Return the name and the error of the agent and of each worker that reports one."""
        failures = [
            (f"agent {self.address}", e) for e in (self.state.update_error, self.link_error)
        ]
        failures += [(f"worker {w.address}", w.engine_error) for w in self.state.workers]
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
    plan: RetentionPlan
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
    """Returns the changes after `cursor`, waiting up to `wait_seconds` for the first one."""

    cursor: ChangeCursor = ChangeCursor()
    wait_seconds: float = 0.0


class RosterUpdate(msgspec.Struct, frozen=True):
    cursor: ChangeCursor
    is_snapshot: bool  # Then `reports` lists every host, and `removed_addresses` recent losses.
    reports: list[HostReport]
    removed_addresses: list[str]
    summary: RosterSummary
    head_version: int
    settings: ClusterSettings | None
    session_counts: dict[int, int]  # Open sessions by version.
    revoked_versions: tuple[int, ...] = ()
    # In a snapshot: of the hosts that have disconnected, but have not been silent for the timeout.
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

"""What a host and its workers report about themselves."""

from enum import StrEnum

import msgspec

from weightcast.config import EVALUATION_GRACE_SECONDS
from weightcast.errors import ErrorCode
from weightcast.format.partition import WHOLE_VERSION, Partition
from weightcast.log.lease_table import exceeds_lag

MAX_CAUSE_LENGTH = 500  # Every origin and gateway holds the causes of the whole fleet.


def truncate_cause(cause: str) -> str:
    """Keep the start and the end, where a server's output has the exception, as valid UTF-8."""
    if len(cause) > MAX_CAUSE_LENGTH:
        part_length = (MAX_CAUSE_LENGTH - len(" ... ")) // 2
        cause = f"{cause[:part_length]} ... {cause[-part_length:]}"
    return cause.encode(errors="replace").decode()


class ResidentVersion(msgspec.Struct, frozen=True, array_like=True):
    version: int
    pin_count: int = 0  # In-flight requests, summed over the host's responsive workers.
    is_evicting: bool = False
    is_in_service: bool = False  # A slow engine admits on it, or may return to it, under the lease.
    # A worker that hangs had requests on it. Gateways move theirs, but direct ones may continue.
    has_silent_pins: bool = False


class EngineAction(StrEnum):
    WAIT = "wait"  # For a permit, once the host has a newer version.
    RELOAD = "reload"  # The permit to replace `version`.
    RELEASE = "release"  # The same for a keeper, which has no deadline and so hands off slowly.
    DRAIN = "drain"  # The same if no worker keeps `version`, so its requests should finish here.
    RECEIVE = "receive"  # Keep `version`, on which other workers still admit new requests.
    KEEP = "keep"  # Keep `version`. Gateways send new requests only if no other worker admits.
    FETCH = "fetch"  # The host downloads the old `version`, which the worker loads next.
    LOAD = "load"  # Load the old `version`, and keep it.


class EngineAssignment(msgspec.Struct, frozen=True, array_like=True):
    """What the planner asks of a worker whose engine holds one version."""

    action: EngineAction = EngineAction.WAIT
    version: int = 0

    @property
    def is_permit(self) -> bool:
        return self.action in (EngineAction.RELOAD, EngineAction.RELEASE, EngineAction.DRAIN)

    @property
    def kept_version(self) -> int:
        return 0 if self.is_permit else self.version

    @property
    def needs_files(self) -> bool:
        return self.action in (EngineAction.FETCH, EngineAction.LOAD)


class WorkerState(msgspec.Struct, frozen=True, array_like=True):
    address: str
    active_count: int = 0
    capacity: int = 0
    is_draining: bool = False
    # The last version on which new requests were admitted; 0 before the first. It trails the
    # host's `current_version` while a slow engine loads, and stays while the worker refuses.
    serving_version: int = 0
    # Counters since the worker started.
    step_count: int = 0
    completed_count: int = 0
    handoff_count: int = 0
    abort_counts: dict[str, int] = {}  # By error code; hand-offs are not included.
    is_single_version: bool = False  # Its engine reloads in place.
    refusal_code: str = ""  # Why new requests are refused, capacity aside; empty if they are not.
    # Why the engine is stalled, or failed on a version; empty once that or a newer one is loaded.
    engine_error: str = ""
    error_version: int = 0  # The version on which the engine failed; 0 if there is none.
    # For new requests, admitted or not; if `is_single_version`, for any request. 0 if none.
    loading_version: int = 0
    loaded_version: int = 0  # The newest.
    # The rest is set only if `is_single_version`.
    unloading_version: int = 0  # Its requests are being handed off.
    kept_version: int = 0  # Older than the host's current one, and kept by the planner's choice.
    failed_version: int = 0  # Of any worker: an old version that it has recently failed to load.
    copies_weights: bool = False  # A loaded version needs no slot, and its requests no file pin.
    reload_seconds: float = 0.0  # Expected, for the hand-offs and the load.
    # Reloads in a row that fit before the worker's deadline; 0 unless it could reload now.
    remaining_reload_count: int = 0
    # Of any worker: requests that named their version. 0 for a while after a direct one.
    evaluation_counts: dict[int, int] = {}
    # Direct requests that were admitted after a newer version's publication.
    late_request_count: int = 0
    # Of any worker: the hash of its `engine_parameters`. Empty until it has opened a version.
    engine_fingerprint: bytes = b""
    is_engine_unreachable: bool = False  # In every attempt to load `error_version`.
    drain_timeout_seconds: float = 0.0  # Set with `is_draining`.

    @property
    def is_silent(self) -> bool:
        """Whether it has stopped reporting to its agent, as when it is paused or hangs."""
        return self.refusal_code == ErrorCode.WORKER_LOST

    @property
    def demand_count(self) -> int:
        """The number of requests for which the planner keeps `engine_version`."""
        return self.active_count - self.late_request_count

    @property
    def engine_version(self) -> int:
        """The version of every request on a worker that `is_single_version`."""
        return self.loaded_version or self.loading_version or self.unloading_version

    def can_run_version(self, version: int) -> bool:
        """Return whether in-flight work on `version`, if that is resident, can continue here."""
        return not self.is_draining and (
            version == self.loaded_version
            if self.is_single_version
            else version != self.failed_version
        )


class HostState(msgspec.Struct, frozen=True, array_like=True):
    current_version: int = 0  # 0 until the first activation.
    is_admitting: bool = False
    refusal_code: str = ErrorCode.NOT_READY  # Empty while `is_admitting`.
    max_resident_versions: int = 0
    resident_bytes: int = 0  # Of every slot: complete, downloading or spare.
    versions: tuple[ResidentVersion, ...] = ()  # Ascending.
    workers: tuple[WorkerState, ...] = ()
    update_error: str = ""  # Why the agent's last attempt to update failed; empty after a success.
    local_client_count: int = 0  # Other processes that use `LocalVersions`.
    partition: Partition = WHOLE_VERSION  # The part of each version that the host holds.
    replica: str = ""  # Shared by the hosts that together hold every partition.
    client_addresses: tuple[str, ...] = ()  # Of the processes that use `ReplicaVersions`.
    target_version: int = 0  # The replica serves it next, so none of its hosts may skip it.
    # The leaders with which its processes have links; one that has members names itself.
    linked_leader_addresses: tuple[str, ...] = ()

    def find_running_evaluations(self) -> set[int]:
        """Return their versions. Omit those that a drain ends within the grace period."""
        counts = (
            worker.evaluation_counts
            for worker in self.workers
            if not worker.is_draining or worker.drain_timeout_seconds > EVALUATION_GRACE_SECONDS
        )
        return {version for items in counts for version, count in items.items() if count}

    def get_service_refusal_code(self) -> str:
        """Return why nothing on this host takes new requests, or an empty string."""
        if not self.is_admitting:
            return self.refusal_code or ErrorCode.NOT_READY
        if not self.workers:
            return "" if self.local_client_count else "no_worker"
        return "workers_refuse" if all(map(self.get_worker_refusal_code, self.workers)) else ""

    def get_worker_refusal_code(self, worker: WorkerState) -> str:
        """Return why `worker` refuses new requests, or an empty string if it admits them."""
        if not self.is_admitting:
            return self.refusal_code or ErrorCode.NOT_READY
        if worker.refusal_code or worker.is_draining or not worker.serving_version:
            return worker.refusal_code or ErrorCode.NOT_READY
        is_behind = exceeds_lag(worker.serving_version, self.current_version)
        return ErrorCode.VERSION_LAG_EXCEEDED if is_behind else ""  # Its report may be outdated.

"""What a host and its workers report about themselves.

Planners and gateways hold these for the whole fleet. They form no cycles, so `gc=False` keeps them
out of the garbage collector's passes.
"""

from enum import StrEnum

import msgspec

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


class ResidentVersion(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: int
    pin_count: int = 0  # In-flight requests, summed over the host's responsive workers.
    is_evicting: bool = False
    is_in_service: bool = False  # A slow engine admits on it, or may return to it, under the lease.
    # A worker that hangs had requests on it. Gateways move theirs, but direct ones may continue.
    has_silent_pins: bool = False


class WorkerTarget(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The allocator's hint: of the versions below `head_version`, load only `old_versions`.

    An engine that holds one version gets at most one. With none, it leaves a version below
    `head_version` for its host's current one.
    """

    head_version: int = 0  # The host's current version, as the allocator knew it. 0: no plan.
    old_versions: tuple[int, ...] = ()
    handoff_seconds: float = 0.0  # The hand-offs of other versions spread over it, by token count.
    # No other worker will take the requests of the other versions, so they get the drain time.
    should_drain: bool = False
    # The newest that an engine with one version has loaded. A former keeper serves it if the
    # host's current version fails to load.
    loadable_version: int = 0
    # Of `old_versions`: those that it leaves next. Gateways send their hand-offs elsewhere.
    surplus_versions: tuple[int, ...] = ()


class VersionPhase(StrEnum):
    LOADING = "loading"
    LOADED = "loaded"
    UNLOADING = "unloading"  # It takes no more requests, and its own are being handed off.


class VersionLoad(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One version in a worker's engine, and its requests."""

    version: int
    # Those for which the version must be kept. That excludes, on an engine with one version, the
    # direct requests that were admitted after a newer version's publication.
    request_count: int = 0
    token_count: int = 0  # Prompt and output tokens that their hand-offs would prefill again.
    evaluation_count: int = 0  # Of `request_count`: those that named their version.
    phase: VersionPhase = VersionPhase.LOADED
    is_pinned_only: bool = False  # It was opened as an old version, and admits no new requests.
    has_direct_training: bool = False  # Such a request aborts instead of being handed off.


class WorkerCounters(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Totals since the worker started. No decision depends on them."""

    step_count: int = 0
    completed_count: int = 0
    handoff_count: int = 0
    abort_counts: dict[str, int] = {}  # By error code; hand-offs are not included.


class WorkerState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    address: str
    active_count: int = 0
    capacity: int = 0
    is_draining: bool = False
    # The last version on which new requests were admitted; 0 before the first. It trails the
    # host's `current_version` while a slow engine loads, and stays while the worker refuses.
    serving_version: int = 0
    refusal_code: str = ""  # Why new requests are refused, capacity aside; empty if they are not.
    loads: tuple[VersionLoad, ...] = ()  # One for each version that is open, ascending.
    kept_version: int = 0  # The old version that an engine with one version has by its target.

    # Why the engine is stalled, or failed on a version; empty once that or a newer one is loaded.
    engine_error: str = ""
    error_version: int = 0  # The version on which the engine failed; 0 if there is none.
    is_engine_unreachable: bool = False  # In every attempt to load `error_version`.
    failed_version: int = 0  # An old version that has recently failed to load twice; or 0.

    max_loaded_versions: int = 0  # 0: only the host's slots limit it.
    copies_weights: bool = False  # A loaded version needs no slot, and its requests no file pin.
    engine_fingerprint: bytes = b""  # Of its `engine_parameters`. Empty until it opens a version.
    load_seconds: float = 0.0  # Expected, of the engine's next load.
    deadline_seconds: float = 0.0  # From a publish until the worker serves it, unless it keeps one.

    counters: WorkerCounters = WorkerCounters()

    @property
    def is_silent(self) -> bool:
        """Whether it has stopped reporting to its agent, as when it is paused or hangs."""
        return self.refusal_code == ErrorCode.WORKER_LOST

    @property
    def is_single_version(self) -> bool:
        return self.max_loaded_versions == 1

    @property
    def loading_version(self) -> int:
        """For new requests, admitted or not; if `is_single_version`, for any request. Or 0."""
        return self._find_newest_version(VersionPhase.LOADING)

    @property
    def loaded_version(self) -> int:
        """Like `loading_version`."""
        return self._find_newest_version(VersionPhase.LOADED)

    @property
    def unloading_version(self) -> int:
        """Like `loading_version`."""
        return self._find_newest_version(VersionPhase.UNLOADING)

    @property
    def engine_version(self) -> int:
        """The version of every request on a worker that `is_single_version`."""
        return self.loads[-1].version if self.loads else 0

    def can_run_version(self, version: int) -> bool:
        """Return whether in-flight work on `version`, if that is resident, can continue here."""
        return not self.is_draining and (
            version == self.loaded_version
            if self.is_single_version
            else version != self.failed_version
        )

    def _find_newest_version(self, phase: VersionPhase) -> int:
        for load in reversed(self.loads):
            if load.phase is phase and (self.is_single_version or not load.is_pinned_only):
                return load.version
        return 0


class OwnEngineState(msgspec.Struct, frozen=True, array_like=True):
    """A user's process that reports its loads. Gateways and the allocator ignore it."""

    name: str
    loaded_version: int = 0
    error: str = ""  # Why `error_version` failed to load, or why the engine `is_silent`.
    error_version: int = 0
    is_silent: bool = False  # It is paused, hangs or holds the GIL.

    def mark_silent(self, seconds: float) -> "OwnEngineState":
        error = f"the engine has not reported for {seconds:g} s: it is paused or hangs"
        return msgspec.structs.replace(self, error=error, is_silent=True)


class HostState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    current_version: int = 0  # 0 until the first activation.
    is_admitting: bool = False
    refusal_code: str = ErrorCode.NOT_READY  # Empty while `is_admitting`.
    max_resident_versions: int = 0
    resident_bytes: int = 0  # Of every slot: complete, downloading or spare.
    versions: tuple[ResidentVersion, ...] = ()  # Ascending.
    workers: tuple[WorkerState, ...] = ()
    update_error: str = ""  # Why the agent's last attempt to update failed; empty after a success.
    local_client_count: int = 0  # Other processes that use `LocalVersions`.
    partition: Partition = WHOLE_VERSION  # The part of each version that the host serves.
    replica: str = ""  # Shared by the hosts that together hold every partition.
    client_addresses: tuple[str, ...] = ()  # Of the processes that use `ReplicaVersions`.
    target_version: int = 0  # The replica serves it next, so none of its hosts may skip it.
    # The leaders with which its processes have links; one that has members names itself.
    linked_leader_addresses: tuple[str, ...] = ()
    holds_whole_versions: bool = False  # Whatever its `partition`.
    exceeds_memory_limit: bool = False  # `update_error` lasts until the agent or the model changes.
    own_engines: tuple[OwnEngineState, ...] = ()  # Of the `local_client_count` processes.

    @property
    def stored_partition(self) -> Partition:
        return WHOLE_VERSION if self.holds_whole_versions else self.partition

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

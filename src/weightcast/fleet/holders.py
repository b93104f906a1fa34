"""The units that the allocator assigns versions to. No I/O.

A holder is one worker whose engine holds one version, or the old-version slots that the other
workers of a host share.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from weightcast.errors import ErrorCode
from weightcast.fleet.demand import TRAINING_RANK, Activity, Demand
from weightcast.fleet.messages import HostReport
from weightcast.fleet.timing import compute_late_load_seconds
from weightcast.versions.state import VersionPhase, WorkerState, WorkerTarget

RESERVED_SLOT_COUNT = 2  # The current version and the next download.
# A turn lasts this multiple of its load and prefills, within these bounds.
TURN_SETUP_RATIO = 4.0
MIN_TURN_SECONDS = 1.0
MAX_TURN_SECONDS = 120.0
OUTPUT_REPORT_SECONDS = 0.75  # From a turn's first token until a report shows it.
FILL_REPORT_SECONDS = 2.0  # From a turn's start until a report shows its fill.
# An engine with one version keeps it for idle sessions for this share of its deadline, less a load.
IDLE_DEADLINE_SHARE = 0.7
MIN_IDLE_SECONDS = 1.0
MIN_REQUEST_LIMIT = 32
REQUEST_LIMIT_RATIO = 1.2
_MAX_TOKEN_COUNT = 1 << 62


def compute_request_limit(mean_request_count: float) -> float:
    """Return how many requests a worker on an old version takes, if it has the capacity."""
    return max(MIN_REQUEST_LIMIT, REQUEST_LIMIT_RATIO * mean_request_count)


@dataclass(slots=True)
class Turn:
    """The time for which a holder keeps a version that it has loaded on demand."""

    start_seconds: float
    end_seconds: float = math.inf  # Until the version is loaded.
    loaded_seconds: float = math.inf
    update_seconds: float = (
        math.inf
    )  # When its host got a version that its worker has yet to serve.
    is_started: bool = False  # Its requests have generated, or it has ended without any.
    request_count: int = 0
    token_count: int = 0

    def record_load(self, request_count: int, token_count: int, now_seconds: float) -> None:
        """Call it while the version is loaded. The setup lasts until its requests generate."""
        self.is_started |= now_seconds >= self.end_seconds and not self.request_count
        if self.is_started:
            if not request_count:
                self.end_seconds = min(self.end_seconds, now_seconds)
            return
        if request_count or self.end_seconds == math.inf:
            self.loaded_seconds = min(self.loaded_seconds, now_seconds)
            output_seconds = max(now_seconds - OUTPUT_REPORT_SECONDS, self.loaded_seconds)
            turn_seconds = TURN_SETUP_RATIO * (output_seconds - self.start_seconds)
            turn_seconds = min(max(turn_seconds, MIN_TURN_SECONDS), MAX_TURN_SECONDS)
            self.end_seconds = (
                min(now_seconds, self.loaded_seconds + MAX_TURN_SECONDS) + turn_seconds
            )
        self.is_started = request_count <= self.request_count and token_count != self.token_count
        self.request_count, self.token_count = request_count, token_count


@dataclass(eq=False, init=False, repr=False, slots=True)
class Holder:
    """Its workers' last report, indexed for allocation, and its target."""

    report: HostReport
    workers: Sequence[WorkerState]
    address: str  # Of the first worker, like the next four.
    is_single_version: bool
    serving_version: int
    load_seconds: float
    deadline_seconds: float
    is_follower: bool
    head_version: int  # Its host's current version.
    is_failing: bool  # Its engines have failed on `head_version`.
    is_broken: bool  # They have failed, and have no version for new requests.
    worker_count: int
    capacity: int
    slot_count: int  # For old versions.
    max_slot_count: int  # With the download's, for a version that has no other.
    max_idle_seconds: float  # For which it keeps a version for idle sessions.
    request_counts: dict[int, int]  # By version, like the next.
    token_counts: dict[int, int]
    resident_versions: list[int]
    ready_versions: list[int]  # Requests can start on these.
    loading_versions: list[int]
    fixed_versions: set[int]  # Direct requests or `LocalVersions` pins would abort without these.

    target: WorkerTarget
    held_versions: list[int]  # It keeps or loads these until it gets another target.
    ranks: dict[int, bytes]  # By held version: lower for a better holder. Bytes sort fastest.
    turns: dict[int, Turn]  # By version.
    claims: dict[int, Demand]  # By version, in one round: the most urgent demand.

    def __init__(self) -> None:
        self.target, self.turns, self.claims = WorkerTarget(), {}, {}

    def update(self, report: HostReport, workers: Sequence[WorkerState], is_follower: bool) -> None:
        state, first = report.state, workers[0]
        self.report, self.workers, self.is_follower = report, workers, is_follower
        self.address, self.head_version = first.address, state.current_version
        self.is_single_version = first.is_single_version
        self.load_seconds, self.deadline_seconds = first.load_seconds, first.deadline_seconds
        self.serving_version, self.worker_count = first.serving_version, len(workers)
        self.capacity = sum(max(worker.capacity, 1) for worker in workers)
        self.is_failing = all(worker.error_version >= self.head_version for worker in workers)
        self.is_broken = all(w.engine_error and not w.loaded_version for w in workers)
        self.request_counts, self.token_counts = {}, {}
        for load in (load for worker in workers for load in worker.loads):
            version = load.version
            self.request_counts[version] = self.request_counts.get(version, 0) + load.request_count
            self.token_counts[version] = self.token_counts.get(version, 0) + load.token_count
        self.loading_versions = [
            i.version for w in workers for i in w.loads if i.phase is VersionPhase.LOADING
        ]
        self.fixed_versions = {i.version for w in workers for i in w.loads if i.has_direct_training}
        if not self.is_single_version:
            for item in state.versions if state.local_client_count else ():
                if item.pin_count > self.request_counts.get(item.version, 0):
                    self.fixed_versions.add(item.version)
            self.fixed_versions.discard(self.head_version)
        self.resident_versions = [item.version for item in state.versions if not item.is_evicting]
        self.ready_versions = self.resident_versions
        self.max_slot_count = state.max_resident_versions - RESERVED_SLOT_COUNT + 1
        self.slot_count = max(self.max_slot_count - 1, 1)
        self.max_idle_seconds = math.inf
        if self.is_single_version:
            self.slot_count = self.max_slot_count = 1
            idle_seconds = IDLE_DEADLINE_SHARE * self.deadline_seconds - self.load_seconds
            self.max_idle_seconds = max(idle_seconds, MIN_IDLE_SECONDS)
            self.ready_versions = [i.version for i in first.loads if i.phase is VersionPhase.LOADED]
        elif all(worker.max_loaded_versions for worker in workers):
            max_loaded_versions = max(worker.max_loaded_versions for worker in workers)
            self.max_slot_count = min(self.max_slot_count, max_loaded_versions - 1)
            self.slot_count = min(self.slot_count, self.max_slot_count)
        self.set_target(self.target)

    def set_target(self, target: WorkerTarget) -> None:
        self.target = target
        self.held_versions = list(target.old_versions)
        if not self.is_single_version:
            self.held_versions += (v for v in self.resident_versions if v >= target.head_version)
        elif not self.held_versions:
            version = self.workers[0].loaded_version or self.workers[0].loading_version
            is_allowed = version and version >= target.head_version
            self.held_versions.append(version if is_allowed else self.head_version)
        # The last choice stays, so no request returns. Names make every origin choose the same.
        kept_versions = [v for v in target.old_versions if v not in target.surplus_versions]
        self.ranks, has_old_files = {}, bool(self.report.plan.slot_versions)
        name = f"{self.report.address} {self.address}".encode()
        for version in self.held_versions:
            flags = (
                self.is_broken,
                version not in self.ready_versions,
                version not in kept_versions,
                version not in kept_versions and len(kept_versions) >= self.slot_count,
                version not in self.fixed_versions,
                # A host with a standby copy stays free to load it.
                self.is_single_version and version >= self.head_version and has_old_files,
            )
            token_rank = _MAX_TOKEN_COUNT - min(self.token_counts.get(version, 0), _MAX_TOKEN_COUNT)
            self.ranks[version] = bytes(flags) + token_rank.to_bytes(8) + name

    def start_round(self, now_seconds: float) -> None:
        if self.turns:
            self.turns = {v: turn for v, turn in self.turns.items() if v in self.claims}
            for version, turn in self.turns.items():
                if not self.has_served_head():
                    turn.update_seconds = min(turn.update_seconds, now_seconds)
                if not self.is_loading(version):
                    counts = self.request_counts.get(version, 0), self.token_counts.get(version, 0)
                    turn.record_load(*counts, now_seconds)
                elif not turn.is_started:  # The engine's load follows the host's.
                    turn.end_seconds = turn.loaded_seconds = math.inf
        self.claims = {}

    def is_settled(self, loadable_version: int) -> bool:
        """Return whether its target already matches its claims."""
        target, head_version = self.target, self.head_version
        return (
            target.head_version == head_version
            and not target.surplus_versions
            and target.loadable_version == loadable_version * self.is_single_version
            and target.old_versions == tuple([v for v in self.claims if v < head_version])
        )

    def has_capacity(self, demand: Demand | None = None) -> bool:
        """Sessions and evaluations get no slot from `fixed_versions`."""
        if demand is None or demand.rank == TRAINING_RANK:
            return len(self.claims) < self.slot_count
        return len({*self.claims, *self.fixed_versions} - {demand.key.version}) < self.slot_count

    def get_capacity(self, request_limit: float) -> float:
        return min(self.capacity, request_limit * self.worker_count)

    def is_loading(self, version: int) -> bool:
        """Return whether requests on its claimed `version` wait for a load that may succeed."""
        if self.is_failing and version == self.head_version:
            return False
        return version not in self.ready_versions or version in self.loading_versions

    def is_late(self, version: int, now_seconds: float) -> bool:
        """Return whether its load of `version` fails or is so slow that another should try."""
        if self.is_broken and (version == self.head_version or not self.is_single_version):
            return True
        turn, max_seconds = self.turns.get(version), compute_late_load_seconds(self.load_seconds)
        is_overdue = turn is not None and now_seconds - turn.start_seconds > max_seconds
        return is_overdue and self.is_loading(version)

    def has_progress(self, version: int, now_seconds: float, is_retry: bool) -> bool:
        """Return whether its host's fill or its engine's load of the claimed `version` advances."""
        if not self.is_loading(version):
            return False
        if version in self.loading_versions:
            return True
        if version not in self.resident_versions:
            turn = None if is_retry else self.turns.get(version)
            is_new = turn is not None and now_seconds - turn.start_seconds < FILL_REPORT_SECONDS
            return is_new or self.report.has_fill_progress
        # Its worker first ends its hand-offs or another load.
        return bool(self.loading_versions) or not self.is_late(version, now_seconds)

    def has_failed(self, version: int) -> bool:
        """Return whether it cannot get or load the old `version`."""
        if version in self.report.failed_reload_versions:
            return version not in self.ready_versions
        return all(worker.failed_version == version for worker in self.workers)

    def can_serve(self, demand: Demand) -> bool:
        """Return whether the requests of `demand` could run here, now or after a load."""
        version = demand.key.version
        is_deferred = version in self.report.deferred_reload_versions
        if self.has_failed(version) or (is_deferred and version not in self.ready_versions):
            return False
        # An evaluation starts under the admission rules.
        is_admission = demand.is_evaluation and demand.activity is Activity.WAITING
        if version > self.head_version or (is_admission and not self.report.state.is_admitting):
            return False
        fingerprint = demand.engine_fingerprint
        for worker in self.workers:
            is_behind = worker.refusal_code == ErrorCode.VERSION_LAG_EXCEEDED
            if not (
                worker.address in demand.unreachable_addresses
                or (fingerprint and worker.engine_fingerprint not in (b"", fingerprint))
                or (is_admission and is_behind and not self.is_single_version)
            ):
                return True
        return False

    def has_served_head(self) -> bool:
        return self.is_failing or self.serving_version >= self.head_version

    def is_moving(self) -> bool:
        """Return whether it has stopped serving to change its only version."""
        return (
            self.is_single_version
            and self.held_versions[0] not in self.ready_versions
            and bool(self.serving_version)
            and not self.is_failing
        )

    def get_turn_end(self, version: int) -> float:
        return turn.end_seconds if (turn := self.turns.get(version)) else -math.inf

    def get_update_start(self, version: int) -> float:
        """Return when it leaves `version` for a head that it has yet to serve, in time for P4."""
        if (turn := self.turns.get(version)) is None:
            return -math.inf
        deadline_seconds = turn.update_seconds + self.deadline_seconds / 2 - self.load_seconds
        return min(turn.end_seconds, deadline_seconds)

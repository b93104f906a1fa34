"""Chooses a worker for a request in constant time, whatever the fleet size. No I/O."""

import random
import struct
import time
from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from hashlib import blake2b
from operator import attrgetter
from typing import Literal

from weightcast.errors import ErrorCode
from weightcast.fleet.messages import MAX_UNREACHABLE_WORKER_COUNT, HostReport
from weightcast.gateway.shared_state import MAX_ATTEMPT_COUNT, SharedState
from weightcast.versions.state import EngineAction, EngineAssignment, WorkerState

# With 3, workers with 4 requests each on average are idle for 0.4-1.8% of the time.
SAMPLE_COUNT = 6
MAX_SAMPLE_COUNT = 24  # When the first samples are all full.
# A worker on an older version counts as this much busier. Sampling bounds the share of the first
# worker with a new version at SAMPLE_COUNT times the mean; this factor bounds its load.
OLDER_VERSION_LOAD_FACTOR = 1.25
# After a shorter outage, such as a reset link, another holder is not worth its reload.
MIN_UNREACHABLE_SECONDS = 5.0

# Keys of the index: workers that admit new requests, that hold a version, or that will keep it.
_IndexKey = tuple[Literal["admits", "admits_as_keeper", "holds", "retains", "keeps"], int]
_ADMITTING: _IndexKey = ("admits", 0)
# New requests would prolong the old version that these keep, so they get some only as a fallback.
_ADMITTING_KEEPERS: _IndexKey = ("admits_as_keeper", 0)

_HASHES = struct.Struct("<8Q")  # With eight probes, no worker gets much over 1.15 times its share.
_get_ring_position = attrgetter("ring_position")


def _compute_hashes(content: bytes) -> tuple[int, ...]:
    return _HASHES.unpack(blake2b(content).digest())


@dataclass(eq=False, slots=True)
class WorkerRecord:
    address: str
    capacity: int = 1
    serving_version: int = 0
    is_loading: bool = False
    refusal_code: str = ErrorCode.NOT_READY  # Empty if it admits new requests.
    keys: frozenset[_IndexKey] = frozenset()
    own_count: int = 0  # Attempts of this process; exact.
    attempt_counts: memoryview = field(init=False)  # By process of this gateway.
    other_count: int = 0  # Requests from outside this gateway, as last reported.
    is_reachable: bool = True
    is_registered: bool = True
    indexed_keys: frozenset[_IndexKey] = frozenset()  # Empty while it cannot be chosen.
    ring_position: int = field(init=False)

    def __post_init__(self) -> None:
        self.ring_position = _compute_hashes(self.address.encode())[0]

    @property
    def gateway_count(self) -> int:
        """The attempts of all processes of this gateway."""
        return max(self.own_count, sum(self.attempt_counts))

    @property
    def load(self) -> float:
        """The share of its capacity that it would use with one more request."""
        return (self.gateway_count + self.other_count + 1) / self.capacity

    def can_serve(self, version: int | None) -> bool:
        """Return whether it has capacity and holds `version`; with None, admits new requests."""
        key = _ADMITTING if version is None else ("holds", version)
        return key in self.indexed_keys and self.load <= 1

    def set_active_count(self, active_count: int) -> None:
        self.other_count = max(0, active_count - self.gateway_count)

    def apply_report(self, report: HostReport, state: WorkerState) -> None:
        self.capacity = max(1, state.capacity)
        self.serving_version = state.serving_version
        self.is_loading = bool(state.loading_version)
        if self.own_count == 0:  # Otherwise its link carries fresher counts.
            self.set_active_count(state.active_count)
        self.refusal_code = report.state.get_worker_refusal_code(state)
        admission_key = _ADMITTING
        if state.is_single_version:
            assignment = report.plan.engine_assignments.get(state.address, EngineAssignment())
            versions, retained_versions = [state.loaded_version], [assignment.kept_version]
            if assignment.action is EngineAction.KEEP:
                admission_key = _ADMITTING_KEEPERS
        else:
            versions = [item.version for item in report.state.versions if not item.is_evicting]
            retained_versions = [state.serving_version, *report.plan.retained_versions]
        keys: list[_IndexKey] = [] if self.refusal_code else [admission_key]
        for version in versions:
            if version and state.can_run_version(version):
                keys.append(("holds", version))
                if version in retained_versions:
                    keys.append(("retains", version))
                    if state.is_single_version:
                        keys.append(("keeps", version))
        self.keys = frozenset(keys)


class _WorkerSet:
    """A set with random access, and with multi-probe consistent hashing."""

    def __init__(self) -> None:
        self.workers: list[WorkerRecord] = []
        self._indexes: dict[WorkerRecord, int] = {}
        self._ring: list[WorkerRecord] = []

    def add(self, worker: WorkerRecord) -> None:
        self._indexes[worker] = len(self.workers)
        self.workers.append(worker)
        insort(self._ring, worker, key=_get_ring_position)

    def remove(self, worker: WorkerRecord) -> None:
        index = self._indexes.pop(worker)
        last_worker = self.workers.pop()
        if last_worker is not worker:
            self.workers[index] = last_worker
            self._indexes[last_worker] = index
        del self._ring[self._ring.index(worker, self._find_ring_index(worker.ring_position))]

    def find_hashed_worker(self, key: int) -> WorkerRecord:
        """Return the worker that most closely follows any of the hashes of `key` on the ring."""
        workers_by_distance = {}
        for position in _compute_hashes(key.to_bytes(8, "little")):
            worker = self._ring[self._find_ring_index(position) % len(self._ring)]
            workers_by_distance[(worker.ring_position - position) % (1 << 64)] = worker
        return workers_by_distance[min(workers_by_distance)]

    def _find_ring_index(self, position: int) -> int:
        return bisect_left(self._ring, position, key=_get_ring_position)


class WorkerTable:
    def __init__(self, seed: int | None = None, shared_state: SharedState | None = None) -> None:
        self.shared_state = shared_state or SharedState()
        self.workers_by_position: dict[int, WorkerRecord] = {}  # The registered ones.
        self._random = random.Random(seed).random
        self._hosts: dict[str, dict[str, WorkerRecord]] = {}
        self._sets: dict[_IndexKey, _WorkerSet] = {}
        self._refusal_counts: Counter[str] = Counter()
        self._causes: dict[str, str] = {}  # By the address of a host that reports a failure.
        self._unreachable_start_times: dict[WorkerRecord, float] = {}  # Of registered workers.
        self.worker_count = 0
        self.loading_count = 0

    @property
    def admitting_count(self) -> int:
        keys = self._sets.keys() & {_ADMITTING, _ADMITTING_KEEPERS}
        return sum(len(self._sets[key].workers) for key in keys)

    def has_keeper(self, version: int) -> bool:
        return ("keeps", version) in self._sets

    def list_unreachable_addresses(self, version: int) -> tuple[str, ...]:
        """Return at most MAX_UNREACHABLE_WORKER_COUNT, the holders of `version` first."""
        workers = self._list_unreachable_workers()
        workers.sort(key=lambda worker: ("holds", version) not in worker.keys)
        return tuple(worker.address for worker in workers[:MAX_UNREACHABLE_WORKER_COUNT])

    def find_unreachable_versions(self) -> set[int]:
        """Return the versions that an unreachable worker retains."""
        keys = (key for worker in self._list_unreachable_workers() for key in worker.keys)
        return {version for kind, version in keys if kind == "retains"}

    def get_refusal_code(self) -> str:
        """Return the most common reason for which workers refuse new requests."""
        codes = [code for code, count in self._refusal_counts.most_common() if code and count]
        return codes[0] if codes else ErrorCode.NOT_READY

    def get_reported_cause(self) -> str:
        """Return the latest failure of a host's engine or update, or an empty string."""
        return next(reversed(self._causes.values()), "")

    def update_host(self, host_address: str, report: HostReport | None) -> None:
        """Apply a host's report; None removes the host."""
        previous_workers = self._hosts.pop(host_address, {})
        self.worker_count -= len(previous_workers)
        self.loading_count -= sum(worker.is_loading for worker in previous_workers.values())
        self._refusal_counts.subtract(worker.refusal_code for worker in previous_workers.values())
        self._causes.pop(host_address, None)
        if report is not None:
            if failures := report.list_failures():
                self._causes[host_address] = ": ".join(failures[0])
            workers = self._hosts[host_address] = {}
            # A replica takes requests only on the host with partition 0.
            states = () if report.state.partition.index else report.state.workers
            for address, state in {state.address: state for state in states}.items():
                worker = previous_workers.pop(address, None) or self._create_worker(address)
                worker.apply_report(report, state)
                workers[address] = self.workers_by_position[worker.ring_position] = worker
                self._refusal_counts[worker.refusal_code] += 1
                self.loading_count += worker.is_loading
                self._update_index(worker)
            self.worker_count += len(workers)
        for worker in previous_workers.values():
            worker.is_registered = False
            self._update_index(worker)
            if self.workers_by_position.get(worker.ring_position) is worker:
                del self.workers_by_position[worker.ring_position]

    def set_own_count(self, worker: WorkerRecord, own_count: int) -> None:
        worker.own_count = own_count
        worker.attempt_counts[self.shared_state.process_index] = min(own_count, MAX_ATTEMPT_COUNT)

    def set_reachable(self, worker: WorkerRecord, is_reachable: bool) -> None:
        if worker.is_reachable != is_reachable:
            worker.is_reachable = is_reachable
            self._update_index(worker)

    def choose_worker(
        self, version: int | None, excluded: Collection[WorkerRecord] = ()
    ) -> WorkerRecord | None:
        """Return a lightly loaded holder of `version`; with None, one that admits new requests."""
        if version is None:
            key = _ADMITTING if _ADMITTING in self._sets else _ADMITTING_KEEPERS
            return self._sample_worker(key, excluded)
        # A host that does not retain the version would hand the request off again.
        worker = self._sample_worker(("retains", version), excluded)
        if worker is None or worker.load > 1:
            return self._sample_worker(("holds", version), excluded)
        return worker

    def find_hashed_worker(self, key: int, version: int | None) -> WorkerRecord | None:
        """Return the worker for `key` on which all gateways agree. It may be overloaded."""
        if version is None:
            worker_set = self._sets.get(_ADMITTING)
        else:
            worker_set = self._sets.get(("retains", version)) or self._sets.get(("holds", version))
        return worker_set.find_hashed_worker(key) if worker_set else None

    def _list_unreachable_workers(self) -> list[WorkerRecord]:
        max_start_seconds = time.monotonic() - MIN_UNREACHABLE_SECONDS
        start_times = self._unreachable_start_times
        return [worker for worker in start_times if start_times[worker] <= max_start_seconds]

    def _create_worker(self, address: str) -> WorkerRecord:
        worker = WorkerRecord(address)
        worker.attempt_counts = self.shared_state.get_attempt_counts(worker.ring_position)
        return worker

    def _sample_worker(
        self, key: _IndexKey, excluded: Collection[WorkerRecord]
    ) -> WorkerRecord | None:
        worker_set = self._sets.get(key)
        if worker_set is None:
            return None
        workers = worker_set.workers
        worker_count = len(workers)
        sample_count = min(worker_count, MAX_SAMPLE_COUNT + len(excluded))
        stride = 1 + int(self._random() * (worker_count // sample_count))  # Samples are distinct.
        start_index = int(self._random() * worker_count)
        best_worker, compared_count = None, 0
        for sample_index in range(sample_count):
            worker = workers[(start_index + sample_index * stride) % worker_count]
            if worker in excluded:
                continue
            if best_worker is None or _is_better(worker, best_worker, key is _ADMITTING):
                best_worker = worker
            compared_count += 1
            if compared_count >= SAMPLE_COUNT and best_worker.load <= 1:
                break
        return best_worker

    def _update_index(self, worker: WorkerRecord) -> None:
        if worker.is_registered and not worker.is_reachable:
            self._unreachable_start_times.setdefault(worker, time.monotonic())
        else:
            self._unreachable_start_times.pop(worker, None)
        keys = worker.keys if worker.is_registered and worker.is_reachable else frozenset()
        for key in worker.indexed_keys - keys:
            self._sets[key].remove(worker)
            if not self._sets[key].workers:
                del self._sets[key]
        for key in keys - worker.indexed_keys:
            self._sets.setdefault(key, _WorkerSet()).add(worker)
        worker.indexed_keys = keys


def _is_better(worker: WorkerRecord, other: WorkerRecord, prefers_newer: bool) -> bool:
    load, other_load = worker.load, other.load
    if prefers_newer and load <= 1 and other_load <= 1:
        if worker.serving_version < other.serving_version:
            load *= OLDER_VERSION_LOAD_FACTOR
        elif worker.serving_version > other.serving_version:
            other_load *= OLDER_VERSION_LOAD_FACTOR
    return load < other_load

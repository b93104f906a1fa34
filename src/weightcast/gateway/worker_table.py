"""Chooses a worker for a request in constant time, whatever the fleet size. No I/O."""

import math
import random
import struct
import time
from bisect import bisect_left, insort
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from hashlib import blake2b
from itertools import islice
from operator import attrgetter
from typing import Literal

from weightcast.errors import ErrorCode
from weightcast.fleet.holders import compute_request_limit
from weightcast.fleet.messages import MAX_UNREACHABLE_WORKER_COUNT, HostReport, WorkerLoads
from weightcast.fleet.timing import CUTOFF_SHARE
from weightcast.gateway.limits import MAX_SPARE_LINK_COUNT
from weightcast.gateway.shared_state import MAX_ATTEMPT_COUNT, SharedState
from weightcast.versions.state import VersionPhase, WorkerState, WorkerTarget

# With 3, workers with 4 requests each on average are idle for 0.4-1.8% of the time.
SAMPLE_COUNT = 6
MAX_SAMPLE_COUNT = 24  # When the first samples are all full.
# Before a request leaves its zone. With 95% of the zone's workers full, 0.1% of requests do.
MAX_LOCAL_SAMPLE_COUNT = 128
MAX_LOCAL_REFUSAL_COUNT = 4  # Then the rest of a request's round of attempts prefers other zones.
UNLINKED_LOAD_FACTOR = 1.25  # In a fleet with more workers than links, it saves a dial.
# A worker on an older version counts as this much busier. Sampling bounds the share of the first
# worker with a new version at SAMPLE_COUNT times the mean; this factor bounds its load.
OLDER_VERSION_LOAD_FACTOR = 1.25
MAX_PENDING_CUTOFF_COUNT = 64
# After a shorter outage, such as a reset link, another holder is not worth its reload.
MIN_UNREACHABLE_SECONDS = 5.0

# Keys of the index: workers that admit new requests; that have a version without a target for it;
# that have it by their target; that will not leave it next; and that do so with one version.
_IndexKey = tuple[Literal["admits", "admits_late", "caches", "holds", "retains", "keeps"], int]
_ADMITTING: _IndexKey = ("admits", 0)
# Their version is past its cutoff, so they get new requests only if no other worker admits any.
_ADMITTING_LATE: _IndexKey = ("admits_late", 0)
_NO_KEYS: frozenset[_IndexKey] = frozenset()

_HASHES = struct.Struct("<8Q")  # With eight probes, no worker gets much over 1.15 times its share.
_get_ring_position = attrgetter("ring_position")


def _compute_hashes(content: bytes) -> tuple[int, ...]:
    return _HASHES.unpack(blake2b(content).digest())


@dataclass(eq=False, slots=True)
class WorkerRecord:
    address: str
    host_address: str = ""
    is_local: bool = False  # It is in the zone that the table prefers.
    capacity: int = 1
    serving_version: int = 0
    is_loading: bool = False
    is_single_version: bool = False
    has_failed_update: bool = False  # Its engine has failed on a version after `serving_version`.
    refusal_code: str = ErrorCode.NOT_READY  # Empty if it admits new requests.
    keys: frozenset[_IndexKey] = frozenset()
    own_count: int = 0  # Attempts of this process; exact.
    attempt_counts: memoryview = field(init=False)  # By process of this gateway.
    other_count: int = 0  # Requests from outside this gateway, as last reported.
    reported_count: int = 0  # All of its requests, as last reported.
    token_count: int = 0  # Of those requests.
    is_reachable: bool = True
    is_registered: bool = True
    indexed_keys: frozenset[_IndexKey] = frozenset()  # Empty while it cannot be chosen.
    is_indexed_as_local: bool = False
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

    @property
    def admitted_version(self) -> int:
        """The version that a new request gets there, or 0 if it gets none."""
        return self.serving_version if _ADMITTING in self.keys else 0

    def can_serve(self, version: int | None) -> bool:
        """Return whether it has capacity and holds `version`; with None, admits new requests."""
        key = _ADMITTING if version is None else ("holds", version)
        return key in self.indexed_keys and self.load <= 1

    def set_active_count(self, active_count: int) -> None:
        self.other_count = max(0, active_count - self.gateway_count)

    def set_load(self, active_count: int, token_count: int) -> None:
        self.reported_count, self.token_count = active_count, token_count
        if self.own_count == 0:  # Otherwise its link carries fresher counts.
            self.set_active_count(active_count)

    def apply_report(self, report: HostReport, state: WorkerState) -> None:
        self.capacity = max(1, state.capacity)
        self.serving_version = state.serving_version
        self.is_loading = bool(state.loading_version)
        self.is_single_version = state.is_single_version
        self.set_load(state.active_count, sum([load.token_count for load in state.loads]))
        self.refusal_code = report.state.get_worker_refusal_code(state)
        self.has_failed_update = state.error_version > state.serving_version
        target = report.plan.worker_targets.get(state.address, WorkerTarget())
        kept_versions = set(target.old_versions).difference(target.surplus_versions)
        if state.is_single_version:
            versions = [state.loaded_version]
        else:
            versions = [item.version for item in report.state.versions if not item.is_evicting]
            kept_versions.add(state.serving_version)
        unloading_versions = [i.version for i in state.loads if i.phase is VersionPhase.UNLOADING]
        is_admitting = not self.refusal_code and state.serving_version not in unloading_versions
        keys: list[_IndexKey] = [_ADMITTING] if is_admitting else []
        for version in versions:
            if version and state.can_run_version(version) and version not in unloading_versions:
                is_old = version < target.head_version and version != state.serving_version
                is_unplanned = is_old and version not in target.old_versions
                keys.append(("caches", version) if is_unplanned else ("holds", version))
                if version in kept_versions:
                    keys.append(("retains", version))
        if state.is_single_version and kept_versions:
            keys += [("keeps", version) for version in (0, *kept_versions)]
        self.keys = frozenset(keys)


class _WorkerSet:
    """A set with random access, and with multi-probe consistent hashing."""

    def __init__(self, max_sample_count: int = MAX_SAMPLE_COUNT) -> None:
        self.max_sample_count = max_sample_count
        self.workers: list[WorkerRecord] = []
        self._indexes: dict[WorkerRecord, int] = {}
        self._ring: list[WorkerRecord] = []

    def __contains__(self, worker: WorkerRecord) -> bool:
        return worker in self._indexes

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


class _WorkerIndex(dict[_IndexKey, _WorkerSet]):
    """It has no empty set."""

    def __init__(self, max_sample_count: int) -> None:
        self._max_sample_count = max_sample_count

    def count_admitting_workers(self) -> int:
        return sum(len(self[key].workers) for key in (_ADMITTING, _ADMITTING_LATE) if key in self)

    def move_worker(
        self, worker: WorkerRecord, old_keys: frozenset[_IndexKey], keys: frozenset[_IndexKey]
    ) -> None:
        for key in old_keys - keys:
            self[key].remove(worker)
            if not self[key].workers:
                del self[key]
        for key in keys - old_keys:
            if key not in self:
                self[key] = _WorkerSet(self._max_sample_count)
            self[key].add(worker)


class WorkerTable:
    def __init__(
        self, seed: int | None = None, shared_state: SharedState | None = None, zone: str = ""
    ) -> None:
        self._zone = zone
        self.shared_state = shared_state or SharedState()
        self.workers_by_position: dict[int, WorkerRecord] = {}  # The registered ones.
        self._random = random.Random(seed).random
        self._hosts: dict[str, dict[str, WorkerRecord]] = {}
        self._sets = _WorkerIndex(MAX_SAMPLE_COUNT)
        self._local_sets = _WorkerIndex(MAX_LOCAL_SAMPLE_COUNT)
        self._remote_sets = _WorkerIndex(MAX_SAMPLE_COUNT) if zone else self._sets
        self._linked_workers = _WorkerSet()
        self._refusal_counts: Counter[str] = Counter()
        self._version_counts: Counter[int] = Counter()  # Of workers, by `admitted_version`.
        self._causes: dict[str, str] = {}  # By the address of a host that reports a failure.
        self._unreachable_start_times: dict[WorkerRecord, float] = {}  # Of registered workers.
        self.on_holder: Callable[[int], object] = lambda version: None  # A version's first.
        self.is_plan_stale: Callable[[], bool] = bool
        self._head_version = 0
        self._deadline_seconds = math.inf  # As a worker has last reported it.
        # Pairs of a time and the oldest version that new requests get from then on, ascending.
        self._cutoffs: deque[tuple[float, int]] = deque(maxlen=MAX_PENDING_CUTOFF_COUNT)
        self._min_version = 0
        self._reported_count = 0  # Of all workers' requests.
        self.worker_count = 0
        self.loading_count = 0

    @property
    def admitting_count(self) -> int:
        return self._sets.count_admitting_workers()

    @property
    def local_admitting_count(self) -> int:
        return self._local_sets.count_admitting_workers()

    def list_host_workers(self, host_address: str) -> list[WorkerRecord]:
        return list(self._hosts.get(host_address, {}).values())

    def record_head(self, version: int) -> None:
        if version > self._head_version and self._deadline_seconds < math.inf:
            delay_seconds = CUTOFF_SHARE * self._deadline_seconds
            self._cutoffs.append((time.monotonic() + delay_seconds, version))
        if self._deadline_seconds < math.inf:
            self._head_version = version

    def has_keeper(self, version: int = 0) -> bool:
        """Return whether an engine with one version keeps `version`; with 0, any old one."""
        return ("keeps", version) in self._sets

    def has_worker_below(self, version: int) -> bool:
        """Return whether a worker has yet to admit new requests on `version` or a newer one."""
        return any(item < version for item in self._version_counts)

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
        self._reported_count -= sum(worker.reported_count for worker in previous_workers.values())
        self._refusal_counts.subtract(worker.refusal_code for worker in previous_workers.values())
        self._version_counts -= Counter(item.admitted_version for item in previous_workers.values())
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
                worker.host_address = host_address
                worker.is_local = bool(self._zone) and report.zone == self._zone
                self._deadline_seconds = state.deadline_seconds or self._deadline_seconds
                workers[address] = self.workers_by_position[worker.ring_position] = worker
                self._refusal_counts[worker.refusal_code] += 1
                self._version_counts[worker.admitted_version] += 1
                self.loading_count += worker.is_loading
                self._reported_count += worker.reported_count
                self._update_index(worker)
            self.worker_count += len(workers)
        for worker in previous_workers.values():
            worker.is_registered = False
            self._update_index(worker)
            if self.workers_by_position.get(worker.ring_position) is worker:
                del self.workers_by_position[worker.ring_position]

    def update_loads(self, host_address: str, loads: WorkerLoads) -> None:
        """`loads` is in the order of the workers in the host's last report."""
        if workers := self._hosts.get(host_address):
            for worker, (active_count, token_count) in zip(workers.values(), loads, strict=False):
                self._reported_count += active_count - worker.reported_count
                worker.set_load(active_count, token_count)

    def set_own_count(self, worker: WorkerRecord, own_count: int) -> None:
        worker.own_count = own_count
        worker.attempt_counts[self.shared_state.process_index] = min(own_count, MAX_ATTEMPT_COUNT)

    def set_reachable(self, worker: WorkerRecord, is_reachable: bool) -> None:
        if worker.is_reachable != is_reachable:
            worker.is_reachable = is_reachable
            self._update_index(worker)

    def record_silent_host(self, worker: WorkerRecord) -> None:
        """`worker` is unreachable, and the allocator may replace it as a holder at once."""
        self.set_reachable(worker, False)
        if worker in self._unreachable_start_times:
            self._unreachable_start_times[worker] = -math.inf

    def set_linked(self, worker: WorkerRecord, is_linked: bool) -> None:
        if is_linked != (worker in self._linked_workers):
            (self._linked_workers.add if is_linked else self._linked_workers.remove)(worker)

    def choose_worker(
        self, version: int | None, excluded: Collection[WorkerRecord] = ()
    ) -> WorkerRecord | None:
        """Return a lightly loaded holder of `version`; with None, one that admits new requests.

        It is in another zone only if this one lacks the version, is full, or refuses the request.
        """
        if version is None:
            self._apply_cutoffs()
        first, second = self._local_sets, self._remote_sets
        if not first or len(excluded) >= MAX_LOCAL_REFUSAL_COUNT:
            first, second = second, first
        worker = self._choose_from_index(first, version, excluded)
        if second and (worker is None or worker.load > 1):
            other = self._choose_from_index(second, version, excluded)
            worker = other if worker is None or (other and other.load <= 1) else worker
        if worker is not None and version is None and self.worker_count > MAX_SPARE_LINK_COUNT:
            return self._find_linked_substitute(worker, excluded)
        return worker

    def find_hashed_worker(self, key: int, version: int | None) -> WorkerRecord | None:
        """Return the worker for `key` on which a zone's gateways agree. It may be overloaded."""
        for sets in (self._local_sets, self._remote_sets):
            if version is None:
                worker_set = sets.get(_ADMITTING)
            else:
                worker_set = sets.get(("retains", version)) or sets.get(("holds", version))
            if worker_set:
                return worker_set.find_hashed_worker(key)
        return None

    def _choose_from_index(
        self, sets: _WorkerIndex, version: int | None, excluded: Collection[WorkerRecord]
    ) -> WorkerRecord | None:
        if version is None:
            key = _ADMITTING if _ADMITTING in self._sets else _ADMITTING_LATE
            return self._sample_worker(sets.get(key), excluded, prefers_newer=key is _ADMITTING)
        retainers = sets.get(("retains", version))
        if ("keeps", version) in sets and (
            keeper := self._find_longest_keeper(retainers, excluded)
        ):
            return keeper
        # A host that does not retain the version would hand the request off again.
        worker = self._sample_worker(retainers, excluded)
        if worker is None or worker.load > 1:
            worker = self._sample_worker(sets.get(("holds", version)), excluded)
        if worker is None and self.is_plan_stale():  # Otherwise it would take another's slot.
            return self._sample_worker(sets.get(("caches", version)), excluded)
        return worker

    def _find_linked_substitute(
        self, worker: WorkerRecord, excluded: Collection[WorkerRecord]
    ) -> WorkerRecord:
        """Return a linked worker that suits a new request about as well, or else `worker`."""
        if worker in self._linked_workers:
            return worker
        substitutes = (
            item
            for item in self._draw_samples(self._linked_workers, excluded)
            if item.load <= UNLINKED_LOAD_FACTOR * worker.load
            and (item.serving_version, item.is_local) == (worker.serving_version, worker.is_local)
            and item.can_serve(None)
        )
        return next(substitutes, worker)

    def _apply_cutoffs(self) -> None:
        while self._cutoffs and self._cutoffs[0][0] <= time.monotonic():
            self._min_version = self._cutoffs.popleft()[1]
            for worker in self.workers_by_position.values():
                self._update_index(worker)

    def _list_unreachable_workers(self) -> list[WorkerRecord]:
        max_start_seconds = time.monotonic() - MIN_UNREACHABLE_SECONDS
        start_times = self._unreachable_start_times
        return [worker for worker in start_times if start_times[worker] <= max_start_seconds]

    def _create_worker(self, address: str) -> WorkerRecord:
        worker = WorkerRecord(address)
        worker.attempt_counts = self.shared_state.get_attempt_counts(worker.ring_position)
        return worker

    def _find_longest_keeper(
        self, retainers: _WorkerSet | None, excluded: Collection[WorkerRecord]
    ) -> WorkerRecord | None:
        """Return a keeper with capacity and many tokens: the allocator moves the others first."""
        workers = (
            worker
            for worker in self._draw_samples(retainers, excluded)
            if self._is_below_limit(worker)
        )
        return max(islice(workers, SAMPLE_COUNT), key=attrgetter("token_count"), default=None)

    def _draw_samples(
        self, worker_set: _WorkerSet | None, excluded: Collection[WorkerRecord]
    ) -> Iterator[WorkerRecord]:
        if worker_set is None or not worker_set.workers:
            return
        workers = worker_set.workers
        worker_count = len(workers)
        sample_count = min(worker_count, worker_set.max_sample_count + len(excluded))
        stride = 1 + int(self._random() * (worker_count // sample_count))  # Samples are distinct.
        start_index = int(self._random() * worker_count)
        for sample_index in range(sample_count):
            worker = workers[(start_index + sample_index * stride) % worker_count]
            if worker not in excluded:
                yield worker

    def _sample_worker(
        self,
        worker_set: _WorkerSet | None,
        excluded: Collection[WorkerRecord],
        prefers_newer: bool = False,
    ) -> WorkerRecord | None:
        best_worker = None
        for compared_count, worker in enumerate(self._draw_samples(worker_set, excluded), start=1):
            if best_worker is None or self._is_better(worker, best_worker, prefers_newer):
                best_worker = worker
            if compared_count >= SAMPLE_COUNT and best_worker.load <= 1:
                break
        return best_worker

    def _is_below_limit(self, worker: WorkerRecord) -> bool:
        limit = compute_request_limit(self._reported_count / self.worker_count)
        return worker.load <= min(limit / worker.capacity, 1)

    def _is_better(self, worker: WorkerRecord, other: WorkerRecord, prefers_newer: bool) -> bool:
        load, other_load = worker.load, other.load
        if not prefers_newer or worker.serving_version == other.serving_version:
            return load < other_load
        older, newer = sorted((worker, other), key=attrgetter("serving_version"))
        if older.is_single_version and self._is_below_limit(newer):
            return worker is newer  # The request would prolong the older version, or be handed off.
        factor = OLDER_VERSION_LOAD_FACTOR if max(load, other_load) <= 1 else 1.0
        return load * factor < other_load if worker is older else load < other_load * factor

    def _update_index(self, worker: WorkerRecord) -> None:
        if worker.is_registered and not worker.is_reachable:
            self._unreachable_start_times.setdefault(worker, time.monotonic())
        else:
            self._unreachable_start_times.pop(worker, None)
        keys = worker.keys if worker.is_registered and worker.is_reachable else frozenset()
        is_late = worker.serving_version < self._min_version and not worker.has_failed_update
        if is_late and _ADMITTING in keys:
            keys ^= {_ADMITTING, _ADMITTING_LATE}
        for key in sorted(keys - worker.indexed_keys):  # The order in which requests resume.
            if key[0] == "holds" and key not in self._sets:
                self.on_holder(key[1])
        self._sets.move_worker(worker, worker.indexed_keys, keys)
        for is_local, sets in (
            enumerate((self._remote_sets, self._local_sets)) if self._zone else ()
        ):
            old_keys = worker.indexed_keys if worker.is_indexed_as_local == is_local else _NO_KEYS
            sets.move_worker(worker, old_keys, keys if worker.is_local == is_local else _NO_KEYS)
        worker.indexed_keys, worker.is_indexed_as_local = keys, worker.is_local

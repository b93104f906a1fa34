"""Chooses a worker for a request in constant time, whatever the fleet size. No I/O."""

import random
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from weightcast.versions.state import HostState

SAMPLE_COUNT = 3
MAX_SAMPLE_COUNT = 24  # When the first samples are all full.
# A worker on an older version counts as this much busier. Sampling bounds the share of the first
# worker with a new version at SAMPLE_COUNT times the mean; this factor bounds its load.
OLDER_VERSION_LOAD_FACTOR = 1.25
_ADMITTING = 0  # The index key of workers that admit new requests; other keys are versions.


@dataclass(eq=False, slots=True)
class WorkerRecord:
    address: str
    host_address: str
    capacity: int = 1
    serving_version: int = 0
    refusal_code: str = "not_ready"  # Empty if it admits new requests.
    held_versions: tuple[int, ...] = ()  # Those that it resumes requests on.
    own_count: int = 0  # Attempts of this process; exact.
    other_count: int = 0  # Requests from elsewhere, as last reported.
    is_reachable: bool = True
    is_registered: bool = True
    index_keys: frozenset[int] = frozenset()

    def set_active_count(self, active_count: int) -> None:
        self.other_count = max(0, active_count - self.own_count)


class _WorkerSet:
    """A set with constant-time insertion, removal and random access."""

    def __init__(self) -> None:
        self.workers: list[WorkerRecord] = []
        self._indexes: dict[WorkerRecord, int] = {}

    def add(self, worker: WorkerRecord) -> None:
        self._indexes[worker] = len(self.workers)
        self.workers.append(worker)

    def remove(self, worker: WorkerRecord) -> None:
        index = self._indexes.pop(worker)
        last_worker = self.workers.pop()
        if last_worker is not worker:
            self.workers[index] = last_worker
            self._indexes[last_worker] = index


class WorkerTable:
    def __init__(self, seed: int | None = None) -> None:
        self._random = random.Random(seed).random
        self._hosts: dict[str, dict[str, WorkerRecord]] = {}
        self._sets: dict[int, _WorkerSet] = {}
        self._refusal_counts: Counter[str] = Counter()
        self.worker_count = 0

    def get_candidate_count(self, version: int | None = None) -> int:
        """Count the workers that hold `version`, or that admit new requests if it is None."""
        worker_set = self._sets.get(version or _ADMITTING)
        return len(worker_set.workers) if worker_set else 0

    def get_refusal_code(self) -> str:
        """Return the most common reason for which workers refuse new requests."""
        codes = [code for code, count in self._refusal_counts.most_common() if code and count]
        return codes[0] if codes else "not_ready"

    def update_host(self, host_address: str, state: HostState | None) -> None:
        """Apply a host's report; None removes the host."""
        previous_workers = self._hosts.pop(host_address, {})
        self.worker_count -= len(previous_workers)
        self._refusal_counts.subtract(worker.refusal_code for worker in previous_workers.values())
        if state is not None:
            workers = self._hosts[host_address] = {}
            versions = tuple(item.version for item in state.versions if not item.is_evicting)
            for reported in {worker.address: worker for worker in state.workers}.values():
                address = reported.address
                worker = previous_workers.pop(address, None) or WorkerRecord(address, host_address)
                worker.capacity = max(1, reported.capacity)
                worker.serving_version = reported.serving_version
                worker.held_versions = () if reported.is_draining else versions
                if not state.is_admitting:
                    worker.refusal_code = state.refusal_code or "not_ready"
                elif reported.is_draining or not reported.serving_version:
                    worker.refusal_code = "not_ready"
                else:
                    worker.refusal_code = ""
                if worker.own_count == 0:  # Otherwise its link carries fresher counts.
                    worker.other_count = reported.active_count
                workers[address] = worker
                self._refusal_counts[worker.refusal_code] += 1
                self._update_index(worker)
            self.worker_count += len(workers)
        for worker in previous_workers.values():
            worker.is_registered = False
            self._update_index(worker)

    def set_reachable(self, worker: WorkerRecord, is_reachable: bool) -> None:
        if worker.is_reachable != is_reachable:
            worker.is_reachable = is_reachable
            self._update_index(worker)

    def choose_worker(
        self, version: int | None, excluded: Collection[WorkerRecord] = ()
    ) -> WorkerRecord | None:
        """Return a lightly loaded holder of `version`, or of any admitted one if it is None."""
        worker_set = self._sets.get(version or _ADMITTING)
        if worker_set is None:
            return None
        workers = worker_set.workers
        worker_count = len(workers)
        # Distinct samples at a random stride; with few workers, all of them.
        sample_count = min(worker_count, MAX_SAMPLE_COUNT + len(excluded))
        stride = 1 + int(self._random() * (worker_count // sample_count))
        start_index = int(self._random() * worker_count)
        best_worker, best_load, compared_count = None, 0.0, 0
        for sample_index in range(sample_count):
            worker = workers[(start_index + sample_index * stride) % worker_count]
            if worker in excluded:
                continue
            load = (worker.own_count + worker.other_count + 1) / worker.capacity
            factor = 1.0
            if best_worker and version is None and load <= 1:
                if worker.serving_version < best_worker.serving_version:
                    factor = OLDER_VERSION_LOAD_FACTOR
                elif worker.serving_version > best_worker.serving_version:
                    factor = 1 / OLDER_VERSION_LOAD_FACTOR
            if best_worker is None or load * factor < best_load or load <= 1 < best_load:
                best_worker, best_load = worker, load
            compared_count += 1
            if compared_count >= SAMPLE_COUNT and best_load <= 1:
                break
        return best_worker

    def _update_index(self, worker: WorkerRecord) -> None:
        keys: frozenset[int] = frozenset()
        if worker.is_registered and worker.is_reachable:
            versions = worker.held_versions
            keys = frozenset(versions if worker.refusal_code else (*versions, _ADMITTING))
        if keys == worker.index_keys:
            return
        for key in worker.index_keys - keys:
            self._sets[key].remove(worker)
            if not self._sets[key].workers:
                del self._sets[key]
        for key in keys - worker.index_keys:
            self._sets.setdefault(key, _WorkerSet()).add(worker)
        worker.index_keys = keys

"""Runs the real engine planner against a model of `benchmarks/update_policies.py --in-place`.

    python experiments/keeper_policies/simulate.py [CONSTANT=VALUE ...]

Each argument overrides a constant of `fleet/engine_planner.py` or `fleet/keepers.py`. The model has
no network and no report delay, so its figures only rank the settings.
"""

import argparse
import heapq
import math
import random

import numpy as np

from weightcast.fleet import engine_planner, keepers
from weightcast.fleet.engine_planner import EnginePlanner
from weightcast.fleet.keepers import PlannedEngine
from weightcast.fleet.messages import HostReport
from weightcast.gateway.worker_table import OLDER_VERSION_LOAD_FACTOR, SAMPLE_COUNT
from weightcast.versions.state import EngineAction, EngineAssignment, HostState, WorkerState
from weightcast.worker.reload_schedule import HANDOFF_SHARE_OF_LOAD, RELEASE_SHARE_OF_LOAD

TICK_SECONDS = 0.1
INTERVAL_SECONDS = 90.0
LOAD_SECONDS = 0.02 * INTERVAL_SECONDS
HANDOFF_SECONDS = HANDOFF_SHARE_OF_LOAD * LOAD_SECONDS
PREFILL_SHARE = 0.002  # Of a request's time so far, for which a hand-off stops the whole engine.
PROMPT_SECONDS = INTERVAL_SECONDS / 6
ROLLOUT_ACTIONS = (EngineAction.WAIT, EngineAction.RELOAD)


class Worker:
    def __init__(self, index: int) -> None:
        self.address = f"{index:05}"
        self.version = 1
        self.assignment = EngineAssignment()
        self.requests: list[tuple[float, float]] = []  # A heap of (end on `clock_seconds`, length).
        self.clock_seconds = self.prefill_seconds = 0.0
        self.reload_seconds = 0.0  # Remaining.

    def add_request(self, length_seconds: float, elapsed_seconds: float) -> None:
        end_seconds = self.clock_seconds + length_seconds - elapsed_seconds
        heapq.heappush(self.requests, (end_seconds, length_seconds))
        self.prefill_seconds += PREFILL_SHARE * (PROMPT_SECONDS + elapsed_seconds)

    def create_engine(self, host: HostReport, capacity: int) -> PlannedEngine:
        is_behind = self.version < host.state.current_version and not self.reload_seconds
        state = WorkerState(
            self.address,
            len(self.requests),
            capacity,
            serving_version=self.version,
            refusal_code="not_ready" if self.reload_seconds else "",
            loaded_version=0 if self.reload_seconds else self.version,
            unloading_version=self.version if self.reload_seconds else 0,
            reload_seconds=HANDOFF_SECONDS + LOAD_SECONDS,
            remaining_reload_count=64 * is_behind,
        )
        return PlannedEngine(host, state, True, self.assignment)


class Fleet:
    def __init__(self, options: argparse.Namespace) -> None:
        self.workers = [Worker(index) for index in range(options.worker_count)]
        self.head_version = 1
        self.handoff_count = 0
        self._options = options
        self._random = random.Random(options.seed)
        self._planner = EnginePlanner()
        self._new_count = options.worker_count * options.concurrency
        self._moving: list[tuple[int, float, float]] = []  # Version, length and elapsed time.

    def plan(self, now_seconds: float) -> None:
        host = HostReport("", "", HostState(self.head_version))
        engines = [worker.create_engine(host, self._options.capacity) for worker in self.workers]
        self._planner.update_assignments(
            engines,
            now_seconds,
            1.0,
            awaited_versions=(),
            session_counts={},
            retained_versions=range(self.head_version),  # No worker is lost.
            is_roster_complete=True,
        )
        for worker, engine in zip(self.workers, engines, strict=True):
            worker.assignment = engine.assignment
            if worker.assignment.action in (EngineAction.RELOAD, EngineAction.DRAIN):
                worker.reload_seconds = engine.state.reload_seconds
            elif worker.assignment.is_permit and not worker.reload_seconds:
                worker.reload_seconds = (1 + RELEASE_SHARE_OF_LOAD) * LOAD_SECONDS

    def run_tick(self) -> float:
        """Return the seconds of generation, summed over the requests."""
        total_seconds = 0.0
        for worker in self.workers:
            run_seconds = max(TICK_SECONDS - worker.prefill_seconds, 0.0)
            worker.prefill_seconds -= TICK_SECONDS - run_seconds
            worker.clock_seconds += run_seconds
            total_seconds += run_seconds * len(worker.requests)
            while worker.requests and worker.requests[0][0] <= worker.clock_seconds:
                heapq.heappop(worker.requests)
                self._new_count += 1
            if worker.reload_seconds:
                self._advance_reload(worker)
        self._route_requests()
        return total_seconds

    def _advance_reload(self, worker: Worker) -> None:
        share = TICK_SECONDS / max(worker.reload_seconds - LOAD_SECONDS, TICK_SECONDS)
        for _ in range(int(share * len(worker.requests) + self._random.random())):
            end_seconds, length_seconds = worker.requests.pop()
            elapsed_seconds = length_seconds - (end_seconds - worker.clock_seconds)
            self._moving.append((worker.version, length_seconds, elapsed_seconds))
            self.handoff_count += 1
        worker.reload_seconds = max(worker.reload_seconds - TICK_SECONDS, 0.0)
        if not worker.reload_seconds:
            worker.version = self.head_version

    def _route_requests(self) -> None:
        ready = [worker for worker in self.workers if not worker.reload_seconds]
        moving, self._moving = self._moving, []
        for version, *times in moving:
            holders = [worker for worker in ready if worker.assignment.kept_version == version]
            if worker := self._choose_worker(holders):
                worker.add_request(*times)
            else:
                self._moving.append((version, *times))
        admitting = [w for w in ready if w.assignment.action is not EngineAction.KEEP]
        while self._new_count and (worker := self._choose_worker(admitting)):
            length_seconds = self._random.lognormvariate(math.log(INTERVAL_SECONDS / 3), 1.2)
            worker.add_request(min(length_seconds, 7 * INTERVAL_SECONDS), 0.0)
            self._new_count -= 1

    def _choose_worker(self, workers: list[Worker]) -> Worker | None:
        def compute_load(worker: Worker) -> float:
            is_old = worker.version < self.head_version
            return (len(worker.requests) + 1) * (OLDER_VERSION_LOAD_FACTOR if is_old else 1)

        workers = [worker for worker in workers if len(worker.requests) < self._options.capacity]
        samples = self._random.sample(workers, min(len(workers), SAMPLE_COUNT))
        return min(samples, key=compute_load, default=None)


def simulate_fleet(options: argparse.Namespace) -> str:
    fleet, tick_count = Fleet(options), round(INTERVAL_SECONDS / TICK_SECONDS)
    baseline = np.mean([fleet.run_tick() for _ in range(tick_count)][tick_count // 2 :])
    shares, keeper_counts, rollout_seconds = [], [], 0.0
    for _ in range(options.version_count):
        fleet.head_version += 1
        is_rolling_out = True
        for index in range(tick_count):
            fleet.plan(len(shares) * TICK_SECONDS)
            shares.append(fleet.run_tick() / baseline)
            others = [w for w in fleet.workers if w.assignment.action in ROLLOUT_ACTIONS]
            keeper_counts.append(len(fleet.workers) - len(others))
            is_rolling_out &= any(worker.version < fleet.head_version for worker in others)
            rollout_seconds = max(rollout_seconds, is_rolling_out * index * TICK_SECONDS)
    width = round(1 / TICK_SECONDS)
    worst_share = np.convolve(shares, np.ones(width) / width, mode="valid").min()
    steady = slice(len(shares) // 2, None)
    return (
        f"mean={np.mean(shares[steady]):.1%} worst_second={worst_share:.1%} "
        f"keepers={np.mean(keeper_counts[steady]):.1f} {rollout_seconds=:.1f} "
        f"handoff_count={fleet.handoff_count}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("constants", nargs="*", metavar="CONSTANT=VALUE")
    defaults = {
        "worker-count": 64,
        "concurrency": 20,
        "capacity": 4096,
        "version-count": 16,
        "seed": 0,
    }
    for name, value in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=value)
    options = parser.parse_args()
    for name, _, value in (constant.partition("=") for constant in options.constants):
        (module,) = [item for item in (engine_planner, keepers) if hasattr(item, name)]
        setattr(module, name, float(value))
    print(*options.constants, simulate_fleet(options))


if __name__ == "__main__":
    main()

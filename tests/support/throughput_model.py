"""A model of `benchmarks/version_allocation.py`: engines that hold one version, under a closed-loop
load with prefill costs. A policy sets the targets; `AllocatorPolicy` is the production one.
"""

import heapq
import math
import random
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from weightcast.config import DEFAULT_MODEL
from weightcast.fleet.allocator import Allocator
from weightcast.fleet.demand import Demand
from weightcast.fleet.holders import compute_request_limit
from weightcast.fleet.messages import HostPlan, HostReport
from weightcast.fleet.timing import CUTOFF_SHARE
from weightcast.format.version_key import VersionKey
from weightcast.gateway.worker_table import OLDER_VERSION_LOAD_FACTOR, SAMPLE_COUNT
from weightcast.versions.state import (
    HostState,
    ResidentVersion,
    VersionLoad,
    VersionPhase,
    WorkerState,
    WorkerTarget,
)

STEP_SECONDS = 0.1
INTERVAL_STEP_COUNT = 900
PROMPT_TOKEN_COUNT = INTERVAL_STEP_COUNT // 6
PREFILL_SHARE_OF_STEP = 0.002  # For each token. A prefill stops its whole engine.
DEADLINE_SECONDS = 30.0
HEARTBEAT_STEP_COUNT = 5
BASELINE_STEP_COUNT = 100


class Scenario(NamedTuple):
    worker_count: int = 64
    requests_per_worker: int = 20
    capacity_ratio: float = 1.3
    load_seconds: tuple[float, ...] = (1.8,)  # Of the workers in turn.
    version_count: int = 8
    seed: int = 0


class Result(NamedTuple):
    mean: float  # Of the throughput without publishes, like the next.
    worst_second: float
    max_late_surplus: int  # At a deadline: the workers without the head that no request needs.
    max_loading_count: int
    max_wait_seconds: float  # Of a request that was handed off.
    handoffs_per_request: float


class Worker:
    def __init__(self, index, scenario):
        self.address = f"{index:05}"
        self.capacity = math.ceil(scenario.capacity_ratio * scenario.requests_per_worker)
        self.load_seconds = scenario.load_seconds[index % len(scenario.load_seconds)]
        self.version = self.serving_version = 1
        self.phase = VersionPhase.LOADED
        self.target = WorkerTarget()
        self.requests = []  # A heap of pairs: the last step on `step_count`, and the length.
        self.step_count = self.prefill_step_count = 0.0
        self.end_seconds = 0.0  # Of the hand-offs or the load.
        self.handoff_token_rate = self.handoff_token_credit = 0.0

    def count_tokens(self, request):
        return PROMPT_TOKEN_COUNT + request[1] - (request[0] - self.step_count)

    def add_request(self, length, done_count):
        heapq.heappush(self.requests, (self.step_count + length - done_count, length))
        self.prefill_step_count += PREFILL_SHARE_OF_STEP * (PROMPT_TOKEN_COUNT + done_count)

    def build_report(self, head_version, is_overdue):
        token_count = int(sum(map(self.count_tokens, self.requests)))
        is_admitting = self.phase is VersionPhase.LOADED and not is_overdue
        state = WorkerState(
            self.address,
            len(self.requests),
            self.capacity,
            serving_version=self.serving_version,
            refusal_code="" if is_admitting else "not_ready",
            loads=(VersionLoad(self.version, len(self.requests), token_count, phase=self.phase),),
            max_loaded_versions=1,
            copies_weights=True,
            load_seconds=self.load_seconds,
            deadline_seconds=DEADLINE_SECONDS,
        )
        versions = (ResidentVersion(head_version),)
        host = HostState(head_version, True, "", 3, versions=versions, workers=(state,))
        return HostReport(self.address, "", host, HostPlan((), {self.address: self.target}))


class AllocatorPolicy:
    def __init__(self):
        self._allocator = Allocator()

    def update_targets(self, fleet, reporting_workers):
        for worker in reporting_workers:
            is_overdue = worker.version < fleet.find_min_version(DEADLINE_SECONDS)
            report = worker.build_report(fleet.head_version, is_overdue)
            self._allocator.update_host(report, is_follower=True, adopts_plan=False)
        versions = {item[0] for item in fleet.waiting_requests}
        demands = [Demand(VersionKey(DEFAULT_MODEL, version)) for version in versions]
        for address in self._allocator.update_plans(demands, fleet.now_seconds).changed_addresses:
            target = self._allocator.get_plan(address).worker_targets[address]
            fleet.workers[int(address)].target = target

    def get_request_limit(self, fleet):
        """A worker with the head is preferred up to it, and a keeper is filled up to it."""
        request_count = sum(len(worker.requests) for worker in fleet.workers)
        return compute_request_limit(request_count / len(fleet.workers))

    def choose_keeper(self, fleet, keepers):
        limit = self.get_request_limit(fleet)
        keepers = [w for w in keepers if len(w.requests) + 1 <= min(w.capacity, limit)]
        samples = fleet.random.sample(keepers, min(len(keepers), SAMPLE_COUNT))
        return max(samples, key=lambda w: sum(map(w.count_tokens, w.requests)), default=None)

    def list_admitting_workers(self, fleet, workers):
        min_version = fleet.find_min_version(CUTOFF_SHARE * DEADLINE_SECONDS)
        return [worker for worker in workers if worker.version >= min_version]


class Fleet:
    def __init__(self, scenario, policy):
        self.workers = [Worker(index, scenario) for index in range(scenario.worker_count)]
        self.now_seconds = 0.0
        self.head_version = 1
        self.publish_seconds = -math.inf
        self.waiting_requests = []  # The version, length, generated count and hand-off time.
        self.counts = Counter()
        self.max_wait_seconds = 0.0
        self._policy = policy
        self.random = random.Random(scenario.seed)
        self._new_count = 0
        self._changed_workers = list(self.workers)
        for worker in self.workers * scenario.requests_per_worker:
            length = 0.0  # A request in flight has a length-biased length.
            while self.random.random() * 7 * INTERVAL_STEP_COUNT >= length:
                length = self._draw_length()
            worker.add_request(length, self.random.random() * length)
            worker.prefill_step_count = 0.0

    def find_min_version(self, delay_seconds):
        return self.head_version - (self.now_seconds < self.publish_seconds + delay_seconds)

    def publish_version(self):
        self.head_version, self.publish_seconds = self.head_version + 1, self.now_seconds
        self._changed_workers = list(self.workers)

    def count_late_surplus(self):
        late_workers = [w for w in self.workers if w.serving_version < self.head_version]
        counts = Counter(item[0] for item in self.waiting_requests)
        for worker in late_workers:
            counts[worker.version] += len(worker.requests)
        capacity = self.workers[0].capacity
        return len(late_workers) - sum(math.ceil(count / capacity) for count in counts.values())

    def run_step(self):
        """Return the number of generated tokens."""
        self.counts["step"] += 1
        self.now_seconds += STEP_SECONDS
        periodic = self.workers[self.counts["step"] % HEARTBEAT_STEP_COUNT :: HEARTBEAT_STEP_COUNT]
        self._policy.update_targets(self, dict.fromkeys(self._changed_workers + periodic))
        self._changed_workers = []
        token_count = 0.0
        for worker in self.workers:
            share = max(1 - worker.prefill_step_count, 0.0)
            worker.prefill_step_count -= 1 - share
            worker.step_count += share
            token_count += share * len(worker.requests)
            while worker.requests and worker.requests[0][0] <= worker.step_count:
                heapq.heappop(worker.requests)
                self._new_count += 1
            phase = worker.phase
            self._follow_target(worker)
            if worker.phase is not phase:
                self._changed_workers.append(worker)
        self._route_requests()
        return token_count

    def _draw_length(self):
        length = self.random.lognormvariate(math.log(INTERVAL_STEP_COUNT / 3), 1.2)
        return min(length, 7 * INTERVAL_STEP_COUNT)

    def _follow_target(self, worker):
        target, now = worker.target, self.now_seconds
        if worker.phase is VersionPhase.LOADED:
            is_allowed = worker.version >= target.head_version and not target.old_versions
            if is_allowed or worker.version in target.old_versions:
                return
            worker.phase, worker.end_seconds = VersionPhase.UNLOADING, now + target.handoff_seconds
        if worker.phase is VersionPhase.UNLOADING:
            # The longest request leaves first, when its share of the remaining time has passed.
            step_count = max((worker.end_seconds - now) / STEP_SECONDS, 1.0)
            requests = sorted(worker.requests, key=worker.count_tokens)
            token_count = sum(map(worker.count_tokens, requests))
            worker.handoff_token_credit += (token_count - worker.handoff_token_credit) / step_count
            while requests and worker.handoff_token_credit > 0:
                token_count = worker.count_tokens(request := requests.pop())
                worker.handoff_token_credit -= token_count
                done_count = token_count - PROMPT_TOKEN_COUNT
                self.waiting_requests.append((worker.version, request[1], done_count, now))
                self.counts["handoff"] += 1
            worker.requests = sorted(requests)
            if not requests:
                worker.phase, worker.end_seconds = VersionPhase.LOADING, now + worker.load_seconds
                worker.version = (*target.old_versions, self.head_version)[0]
                worker.handoff_token_credit = 0.0
        elif now >= worker.end_seconds:
            worker.phase = VersionPhase.LOADED
            worker.serving_version = max(worker.serving_version, worker.version)

    def _route_requests(self):
        loaded = [worker for worker in self.workers if worker.phase is VersionPhase.LOADED]
        requests, self.waiting_requests = self.waiting_requests, []
        holders = defaultdict(list)
        for worker in loaded if requests else ():
            holders[worker.version].append(worker)
        for request in requests:
            workers = holders[request[0]]
            keepers = [w for w in workers if w.target.old_versions > w.target.surplus_versions]
            keeper = self._policy.choose_keeper(self, keepers)
            if worker := keeper or self.choose_worker(keepers) or self.choose_worker(workers):
                worker.add_request(*request[1:3])
                self.max_wait_seconds = max(self.max_wait_seconds, self.now_seconds - request[3])
            else:
                self.waiting_requests.append(request)
        admitting = [worker for worker in loaded if worker.version == worker.serving_version]
        admitting = self._policy.list_admitting_workers(self, admitting) if self._new_count else []
        while self._new_count and (worker := self.choose_worker(admitting)):
            worker.add_request(self._draw_length(), 0.0)
            self._new_count -= 1
            self.counts["request"] += 1

    def choose_worker(self, workers):
        def compute_load(worker):
            is_old = worker.version < self.head_version
            return (len(worker.requests) + 1) * (OLDER_VERSION_LOAD_FACTOR if is_old else 1)

        workers = [worker for worker in workers if len(worker.requests) < worker.capacity]
        samples = self.random.sample(workers, min(len(workers), SAMPLE_COUNT))
        limit = self._policy.get_request_limit(self)
        preferred = [
            w for w in samples if w.version == self.head_version and len(w.requests) < limit
        ]
        return min(preferred or samples, key=compute_load, default=None)


def simulate_fleet(scenario, policy):
    fleet = Fleet(scenario, policy)
    baseline = np.mean([fleet.run_step() for _ in range(BASELINE_STEP_COUNT)])
    shares, late_counts, loading_count = [], [], 0
    for _ in range(scenario.version_count):
        fleet.publish_version()
        for index in range(1, INTERVAL_STEP_COUNT + 1):
            shares.append(fleet.run_step() / baseline)
            count = sum(worker.phase is VersionPhase.LOADING for worker in fleet.workers)
            loading_count = max(loading_count, count)
            if index == round(DEADLINE_SECONDS / STEP_SECONDS):
                late_counts.append(fleet.count_late_surplus())
    width = round(1 / STEP_SECONDS)
    return Result(
        float(np.mean(shares)),
        float(np.convolve(shares, np.ones(width) / width, mode="valid").min()),
        max(late_counts),
        loading_count,
        fleet.max_wait_seconds,
        fleet.counts["handoff"] / fleet.counts["request"],
    )

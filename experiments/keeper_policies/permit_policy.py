"""The policy of release 0.2.0.dev0, without its handling of faults, sessions and evaluations.

It chooses keepers by request count, and spaces the other workers' reload permits by load time.
"""

import math
from collections import defaultdict
from enum import Enum, auto

from tests.support.throughput_model import DEADLINE_SECONDS
from weightcast.versions.state import VersionPhase, WorkerTarget

MIN_KEEPER_REQUEST_COUNT = 32
KEEPER_LOAD_RATIO = 2.0
RELEASE_LIMIT_SHARE = 0.125
FULL_LOAD_SHARE = 0.9
ROLLOUT_STAGE_COUNT = 10  # A rollout's permits are spread over this multiple of one reload.
MAX_RELOADING_SHARE = 0.125
RELEASE_RATE_SHARE = 0.25
MIN_FULL_FLEET_RATE = 0.025
HANDOFF_SHARE_OF_LOAD = 0.25
RELEASE_SHARE_OF_LOAD = 4.0


class Action(Enum):
    WAIT = auto()
    RELOAD = auto()
    RELEASE = auto()  # A former keeper's reload.
    RECEIVE = auto()  # Keep a version on which other workers still admit new requests.
    KEEP = auto()


def get_reload_seconds(worker):
    return (1 + HANDOFF_SHARE_OF_LOAD) * worker.load_seconds


class PermitPolicy:
    def __init__(self):
        self._actions = defaultdict(lambda: Action.WAIT)  # By worker, like the next.
        self._start_deadlines = {}
        self._permit_times = dict.fromkeys((Action.RELOAD, Action.RELEASE), 0.0)

    def get_request_limit(self, fleet):
        return 0

    def choose_keeper(self, fleet, keepers):
        return None  # The least loaded.

    def list_admitting_workers(self, fleet, workers):
        return [w for w in workers if self._actions[w] is not Action.KEEP] or workers

    def update_targets(self, fleet, _reporting_workers):
        holders = defaultdict(list)
        for worker in fleet.workers:
            if worker.phase is VersionPhase.LOADED and worker.version < fleet.head_version:
                holders[worker.version].append(worker)
                if self._actions[worker] in (Action.RELOAD, Action.RELEASE):
                    self._actions[worker] = Action.WAIT
            elif worker.phase is VersionPhase.LOADED:
                self._actions[worker] = Action.WAIT
        mean_count = sum(len(worker.requests) for worker in fleet.workers) / len(fleet.workers)
        limit = max(MIN_KEEPER_REQUEST_COUNT, KEEPER_LOAD_RATIO * mean_count)
        limit = min(limit, fleet.workers[0].capacity)
        waiting, released = [], []
        for version, workers in holders.items():
            keepers = self._select_keepers(fleet, version, workers, mean_count, limit)
            others = [worker for worker in workers if worker not in keepers]
            released += [worker for worker in others if self._actions[worker] is Action.KEEP]
            others = [worker for worker in others if self._actions[worker] is not Action.KEEP]
            waiting += others
            for worker in keepers:
                self._actions[worker] = Action.RECEIVE if others else Action.KEEP
                self._start_deadlines.pop(worker, None)
            for worker in workers:
                surplus_versions = (version,) * (worker in others)
                worker.target = WorkerTarget(
                    fleet.head_version, (version,), surplus_versions=surplus_versions
                )
        for worker in waiting:
            self._actions[worker] = Action.WAIT
            seconds = fleet.random.uniform(0.6, 1) * (
                DEADLINE_SECONDS - 2 - get_reload_seconds(worker)
            )
            self._start_deadlines.setdefault(worker, fleet.now_seconds + seconds)
        self._grant_permits(fleet, waiting, sorted(released, key=lambda w: len(w.requests)), limit)

    def _select_keepers(self, fleet, version, workers, mean_count, limit):
        count = sum(len(worker.requests) for worker in fleet.workers if worker.version == version)
        count += sum(request[0] == version for request in fleet.waiting_requests)
        workers.sort(key=lambda w: (self._actions[w] is Action.WAIT, -len(w.requests)))
        needed_count = min(math.ceil(count / limit), len(fleet.workers) - 1)
        return workers[:needed_count] + [
            worker
            for worker in workers[needed_count:]
            if self._actions[worker] is not Action.WAIT
            and len(worker.requests) > max(mean_count, RELEASE_LIMIT_SHARE * limit)
        ]

    def _grant_permits(self, fleet, waiting, released, limit):
        def count_reloads(worker):
            seconds = self._start_deadlines[worker] - fleet.now_seconds
            return min(1 + int(max(seconds, 0) / get_reload_seconds(worker)), 64)

        def list_workers(*actions):
            return [worker for worker in fleet.workers if self._actions[worker] in actions]

        for worker in [w for w in waiting if self._start_deadlines[w] <= fleet.now_seconds]:
            waiting.remove(worker)
            self._start_reload(fleet, worker, Action.RELOAD)
        waiting.sort(key=count_reloads)
        reloading_count = len(list_workers(Action.RELOAD))
        max_count = max(int(MAX_RELOADING_SHARE * len(fleet.workers)), 1)
        moving_count = len(list_workers(Action.WAIT, Action.RELOAD, Action.RELEASE))
        rate, urgent = min(max(moving_count / ROLLOUT_STAGE_COUNT, 1), max_count), []
        admitting = list_workers(Action.WAIT)
        if sum(len(w.requests) for w in admitting) >= FULL_LOAD_SHARE * limit * len(admitting):
            released, urgent = [], released
            rate = max(rate, MIN_FULL_FLEET_RATE * len(fleet.workers))
        positions = enumerate(waiting, start=reloading_count + 1)
        required_count = math.ceil(max((i / count_reloads(w) for i, w in positions), default=0))
        if required_count > math.ceil(rate):
            free_count, reload_rate = required_count - reloading_count, math.inf
        else:
            free_count, reload_rate = max_count - reloading_count, rate
        self._grant(fleet, (waiting + urgent)[: max(free_count, 0)], Action.RELOAD, reload_rate)
        free_count = 0 if waiting else max_count - len(list_workers(Action.RELOAD, Action.RELEASE))
        self._grant(
            fleet, released[: max(free_count, 0)], Action.RELEASE, RELEASE_RATE_SHARE * rate
        )

    def _grant(self, fleet, workers, action, rate):
        seconds = max(self._permit_times[action], fleet.now_seconds - 0.1)
        for worker in workers:
            if rate == math.inf or seconds <= fleet.now_seconds:
                seconds += get_reload_seconds(worker) / rate
                self._start_reload(fleet, worker, action)
        self._permit_times[action] = seconds

    def _start_reload(self, fleet, worker, action):
        share = HANDOFF_SHARE_OF_LOAD if action is Action.RELOAD else RELEASE_SHARE_OF_LOAD
        worker.target = WorkerTarget(fleet.head_version, (), share * worker.load_seconds)
        self._actions[worker] = action
        self._start_deadlines.pop(worker, None)

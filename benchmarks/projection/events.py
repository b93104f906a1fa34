"""The simulated clock, and resources that concurrent jobs share."""

import itertools
import math
from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any

Callback = Callable[..., object]


class EventQueue:
    def __init__(self) -> None:
        self.now_seconds = 0.0
        self.is_stopped = False
        self._events: list[tuple[float, int, Callback, tuple[Any, ...]]] = []
        self._sequence = itertools.count()

    def get_seconds(self) -> float:
        return self.now_seconds

    def call_at(self, due_seconds: float, callback: Callback, *arguments: object) -> None:
        """Events with equal `due_seconds` run in the order of these calls."""
        heappush(self._events, (due_seconds, next(self._sequence), callback, arguments))

    def call_later(self, delay_seconds: float, callback: Callback, *arguments: object) -> None:
        self.call_at(self.now_seconds + delay_seconds, callback, *arguments)

    def run_events(self, timeout_seconds: float) -> None:
        events = self._events
        while events and not self.is_stopped and self.now_seconds <= timeout_seconds:
            self.now_seconds, _, callback, arguments = heappop(events)
            callback(*arguments)


class SharedResource:
    """Processor sharing: jobs divide `unit_count` units equally, and a job uses at most one."""

    def __init__(self, queue: EventQueue, unit_rate: float, unit_count: int = 1) -> None:
        self.unit_rate = unit_rate
        self.jobs: list[tuple[float, int, Callback]] = []
        self._queue = queue
        self._unit_count = unit_count
        self._job_count = 0
        self._service = 0.0  # The work that a job present from the start would have received.
        self._preempted_work = 0.0
        self._update_seconds = 0.0
        self._timer_seconds = math.inf

    def add_job(self, work: float, on_complete: Callback) -> None:
        self._advance_service()
        self._job_count += 1
        heappush(self.jobs, (self._service + work, self._job_count, on_complete))
        self._set_timer()

    def preempt_jobs(self, work: float) -> None:
        """Run `work` at a higher priority. It delays the jobs only if no unit is idle."""
        if len(self.jobs) >= self._unit_count:
            self._preempted_work += work

    def _get_job_rate(self) -> float:
        return self.unit_rate * min(1.0, self._unit_count / len(self.jobs))

    def _advance_service(self) -> None:
        now_seconds = self._queue.now_seconds
        if self.jobs:
            self._service += (now_seconds - self._update_seconds) * self._get_job_rate()
            self._service -= self._preempted_work / len(self.jobs)
        self._preempted_work = 0.0
        self._update_seconds = now_seconds

    def _set_timer(self) -> None:
        remaining_work = max(self.jobs[0][0] - self._service, 0.0)
        due_seconds = self._queue.now_seconds + remaining_work / self._get_job_rate()
        if due_seconds < self._timer_seconds:
            self._timer_seconds = due_seconds
            self._queue.call_at(due_seconds, self._complete_jobs)

    def _complete_jobs(self) -> None:
        if self._queue.now_seconds != self._timer_seconds:
            return  # An earlier timer replaced this one.
        self._timer_seconds = math.inf
        self._advance_service()
        callbacks = []
        while self.jobs and self.jobs[0][0] <= self._service + self.unit_rate * 1e-9:
            callbacks.append(heappop(self.jobs)[2])
        if self.jobs:
            self._set_timer()
        for callback in callbacks:
            callback()

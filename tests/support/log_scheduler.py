"""Simulated time, clocks and network, on which the log's operations run deterministically."""

import abc
import heapq
import itertools
import random
from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import Any

from weightcast.log.rounds import Backoff, Round

ROUND_TIMEOUT_SECONDS = 0.15

# It yields a Round, a Backoff, or a number of seconds to sleep.
Script = Generator[Round | Backoff | float, Any, Any]


@dataclass
class Actor:
    name: str
    script: Script
    is_stopped: bool = False


class Scheduler(abc.ABC):
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.now_seconds = 0.0
        self._cut_links: set[tuple[str, str]] = set()  # Pairs of a sender and a receiver.
        self._loss_probability = 0.0
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._identifiers = itertools.count()

    def _run_next_event(self) -> None:
        self.now_seconds, _, callback = heapq.heappop(self._events)
        callback()

    def _spawn(self, name: str, script: Script) -> Actor:
        actor = Actor(name, script)
        self._schedule(0.0, lambda: self._resume(actor, None))
        return actor

    def _resume(self, actor: Actor, value: Any) -> None:
        if actor.is_stopped:
            return
        try:
            action = actor.script.send(value)
        except StopIteration:
            return
        if isinstance(action, Round):
            self._start_round(actor, action)
        else:
            seconds = self.random.uniform(0, 0.1) if isinstance(action, Backoff) else action
            self._schedule(seconds, lambda: self._resume(actor, None))

    def _start_round(self, actor: Actor, action: Round) -> None:
        replies: dict[int, Any] = {}
        is_open = True

        def end_round() -> None:
            nonlocal is_open
            if is_open:
                is_open = False
                self._resume(actor, dict(replies))

        def receive_reply(index: int, reply: Any) -> None:
            replies.setdefault(index, reply)
            if is_open and (len(replies) == len(action.targets) or action.is_complete(replies)):
                self._schedule(self.random.choice([0.0, 0.0, 0.002]), end_round)

        for index in action.targets:
            self._send_request(
                actor.name, index, action.request, lambda r, i=index: receive_reply(i, r)
            )
        self._schedule(ROUND_TIMEOUT_SECONDS if action.targets else 0.0, end_round)

    @abc.abstractmethod
    def _send_request(self, sender: str, index: int, request: Any, on_reply: Callable) -> None:
        """Transmit `request` to origin `index`, and its reply back to `on_reply`."""

    def _transmit(self, sender: str, receiver: str, deliver: Callable[[], None]) -> None:
        draw = self.random.random()
        if (sender, receiver) not in self._cut_links and draw >= self._loss_probability:
            for _ in range(2 if draw > 0.98 else 1):
                self._schedule(self._draw_delay(), deliver)

    def _limit_time(self, script: Script, timeout_seconds: float) -> Script:
        """Abandon `script` after `timeout_seconds`, as the driver does, and return None."""
        deadline_seconds, value = self.now_seconds + timeout_seconds, None
        try:
            while self.now_seconds < deadline_seconds:
                value = yield script.send(value)
        except StopIteration as stop:
            return stop.value
        return None

    def _draw_delay(self) -> float:
        return min(0.001 * self.random.paretovariate(1.0), 2.0)

    def _create_clock(self) -> Callable[[], float]:
        offset_seconds, rate = self.random.uniform(1, 1000), self.random.uniform(0.995, 1.005)
        return lambda: offset_seconds + rate * self.now_seconds

    def _schedule(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        event = (self.now_seconds + delay_seconds, next(self._identifiers), callback)
        heapq.heappush(self._events, event)

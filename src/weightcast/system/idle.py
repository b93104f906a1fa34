"""Suspends the periodic work, the threads and the connections of a model that nobody uses.

An origin runs each named model's tasks and handlers in the context of its IdleGate. Outside such a
context, the functions here suspend nothing. See journal/named-models.md.
"""

import asyncio
import contextvars
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any, ParamSpec, TypeVar

from weightcast.system.runtime import wait_for_event
from weightcast.system.threads import ThreadLimitError, ThreadPool, start_daemon_thread

ParametersT = ParamSpec("ParametersT")
ResultT = TypeVar("ResultT")

IDLE_DELAY_SECONDS = 1.5  # It spans one run of every periodic task.
THREAD_IDLE_SECONDS = 1.0

_current_gate = contextvars.ContextVar["IdleGate | None"]("idle_gate", default=None)


class IdleGate:
    """Suspends after IDLE_DELAY_SECONDS without `resume`, once `is_busy()` is false."""

    def __init__(self) -> None:
        self.is_busy: Callable[[], bool] = lambda: True
        self.context = contextvars.copy_context()
        self.context.run(_current_gate.set, self)
        self.polling = asyncio.Event()  # Clear while suspended.
        self.connecting = asyncio.Event()  # Clear while suspended and without clients.
        self.disconnect_callbacks: set[Callable[[], object]] = set()
        self.resume_seconds = 0.0  # The loop's time at the end of the last suspension.
        self._loop = asyncio.get_running_loop()
        self._clients: set[object] = set()
        self._activity_seconds = 0.0
        self.resume()

    def resume(self) -> None:
        self._activity_seconds = self._loop.time()
        if not self.polling.is_set():
            self.resume_seconds = self._activity_seconds
            self.polling.set()
            self.connecting.set()
            self._timer = self._loop.call_later(IDLE_DELAY_SECONDS, self._suspend_if_idle)

    def add_client(self, client: object) -> None:
        self._clients.add(client)

    def remove_client(self, client: object) -> None:
        self._clients.discard(client)
        self._disconnect_if_unused()

    def close(self) -> None:
        self._timer.cancel()

    def _suspend_if_idle(self) -> None:
        delay_seconds = self._activity_seconds + IDLE_DELAY_SECONDS - self._loop.time()
        if delay_seconds > 0 or self.is_busy():
            delay_seconds = max(delay_seconds, IDLE_DELAY_SECONDS / 3)
            self._timer = self._loop.call_later(delay_seconds, self._suspend_if_idle)
        else:
            self.polling.clear()
            self._disconnect_if_unused()

    def _disconnect_if_unused(self) -> None:
        if not self.polling.is_set() and not self._clients:
            self.connecting.clear()
            for callback in list(self.disconnect_callbacks):
                callback()


def get_idle_gate() -> IdleGate | None:
    return _current_gate.get()


async def wait_for_poll(interval_seconds: float, event: asyncio.Event | None = None) -> None:
    """Return once `event` is set, or after `interval_seconds` unless the model is suspended."""
    gate = get_idle_gate()
    if event is None:
        await asyncio.sleep(interval_seconds)
        if gate is not None:
            await gate.polling.wait()
    elif not await wait_for_event(event, interval_seconds) and gate and not gate.polling.is_set():
        tasks = [asyncio.create_task(item.wait()) for item in (event, gate.polling)]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
    if gate is not None and not gate.polling.is_set():
        gate.resume()


def create_executor(thread_count: int, name: str) -> Executor:
    if get_idle_gate() is None:
        return ThreadPool(thread_count, thread_name_prefix=name)
    return _TransientPool(thread_count, name)


class _TransientPool(Executor):
    """Runs tasks in the order of submission. A thread ends after THREAD_IDLE_SECONDS of no work."""

    def __init__(self, max_thread_count: int, name: str) -> None:
        self._max_thread_count = max_thread_count
        self._name = name
        self._condition = threading.Condition()
        self._tasks: deque[tuple[Future[Any], Callable[[], Any]]] = deque()
        self._thread_count = self._unfinished_count = 0
        self._finished = threading.Event()
        self._finished.set()

    def submit(
        self,
        function: Callable[ParametersT, ResultT],
        /,
        *arguments: ParametersT.args,
        **options: ParametersT.kwargs,
    ) -> Future[ResultT]:
        future = Future[ResultT]()
        with self._condition:
            if self._thread_count < min(self._unfinished_count + 1, self._max_thread_count):
                try:
                    start_daemon_thread(self._run_tasks, self._name)
                    self._thread_count += 1
                except ThreadLimitError:
                    if not self._thread_count:
                        raise
            self._tasks.append((future, partial(function, *arguments, **options)))
            self._unfinished_count += 1
            self._finished.clear()
            self._condition.notify()
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        if wait:
            self._finished.wait()

    def _run_tasks(self) -> None:
        while self._run_next_task():
            with self._condition:
                self._unfinished_count -= 1
                if not self._unfinished_count:
                    self._finished.set()

    def _run_next_task(self) -> bool:
        with self._condition:
            if not self._condition.wait_for(lambda: self._tasks, THREAD_IDLE_SECONDS):
                self._thread_count -= 1
                return False
            future, function = self._tasks.popleft()
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)
        return True

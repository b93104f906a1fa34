"""Locks, thread pools and event loops on the simulated kernel's threads."""

import asyncio
import concurrent.futures
import itertools
import threading
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any

from tests.simulation.kernel import Process, Thread, ThreadState, kernel
from tests.simulation.polling import Selector

DEFAULT_POOL_SIZE = 8


class Lock:
    """Replaces `threading.Lock`, from which the standard library builds its other primitives."""

    def __init__(self) -> None:
        self._is_locked = False
        self._waiters: list[Thread] = []

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if blocking:
            kernel.enter_system_call()
        if self._is_locked:
            timeout_seconds = 0.0 if not blocking else None if timeout < 0 else timeout
            if not kernel.wait_until(lambda: not self._is_locked, self._waiters, timeout_seconds):
                return False
        self._is_locked = True
        return True

    def release(self) -> None:
        if not self._is_locked:
            raise RuntimeError("release unlocked lock")
        self._is_locked = False
        kernel.wake_all(self._waiters)

    def locked(self) -> bool:
        return self._is_locked

    def __exit__(self, *exception_info: object) -> None:
        self.release()

    def _at_fork_reinit(self) -> None:
        self._is_locked = False

    __enter__ = acquire


class SimulatedThread:
    """Replaces `threading.Thread`."""

    def __init__(
        self,
        target: Callable[..., object] | None = None,
        name: str = "",
        args: tuple[Any, ...] = (),
        daemon: bool = False,
    ) -> None:
        self.name, self.daemon = name, daemon
        self._target, self._arguments = target, args
        self._is_alive = False
        self._waiters: list[Thread] = []

    def start(self) -> None:
        self._is_alive = True
        kernel.start_thread(kernel.process, self._run, identity=self)

    def is_alive(self) -> bool:
        return self._is_alive

    def join(self, timeout: float | None = None) -> None:
        kernel.wait_until(lambda: not self._is_alive, self._waiters, timeout)

    def _run(self) -> None:
        self._target(*self._arguments)
        self._target, self._arguments, self._is_alive = None, (), False
        kernel.wake_all(self._waiters)


def get_current_thread() -> object:
    if kernel.thread is None:
        return threading.main_thread()
    return kernel.thread.identity or SimulatedThread()


class ThreadPool(Executor):
    """Replaces `ThreadPoolExecutor`. A pool that a module caches has threads in each process."""

    def __init__(
        self,
        max_workers: int | None = None,
        thread_name_prefix: str = "",
        initializer: Callable[[], object] | None = None,
    ) -> None:
        self._max_thread_count = max_workers or DEFAULT_POOL_SIZE
        self._initializer = initializer
        self._queues: defaultdict[Process, deque[tuple[Future, Callable]]] = defaultdict(deque)
        self._thread_counts: Counter[Process] = Counter()
        # A real pool keeps its idle threads, with their CPU time.
        self._idle_states: defaultdict[Process, list[ThreadState]] = defaultdict(list)
        self._unfinished: dict[Future, None] = {}

    def submit(self, fn: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future:
        process, future = kernel.process, Future()
        self._unfinished[future] = None
        self._queues[process].append((future, partial(fn, *args, **kwargs)))
        if self._thread_counts[process] < self._max_thread_count:
            self._thread_counts[process] += 1
            kernel.start_thread(process, partial(self._run_tasks, process))
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        for future in list(self._unfinished):
            if cancel_futures:
                future.cancel()
            if wait:
                concurrent.futures.wait([future])

    def _run_tasks(self, process: Process) -> None:
        if self._idle_states[process]:
            kernel.thread.state = self._idle_states[process].pop()
        if self._initializer is not None:
            self._initializer()
        while self._queues[process]:
            future, function = self._queues[process].popleft()
            if future.set_running_or_notify_cancel():
                try:
                    result = function()
                except BaseException as error:
                    future.set_exception(error)
                else:
                    future.set_result(result)
            del self._unfinished[future]
            future = function = result = None  # A traceback keeps this frame, and so its locals.
        self._thread_counts[process] -= 1
        self._idle_states[process].append(kernel.thread.state)


class _Task(asyncio.Task):
    """Its hash is a counter instead of an address, so a set of tasks has a repeatable order."""

    _hashes = itertools.count()

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self._hash = next(self._hashes)
        super().__init__(*arguments, **options)

    def __hash__(self) -> int:
        return self._hash


class _EventLoop(asyncio.SelectorEventLoop):
    def _sock_accept(self, future: asyncio.Future, listener: Any) -> None:
        if not future.cancelled():  # asyncio omits this check. Production runs on uvloop.
            super()._sock_accept(future, listener)


def create_event_loop() -> asyncio.AbstractEventLoop:
    loop = _EventLoop(Selector())
    loop.set_task_factory(lambda loop, coroutine, **options: _Task(coroutine, loop=loop, **options))
    return loop


def run_coroutine(coroutine: Any) -> Any:
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        return runner.run(coroutine)

"""Keeps the exception of a signal handler, such as KeyboardInterrupt, out of shared state.

The main thread can get one after any call, also inside `threading.Event`, `Condition`, `Future` or
`Thread.start`, which then stay locked. So it passes such work to another thread, and uses only
primitives that are written in C.
"""

import contextlib
import logging
import os
import signal
import threading
import traceback
from collections.abc import Callable
from functools import cache, partial
from queue import SimpleQueue
from typing import TypeVar

from weightcast.system.threads import ThreadLimitError, start_daemon_thread

ResultT = TypeVar("ResultT")


class Latch:
    """An event that an exception in `wait` cannot lock. Call `set` at most once."""

    def __init__(self) -> None:
        self.is_set = False
        self._lock = threading.Lock()
        self._lock.acquire()

    def set(self) -> None:
        self.is_set = True
        self._lock.release()

    def wait(self, timeout_seconds: float = -1) -> bool:
        if not self.is_set and self._lock.acquire(timeout=timeout_seconds):
            self._lock.release()
        return self.is_set


class InterruptibleCondition(threading.Condition):
    """`with` calls the lock's own methods, so no exception comes between them and the block."""

    __enter__ = property(lambda self: self._lock.__enter__)
    __exit__ = property(lambda self: self._lock.__exit__)


def is_in_logging_call() -> bool:
    """If so, this thread may hold a lock that other threads need in order to log."""
    return any(frame.f_globals is vars(logging) for frame, _ in traceback.walk_stack(None))


def _is_in_signal_handler() -> bool:
    """It finds only a handler that is still installed."""
    codes: set[object] = set()
    for handler in filter(callable, map(signal.getsignal, range(1, signal.NSIG))):
        function = handler.func if isinstance(handler, partial) else handler
        codes.update(
            getattr(item, "__code__", None) for item in (function, type(function).__call__)
        )
    return any(frame.f_code in codes for frame, _ in traceback.walk_stack(None))


def call_uninterrupted(function: Callable[[], ResultT], cancel: Callable[[], object]) -> ResultT:
    """Return the result of `function`, which runs on another thread if this is the main one.

    After an interrupt, `function` either never starts, or is awaited; `cancel` must make it end
    soon. A second interrupt ends that wait. A signal handler calls `function` itself, because the
    call that it has interrupted may hold a lock, such as that of a log file.
    """
    calls = None
    if threading.current_thread() is threading.main_thread() and not (
        is_in_logging_call() or _is_in_signal_handler()
    ):
        with contextlib.suppress(ThreadLimitError):
            calls = _start_call_thread()
    if calls is None:
        return function()
    has_ended = Latch()
    is_started: list[bool] = []  # The first item decides.
    results: list[ResultT] = []
    errors: list[BaseException] = []

    def run_function() -> None:
        is_started.append(True)
        try:
            if is_started[0]:
                results.append(function())
        except BaseException as error:
            errors.append(error)
        has_ended.set()

    try:
        calls.put(run_function)
        has_ended.wait()
    except BaseException:
        is_started.append(False)
        if is_started[0]:
            cancel()
            has_ended.wait()
        errors.clear()
        raise
    if errors:
        raise errors.pop()  # Its traceback refers to `errors`, and to the caller's tensors.
    return results.pop()


@cache
def _start_call_thread() -> "SimpleQueue[Callable[[], None]]":
    def run_calls() -> None:
        while True:
            calls.get()()

    calls: SimpleQueue[Callable[[], None]] = SimpleQueue()
    start_daemon_thread(run_calls, "weightcast-call")
    return calls


os.register_at_fork(after_in_child=_start_call_thread.cache_clear)

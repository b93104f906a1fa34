"""Threads and pools for a process that may be at its thread limit, and may not ignore SIGPIPE."""

import contextlib
import signal
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, TypeVar

from weightcast.errors import WeightcastError

ParametersT = ParamSpec("ParametersT")
ResultT = TypeVar("ResultT")

_THREAD_LIMIT_MESSAGE = "cannot start a thread: raise the container's pids.max, or `ulimit -u`"


class ThreadLimitError(WeightcastError, RuntimeError):
    """The process may not start another thread."""


def block_sigpipe() -> None:
    """Make a write to a closed socket only fail, on this thread and on those that it starts.

    A learner may have restored the signal's default action. `sendfile`, OpenSSL and libuv do not
    pass MSG_NOSIGNAL.
    """
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPIPE])


def start_daemon_thread(function: Callable[[], object], name: str) -> threading.Thread:
    def run_function() -> None:
        block_sigpipe()
        function()

    thread = threading.Thread(target=run_function, name=name, daemon=True)
    try:
        thread.start()
    except RuntimeError as error:
        raise ThreadLimitError(_THREAD_LIMIT_MESSAGE) from error
    return thread


class ThreadPool(ThreadPoolExecutor):
    """Starts one thread at once. At the thread limit, tasks wait for the threads that it has.

    There the base class raises from `submit`, and may still run the task, which nothing awaits.
    """

    def __init__(
        self,
        max_workers: int | None = None,
        thread_name_prefix: str = "",
        initializer: Callable[[], object] = lambda: None,
    ) -> None:
        def initialize_thread() -> None:
            block_sigpipe()
            initializer()

        super().__init__(max_workers, thread_name_prefix, initialize_thread)
        self._has_thread = False
        self._unassigned_task_count = 0  # Submitted without an idle or a new thread.
        with contextlib.suppress(RuntimeError):  # `submit` tries again.
            self._start_first_thread()

    def submit(
        self,
        function: Callable[ParametersT, ResultT],
        /,
        *arguments: ParametersT.args,
        **options: ParametersT.kwargs,
    ) -> Future[ResultT]:
        """Raises ThreadLimitError only if the pool has no thread. `function` then never runs."""
        self._start_first_thread()
        return super().submit(function, *arguments, **options)

    def _start_first_thread(self) -> None:
        if not self._has_thread:
            super().submit(lambda: None)

    def _adjust_thread_count(self) -> None:
        """Each failed call is repeated later, or Python 3.11 would count an idle thread for it."""
        self._unassigned_task_count += 1
        try:
            while self._unassigned_task_count:
                super()._adjust_thread_count()
                self._unassigned_task_count -= 1
                self._has_thread = True
        except RuntimeError as error:
            if not self._has_thread:
                raise ThreadLimitError(_THREAD_LIMIT_MESSAGE) from error

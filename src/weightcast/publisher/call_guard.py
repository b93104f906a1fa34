"""Calls that a signal handler makes while the same thread is in a call of the Publisher."""

import threading
from collections.abc import Callable
from typing import TypeVar

from weightcast.errors import ConfigurationError

ResultT = TypeVar("ResultT")


class CallGuard:
    """The interrupted call continues only after the handler, which so must not wait for it."""

    def __init__(self) -> None:
        self._is_close_deferred: dict[threading.Thread, bool] = {}  # For each thread in a call.

    def run_call(self, function: Callable[[], ResultT], close: Callable[[], object]) -> ResultT:
        """Call `close` after `function` if `defer_close` was called within it.

        An interrupt could skip the exit of a context manager.
        """
        thread = threading.current_thread()
        if thread in self._is_close_deferred:
            raise ConfigurationError(
                "nothing was published: this thread is already in a call of the Publisher. In a "
                "signal handler, set a flag, and publish once that call has returned"
            )
        try:
            self._is_close_deferred[thread] = False
            return function()
        finally:
            if self._is_close_deferred.pop(thread, False):
                close()

    def defer_close(self) -> bool:
        """Return False if this thread is in no call."""
        if is_in_call := (thread := threading.current_thread()) in self._is_close_deferred:
            self._is_close_deferred[thread] = True
        return is_in_call

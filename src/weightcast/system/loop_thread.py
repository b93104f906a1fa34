"""A private event loop, so that the synchronous API works whether or not the caller runs one."""

import asyncio
import concurrent.futures
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from weightcast.system.runtime import create_event_loop, run_on_loop
from weightcast.system.threads import ThreadLimitError, start_daemon_thread

ResultT = TypeVar("ResultT")

STOP_TIMEOUT_SECONDS = 10.0


class LoopThread:
    def __init__(self) -> None:
        self._loop = create_event_loop()
        self._stop = asyncio.Event()
        self._futures: set[concurrent.futures.Future[Any]] = set()  # Of `run`.
        try:
            self._thread = start_daemon_thread(self._run_loop, "weightcast-loop")
        except ThreadLimitError:
            self._loop.close()
            raise

    def run(
        self, coroutine: Coroutine[Any, Any, ResultT], *, is_cancellable: bool = True
    ) -> ResultT:
        """Wait for `coroutine`, which has its own timeout. KeyboardInterrupt cancels it."""
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            if is_cancellable:
                self._futures.add(future)
            return future.result()
        finally:
            self._futures.discard(future)
            future.cancel()

    def cancel_coroutines(self) -> None:
        """Make each `run` in progress with `is_cancellable` raise CancelledError."""
        for future in list(self._futures):
            future.cancel()

    def call(self, function: Callable[[], ResultT]) -> ResultT:
        """Call `function` on the loop and wait for its result."""

        async def call_function() -> ResultT:
            return function()

        return self.run(call_function(), is_cancellable=False)

    def call_soon(self, function: Callable[..., object], *arguments: object) -> None:
        self._loop.call_soon_threadsafe(function, *arguments)

    def close(self) -> None:
        """Cancel the remaining tasks and stop the loop."""
        self.call_soon(self._stop.set)
        self._thread.join(STOP_TIMEOUT_SECONDS)

    def _run_loop(self) -> None:
        run_on_loop(self._loop, self._stop.wait())


def run_blocking(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Run `coroutine` on a LoopThread of its own."""
    with contextlib.closing(LoopThread()) as loop:
        return loop.run(coroutine)

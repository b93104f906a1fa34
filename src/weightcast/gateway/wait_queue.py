"""Bounds the tasks that poll or call at a time. The others wait in order, and use no CPU time."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

MAX_POLLING_COUNT = 256  # Of the requests that wait for the same condition.


class WaitQueue:
    """An active task has left the queue, or never needed it. It must call `release`."""

    def __init__(self, max_active_count: int = MAX_POLLING_COUNT) -> None:
        self._max_active_count = max_active_count
        self._active_count = 0
        self._waiters: OrderedDict[asyncio.Future[None], None] = OrderedDict()

    @asynccontextmanager
    async def take_turn(self) -> AsyncIterator[None]:
        """The timeouts of the blocks ahead of it bound the wait."""
        self.add_active_task()
        try:
            await self.wait_for_turn()
            yield
        finally:
            self.release()

    def add_active_task(self) -> None:
        """Count the calling task, even beyond the limit. It then calls `wait_for_turn`."""
        self._active_count += 1

    async def wait_for_turn(
        self, timeout_seconds: float = math.inf, *, is_first: bool = False
    ) -> bool:
        """Queue the active task if it exceeds the limit, and return whether it has waited.

        It is active again afterward, even after the timeout or a cancellation.
        """
        if self._active_count <= self._max_active_count:
            return False
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[None] = loop.create_future()
        self._active_count -= 1
        self._waiters[waiter] = None
        self._waiters.move_to_end(waiter, last=not is_first)
        timer = None
        if timeout_seconds < math.inf:
            timer = loop.call_later(timeout_seconds, self._activate_waiter, waiter)
        try:
            await waiter
        finally:
            self._activate_waiter(waiter)
            if timer is not None:
                timer.cancel()
        return True

    def release(self, min_wakeup_count: int = 0) -> None:
        """Wake the first waiters up to the limit, or `min_wakeup_count` of them if that is more."""
        self._active_count -= 1
        wakeup_count = max(self._max_active_count - self._active_count, min_wakeup_count)
        for _ in range(min(wakeup_count, len(self._waiters))):
            self._activate_waiter(next(iter(self._waiters)))

    def _activate_waiter(self, waiter: asyncio.Future[None]) -> None:
        if waiter in self._waiters:
            del self._waiters[waiter]
            self._active_count += 1
            if not waiter.done():
                waiter.set_result(None)

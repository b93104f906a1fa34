"""Paces a server's TLS handshakes, each of which takes milliseconds of its event loop."""

import asyncio
import math
import time
from collections import OrderedDict

MIN_BATCH_COUNT = 8
MAX_BATCH_COUNT = 256
# Several times a handshake's cost. A loop that is busy with other work thus gets larger batches,
# and handshakes alone cannot make them grow.
CPU_SECONDS_PER_HANDSHAKE = 0.01
MAX_ORDERED_WAIT_SECONDS = 2.0


class HandshakeQueue:
    """Releases one batch of waiters in each iteration of the loop, in the order of arrival.

    While one has waited for MAX_ORDERED_WAIT_SECONDS, the newest go first: in a queue that keeps
    growing, the oldest dialers are about to give up.
    """

    def __init__(self) -> None:
        self._waiters: OrderedDict[asyncio.Future[None], float] = OrderedDict()  # With its arrival.
        self._is_scheduled = False

    async def wait_for_turn(self) -> None:
        """The caller sets the timeout. Each waiter has a socket, which bounds their number."""
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = time.monotonic()
        if not self._is_scheduled:
            self._schedule_batch()
        try:
            await waiter
        finally:
            self._waiters.pop(waiter, None)

    def _schedule_batch(self) -> None:
        self._is_scheduled = True
        asyncio.get_running_loop().call_soon(self._release_batch, time.thread_time())

    def _release_batch(self, start_cpu_seconds: float) -> None:
        self._is_scheduled = False
        count = int((time.thread_time() - start_cpu_seconds) / CPU_SECONDS_PER_HANDSHAKE)
        count = min(max(count, MIN_BATCH_COUNT), MAX_BATCH_COUNT)
        wait_seconds = time.monotonic() - next(iter(self._waiters.values()), math.inf)
        while self._waiters and count:
            waiter, _ = self._waiters.popitem(last=wait_seconds > MAX_ORDERED_WAIT_SECONDS)
            if not waiter.done():
                waiter.set_result(None)
                count -= 1
        if self._waiters:
            self._schedule_batch()

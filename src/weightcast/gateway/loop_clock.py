"""A clock for the timeouts of waits whose end only this process's event loop can observe."""

import asyncio
import math

from weightcast.system.runtime import get_boot_seconds

TICK_INTERVAL_SECONDS = 0.25
MAX_TICK_SECONDS = 0.75  # The rest of a longer interval between two ticks is a pause.


class LoopClock:
    """The boot clock without the time for which the event loop was blocked during `run`."""

    def __init__(self) -> None:
        self._paused_seconds = 0.0
        self._pause_start_seconds = math.inf  # On the boot clock, unless a tick precedes it.

    def get_seconds(self) -> float:
        return min(get_boot_seconds(), self._pause_start_seconds) - self._paused_seconds

    async def run(self) -> None:
        try:
            while True:
                self._record_tick(MAX_TICK_SECONDS)
                await asyncio.sleep(TICK_INTERVAL_SECONDS)
        finally:
            self._record_tick(math.inf)

    def _record_tick(self, max_interval_seconds: float) -> None:
        now_seconds = get_boot_seconds()
        self._paused_seconds += max(now_seconds - self._pause_start_seconds, 0.0)
        self._pause_start_seconds = now_seconds + max_interval_seconds

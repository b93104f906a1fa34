"""Keeps a pause of this process, or a blocked event loop, from counting as a peer's timeout."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from weightcast.errors import WeightcastError
from weightcast.system.runtime import get_boot_seconds

PAUSE_RETRY_COUNT = 3

ResultT = TypeVar("ResultT")


async def repeat_after_pause(
    operation: Callable[[], Awaitable[ResultT]], timeout_seconds: float
) -> ResultT:
    """Repeat an `operation` whose timeout passed while this event loop did not run."""
    loop = asyncio.get_running_loop()
    wakeup_times: list[float] = []
    for _ in range(PAUSE_RETRY_COUNT):
        wakeup_times.clear()
        late_seconds = get_boot_seconds() + 0.75 * timeout_seconds
        timer = loop.call_later(
            timeout_seconds / 2, lambda: wakeup_times.append(get_boot_seconds())
        )
        try:
            return await operation()
        except WeightcastError:
            if min(wakeup_times, default=get_boot_seconds()) < late_seconds:
                raise
        finally:
            timer.cancel()
    return await operation()

"""Divides a reload into batches between which the host's link is free for updates.

Not reading would not free it: the sockets' buffers take several chunks from each origin.
"""

import asyncio
import math
import time
from collections.abc import Callable

from weightcast.broadcast.state.masks import take_highest

MAX_BATCH_SECONDS = 2.0
BATCH_INTERVAL_SHARE = 0.5  # Of the publish interval.
# Of the previous batch's duration. A host that is always behind still completes its reloads.
MAX_PAUSE_MULTIPLE = 9
POLL_SECONDS = 0.01


class ReloadThrottle:
    """For one reload at a time. `is_updating()` is true while a committed version needs a link."""

    def __init__(self, is_updating: Callable[[], bool]) -> None:
        self.paused_seconds = 0.0  # In this reload.
        self._is_updating = is_updating
        self._commit_seconds, self._interval_seconds = -math.inf, math.inf
        self._batch_start_seconds = 0.0
        self._chunk_count = 0  # Of the previous batch.

    def record_commit(self) -> None:
        now_seconds = time.monotonic()
        self._interval_seconds = now_seconds - self._commit_seconds
        self._commit_seconds = now_seconds

    def start_reload(self) -> None:
        self.paused_seconds, self._chunk_count = 0.0, 0

    async def select_batch(self, missing_mask: int) -> int:
        """Call it as soon as the previous batch has arrived."""
        chunk_count = 1
        if self._chunk_count:
            now_seconds = time.monotonic()
            batch_seconds = max(now_seconds - self._batch_start_seconds, POLL_SECONDS)
            interval_seconds = max(self._interval_seconds, now_seconds - self._commit_seconds)
            target_seconds = min(BATCH_INTERVAL_SHARE * interval_seconds, MAX_BATCH_SECONDS)
            chunk_count = max(1, int(self._chunk_count * target_seconds / batch_seconds))
            deadline_seconds = now_seconds + MAX_PAUSE_MULTIPLE * batch_seconds
            while self._is_updating() and time.monotonic() < deadline_seconds:
                await asyncio.sleep(max(POLL_SECONDS, target_seconds / 20))
            self.paused_seconds += time.monotonic() - now_seconds
        self._batch_start_seconds, self._chunk_count = time.monotonic(), chunk_count
        return missing_mask ^ take_highest(missing_mask, missing_mask.bit_count() - chunk_count)

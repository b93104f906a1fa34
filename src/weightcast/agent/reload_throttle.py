"""Divides a reload into batches between which the host's link is free for updates.

Not reading would not free it: the sockets' buffers take several chunks from each origin.
"""

import asyncio
import math
import time
from collections.abc import Callable

from weightcast.broadcast.state.masks import take_highest
from weightcast.config import KIB, MIB

MAX_BATCH_SECONDS = 2.0
BATCH_INTERVAL_SHARE = 0.5  # Of the publish interval.
# Of the previous batch's duration. A host that is always behind still completes its reloads.
MAX_PAUSE_MULTIPLE = 9
FIRST_BATCH_SECONDS = 0.5  # Assumed, for the pause before it.
# One chunk may outlast a short interval, and the updates' packets would be lost in the queue that
# it fills. So a link's TCP window is this share of the bytes that fit a batch's time.
WINDOW_SHARE = 0.1
MIN_WINDOW_BYTES, MAX_WINDOW_BYTES = 64 * KIB, 256 * MIB
POLL_SECONDS = 0.01


class ReloadThrottle:
    """For one reload at a time. `is_updating()` is true while a committed version needs a link."""

    def __init__(self, is_updating: Callable[[], bool]) -> None:
        self.paused_seconds = 0.0  # In this reload.
        self._is_updating = is_updating
        self._commit_seconds, self._interval_seconds = -math.inf, math.inf
        self._batch_start_seconds = 0.0
        self._chunk_size = self._chunk_count = self._window_bytes = 0  # Of the previous batch.

    def record_commit(self) -> None:
        now_seconds = time.monotonic()
        self._interval_seconds = now_seconds - self._commit_seconds
        self._commit_seconds = now_seconds

    def start_reload(self, chunk_size: int) -> None:
        self.paused_seconds, self._chunk_size = 0.0, chunk_size
        self._chunk_count = self._window_bytes = 0

    async def select_batch(self, missing_mask: int) -> tuple[int, int]:
        """A BatchSelector. Call it as soon as the previous batch has arrived."""
        now_seconds = time.monotonic()
        batch_seconds = FIRST_BATCH_SECONDS
        if self._chunk_count:
            batch_seconds = max(now_seconds - self._batch_start_seconds, POLL_SECONDS)
        interval_seconds = max(self._interval_seconds, now_seconds - self._commit_seconds)
        target_seconds = min(BATCH_INTERVAL_SHARE * interval_seconds, MAX_BATCH_SECONDS)
        target_count = self._chunk_count * target_seconds / batch_seconds
        if self._window_bytes or target_seconds < MAX_BATCH_SECONDS:
            window_bytes = int(WINDOW_SHARE * target_count * self._chunk_size)
            self._window_bytes = min(max(window_bytes, MIN_WINDOW_BYTES), MAX_WINDOW_BYTES)
        deadline_seconds = now_seconds + MAX_PAUSE_MULTIPLE * batch_seconds
        while self._is_updating() and time.monotonic() < deadline_seconds:
            await asyncio.sleep(max(POLL_SECONDS, target_seconds / 20))
        self.paused_seconds += time.monotonic() - now_seconds
        self._batch_start_seconds, self._chunk_count = time.monotonic(), max(1, int(target_count))
        later_mask = take_highest(missing_mask, missing_mask.bit_count() - self._chunk_count)
        return missing_mask ^ later_mask, self._window_bytes
